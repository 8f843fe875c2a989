// Appends states to this process's manifest stream, many to a manifest, and commits each after its
// manifest is written. See models/manifest_streams.m.
#pragma once

#include <deque>
#include <memory>
#include <set>
#include <vector>

#include "server/exporter/core/context.h"

namespace haul::exporter {

// Writes one manifest at a time, with ascending numbers. Callers limit their waiting entries.
class ManifestWriter final : public Task {
 public:
  explicit ManifestWriter(Context& context) : context_(context) {}

  using EntryCallback = Callback<storage::ManifestReference>;

  // Succeeds once the archive has a verified manifest with `version`, and `version` is committed
  // with the reference to it. `callback` is null if no record needs that reference.
  void write_entry(catalog::Version version, EntryCallback callback);
  // The same for a tombstone or an intent, which does not wait for a batch. The caller commits the
  // reference, since a full disk has room for it only after the purge.
  void write_removal(catalog::Version version, EntryCallback callback);

  [[nodiscard]] std::uint64_t get_unwritten_entry_count() const { return unwritten_entry_count_; }

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

 private:
  struct Entry {
    catalog::Version version;
    EntryCallback callback;
    bool commits_reference = false;
    std::uint32_t revision = 0;
  };

  struct Batch {
    Buffer manifest;
    std::vector<Entry> entries;
    std::size_t multipart_count = 0;
    bool is_urgent = false;
  };

  struct Stream {
    std::uint64_t id = 0;
    TimePoint start_time;
    std::uint64_t last_number = 0;
    // A manifest's number, once for its PUT and once for each entry that is not committed.
    std::multiset<std::uint64_t> unfinished_numbers;
    bool has_failed_commit = false;
  };

  // Calls `append` once the archive has the steps that have decided the removal of its version.
  void archive_decision(Entry entry, const std::function<void(Entry)>& append);
  Batch& append_entry(Entry entry);
  [[nodiscard]] bool is_full(const Batch& batch) const;
  void write_batch(Batch batch);
  void commit_entry(const std::shared_ptr<Stream>& stream, Entry entry,
                    storage::ManifestReference reference);
  void finish_step(Stream& stream, std::uint64_t number);

  Context& context_;
  std::deque<Batch> batches_;
  std::shared_ptr<Stream> stream_;
  std::uint64_t unwritten_entry_count_ = 0;
  bool is_writing_ = false;
  TimePoint next_urgent_time_;
  TimePoint budget_time_;  // Advances by one interval with each manifest.
};

}  // namespace haul::exporter
