#include "server/fleet/document_store.h"

#include <utility>

namespace haul::fleet {
namespace {

constexpr Duration kSaveRetryInterval = 1s;

}  // namespace

DocumentStore::DocumentStore(DocumentTable table, BucketWriter write_buckets,
                             Observer handle_change)
    : table_(std::move(table)),
      write_buckets_(std::move(write_buckets)),
      handle_change_(std::move(handle_change)) {}

Expected<> DocumentStore::merge_document(Document document) {
  const auto shared = std::make_shared<const Document>(std::move(document));
  return table_.merge_document(shared).map([&](bool has_changed) {
    if (!has_changed) return;
    dirty_buckets_.insert(DocumentTable::compute_bucket_index(shared->key));
    handle_change_(*shared);
  });
}

Expected<> DocumentStore::merge_documents(std::vector<Document> documents) {
  Expected<> result;
  for (Document& document : documents) {
    Expected<> merged = merge_document(std::move(document));
    if (result) result = std::move(merged);
  }
  return result;
}

void DocumentStore::expire_documents(std::int64_t unix_seconds) {
  for (const BucketIndex index : table_.expire_documents(unix_seconds))
    dirty_buckets_.insert(index);
}

void DocumentStore::wait_until_saved(ResultCallback callback) {
  next_save_callbacks_.push_back(std::move(callback));
}

void DocumentStore::process(TimePoint now) {
  if (now < get_next_deadline()) return;
  auto callbacks = std::exchange(next_save_callbacks_, {});
  if (dirty_buckets_.empty()) {
    for (const ResultCallback& callback : callbacks) callback({});
    return;
  }
  BucketSnapshots snapshots;
  for (const BucketIndex index : dirty_buckets_) {
    std::vector<DocumentPtr>& documents = snapshots[index];
    for (const auto& [key, entry] : table_.get_buckets()[index].entries) {
      documents.push_back(entry.document);
    }
  }
  is_saving_ = true;
  write_buckets_(std::move(snapshots),
                 [this, now, indexes = std::exchange(dirty_buckets_, {}),
                  callbacks = std::move(callbacks)](const Expected<>& result) {
                   is_saving_ = false;
                   save_error_.reset();
                   if (!result) {
                     save_error_ = result.error();
                     dirty_buckets_.insert(indexes.begin(), indexes.end());
                     next_save_time_ = now + kSaveRetryInterval;
                   }
                   for (const ResultCallback& callback : callbacks) callback(result);
                 });
}

TimePoint DocumentStore::get_next_deadline() const {
  const bool has_work = !dirty_buckets_.empty() || !next_save_callbacks_.empty();
  return has_work && !is_saving_ ? next_save_time_ : kNever;
}

}  // namespace haul::fleet
