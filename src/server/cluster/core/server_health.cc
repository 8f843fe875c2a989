#include "server/cluster/core/server_health.h"

#include <algorithm>
#include <cmath>

namespace haul::cluster {
namespace {

// Smaller differences are within the delay of an acknowledgement, or cost a truck little.
constexpr std::uint32_t kDegradedDelayUs = 100'000;
constexpr std::uint64_t kLoadedDelayUs = 30'000;
constexpr std::uint32_t kOverloadDelayUs = 1'000'000;  // Equally overloaded servers differ by less.
constexpr std::uint32_t kSaturatedCpuPercent = 80;
constexpr std::uint32_t kClearCpuMargin = 20;
constexpr std::uint32_t kSlightCpuMargin = 5;
constexpr std::uint32_t kSessionCountOffset = 4;  // So that small counts have no large ratio.
// Fewer sessions would only take their load to the next server.
constexpr std::uint32_t kMinSessionSurplus = 3;
constexpr double kDegradedSurplus = 0.5;
constexpr double kDelayedSurplus = 0.25;
// Moves end at this bound, so the other server does not return the sessions.
constexpr double kBacklogRatio = 1.5;
constexpr double kBacklogMargin = 3;
constexpr std::uint32_t kMinQueueLength = 16;
constexpr double kShortBacklogRatio = 8;
constexpr std::uint64_t kRateOffset = 100'000;  // So that small rates have no large ratio.

// The other's peak counts, since news of a rise that all servers share takes time to arrive.
bool has_longer_delay(const ServerHealth& server, const ServerHealth& other) {
  return server.delay_us > std::uint64_t{other.peak_delay_us} * 3 / 2 + kLoadedDelayUs;
}

// A delay that its greater number of sessions explains calls only for balancing.
bool has_degraded_delay(const ServerHealth& server, const ServerHealth& other) {
  // Both then fill their links by turns, and the backlogs show which one is slower.
  if (other.backlog_session_count >= std::max(kMinQueueLength, server.backlog_session_count / 2))
    return false;
  const double load_ratio = static_cast<double>(server.busy_session_count + kSessionCountOffset) /
                            (other.busy_session_count + kSessionCountOffset);
  const std::uint32_t margin_us =
      other.cpu_percent < kSaturatedCpuPercent ? kDegradedDelayUs : kOverloadDelayUs;
  return server.delay_us > 3 * std::max(load_ratio, 1.0) * other.peak_delay_us + margin_us;
}

bool has_busier_cpu(const ServerHealth& server, const ServerHealth& other, std::uint32_t margin) {
  return server.cpu_percent >= std::max(kSaturatedCpuPercent, other.cpu_percent + margin);
}

// The other's backlog in sessions of `server`. The rates fluctuate, so their ratio counts by its
// square root. A short backlog may not fill the other server, whose rate then says nothing.
double scale_backlog(const ServerHealth& server, const ServerHealth& other) {
  const double rate_ratio = static_cast<double>(server.entry_bytes_per_second + kRateOffset) /
                            static_cast<double>(other.entry_bytes_per_second + kRateOffset);
  const bool is_short =
      other.backlog_session_count * kShortBacklogRatio < server.backlog_session_count;
  return other.backlog_session_count * std::sqrt(is_short ? std::min(rate_ratio, 1.0) : rate_ratio);
}

// The square root covers the fluctuation of random arrivals.
bool has_larger_backlog(const ServerHealth& server, const ServerHealth& other) {
  const double count = scale_backlog(server, other);
  return server.backlog_session_count > kBacklogRatio * count + std::sqrt(count) + kBacklogMargin;
}

bool is_clearly_slower(const ServerHealth& server, const ServerHealth& other) {
  return has_longer_delay(server, other) || has_busier_cpu(server, other, kClearCpuMargin);
}

}  // namespace

bool ServerHealth::is_saturated() const {
  return cpu_percent >= kSaturatedCpuPercent || delay_us >= 2 * kLoadedDelayUs;
}

// A saturated server would be degraded in turn by all the sessions at once.
bool should_evacuate(const ServerHealth& server, const ServerHealth& other) {
  return !other.is_failing && (server.is_failing || (other.cpu_percent < kSaturatedCpuPercent &&
                                                     has_degraded_delay(server, other)));
}

double estimate_surplus(const ServerHealth& server, const ServerHealth& other) {
  if (!server.is_saturated() || other.is_failing) return 0;
  if (has_degraded_delay(server, other)) return kDegradedSurplus;
  if (server.busy_session_count < kMinSessionSurplus || is_clearly_slower(other, server) ||
      has_larger_backlog(other, server)) {
    return 0;
  }
  // While both are fully busy, a difference costs some trucks time, but the cluster no goodput.
  const std::uint32_t tolerance = has_busier_cpu(server, other, kSlightCpuMargin)
                                      ? 1
                                      : other.busy_session_count / 4 + kMinSessionSurplus;
  if (server.busy_session_count > other.busy_session_count + tolerance) {
    return 1 - static_cast<double>(other.busy_session_count) / server.busy_session_count;
  }
  if (other.is_saturated()) return 0;
  if (has_busier_cpu(server, other, kClearCpuMargin)) {
    return 1 - static_cast<double>(other.cpu_percent) / server.cpu_percent;
  }
  return has_longer_delay(server, other) ? kDelayedSurplus : 0;
}

double estimate_backlog_surplus(const ServerHealth& server, const ServerHealth& other) {
  if (other.is_failing || !has_larger_backlog(server, other)) return 0;
  // A slower server still helps, unless it would have to send the sessions back.
  if (other.is_saturated() && is_clearly_slower(other, server)) return 0;
  return 1 - scale_backlog(server, other) / server.backlog_session_count;
}

}  // namespace haul::cluster
