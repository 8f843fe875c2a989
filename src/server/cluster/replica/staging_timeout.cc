#include "server/cluster/replica/staging_timeout.h"

#include <algorithm>

namespace haul::cluster {
namespace {

constexpr Duration kMinCheckDelay = 1s;

}  // namespace

void StagingTimeout::handle_record(const storage::UploadRecord& record) {
  const storage::ChunkSet* chunks = record.state.find_chunks();
  const bool lacks_bytes = chunks != nullptr && record.copy.get_intact_size() < chunks->get_size();
  if (!lacks_bytes && !record.has_staged_bytes()) return;
  const Duration delay = copies_.get_remaining_copy_delay(record);
  if (delay > Duration() || record.has_staged_bytes() || record.state.exports.empty())
    schedule_check(record.key, delay);
}

void StagingTimeout::schedule_check(const VersionKey& key, Duration delay) {
  if (const auto [position, is_new] = keys_.insert(key); is_new)
    checks_.emplace(context_.now + std::max(delay, kMinCheckDelay), position);
}

void StagingTimeout::start_due_checks() {
  while (context_.placement && !checks_.empty() && checks_.begin()->first <= context_.now) {
    const VersionKey key = keys_.extract(checks_.extract(checks_.begin()).mapped()).value();
    context_.store.find_record(
        key, context_.defer_callback([this, key](const Expected<storage::UploadRecord>& record) {
          record ? check_record(*record) : schedule_check(key, {});
        }));
  }
}

void StagingTimeout::check_record(const storage::UploadRecord& record) {
  if (!context_.placement->get_replicas(record.key.truck).contains(context_.self)) return;
  if (copies_.get_remaining_copy_delay(record) > Duration()) return handle_record(record);
  repairs_.handle_record(record);
  if (!record.has_staged_bytes()) return;
  schedule_check(record.key, {});
  if (!is_being_written_(record.key))
    context_.store.merge_state(record.key, record.make_promotion(), [](const auto&) {});
}

}  // namespace haul::cluster
