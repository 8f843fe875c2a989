// The connections between the servers of a simulated cluster.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "tools/simulation/world.h"

namespace haul::simulation {

enum class LinkState : std::uint8_t {
  kUp,
  kDropping,
  kHolding,  // Keeps its messages until the state changes, as a TCP connection does in a partition.
};

// May change at any time. Messages are in order unless `reorder_probability` is positive.
struct PeerConditions {
  Duration min_delay = 200us;
  Duration max_delay = 2ms;
  double loss_probability = 0;
  double duplicate_probability = 0;
  double reorder_probability = 0;  // A message is delayed by up to 2 s, behind later ones.
};

class PeerNetwork {
 public:
  using Receiver = std::function<void(std::size_t from, std::size_t to, const SharedBytes&)>;

  PeerNetwork(World& world, Receiver receiver);

  void send_message(std::size_t from, std::size_t to, SharedBytes message);
  // Applies to one direction, and to the messages in flight.
  void set_link_state(std::size_t from, std::size_t to, LinkState state);
  void heal_links();
  // All of that server's links share it. The default is unlimited.
  void set_send_rate(std::size_t from, double bytes_per_second) {
    senders_[from].bytes_per_second = bytes_per_second;
  }
  PeerConditions& get_conditions() { return conditions_; }

 private:
  struct Link {
    LinkState state = LinkState::kUp;
    TimePoint last_arrival_time;
    std::vector<SharedBytes> held_messages;
  };

  struct Sender {
    double bytes_per_second = 0;
    std::deque<std::pair<std::size_t, SharedBytes>> queue;  // Each with its recipient.
  };

  void transmit_segment(std::size_t from, std::size_t offset);
  void propagate_message(std::size_t from, std::size_t to, SharedBytes message);
  void handle_arrival(std::size_t from, std::size_t to, const SharedBytes& message);

  World& world_;
  Receiver receiver_;
  SeededRandom random_;
  PeerConditions conditions_;
  std::map<std::pair<std::size_t, std::size_t>, Link> links_;
  std::map<std::size_t, Sender> senders_;
};

}  // namespace haul::simulation
