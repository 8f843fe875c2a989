#include "tools/emulator/path.h"

#include "tools/emulator/middlebox/chain.h"

namespace haul::emulator {
namespace {

Direction get_direction(EventSource link) {
  const bool is_uplink = link == EventSource::kAccessUplink || link == EventSource::kCoreUplink;
  return is_uplink ? Direction::kUplink : Direction::kDownlink;
}

EventSource get_first_link(Direction direction) {
  return direction == Direction::kUplink ? EventSource::kAccessUplink : EventSource::kCoreDownlink;
}

EventSource get_last_link(Direction direction) {
  return direction == Direction::kUplink ? EventSource::kCoreUplink : EventSource::kAccessDownlink;
}

std::shared_ptr<DropTailQueue> make_downlink_queue(const PathConfig& config) {
  return std::make_shared<DropTailQueue>(
      QueueConfig{.rate_mbit = config.down_rate_mbit, .max_delay = config.uplink.max_delay});
}

}  // namespace

Path::Path(const PathConfig& config, std::size_t index, std::shared_ptr<DropTailQueue> uplink_queue,
           std::uint64_t seed, PathDriver& driver)
    : config_(config),
      index_(index),
      driver_(driver),
      access_links_{{{std::move(uplink_queue), LossModel(config.loss, config.loss_burst_packets),
                      SeededRandom(seed + 1)},
                     {make_downlink_queue(config),
                      LossModel(config.loss, config.loss_burst_packets), SeededRandom(seed + 2)}}} {
  for (const Outage& outage : config.outages) add_outage(outage);
  if (config.middleboxes.empty()) return;
  middleboxes_ = std::make_unique<MiddleboxChain>(
      config.middleboxes, index, seed + 3, [this](Duration now, Direction direction, Bytes packet) {
        send_on_link(now, get_last_link(direction), packet);
      });
}

Path::~Path() = default;

void Path::send_packet(Duration now, Direction direction, Bytes packet) {
  DirectionStatistics& statistics = get_access_link(direction).statistics;
  ++statistics.sent_packet_count;
  statistics.sent_byte_count += packet.size();
  if (middleboxes_) return send_on_link(now, get_first_link(direction), packet);
  send_without_middleboxes(now, direction, packet);
}

void Path::handle_event(Duration now, EventSource source) {
  if (source != EventSource::kMiddleboxTimer) return receive_from_link(now, source);
  if (now != middlebox_timer_) return;
  middlebox_timer_ = Duration::max();
  middleboxes_->handle_timeout(now);
  schedule_middlebox_timer();
}

void Path::add_outage(const Outage& outage) {
  for (const Direction direction : {Direction::kUplink, Direction::kDownlink}) {
    if (!includes_direction(outage.directions, direction)) continue;
    get_access_link(direction).outages.add_outage(outage.begin, outage.end);
  }
}

PathStatistics Path::get_statistics() const {
  return {access_links_[0].statistics, access_links_[1].statistics,
          middleboxes_ ? middleboxes_->get_action_counts() : std::vector<std::uint64_t>()};
}

Duration Path::get_rtt(Duration now) const {
  Duration time = now + access_links_[0].queue->get_delay(now);
  for (const DelayLine& line : delay_lines_) {
    time = std::max(time + get_link_delay(now), line.last_arrival_time);
  }
  return time - now;
}

// Each of the two links has half of the one-way delay.
Duration Path::get_link_delay(Duration time) const {
  const std::size_t step_count = count_started_steps(config_.rtt_steps, time);
  return (step_count == 0 ? config_.rtt : config_.rtt_steps[step_count - 1].rtt) / 4;
}

bool Path::drop_in_outage(Direction direction, Duration begin, Duration end) {
  AccessLink& link = get_access_link(direction);
  const bool is_dropped = link.outages.is_down_during(begin, end);
  link.statistics.outage_drop_count += is_dropped ? 1 : 0;
  return is_dropped;
}

// Returns the arrival time at the other end, or nullopt if the packet is dropped.
std::optional<Duration> Path::cross_access_link(Duration now, Direction direction,
                                                std::size_t size) {
  AccessLink& link = get_access_link(direction);
  if (drop_in_outage(direction, now, now)) return std::nullopt;
  if (size > config_.mtu) {
    ++link.statistics.mtu_drop_count;
    return std::nullopt;
  }
  const std::optional<Duration> departure_time = link.queue->enqueue_packet(now, size);
  if (!departure_time) {
    ++link.statistics.queue_drop_count;
    return std::nullopt;
  }
  if (link.loss_model.draw_loss(link.random)) {
    ++link.statistics.loss_drop_count;
    return std::nullopt;
  }
  const Duration jitter(config_.jitter > 0s ? link.random.draw_below(config_.jitter.count() / 2 + 1)
                                            : 0);
  const Duration interval = config_.aggregation;
  const Duration hold_time = interval > 0s ? interval - *departure_time % interval : 0s;
  return *departure_time + hold_time + get_link_delay(*departure_time) + jitter;
}

// Nothing happens between the two links, so one event and one copy serve both.
void Path::send_without_middleboxes(Duration now, Direction direction, Bytes packet) {
  const bool is_uplink = direction == Direction::kUplink;
  std::optional<Duration> arrival_time =
      cross_access_link(is_uplink ? now : now + get_link_delay(now), direction, packet.size());
  if (!arrival_time) return;
  if (is_uplink) *arrival_time += get_link_delay(*arrival_time);
  append_packet(get_last_link(direction), now, *arrival_time, packet);
}

void Path::send_on_link(Duration now, EventSource link, Bytes packet) {
  const bool is_core = link == EventSource::kCoreUplink || link == EventSource::kCoreDownlink;
  const std::optional<Duration> arrival_time =
      is_core ? now + get_link_delay(now)
              : cross_access_link(now, get_direction(link), packet.size());
  if (arrival_time) append_packet(link, now, *arrival_time, packet);
}

void Path::append_packet(EventSource link, Duration send_time, Duration arrival_time,
                         Bytes packet) {
  DelayLine& line = delay_lines_[static_cast<int>(link)];
  line.last_arrival_time = std::max(line.last_arrival_time, arrival_time);
  if (line.packets.empty()) driver_.schedule_event(line.last_arrival_time, index_, link);
  Buffer buffer;
  if (!spare_buffers_.empty()) {
    buffer = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
  buffer.assign(packet.begin(), packet.end());
  line.packets.push_back({send_time, line.last_arrival_time, std::move(buffer)});
}

void Path::receive_from_link(Duration now, EventSource link) {
  RingQueue<PacketInFlight>& packets = delay_lines_[static_cast<int>(link)].packets;
  const Direction direction = get_direction(link);
  PacketInFlight arrived = std::move(packets.front());
  packets.pop_front();
  if (!packets.empty()) driver_.schedule_event(packets.front().arrival_time, index_, link);
  const Bytes packet = arrived.packet;
  if (!drop_in_outage(direction, arrived.send_time, now)) {
    if (link == get_last_link(direction)) {
      DirectionStatistics& statistics = get_access_link(direction).statistics;
      ++statistics.delivered_packet_count;
      statistics.delivered_byte_count += packet.size();
      driver_.deliver_packet(now, index_, direction, packet);
    } else {
      middleboxes_->handle_packet(now, direction, packet);
      schedule_middlebox_timer();
    }
  }
  spare_buffers_.push_back(std::move(arrived.packet));
}

void Path::schedule_middlebox_timer() {
  const Duration deadline = middleboxes_->get_next_deadline();
  if (deadline >= middlebox_timer_) return;
  middlebox_timer_ = deadline;
  driver_.schedule_event(deadline, index_, EventSource::kMiddleboxTimer);
}

}  // namespace haul::emulator
