// A document table whose changes are saved in the background.
#pragma once

#include <functional>
#include <optional>
#include <set>

#include "base/task.h"
#include "server/fleet/document_table.h"

namespace haul::fleet {

using ResultCallback = std::function<void(Expected<>)>;

// Sans-I/O. A change is visible before it is durable, so that a failed disk delays no revocation.
// A failed save is repeated.
class DocumentStore final : public Task {
 public:
  // Makes the buckets durable, and later calls the callback on the store's thread.
  using BucketWriter = std::function<void(BucketSnapshots, ResultCallback)>;
  // Must not change the store.
  using Observer = std::function<void(const Document&)>;

  DocumentStore(DocumentTable table, BucketWriter write_buckets, Observer handle_change);

  Expected<> merge_document(Document document);
  // Merges every document that fits, and returns the first error.
  Expected<> merge_documents(std::vector<Document> documents);
  void expire_documents(std::int64_t unix_seconds);
  // Calls `callback` once every earlier change is durable, or a save has failed.
  void wait_until_saved(ResultCallback callback);

  [[nodiscard]] const DocumentTable& get_table() const { return table_; }
  // Empty unless the last save failed.
  [[nodiscard]] const std::optional<Error>& get_save_error() const { return save_error_; }
  [[nodiscard]] bool is_saved() const { return !is_saving_ && dirty_buckets_.empty(); }

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

 private:
  DocumentTable table_;
  BucketWriter write_buckets_;
  Observer handle_change_;
  std::set<BucketIndex> dirty_buckets_;
  std::vector<ResultCallback> next_save_callbacks_;
  bool is_saving_ = false;
  std::optional<Error> save_error_;
  TimePoint next_save_time_;
};

}  // namespace haul::fleet
