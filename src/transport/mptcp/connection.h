// One Multipath TCP connection, or the plain TCP connection that it fell back to.
#pragma once

#include <memory>
#include <optional>

#include "transport/mptcp/protocol_state.h"
#include "transport/mptcp/stream.h"

namespace haul::mptcp {

class PathManager;
class Transmitter;

// Owns the lifetime of the stream and of its subflows. SegmentProcessor handles the input,
// Transmitter the output, and SubflowMonitor the subflows' timeouts.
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
  void prefetch_receive_buffer() const { protocol_.receiver.get_buffer().prefetch_tables(); }
  void prefetch_subflows() const;
  void dispatch_event(TimePoint now);
  void request_turn();
  // For an expired timer, which often concerns only a delayed ACK.
  void request_ack_turn();
  void request_window_update();
  // Released, closed and in no queue.
  [[nodiscard]] bool can_be_destroyed() const;
  // The received bytes in memory, if the reader needs more before it can consume any; otherwise 0.
  [[nodiscard]] std::size_t get_incomplete_data_size() const;
  [[nodiscard]] std::uint64_t get_progress_number() const {
    return protocol_.receiver.get_buffer().get_progress_number();
  }
  [[nodiscard]] std::size_t get_table_index() const { return table_index_; }
  void set_table_index(std::size_t index) { table_index_ = index; }

  // For the listener and the path manager. Without `remote_key`, the connection is plain TCP.
  Subflow& establish(TimePoint now, const tcp::Parameters& parameters,
                     const SubflowIdentity& identity, std::optional<std::uint64_t> remote_key);
  Subflow& add_subflow(TimePoint now, tcp::Parameters parameters, const SubflowIdentity& identity);
  // For an authenticated join. Closes a dead subflow if that is needed to stay within `max_count`.
  bool reserve_subflow_slot(TimePoint now, std::size_t max_count);
  // Closes without a RST, and reinjects its data.
  void close_subflow(Subflow& subflow, CloseCause cause);
  void reset_subflow(Subflow& subflow, const SubflowReset& reset);
  // Answers the peer's FIN with a FIN, and reinjects the subflow's data.
  void finish_subflow(Subflow& subflow);
  // The fourth ACK has arrived.
  void complete_join(TimePoint now, Subflow& subflow);
  // Continues as plain TCP on `subflow`, which is the first one.
  void fall_back(TimePoint now, Subflow& subflow, Counter cause);
  void announce_address(std::uint8_t address_id, const IpAddress& ip,
                        std::optional<std::uint16_t> port);
  void fail(StreamFailure failure);
  void raise_event();
  // For an opener, with each valid segment.
  void record_peer_load(TimePoint now, const wire::Segment& segment);

  [[nodiscard]] std::uint64_t get_serial() const { return serial_; }
  [[nodiscard]] const StreamConfig& get_config() const { return protocol_.config; }
  [[nodiscard]] Duration get_retry_interval() const { return protocol_.retry_interval; }
  [[nodiscard]] const Key& get_local_key() const { return protocol_.local_key; }
  [[nodiscard]] const Key& get_remote_key() const { return protocol_.remote_key; }
  [[nodiscard]] PathManager& get_path_manager() { return *path_manager_; }  // Of an opener.
  [[nodiscard]] const Subflows& get_subflows() const { return protocol_.subflows; }
  [[nodiscard]] const SocketAddress& get_first_local_address() const {
    return first_local_address_;
  }
  [[nodiscard]] const Fallback& get_fallback() const { return protocol_.fallback; }
  // False after a fallback, and while one is imminent.
  [[nodiscard]] bool accepts_joins() const;
  [[nodiscard]] bool has_working_subflow() const { return protocol_.has_working_subflow(); }

