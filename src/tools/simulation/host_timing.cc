#include "tools/simulation/host_timing.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace haul::simulation {
namespace {

// As in transport/io/packet_ring.cc.
constexpr std::size_t kRingBlockSize = 128 * kKibibyte;
constexpr Duration kRingBlockTimeout = 1ms;

}  // namespace

TimePoint PauseSchedule::find_run_time(TimePoint now) {
  if (!pauses_) return now;
  while (end_time_ <= now) {
    begin_time_ = end_time_ + from_seconds(-std::log(1 - random_.draw_fraction()) *
                                           to_seconds(pauses_->mean_interval));
    end_time_ =
        begin_time_ + from_seconds(random_.draw_fraction() * to_seconds(pauses_->max_duration));
  }
  return now < begin_time_ ? now : end_time_;
}

void PacketBacklog::add_packet(std::size_t path_index, Bytes packet) {
  packets_.emplace_back(path_index, Buffer(packet.begin(), packet.end()));
  byte_count_ += packet.size();
}

void PacketBacklog::deliver_packets(const PacketHandler& handler) {
  byte_count_ = 0;
  for (const auto& [path_index, packet] : std::exchange(packets_, {})) handler(path_index, packet);
}

void ReceiveRing::add_packet(std::size_t path_index, Bytes packet) {
  backlog_.add_packet(path_index, packet);
  const TimePoint now = scheduler_.get_time();
  const bool is_full = backlog_.get_byte_count() >= kRingBlockSize;
  deadline_ = std::min(deadline_, is_full ? now : find_next_tick(now, kRingBlockTimeout));
  task_.refresh_deadline();
}

void ReceiveRing::process(TimePoint now) {
  deadline_ = pauses_.find_run_time(now);
  if (deadline_ > now) return;
  deadline_ = kNever;
  backlog_.deliver_packets(handler_);
}

}  // namespace haul::simulation
