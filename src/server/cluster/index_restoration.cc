#include "server/cluster/index_restoration.h"

#include "server/cluster/cluster_identity.h"

namespace haul::cluster {
namespace {

constexpr Duration kRestorationRetryInterval = 1s;

}  // namespace

std::optional<catalog::RestoreScope> IndexRestoration::find_scope() const {
  if (context_.archive == nullptr) return std::nullopt;
  if (metadata_.is_blank() && catch_up_state_.has_partition_without_history()) {
    return catalog::RestoreScope::kAll;
  }
  if (context_.may_lack_history && catch_up_state_.has_partition_with_unverified_history()) {
    return catalog::RestoreScope::kRecent;
  }
  return std::nullopt;
}

// An equal id proves no refill: the map, or a peer that has lost its disk too, may have supplied
// it.
bool IndexRestoration::has_lost_data() const {
  const std::optional<ClusterId>& previous_id = context_.config.previous_cluster_id;
  if (!previous_id || !metadata_.get_cluster_id()) return false;
  if (previous_id == metadata_.get_cluster_id()) return lacks_refill();
  // Another id comes from the host's earlier use, or from this cluster before it lost every disk.
  if (context_.config.is_single || has_same_origin(*previous_id, *metadata_.get_cluster_id())) {
    return true;
  }
  return metadata_.is_blank() ? catch_up_state_.has_partition_without_history() : !is_refilled_;
}

bool IndexRestoration::lacks_refill() const {
  return metadata_.is_blank() && context_.archive == nullptr &&
         catch_up_state_.has_partition_without_history() &&
         context_.config.previous_cluster_id == metadata_.get_cluster_id();
}

void IndexRestoration::advance_restoration() {
  if (!metadata_.is_blank() && !context_.may_lack_history) return;
  const std::optional<catalog::RestoreScope> scope = find_scope();
  if (!scope) {
    if (catch_up_state_.is_caught_up() && !catch_up_state_.get_own_partitions().empty()) {
      accept_history();
    }
    return;
  }
  if (context_.now < next_attempt_time_) return;
  next_attempt_time_ = kNever;
  context_.archive->restore_index(*scope, context_.defer_callback([this](const Expected<>& result) {
    next_attempt_time_ = context_.now + kRestorationRetryInterval;
    failure_ = result ? "" : result.error().message;
    if (result) accept_history();
  }));
}

// For a blank disk, every manifest is recent.
void IndexRestoration::accept_history() {
  context_.may_lack_history = false;
  // While it is blank, no peer and no later start takes this disk for a source of history.
  if (!metadata_.is_blank() || lacks_refill()) return;
  is_refilled_ =
      !catch_up_state_.has_partition_without_history() && !context_.find_data_loss(std::nullopt);
  metadata_.clear_blank();
}

}  // namespace haul::cluster
