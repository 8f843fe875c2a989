// Applies one received segment to its connection: acknowledgements, signals and fallback.
#pragma once

#include "transport/mptcp/protocol_state.h"

namespace haul::mptcp {

class SegmentProcessor {
 public:
  SegmentProcessor(TimePoint now, Connection& connection, ProtocolState& state, Subflow& subflow,
                   const wire::Segment& segment)
      : now_(now),
        connection_(connection),
        state_(state),
        subflow_(subflow),
        segment_(segment),
        options_(segment.options) {}

  // Returns true if TCP accepted the segment.
  bool process_segment();

 private:
  [[nodiscard]] bool is_closed() const { return subflow_.state == SubflowState::kClosed; }
  [[nodiscard]] bool is_fast_close() const;
  [[nodiscard]] bool is_in_first_flight() const;
  void handle_reset();
  void handle_signals();
  void handle_address_signals();
  void handle_data_ack(const wire::WireDataSequence& data_ack);
  [[nodiscard]] std::optional<wire::DssMapping> find_mapping_option() const;
  bool detect_repetition();
  void handle_payload();
  void handle_infinite_mapping(const wire::DssMapping& option);
  void handle_unmapped_data();
  [[nodiscard]] bool is_option_missing() const;
  void track_liveness();
  void handle_fin();

  TimePoint now_;
  Connection& connection_;
  ProtocolState& state_;
  Subflow& subflow_;
  const wire::Segment& segment_;
  const wire::Options& options_;
  tcp::Arrival arrival_;
};

}  // namespace haul::mptcp
