// One Multipath TCP connection, or the plain TCP connection that it fell back to.
//
//   connection.cc          the Stream interface, and the opening and closing of subflows
//   connection_input.cc    acknowledgements, signalling options and fallback
//   connection_receive.cc  payload and mappings
//   connection_output.cc   timers and transmission
#pragma once

#include <memory>
#include <optional>

#include "transport/mptcp/address_signals.h"
#include "transport/mptcp/context.h"
#include "transport/mptcp/data_sender.h"
#include "transport/mptcp/keys.h"
#include "transport/mptcp/receive_buffer.h"
#include "transport/mptcp/stream.h"
#include "transport/mptcp/subflow.h"

namespace haul::mptcp {

class PathManager;

class Connection final : public Stream, public TimerWheel::Timer {
 public:
  // An opener.
  Connection(TimePoint now, Context& context, ConnectOptions options);
  // A listener, which needs establish() next.
  Connection(TimePoint now, Context& context, const StreamConfig& config, const Key& local_key);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  // For the endpoint.
  void handle_segment(TimePoint now, Subflow* subflow, const Route& route,
                      const wire::Segment& segment);
  void handle_interface_change();
  // Expires timers, transmits, and arms the next timer.
  void run_turn(TimePoint now, PacketSink& sink);
  void dispatch_event(TimePoint now);
  void request_turn();
  // For an expired timer, which often concerns only a delayed ACK.
  void request_ack_turn();
  // Released, closed and in no queue.
  [[nodiscard]] bool can_be_destroyed() const;
  [[nodiscard]] std::size_t get_table_index() const { return table_index_; }
  void set_table_index(std::size_t index) { table_index_ = index; }

  // For the listener and the path manager. Without `remote_key`, the connection is plain TCP.
  Subflow& establish(TimePoint now, const tcp::Parameters& parameters,
                     const SubflowIdentity& identity, std::optional<std::uint64_t> remote_key);
  Subflow& add_subflow(TimePoint now, const tcp::Parameters& parameters,
                       const SubflowIdentity& identity);
  // For an authenticated join. Closes a dead subflow if that is needed to stay within `max_count`.
  bool reserve_subflow_slot(TimePoint now, std::size_t max_count);
  // Closes without a RST, and reinjects its data.
  void close_subflow(Subflow& subflow, CloseCause cause);
  void reset_subflow(Subflow& subflow, CloseCause cause, Counter counter, wire::ResetReason reason,
                     std::optional<std::uint64_t> failed_data_sequence = std::nullopt);
  void announce_address(std::uint8_t address_id, const IpAddress& ip,
                        std::optional<std::uint16_t> port);
  void fail(StreamFailure failure);
  void raise_event();

  [[nodiscard]] std::uint64_t get_serial() const { return serial_; }
  [[nodiscard]] const StreamConfig& get_config() const { return config_; }
  [[nodiscard]] const Key& get_local_key() const { return local_key_; }
  [[nodiscard]] const Key& get_remote_key() const { return remote_key_; }
  [[nodiscard]] PathManager& get_path_manager() { return *path_manager_; }  // Of an opener.
  [[nodiscard]] const Subflows& get_subflows() const { return subflows_; }
  [[nodiscard]] const SocketAddress& get_first_local_address() const {
    return first_local_address_;
  }
  [[nodiscard]] bool has_fallen_back() const { return mode_ == SendMode::kFallback; }
  // A DATA_ACK or a join has shown that the peer uses Multipath TCP.
  [[nodiscard]] bool is_confirmed() const { return mode_ == SendMode::kMultipath; }
  [[nodiscard]] bool has_working_subflow() const;

  // Stream.
  void set_observer(StreamObserver* observer) override;
  [[nodiscard]] StreamState get_state() const override { return state_; }
  [[nodiscard]] StreamFailure get_failure() const override { return failure_; }
  [[nodiscard]] StreamStatus get_status() const override;
  [[nodiscard]] std::uint64_t get_written_offset() const override {
    return sender_.get_written_offset();
  }
  [[nodiscard]] std::size_t get_write_capacity() const override;
  void set_backlog_limit(std::optional<std::uint32_t> size) override {
    sender_.set_backlog_limit(size.value_or(UINT32_MAX));
  }
  void write(Bytes data) override;
  void close_write() override;
  [[nodiscard]] std::size_t get_readable_size() const override {
    return receive_buffer_.get_readable_size();
  }
  [[nodiscard]] Bytes peek(std::size_t offset) const override {
    return receive_buffer_.peek(offset);
  }
  void consume(std::size_t size) override;
  void set_read_threshold(std::uint32_t size) override { read_threshold_ = size; }
  [[nodiscard]] bool has_peer_finished() const override {
    return peer_fin_offset_ == receive_buffer_.get_received_offset();
  }
  void abort() override;
  void set_interface_policy(InterfacePolicy policy) override;
  void replace_subflow(InterfaceId interface_id) override;
  void set_probe_interval(Duration interval) override;
  bool copy_sent_bytes(std::uint64_t offset, MutableBytes output) const override;
  [[nodiscard]] std::vector<InterfaceId> find_sending_interfaces(std::uint64_t offset,
                                                                 std::size_t size) const override;
  [[nodiscard]] std::vector<InterfaceId> find_receiving_interfaces(std::uint64_t offset,
                                                                   std::size_t size) const override;
  void release() override;

