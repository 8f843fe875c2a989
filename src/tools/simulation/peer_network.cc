#include "tools/simulation/peer_network.h"

#include <algorithm>

#include "tools/simulation/random_draw.h"

namespace haul::simulation {
namespace {

constexpr std::size_t kMaxHeldMessageCount = 2000;
constexpr std::size_t kSegmentSize = 16 * kKibibyte;

}  // namespace

PeerNetwork::PeerNetwork(World& world, Receiver receiver)
    : world_(world), receiver_(std::move(receiver)), random_(world.draw_seed()) {}

void PeerNetwork::send_message(std::size_t from, std::size_t to, SharedBytes message) {
  if (random_.draw_bool(conditions_.loss_probability)) return;
  if (random_.draw_bool(conditions_.duplicate_probability)) send_message(from, to, message);
  const auto sender = senders_.find(from);
  if (sender == senders_.end()) return propagate_message(from, to, std::move(message));
  sender->second.queue.emplace_back(to, std::move(message));
  if (sender->second.queue.size() == 1) transmit_segment(from, 0);
}

// Each segment takes the rate of its own time, so a change also applies to the queued messages.
void PeerNetwork::transmit_segment(std::size_t from, std::size_t offset) {
  Sender& sender = senders_.at(from);
  if (offset == sender.queue.front().second.size()) {
    propagate_message(from, sender.queue.front().first, sender.queue.front().second);
    sender.queue.pop_front();
    if (sender.queue.empty()) return;
    offset = 0;
  }
  const std::size_t size = std::min(sender.queue.front().second.size() - offset, kSegmentSize);
  world_.get_scheduler().call_after(
      from_seconds(static_cast<double>(size) / sender.bytes_per_second),
      [=, this] { transmit_segment(from, offset + size); });
}

void PeerNetwork::propagate_message(std::size_t from, std::size_t to, SharedBytes message) {
  Link& link = links_[{from, to}];
  link.last_arrival_time = std::max(
      link.last_arrival_time,
      world_.get_time() + draw_log_uniform(random_, conditions_.min_delay, conditions_.max_delay));
  TimePoint arrival_time = link.last_arrival_time;
  if (random_.draw_bool(conditions_.reorder_probability)) {
    arrival_time += draw_log_uniform(random_, 1ms, 2s);
  }
  world_.get_scheduler().call_at(arrival_time, [this, from, to, message = std::move(message)] {
    handle_arrival(from, to, message);
  });
}

void PeerNetwork::set_link_state(std::size_t from, std::size_t to, LinkState state) {
  Link& link = links_[{from, to}];
  link.state = state;
  for (const SharedBytes& message : std::exchange(link.held_messages, {})) {
    handle_arrival(from, to, message);
  }
}

void PeerNetwork::heal_links() {
  for (const auto& [ends, link] : links_) set_link_state(ends.first, ends.second, LinkState::kUp);
}

void PeerNetwork::handle_arrival(std::size_t from, std::size_t to, const SharedBytes& message) {
  Link& link = links_[{from, to}];
  if (link.state == LinkState::kUp) {
    receiver_(from, to, message);
  } else if (link.state == LinkState::kHolding &&
             link.held_messages.size() < kMaxHeldMessageCount) {
    link.held_messages.push_back(message);
  }
}

}  // namespace haul::simulation
