#include "tools/simulation/peer_network.h"

#include <algorithm>

#include "tools/simulation/random_draw.h"

namespace haul::simulation {
namespace {

constexpr std::size_t kMaxHeldMessageCount = 2000;

}  // namespace

PeerNetwork::PeerNetwork(World& world, Receiver receiver)
    : world_(world), receiver_(std::move(receiver)), random_(world.draw_seed()) {}

void PeerNetwork::send_message(std::size_t from, std::size_t to, SharedBytes message) {
  if (random_.draw_bool(conditions_.loss_probability)) return;
  if (random_.draw_bool(conditions_.duplicate_probability)) send_message(from, to, message);
  Link& link = links_[{from, to}];
  TimePoint departure_time = world_.get_time();
  if (const auto entry = senders_.find(from); entry != senders_.end()) {
    auto& [bytes_per_second, idle_time] = entry->second;
    departure_time = idle_time =
        std::max(idle_time, departure_time) +
        from_seconds(static_cast<double>(message.size()) / bytes_per_second);
  }
  link.last_arrival_time = std::max(
      link.last_arrival_time,
      departure_time + draw_log_uniform(random_, conditions_.min_delay, conditions_.max_delay));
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
