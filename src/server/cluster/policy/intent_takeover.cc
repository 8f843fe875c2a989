#include "server/cluster/policy/intent_takeover.h"

#include "server/cluster/quorum/deletion.h"

namespace haul::cluster {
namespace {

// For each rank. The version may be unavailable meanwhile, and `hold add` waits.
constexpr Duration kTakeoverDelay = 3s;
// The delay doubles with each ballot, so that servers with a slow archive stop preempting each
// other.
constexpr int kMaxDoublingCount = 3;
constexpr std::size_t kMaxIntentCount = 100'000;
constexpr std::size_t kMaxRunningCount = 256;

}  // namespace

void IntentTakeover::handle_record(const storage::UploadRecord& record) {
  if (!record.state.has_pending_intent()) {
    intents_.erase(record.key);
    return;
  }
  if (intents_.size() >= kMaxIntentCount && !intents_.contains(record.key)) {
    needs_scan_ = true;
    return;
  }
  const storage::RemovalIntent& intent = record.state.removal_intent;
  const auto [entry, is_new] =
      intents_.try_emplace(record.key, PendingIntent{intent, context_.now});
  PendingIntent& pending = entry->second;
  if (pending.intent == intent) return;
  if (pending.intent.prepared.ballot != intent.prepared.ballot) ++pending.takeover_count;
  pending.intent = intent;
  pending.change_time = context_.now;
}

void IntentTakeover::start_due_removals() {
  if (!context_.placement) return;
  if (needs_scan_ && !is_scanning_ && intents_.size() < kMaxIntentCount / 2) {
    needs_scan_ = false;
    is_scanning_ = true;
    scan_records({});
  }
  for (auto& [key, pending] : intents_) {
    if (running_count_ >= kMaxRunningCount) break;
    const PartitionIndex partition = context_.placement->get_partition(key.truck);
    const std::optional<std::size_t> rank =
        context_.placement->get_partitions()[partition].find_rank(context_.self);
    if (pending.is_running || !rank || !catch_up_state_.is_current(partition) ||
        context_.running_ballots.contains(pending.intent.prepared.ballot)) {
      continue;
    }
    const Duration delay = static_cast<int>(*rank + 1) * kTakeoverDelay *
                           (1 << std::min(pending.takeover_count, kMaxDoublingCount));
    if (context_.now < pending.change_time + delay) continue;
    pending.is_running = true;
    ++running_count_;
    context_.post_event(std::bind_front(&IntentTakeover::continue_removal, this, key));
  }
}

void IntentTakeover::scan_records(std::optional<VersionKey> after) {
  context_.store.scan_records(
      {.set = storage::RecordSet::kUnprocessed, .after = std::move(after)},
      context_.defer_callback([this](const Expected<storage::ScanPage>& page) {
        needs_scan_ |= !page;
        is_scanning_ = page && page->next;
        if (!page) return;
        // A page may be older than a record's last change.
        for (const storage::UploadRecord& record : page->records) {
          if (!intents_.contains(record.key)) handle_record(record);
        }
        if (is_scanning_) scan_records(page->next);
      }));
}

void IntentTakeover::continue_removal(const VersionKey& key) {
  read_version(
      context_, key, SyncGoal::kState,
      [this, key](Expected<CommittedVersion, SyncFailure> version) {
        if (!version) return finish_removal(key);
        if (version->state.has_pending_intent()) {
          return continue_deletion(context_, {key, std::move(version->state)},
                                   [this, key](const DeletionResults&) { finish_removal(key); });
        }
        // This disk has missed the end of the deletion, or it alone has the intent.
        version->state.synced_prefixes.clear();
        context_.store.merge_state(
            key, std::move(version->state),
            context_.defer_callback([this, key](const Expected<storage::UploadRecord>& record) {
              if (record) handle_record(*record);
              if (!record || !record->state.has_pending_intent()) return finish_removal(key);
              commit_state(context_, key, {.removal_intent = record->state.removal_intent},
                           [this, key](const Expected<>&) { finish_removal(key); });
            }));
      });
}

void IntentTakeover::finish_removal(const VersionKey& key) {
  --running_count_;
  if (const auto entry = intents_.find(key); entry != intents_.end()) {
    entry->second.is_running = false;
    entry->second.change_time = context_.now;
  }
}

}  // namespace haul::cluster
