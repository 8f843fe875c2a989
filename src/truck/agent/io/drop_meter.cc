#include "truck/agent/io/drop_meter.h"

#include <algorithm>
#include <utility>

namespace haul::agent {
namespace {

constexpr Duration kReadInterval = 100ms;
// So that heartbeats cause few readings.
constexpr std::uint64_t kMinSentBytes = 16 * kKibibyte;
// One drop may be a whole message with UDP_SEGMENT.
constexpr std::uint64_t kMaxDropSize = 64 * kKibibyte;

std::uint64_t subtract_saturated(std::uint64_t left, std::uint64_t right) {
  return left - std::min(left, right);
}

}  // namespace

void DropMeter::add_sent_bytes(const std::string& interface_name, std::uint64_t byte_count) {
  const auto [entry, is_new] = interfaces_.try_emplace(interface_name);
  Interface& interface = entry->second;
  (is_reading_ ? interface.concurrent_bytes : interface.sent_bytes) += byte_count;
  needs_reading_ |= is_new || (!is_reading_ && interface.sent_bytes >= kMinSentBytes);
}

void DropMeter::update(TimePoint now) {
  if (is_reading_ || !needs_reading_ || now < next_read_time_) return;
  is_reading_ = true;
  needs_reading_ = false;
  next_read_time_ = now + kReadInterval;
  jobs_.submit_job(runtime::read_queue_counts, std::bind_front(&DropMeter::apply_counts, this));
}

void DropMeter::apply_counts(const std::map<std::string, runtime::QueueCounts>& counts) {
  read_meters_();
  is_reading_ = false;
  for (auto& [name, interface] : interfaces_) {
    const auto [previous, sent_bytes, concurrent_bytes] = std::exchange(interface, {});
    if (!counts.contains(name)) continue;
    const runtime::QueueCounts current = interface.counts.emplace(counts.at(name));
    // The counters of a replaced link or queueing discipline start again.
    if (!previous || current.accepted_bytes < previous->accepted_bytes ||
        current.drop_count < previous->drop_count) {
      continue;
    }
    const std::uint64_t accepted_bytes = current.accepted_bytes - previous->accepted_bytes;
    interface.sent_bytes =
        subtract_saturated(concurrent_bytes, subtract_saturated(accepted_bytes, sent_bytes));
    const std::uint64_t dropped_bytes =
        std::min(subtract_saturated(sent_bytes, accepted_bytes),
                 (current.drop_count - previous->drop_count) * kMaxDropSize);
    if (dropped_bytes > 0) drop_handler_(name, dropped_bytes);
  }
}

}  // namespace haul::agent
