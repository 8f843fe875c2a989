// One path: client -- access link -- middleboxes -- core link -- server.
#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"
#include "tools/emulator/drop_tail_queue.h"
#include "tools/emulator/loss_model.h"
#include "tools/emulator/outage_schedule.h"
#include "tools/emulator/statistics.h"

namespace haul::emulator {

class MiddleboxChain;

// The packets in flight on one link in one direction, or the middleboxes' timers.
enum class EventSource : std::uint8_t {
  kAccessUplink,
  kCoreUplink,
  kCoreDownlink,
  kAccessDownlink,
  kMiddleboxTimer,
};

class PathDriver {
 public:
  virtual ~PathDriver() = default;
  // Requests one call of Path::handle_event(time, source).
  virtual void schedule_event(Duration time, std::size_t path_index, EventSource source) = 0;
  virtual void deliver_packet(Duration time, std::size_t path_index, Direction direction,
                              Bytes packet) = 0;
};

class Path {
 public:
  Path(const PathConfig& config, std::size_t index, std::shared_ptr<DropTailQueue> uplink_queue,
       std::uint64_t seed, PathDriver& driver);
  ~Path();

  void send_packet(Duration now, Direction direction, Bytes packet);
  void handle_event(Duration now, EventSource source);
  void add_outage(const Outage& outage);
  [[nodiscard]] PathStatistics get_statistics() const;
  // With the uplink's present queue, and the packets in flight, which none overtakes.
  [[nodiscard]] Duration get_rtt(Duration now) const;

 private:
  struct PacketInFlight {
    Duration send_time{};
    Duration arrival_time{};
    Buffer packet;
  };
  struct DelayLine {
    RingQueue<PacketInFlight> packets;
    Duration last_arrival_time = Duration::min();
  };
  struct AccessLink {
    std::shared_ptr<DropTailQueue> queue;
    LossModel loss_model;
    SeededRandom random;
    DirectionStatistics statistics;
    OutageSchedule outages;
  };

  AccessLink& get_access_link(Direction direction) {
    return access_links_[static_cast<int>(direction)];
  }
  [[nodiscard]] Duration get_link_delay(Duration time) const;
  bool drop_in_outage(Direction direction, Duration begin, Duration end);
  std::optional<Duration> cross_access_link(Duration now, Direction direction, std::size_t size);
  void send_without_middleboxes(Duration now, Direction direction, Bytes packet);
  void send_on_link(Duration now, EventSource link, Bytes packet);
  void append_packet(EventSource link, Duration send_time, Duration arrival_time, Bytes packet);
  void receive_from_link(Duration now, EventSource link);
  void schedule_middlebox_timer();

  PathConfig config_;
  std::size_t index_;
  PathDriver& driver_;
  std::array<AccessLink, 2> access_links_;  // By Direction.
  std::array<DelayLine, 4> delay_lines_;    // By EventSource.
  std::vector<Buffer> spare_buffers_;
  std::unique_ptr<MiddleboxChain> middleboxes_;
  Duration middlebox_timer_ = Duration::max();
};

}  // namespace haul::emulator
