// The receiving direction of a connection: turns the payload of its subflows into the stream.
#pragma once

#include <optional>

#include "transport/mptcp/context.h"
#include "transport/mptcp/subflow.h"

namespace haul::mptcp {

// Neither a byte nor a DATA_FIN takes effect before the checksum of its whole mapping is verified.
class DataReceiver {
 public:
  using Result = Expected<void, SubflowReset>;

  // The arguments must outlive the receiver.
  DataReceiver(Context& context, const StreamConfig& config, const Key& remote_key);

  // `range` is the segment's payload on `subflow`, and `option` its finite mapping.
  Result receive_mapped(TimePoint now, Subflow& subflow, const wire::Segment& segment,
                        tcp::Range range, const std::optional<wire::DssMapping>& option);
  // After fallback. An `option` comes from a peer that has not fallen back, and must agree.
  Result receive_plain(TimePoint now, Subflow& subflow, const wire::Segment& segment,
                       tcp::Range range, const std::optional<wire::DssMapping>& option);
  // True if `option` maps the subflow to the stream as plain TCP does.
  [[nodiscard]] bool is_contiguous(const wire::DssMapping& option) const;
  // At fallback: delivers the bytes that await a mapping. Returns false if the stream then lacks a
  // byte that `subflow` has acknowledged, which the peer would never send again.
  [[nodiscard]] bool deliver_unmapped_data(Subflow& subflow);
  // After fallback, the subflow's FIN ends the stream.
  void handle_plain_fin();
  // The application detects wrong bytes by itself, so copies are not compared.
  void set_authenticated() { is_authenticated_ = true; }
  // Two copies of a byte differed, so one was rewritten. Nothing is stored from then on.
  [[nodiscard]] bool has_conflict() const { return has_conflict_; }
  // True once after the application has something new to read.
  bool take_event() { return std::exchange(has_event_, false); }

  // See Stream::get_ack_request_time().
  [[nodiscard]] TimePoint get_ack_request_time() const { return ack_request_time_; }
  [[nodiscard]] wire::WireDataSequence get_data_ack() const;
  std::uint64_t advertise_window() { return buffer_.advertise_window(); }

  [[nodiscard]] std::uint32_t get_read_threshold() const { return read_threshold_; }
  [[nodiscard]] const ReceiveBuffer& get_buffer() const { return buffer_; }
  [[nodiscard]] bool has_peer_finished() const { return fin_offset_ == get_received_offset(); }
  void set_read_threshold(std::uint32_t size) { read_threshold_ = size; }
  void set_receive_limit(std::uint32_t size) { buffer_.set_receive_limit(size); }
  void consume(std::size_t size) { buffer_.consume(size); }

 private:
  // False if the payload was dropped, so that it must not be acknowledged.
  using Acceptance = Expected<bool, SubflowReset>;

  [[nodiscard]] DataOffset get_received_offset() const {
    return DataOffset(buffer_.get_received_offset());
  }
  // Acts on a DATA_FIN without data, and returns a mapping that overlaps `range`.
  Expected<std::optional<Mapping>, SubflowReset> read_mapping(
      Subflow& subflow, tcp::Range range, const std::optional<wire::DssMapping>& option);
  // A DATA_FIN of the mapping takes effect if it succeeds.
  Result verify_mapping(Subflow& subflow, const Mapping& mapping, std::uint16_t payload_sum,
                        bool may_end_stream = true);
  Acceptance accept_payload(Subflow& subflow, const wire::Segment& segment, tcp::Range range,
                            const std::optional<Mapping>& mapping);
  Result assemble_payload(Subflow& subflow, Bytes payload, tcp::Range range,
                          const std::optional<Mapping>& mapping);
  void acknowledge_payload(TimePoint now, Subflow& subflow, const wire::Segment& segment,
                           tcp::Range range, bool is_accepted);
  void sample_loss(TimePoint now, const tcp::Receiver& receiver, tcp::Range range);
  bool store_data(DataOffset offset, Bytes data);
  void insert_data(DataOffset offset, Bytes data);
  [[nodiscard]] bool is_in_window(DataOffset offset, std::size_t size) const {
    return buffer_.is_in_window({offset.value, offset.value + size});
  }

  Context& context_;
  const StreamConfig& config_;
  const Key& remote_key_;
  ReceiveBuffer buffer_;
  std::optional<DataOffset> fin_offset_;
  TimePoint ack_request_time_ = kNever;
  TimePoint next_sample_time_;
  // Since the last sample: how far the subflows have advanced, and the gaps that this has left.
  std::uint32_t advanced_bytes_ = 0;
  std::uint32_t skipped_bytes_ = 0;
  std::uint32_t read_threshold_ = 0;
  bool peer_uses_64_bit_sequence_ = false;
  bool has_event_ = false;
  bool is_authenticated_ = false;
  bool has_conflict_ = false;
};

}  // namespace haul::mptcp
