// The state that an endpoint shares with its listener and its connections.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>
#include <optional>
#include <vector>

#include "base/network.h"
#include "base/random.h"
#include "transport/mptcp/config.h"
#include "transport/mptcp/counters.h"
#include "transport/mptcp/load_controller.h"
#include "transport/mptcp/overload_backoff.h"
#include "transport/mptcp/receive_buffer.h"
#include "transport/mptcp/timer_wheel.h"
#include "transport/wire/segment.h"

namespace haul::mptcp {

class Connection;
struct Subflow;

struct FlowKey {
  SocketAddress local;
  SocketAddress remote;
  std::uint32_t peer_scope = 0;

  [[nodiscard]] Bytes get_bytes() const {
    return {reinterpret_cast<const std::uint8_t*>(this), sizeof(*this)};
  }
  bool operator==(const FlowKey& other) const {
    return std::memcmp(this, &other, sizeof(*this)) == 0;
  }
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const FlowKey& key) {
    return Hash::combine_contiguous(std::move(hash), key.get_bytes().data(), sizeof(key));
  }
};
static_assert(std::has_unique_object_representations_v<FlowKey>);

// Remembers at least the latest kGenerationSize flows, and at most twice as many.
class RecentFlows {
 public:
  void insert(const FlowKey& flow) {
    if (current_.size() == kGenerationSize) previous_ = std::exchange(current_, {});
    current_.insert(flow);
  }
  [[nodiscard]] bool contains(const FlowKey& flow) const {
    return current_.contains(flow) || previous_.contains(flow);
  }

 private:
  static constexpr std::size_t kGenerationSize = 16'384;

  absl::flat_hash_set<FlowKey> current_;
  absl::flat_hash_set<FlowKey> previous_;
};

struct FlowOwner {
  Connection* connection = nullptr;
  Subflow* subflow = nullptr;  // Null while the opener awaits the SYN/ACK.
};

struct ControlSegment {
  Route route;
  wire::Segment segment;
};

// Shared by the subflows of one interface.
struct RateLimit {
  // Counts a packet. Returns the time before which its subflow must send no other.
  TimePoint add_packet(TimePoint now, std::size_t size) {
    constexpr Duration kBurstTime = 10ms;  // Covers a late timer.
    next_time = std::max(next_time, now - kBurstTime) +
                from_seconds(static_cast<double>(size) / bytes_per_second);
    return next_time;
  }
  // ACKs are never delayed and may alone exceed the limit, so their delay of the data is bounded.
  void add_ack(TimePoint now, std::size_t size) {
    constexpr Duration kMaxDelay = 1s;
    constexpr Duration kBackupDuration = 30s;
    const TimePoint max_time = std::max(next_time, now + kMaxDelay);
    if (add_packet(now, size) <= max_time) return;
    next_time = max_time;
    if (backup_end_time <= now) backup_end_time = now + kBackupDuration;
  }

  double bytes_per_second = 0;
  TimePoint next_time;
  // Until then, MP_PRIO asks peers to send on other links, since ACKs have exceeded the limit.
  TimePoint backup_end_time;
};

struct Context {
  Context(EndpointConfig endpoint_config, RandomSource& random_source);
  ~Context();

  [[nodiscard]] const NetworkInterface* find_interface(InterfaceId interface_id) const;
  // Fails if every port is in use between these addresses.
  std::optional<SocketAddress> select_local_address(const IpAddress& ip,
                                                    const SocketAddress& remote);
  Connection& add_connection(std::unique_ptr<Connection> connection);
  // For segments that no subflow retransmits: SYNs, SYN/ACKs and RSTs.
  void enqueue_control_segment(const Route& route, const wire::Segment& segment);
  void send_segment(PacketSink& sink, const Route& route, wire::Segment& segment);

  EndpointConfig config;
  RandomSource& random;
  Counters counters;
  MemoryBudget memory;
  LoadController load{config.is_always_busy};
  OverloadMarker overload;
  std::vector<NetworkInterface> interfaces;
  absl::flat_hash_map<InterfaceId, std::size_t> interface_indexes;
  absl::flat_hash_map<InterfaceId, std::vector<IpPrefix>> nat64_prefixes;
  absl::flat_hash_map<InterfaceId, RateLimit> rate_limits;
  absl::flat_hash_map<SocketAddress, std::vector<SocketAddress>> server_aliases;
  std::size_t port_cursor;

  absl::flat_hash_map<FlowKey, FlowOwner> flows;
  RecentFlows opened_flows;                                // The results of select_local_address().
  absl::flat_hash_map<std::uint32_t, Connection*> tokens;  // Of accepted connections.
  std::size_t subflow_count = 0;
  std::uint64_t next_connection_serial = 0;
  TimerWheel timers{config.timer_resolution};
  std::vector<Connection*> turn_queue;   // Need Connection::run_turn().
  std::vector<Connection*> event_queue;  // Need their observer called.
  std::vector<ControlSegment> control_queue;
  std::vector<std::unique_ptr<Connection>> connections;  // Last, because they use the rest.
};

}  // namespace haul::mptcp
