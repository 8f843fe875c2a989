// One TCP flow of a connection, with its Multipath TCP state.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "base/network.h"
#include "transport/mptcp/counters.h"
#include "transport/mptcp/liveness.h"
#include "transport/mptcp/mapping_assembler.h"
#include "transport/tcp/flow.h"

namespace haul::mptcp {

// A DSS option with a 32-bit DATA_ACK, a 32-bit DSN and a checksum.
inline constexpr std::size_t kDataOptionSize = 20;

enum class SubflowState : std::uint8_t {
  kJoining,  // The opener awaits the fourth ACK.
  kOpen,
  kLastAck,  // Answers the peer's FIN, and carries no new data.
  kClosed,   // Removed at the connection's next turn.
};

// Decides how soon the path is joined again, and how much of the subflow's data is reinjected.
enum class CloseCause : std::uint8_t {
  kLocal,  // Replaced, disabled or no longer needed.
  kFailed,
  kRefused,
  kStripsOptions,
  kRewrites,
};

// Why this host resets a subflow.
struct SubflowReset {
  CloseCause cause = CloseCause::kFailed;
  Counter counter{};
  wire::ResetReason reason = wire::ResetReason::kUnspecified;
  std::optional<std::uint64_t> failed_data_sequence;  // For MP_FAIL.
};

struct SubflowIdentity {
  Route route;
  std::uint8_t local_address_id = 0;
  std::uint8_t remote_address_id = 0;
  bool is_backup = false;
  bool is_peer_backup = false;
};

// Payload bytes.
struct TrafficTotals {
  std::uint64_t sent_bytes = 0;
  std::uint64_t retransmitted_bytes = 0;
  std::uint64_t reinjected_bytes = 0;
  std::uint64_t received_bytes = 0;
};

// The third ACK of a join, repeated until the fourth arrives.
struct JoinRetransmission {
  wire::MpJoinAck option;
  TimePoint next_send_time;
  int send_count = 0;
};

struct Subflow {
  Subflow(TimePoint now, const tcp::Parameters& parameters, const SubflowIdentity& subflow_identity,
          bool is_multipath, congestion::Group& congestion_group)
      : identity(subflow_identity),
        liveness(now),
        open_time(now),
        flow(now, parameters, is_multipath ? kDataOptionSize : 0, identity.route.interface_id,
             congestion_group) {}

  [[nodiscard]] bool is_working() const {
    return state == SubflowState::kOpen && !liveness.is_silent();
  }
  [[nodiscard]] bool has_ended() const { return state >= SubflowState::kLastAck; }
  [[nodiscard]] bool is_backup() const { return identity.is_backup || identity.is_peer_backup; }
  tcp::Sender& get_sender() { return flow.get_sender(); }
  [[nodiscard]] const tcp::Sender& get_sender() const { return flow.get_sender(); }
  [[nodiscard]] Duration get_smoothed_rtt() const { return get_sender().get_rtt().get_smoothed(); }
  // At least the handshake's RTT, because a proxy's ACKs shorten the smoothed RTT. At most 1 s,
  // since a longer one has included an outage, a collapse of the rate or a pause of the peer.
  [[nodiscard]] Duration get_end_to_end_rtt() const {
    return std::min<Duration>(std::max(get_smoothed_rtt(), flow.get_parameters().handshake_rtt),
                              1s);
  }
  // A proxy's ACK precedes the peer's by less than one RTT, so only a longer lack of options
  // counts.
  [[nodiscard]] TimePoint get_missing_options_deadline() const {
    if (options_missing_time == kNever) return kNever;
    return options_missing_time + get_end_to_end_rtt() + 100ms;
  }
  // The sequence numbers that were received in order after the last mapping.
  [[nodiscard]] std::uint64_t get_unmapped_size() const {
    const std::uint64_t next_offset = flow.get_receiver().get_next_offset();
    return next_offset - std::min(next_offset, highest_mapped_offset);
  }
  // True if the delivery of `offset` depends on an unacknowledged segment of this subflow.
  [[nodiscard]] bool holds_offset(DataOffset offset) const {
    if (!carried.find(offset)) return false;
    const tcp::Scoreboard& scoreboard = get_sender().get_scoreboard();
    for (std::size_t index = 0; index < scoreboard.size(); ++index) {
      if (scoreboard[index].label.get_range().contains(offset)) return true;
    }
    return false;
  }

  SubflowIdentity identity;
  SubflowState state = SubflowState::kOpen;
  std::uint8_t pending_priority_count = 0;  // Further transmissions of MP_PRIO.
  // More than 1 after a middlebox has lost a mapping by merging segments.
  std::uint8_t segments_per_mapping = 1;
  bool has_segmentation_offload = false;  // Of its interface.
  // An ACK without a DATA_ACK arrived, so acknowledged data may not have reached the peer.
  bool has_plain_acks = false;
  bool is_yielded = false;            // See Stream::set_interface_yielded().
  bool is_option_probe_sent = false;  // It is silent because its segments lacked options.
  bool has_ack_request = false;      // The peer defers ACKs, and has requested the one that is due.
  std::uint32_t unpushed_bytes = 0;  // Sent since the last segment with PSH.
  // The arrival of the first segment without options since the last one with them.
  TimePoint options_missing_time = kNever;
  // RateLimit::backup_end_time while MP_PRIO announces it. It does not affect this host's data.
  TimePoint announced_backup_end_time = kNever;
  Liveness liveness;
  TimePoint open_time;
  TrafficTotals totals;

  // The data offsets above the DATA_ACK that were assigned to this subflow.
  DataRangeSet carried;
  // The peer still used Multipath TCP after it had received the bytes below this subflow offset.
  // UINT64_MAX after a join, which rules out fallback.
  std::uint64_t multipath_ack_offset = 0;
  std::uint64_t highest_mapped_offset = 1;      // The end of the highest received mapping.
  std::unique_ptr<MappingAssembler> assembler;  // Null while it would be empty.
  std::unique_ptr<JoinRetransmission> join;     // Set in kJoining.
  tcp::Flow flow;
};

using Subflows = std::vector<std::unique_ptr<Subflow>>;
using SubflowSelection = absl::InlinedVector<Subflow*, 8>;

}  // namespace haul::mptcp