 private:
  [[nodiscard]] bool is_opener() const { return path_manager_ != nullptr; }
  [[nodiscard]] bool is_open() const {
    return state_ == StreamState::kConnecting || state_ == StreamState::kEstablished;
  }
  void detach_subflow(Subflow& subflow);
  void terminate(StreamFailure failure, bool sends_reset);
  void unregister_token();

  // connection_input.cc
  [[nodiscard]] bool affects_only_receiver(const Subflow& subflow,
                                           const wire::Segment& segment) const;
  void process_segment(TimePoint now, Subflow& subflow, const Route& route,
                       const wire::Segment& segment);
  void handle_reset(Subflow& subflow, const wire::Options& options);
  // Each returns false if the rest of the segment must be ignored.
  bool handle_fourth_ack(TimePoint now, Subflow& subflow, const wire::Options& options);
  bool handle_signals(Subflow& subflow, const wire::Options& options);
  void handle_data_ack(const wire::WireDataSequence& data_ack, std::uint64_t window);
  void track_liveness(TimePoint now, Subflow& subflow, const wire::Segment& segment,
                      const tcp::Arrival& arrival);
  void handle_subflow_fin(Subflow& subflow);
  void fall_back(Counter cause);

  // connection_receive.cc
  void receive_segment(TimePoint now, Subflow& subflow, const wire::Segment& segment,
                       tcp::Range range);
  std::optional<Mapping> read_mapping(Subflow& subflow, const wire::Segment& segment,
                                      tcp::Range range);
  void handle_infinite_mapping(Subflow& subflow, std::uint64_t data_sequence,
                               std::uint64_t subflow_offset);
  void handle_data_fin(Subflow& subflow, std::uint64_t data_sequence);
  // Each returns false if the payload was not accepted, so that it must not be acknowledged.
  bool store_data(const Subflow& subflow, std::uint64_t offset, Bytes data);
  bool receive_mapped_payload(Subflow& subflow, const wire::Segment& segment, tcp::Range range,
                              const std::optional<Mapping>& mapping);
  bool assemble_payload(Subflow& subflow, Bytes payload, tcp::Range range,
                        const std::optional<Mapping>& mapping);
  bool verify_checksum(Subflow& subflow, const Mapping& mapping, std::uint16_t payload_sum);
  void insert_data(const Subflow& subflow, std::uint64_t offset, Bytes data);

  // connection_output.cc
  void run_full_turn(TimePoint now, PacketSink& sink);
  void expire_timers(TimePoint now);
  void expire_subflow_timers(TimePoint now, Subflow& subflow);
  [[nodiscard]] TimePoint get_missing_options_deadline(const Subflow& subflow) const;
  void mark_silent(TimePoint now, Subflow& subflow);
  void advance_close(TimePoint now);
  // Each returns the time at which it has more to do.
  TimePoint transmit_data(TimePoint now, PacketSink& sink);
  TimePoint transmit_signals(TimePoint now, PacketSink& sink);
  TimePoint transmit_control(TimePoint now, Subflow& subflow, PacketSink& sink);
  void transmit_due_acks(TimePoint now, Subflow& subflow, PacketSink& sink, bool sends_priority);
  TimePoint transmit_third_ack(TimePoint now, Subflow& subflow, PacketSink& sink);
  FillResult transmit_subflow_data(TimePoint now, Subflow& subflow, const SubflowSelection& usable,
                                   PacketSink& sink);
  wire::Segment make_ack(TimePoint now, const Subflow& subflow);
  void add_mapping_option(wire::Segment& segment, const Subflow& subflow,
                          const tcp::SentSegment& data);
  void send_segment(Subflow& subflow, wire::Segment& segment, PacketSink& sink);

  Context& context_;
  StreamObserver* observer_ = nullptr;
  StreamState state_ = StreamState::kConnecting;
  StreamFailure failure_ = StreamFailure::kNone;
  SendMode mode_;
  bool is_turn_requested_ = false;  // The connection is in the endpoint's turn queue.
  bool is_event_raised_ = false;
  bool is_released_ = false;
  bool has_joined_ = false;
  bool has_sent_data_ack_ = false;
  bool peer_uses_64_bit_sequence_ = false;
  bool is_window_blocked_ = false;
  bool has_unsent_data_ = false;  // As of the last full turn.
  bool is_write_closed_ = false;
  bool is_data_fin_acked_ = false;
  std::uint32_t read_threshold_ = 0;
  // Until then, a turn has nothing to do but to send ACKs.
  TimePoint full_turn_deadline_ = TimePoint::min();
  TimePoint last_receive_time_;
  std::shared_ptr<congestion::Group> congestion_group_;  // Outlives the subflows.
  Subflows subflows_;
  std::unique_ptr<PathManager> path_manager_;  // Null on a listener.
  std::optional<std::uint64_t> peer_fin_offset_;
  Key local_key_;
  Key remote_key_;
  StreamConfig config_;
  ReceiveBuffer receive_buffer_;

  DataSender sender_;
  InterfaceHistory receive_history_;
  AddressSignals address_signals_;
  // The data offset whose segment announces this host's fallback with an infinite mapping.
  std::optional<std::uint64_t> infinite_mapping_offset_;
  TimePoint last_write_time_;             // Of the last turn with unacknowledged data.
  TimePoint data_fin_deadline_ = kNever;  // Of the next transmission.
  TimePoint linger_deadline_ = kNever;
  SocketAddress first_local_address_;
  std::uint64_t serial_;
  std::size_t table_index_ = 0;
};

// Fills in the fields of `status` that describe a live subflow, and adds its totals.
void add_subflow_status(const Subflow& subflow, PathStatus& status);

}  // namespace haul::mptcp
