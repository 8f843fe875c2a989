#include "server/cluster/recovery/recent_changes.h"

#include <absl/container/flat_hash_set.h>

namespace haul::cluster {
namespace {

// About 110,000 changes.
constexpr std::size_t kMaxByteCount = 16 * kMebibyte;

}  // namespace

void RecentChanges::add_change(const storage::UploadRecord& record, std::uint64_t digest) {
  if (context_.config.is_single || !context_.placement) return forget_changes();
  entries_.push_back({context_.store.get_change_sequence(), digest, Duration(record.age_anchor_ns),
                      context_.placement->get_partition(record.key.truck),
                      record.state == UploadState(), record.key});
  for (byte_count_ += entries_.back().estimate_size(); byte_count_ > kMaxByteCount;
       entries_.pop_front()) {
    byte_count_ -= entries_.front().estimate_size();
    start_sequence_ = entries_.front().sequence;
  }
}

void RecentChanges::forget_changes() {
  entries_.clear();
  byte_count_ = 0;
  start_sequence_ = context_.store.get_change_sequence();
}

template <typename Visitor>
void RecentChanges::visit_entries(const ChangeCursor& cursor, Visitor visitor) const {
  for (auto entry = entries_.rbegin();
       entry != entries_.rend() && entry->sequence > cursor.change_sequence; ++entry) {
    visitor(*entry);
  }
}

std::vector<ChangeDigest> RecentChanges::list_digests(const ChangeCursor& cursor,
                                                      ServerId recipient) const {
  std::vector<ChangeDigest> digests;
  absl::flat_hash_set<std::size_t> key_hashes;
  visit_entries(cursor, [&](const Entry& entry) {
    const ReplicaSet& replicas = context_.placement->get_partitions()[entry.partition];
    if (replicas.contains(recipient) && replicas.is_source(context_.self) &&
        key_hashes.insert(absl::HashOf(entry.key.tie_fields())).second && !entry.is_erased) {
      digests.push_back({entry.digest, (context_.store.get_uptime() - entry.age_anchor).count()});
    }
  });
  return digests;
}

std::vector<VersionKey> RecentChanges::find_keys(const ChangeCursor& cursor,
                                                 const std::vector<std::uint64_t>& digests) const {
  absl::flat_hash_set<std::uint64_t> remaining(digests.begin(), digests.end());
  std::vector<VersionKey> keys;
  visit_entries(cursor, [&](const Entry& entry) {
    if (remaining.erase(entry.digest) > 0) keys.push_back(entry.key);
  });
  return keys;
}

}  // namespace haul::cluster
