#include "upload/client/link_demand.h"

#include <algorithm>

namespace haul::upload {
namespace {

constexpr std::uint64_t kMinStripedBytes = 256 * kKibibyte;
// Slow start sends kMinStripedBytes in this time, unless the link is slow.
constexpr Duration kMaxLinkLimitedTime = 500ms;

bool has_large_or_urgent_uploads(const UploadQueue& queue) {
  std::uint64_t byte_count = 0;
  for (const auto& [rank, upload] : queue.get_pending_uploads()) {
    if (rank.get_link_priority() > 0) return true;
    byte_count += upload->get_size() - std::min(upload->get_size(), upload->received_offset);
    if (byte_count >= kMinStripedBytes) return true;
  }
  return false;
}

}  // namespace

bool LinkDemand::update_demand(TimePoint now, const UploadQueue& queue, bool is_link_limited) {
  limit_start_time_ = is_link_limited ? std::min(limit_start_time_, now) : kNever;
  needs_every_link_ = !queue.get_pending_uploads().empty() &&
                      (needs_every_link_ || limit_start_time_ <= now - kMaxLinkLimitedTime ||
                       has_large_or_urgent_uploads(queue));
  return needs_every_link_;
}

}  // namespace haul::upload
