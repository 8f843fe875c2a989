#include "server/cluster/core/recovery_state.h"

#include "server/cluster/core/catch_up_state.h"
#include "server/storage/upload_table.h"

namespace haul::cluster {
namespace {

constexpr Duration kCheckPeriod = 5s;

}  // namespace

bool RecoveryState::is_in_check_period(TimePoint now) const {
  return is_check_pending_ && now < check_period_end_;
}

upload::Ordinal RecoveryState::find_unchecked_ordinal(const VersionKey& key) const {
  return unchecked_ordinals_.find_value(storage::VersionKeyHash()(key)).value_or(upload::Ordinal{});
}

void RecoveryState::update_pending_check(const CatchUpState& partitions, bool has_archive,
                                         TimePoint now) {
  const bool lacks_partition = partitions.has_partition_awaiting_records() ||
                               (has_archive && partitions.has_current_unfilled_partition());
  is_check_pending_ = lacks_partition || (has_archive && needs_archive_check_ &&
                                          partitions.has_partition_without_archive_check());
  awaits_only_old_manifests_ = is_check_pending_ && has_read_recent_manifests_ && !lacks_partition;
  if (is_check_pending_ && !may_lack_history_ && check_period_end_ == kNever) {
    check_period_end_ = now + kCheckPeriod;
  }
}

void RecoveryState::set_peer_rebuilding(ServerId peer, bool is_rebuilding) {
  if (is_rebuilding) {
    rebuilding_peers_.insert(peer);
  } else {
    rebuilding_peers_.erase(peer);
  }
}

void RecoveryState::record_opening(const VersionKey& key, upload::Ordinal ordinal) {
  if (needs_archive_check_) unchecked_ordinals_.set_value(storage::VersionKeyHash()(key), ordinal);
}

}  // namespace haul::cluster
