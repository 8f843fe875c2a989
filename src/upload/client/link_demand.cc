#include "upload/client/link_demand.h"

#include <algorithm>

namespace haul::upload {
namespace {

constexpr std::uint64_t kMinStripedBytes = 256 * kKibibyte;
// Slow start sends kMinStripedBytes in this time, unless the link is slow.
constexpr Duration kMaxLinkLimitedTime = 500ms;
// A link without a connection is rarely measured, so a failover may rely on its RTT only briefly.
constexpr Duration kMaxDeferralTime = 5s;

}  // namespace

bool LinkDemand::update_demand(TimePoint now, const UploadQueue& queue, const PoolState& pool) {
  const bool has_uploads = !queue.get_pending_uploads().empty();
  has_waited_ = has_uploads && (has_waited_ || pool.is_waiting);
  limit_start_time_ =
      pool.is_link_limited && !pool.is_waiting ? std::min(limit_start_time_, now) : kNever;
  busy_start_time_ = has_uploads && !pool.is_waiting ? std::min(busy_start_time_, now) : kNever;
  needs_every_link_ =
      has_uploads && !pool.is_waiting &&
      (needs_every_link_ || limit_start_time_ <= now - kMaxLinkLimitedTime ||
       busy_start_time_ <= now - kMaxDeferralTime || has_large_or_urgent_uploads(queue, pool));
  return needs_every_link_;
}

bool LinkDemand::has_large_or_urgent_uploads(const UploadQueue& queue,
                                             const PoolState& pool) const {
  // A new pool would lose three round trips by waiting for the server's answer to its Open.
  const bool needs_opening = pool.is_welcomed || has_waited_;
  std::uint64_t byte_count = 0;
  for (const auto& [rank, upload] : queue.get_pending_uploads()) {
    // A stream may last for hours.
    if (rank.get_link_priority() > 0 || upload->source->get_description().is_single_pass)
      return true;
    if (needs_opening && (upload->generation == 0 || !pool.has_opened_upload)) break;
    byte_count += upload->get_size() - std::min(upload->get_size(), upload->received_offset);
    if (byte_count >= kMinStripedBytes) return true;
  }
  return false;
}

}  // namespace haul::upload
