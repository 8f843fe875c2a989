#include "server/cluster/index_restoration.h"

namespace haul::cluster {
namespace {

constexpr Duration kRestorationRetryInterval = 1s;

}  // namespace

void IndexRestoration::advance_restoration() {
  if (!metadata_.is_blank()) return;
  if (!is_needed()) {
    if (catch_up_state_.is_caught_up() && !catch_up_state_.get_own_partitions().empty()) {
      metadata_.clear_blank();
    }
    return;
  }
  if (context_.now < next_attempt_time_) return;
  next_attempt_time_ = kNever;
  context_.archive->restore_index(context_.defer_callback([this](const Expected<>& result) {
    next_attempt_time_ = context_.now + kRestorationRetryInterval;
    failure_ = result ? "" : result.error().message;
    if (result) metadata_.clear_blank();
  }));
}

}  // namespace haul::cluster