  // Stream.
  void set_observer(StreamObserver* observer) override;
  [[nodiscard]] StreamState get_state() const override { return state_; }
  [[nodiscard]] StreamFailure get_failure() const override { return failure_; }
  [[nodiscard]] StreamStatus get_status() const override;
  [[nodiscard]] StreamStatus get_offsets() const override;
  [[nodiscard]] std::size_t get_write_capacity() const override;
  void set_backlog_limit(std::optional<std::uint32_t> size) override {
    protocol_.sender.set_backlog_limit(size.value_or(UINT32_MAX));
  }
  void write(Bytes data) override;
  void close_write() override;
  [[nodiscard]] std::size_t get_readable_size() const override {
    return protocol_.receiver.get_buffer().get_readable_size();
  }
  [[nodiscard]] Bytes peek(std::size_t offset) const override {
    return protocol_.receiver.get_buffer().peek(offset);
  }
  void consume(std::size_t size) override;
  void set_read_threshold(std::uint32_t size) override {
    protocol_.receiver.set_read_threshold(size);
  }
  void set_authenticated() override {
    protocol_.fallback.set_authenticated();
    protocol_.receiver.set_authenticated();
  }
  [[nodiscard]] bool has_peer_finished() const override {
    return protocol_.receiver.has_peer_finished();
  }
  void set_congestion_group(TimePoint now,
                            const std::shared_ptr<congestion::Group>& group) override;
  void abort() override;
  void set_interface_policy(InterfacePolicy policy) override;
  void set_receive_limit(std::optional<std::uint32_t> size) override;
  void request_ack() override;
  void set_idle(bool is_idle) override;
  void allow_deferred_acks(bool is_allowed) override {
    protocol_.allows_deferred_acks = is_allowed;
  }
  [[nodiscard]] TimePoint get_ack_request_time() const override {
    return protocol_.receiver.get_ack_request_time();
  }
  void replace_subflow(InterfaceId interface_id) override;
  void set_interface_yielded(InterfaceId interface_id, bool is_yielded) override;
  void set_probe_interval(Duration interval) override;
  void resume_handshake() override;
  void release() override;

 private:
  Connection(TimePoint now, Context& context, const StreamConfig& config, const Key& local_key,
             bool is_opener);

  [[nodiscard]] bool is_opener() const { return protocol_.is_opener; }
  [[nodiscard]] bool is_open() const {
    return state_ == StreamState::kConnecting || state_ == StreamState::kEstablished;
  }
  [[nodiscard]] bool affects_only_receiver(const Subflow& subflow,
                                           const wire::Segment& segment) const;
  void record_join();
  // `subflow` carries no further data.
  void handle_subflow_loss(const Subflow& subflow, CloseCause cause);
  void stop_joins();

  void run_full_turn(TimePoint now, Transmitter& transmitter);
  [[nodiscard]] TimePoint get_idle_deadline() const;
  // Returns the time at which the interval falls.
  TimePoint update_retry_interval(TimePoint now);
  void expire_timers(TimePoint now);
  void advance_close(TimePoint now);
  void close_finished_subflows(Transmitter& transmitter);

  Context& context_;
  StreamObserver* observer_ = nullptr;
  StreamState state_ = StreamState::kConnecting;
  StreamFailure failure_ = StreamFailure::kNone;
  bool is_turn_requested_ = false;  // The connection is in the endpoint's turn queue.
  bool is_event_raised_ = false;
  bool is_released_ = false;
  bool has_unsent_data_ = false;  // As of the last full turn.
  // Until then, a turn has nothing to do but to send ACKs.
  TimePoint full_turn_deadline_ = TimePoint::min();
  TimePoint last_receive_time_;
  TimePoint last_payload_time_;  // Of the last received segment with payload.
  std::shared_ptr<congestion::Group> congestion_group_;  // Outlives the subflows.
  ProtocolState protocol_;
  std::unique_ptr<PathManager> path_manager_;  // Null on a listener.
  TimePoint last_write_time_;                  // Of the last turn with unacknowledged data.
  TimePoint linger_deadline_ = kNever;
  SocketAddress first_local_address_;
  std::uint64_t serial_;
  std::size_t table_index_ = 0;
};

}  // namespace haul::mptcp
