// The digests of this disk's latest changes. A peer that has all of them needs no scan of the
// index.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "server/cluster/core/context.h"

namespace haul::cluster {

class RecentChanges {
 public:
  explicit RecentChanges(Context& context) : context_(context) { forget_changes(); }

  // The store's observer. `digest` is from ChangeMerger::handle_record().
  void add_change(const storage::UploadRecord& record, std::uint64_t digest);
  void forget_changes();

  // It has every change after `cursor`. Precondition: each observer's event has run.
  [[nodiscard]] bool covers_cursor(const ChangeCursor& cursor) const {
    return cursor.incarnation == context_.incarnation && cursor.change_sequence >= start_sequence_;
  }
  // The last change after `cursor` of each record that this server shares with `recipient`.
  [[nodiscard]] std::vector<ChangeDigest> list_digests(const ChangeCursor& cursor,
                                                       ServerId recipient) const;
  // Of the changes after `cursor` that have one of `digests`.
  [[nodiscard]] std::vector<VersionKey> find_keys(const ChangeCursor& cursor,
                                                  const std::vector<std::uint64_t>& digests) const;

 private:
  struct Entry {
    std::uint64_t sequence = 0;  // That of the change, or a later one.
    std::uint64_t digest = 0;
    Duration age_anchor{};
    PartitionIndex partition = 0;
    bool is_erased = false;
    VersionKey key;

    [[nodiscard]] std::size_t estimate_size() const {
      return sizeof(Entry) + key.truck.size() + key.name.size();
    }
  };

  // From the newest to the oldest.
  template <typename Visitor>
  void visit_entries(const ChangeCursor& cursor, Visitor visitor) const;

  Context& context_;
  std::deque<Entry> entries_;
  std::size_t byte_count_ = 0;
  std::uint64_t start_sequence_ = 0;
};

}  // namespace haul::cluster
