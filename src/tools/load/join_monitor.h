// Measures real joins from their packets, independently of the transport's own counters.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "tools/load/statistics.h"
#include "transport/wire/segment.h"

namespace haul::load {

// IPv6 and TCP headers with all options. Handshake segments carry no payload.
inline constexpr std::size_t kMaxHandshakePacketSize = 100;

// What an observer on the path learns from one accepted join.
struct ObservedJoin {
  SocketAddress server;
  wire::MpJoinSyn syn;
  wire::MpJoinAck ack;
};

// A join lasts from its first SYN to the server's answer to its third ACK.
class JoinMonitor {
 public:
  // `added_delay` is the time for which the generator itself holds the SYN/ACK.
  JoinMonitor(Statistics& statistics, Duration added_delay)
      : statistics_(statistics), added_delay_(added_delay) {}

  // Only joins that start in this interval are counted.
  void set_interval(TimePoint start_time, TimePoint end_time);
  void observe_sent_packet(TimePoint now, Bytes packet);
  void observe_received_packet(TimePoint now, Bytes packet);
  // Counts the joins that started before `time` and are still pending as unanswered.
  void expire_joins(TimePoint time);

  [[nodiscard]] std::size_t get_pending_count() const { return pending_joins_.size(); }
  // Some recently accepted joins.
  [[nodiscard]] const std::vector<ObservedJoin>& get_observed_joins() const { return observed_; }

 private:
  struct PendingJoin {
    TimePoint start_time;
    ObservedJoin observed;
    std::uint32_t syn_sequence = 0;
    std::optional<std::uint32_t> third_ack_number;
  };

  [[nodiscard]] bool is_counted(const PendingJoin& join) const {
    return join.start_time >= start_time_ && join.start_time < end_time_;
  }
  void record_observed_join(const ObservedJoin& join);

  Statistics& statistics_;
  Duration added_delay_;
  TimePoint start_time_ = kNever;
  TimePoint end_time_ = kNever;
  // By local and remote address.
  absl::flat_hash_map<std::pair<SocketAddress, SocketAddress>, PendingJoin> pending_joins_;
  std::vector<ObservedJoin> observed_;
  std::size_t observed_count_ = 0;
};

}  // namespace haul::load
