// Per-flow state of a middlebox.
#pragma once

#include <array>
#include <list>
#include <map>

#include "tools/emulator/middlebox/tcp_packet.h"

namespace haul::emulator {

inline constexpr std::size_t kMaxFlowCount = 50'000;

// A full table evicts the least recently used flow. Iteration is in order of use, and so
// deterministic.
template <typename State>
class FlowTable {
 public:
  using Entry = std::pair<const FlowKey, State>;

  State* find_flow(const FlowKey& key) {
    const auto found = index_.find(key);
    if (found == index_.end()) return nullptr;
    entries_.splice(entries_.end(), entries_, found->second);
    return &found->second->second;
  }
  State& get_or_add_flow(const FlowKey& key) {
    if (State* state = find_flow(key)) return *state;
    if (entries_.size() == kMaxFlowCount) remove_flow(entries_.front().first);
    entries_.emplace_back(key, State{});
    index_.emplace(key, std::prev(entries_.end()));
    return entries_.back().second;
  }
  // A SYN with a new initial sequence number starts from a fresh state. For states that have the
  // member `std::optional<std::uint32_t> initial_sequence`.
  State& track_flow(const TcpPacket& packet) {
    State& state = get_or_add_flow(packet.get_flow());
    if (packet.is_opening() && state.initial_sequence != packet.get_sequence()) {
      state = State{};
      state.initial_sequence = packet.get_sequence();
    }
    return state;
  }
  void remove_flow(const FlowKey& key) {
    if (const auto node = index_.extract(key)) entries_.erase(node.mapped());
  }

  auto begin() { return entries_.begin(); }
  auto end() { return entries_.end(); }

 private:
  std::list<Entry> entries_;
  std::map<FlowKey, typename std::list<Entry>::iterator> index_;
};

// One value for each direction.
template <typename Value>
struct ByDirection {
  std::array<Value, 2> values{};
  Value& operator[](Direction direction) { return values[static_cast<int>(direction)]; }
  const Value& operator[](Direction direction) const { return values[static_cast<int>(direction)]; }
};

// What an observer between the endpoints knows about a flow.
struct ObservedFlow {
  struct Sender {
    std::optional<std::uint32_t> next_sequence;  // After the highest one seen.
    std::optional<std::uint32_t> ack;            // The highest one seen.
    std::uint16_t window = 0;                    // As in the header of that ACK.
    std::optional<std::uint8_t> window_scale;
    std::optional<std::uint32_t> timestamp;
  };

  std::optional<std::uint32_t> initial_sequence;
  ByDirection<Sender> senders;

  void record_packet(const TcpPacket& packet);
  [[nodiscard]] int get_window_shift(Direction direction) const;
  // An ACK of the uplink `packet` that imitates the server, with no MPTCP option. Precondition: a
  // downlink packet was recorded.
  [[nodiscard]] wire::Segment imitate_server_ack(const TcpPacket& packet) const;
};

}  // namespace haul::emulator
