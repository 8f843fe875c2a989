// One truck connection on the server: passes its messages to its pool, and back.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "transport/tls/session.h"
#include "upload/ranges/receipt_builder.h"
#include "upload/server/document_exchange.h"
#include "upload/server/handshake_slots.h"
#include "upload/server/server_config.h"
#include "upload/server/session_messages.h"

namespace haul::upload {

// A session ends above this amount of unacknowledged replies.
inline constexpr std::uint64_t kMaxUnackedReplyBytes = 2 * kMebibyte;

// What the sessions of one shard share.
struct Shard {
  ServerConfig config;
  SessionInputSink input_sink;
  ServerHooks hooks;
  SessionCounters counters;
  HandshakeSlots handshake_slots{config.max_active_handshake_count};
  std::vector<SessionInput> inputs;       // Empty between calls; kept for its capacity.
  std::vector<SessionId> ready_sessions;  // Each needs a call of ServerSession::process().
  std::set<std::pair<std::string, SessionId>> subscriptions;    // With the name of each truck.
  std::set<std::pair<std::uint64_t, SessionId>> reply_holders;  // With their charged bytes.
  std::size_t charged_reply_bytes = 0;
  std::size_t document_bytes = 0;
  std::size_t active_session_count = 0;  // Those with a progress timer.

  // Striped sessions then send fewer receipts, and trucks send bulk ranges. See
  // journal/packet-thread-cost.md and journal/bulk-ranges.md.
  [[nodiscard]] bool is_busy() const { return active_session_count >= config.busy_session_count; }
  [[nodiscard]] bool is_memory_exhausted() const {
    return counters.unreleased_bytes >= config.max_unreleased_bytes;
  }
};

class ServerSession final : private mptcp::StreamObserver {
 public:
  ServerSession(Shard& shard, SessionId id, mptcp::StreamPtr stream);

  void mark_ready();
  // Advances the handshake, reads what the limits allow and sends the queued replies.
  void process(TimePoint now);
  void handle_output(TimePoint now, const SessionOutput& output);

  // Once per timer: the delay after which the owner must call handle_progress_timer().
  // The session ignores a timer that it has replaced.
  std::optional<Duration> take_progress_timer(TimePoint now);
  void handle_progress_timer(TimePoint deadline);
  // Once per wait: the owner must call end_memory_wait() when the shard has memory again.
  bool take_memory_wait();
  void end_memory_wait();

  void mark_documents_changed();

  // Ends the session if its truck or certificate is no longer accepted.
  void check_revocation();
  [[nodiscard]] bool is_idle_route_due(TimePoint now) const;
  // A backlog is part of the server's load, also while the session waits or withholds its progress.
  // The owner must call handle_route_timer() at the returned time.
  std::optional<TimePoint> take_route_timer(TimePoint now);
  void handle_route_timer(TimePoint now);
  // Returns true if it has queued a redirection.
  bool send_route(TimePoint now, bool is_redirection_only = false);
  // Tells the truck `error` if the handshake is complete.
  void end_with_error(const Error& error);
  // Resets the connection, which frees the replies at once.
  void end_for_unread_replies(std::uint64_t limit);
  // Leaves the pool. The owner then destroys the session.
  void end();

  [[nodiscard]] bool is_authenticated() const { return is_authenticated_; }
  [[nodiscard]] bool has_ended() const { return has_ended_; }

 private:
  [[nodiscard]] bool is_busy() const { return has_handles_ || has_backlog_; }
  using Inputs = std::vector<SessionInput>;

  void handle_stream_event(TimePoint now, mptcp::Stream& stream) override;
  // Returns true if the unread records are bulk ranges that can wait for the progress timer.
  bool defer_read(const mptcp::Stream& stream);
  void attach_progress_to_ack(TimePoint now);
  void expire_progress_timer();
  [[nodiscard]] bool has_urgent_output() const { return output_.size() > deferred_output_size_; }
  void advance_handshake(TimePoint now);
  void check_incomplete_handshake(TimePoint now);
  void finish_handshake();
  [[nodiscard]] Expected<> check_peer() const;
  [[nodiscard]] bool is_blocked() const;
  // Returns false if no complete record is left.
  bool read_records(TimePoint now);
  Expected<> parse_plaintext(TimePoint now, const SharedBytes& plaintext, Inputs& inputs);
  void append_payload(SharedBytes payload, Inputs& inputs);
  // Removes the next part of the current zstd frame from `input`.
  Expected<> read_encoded_payload(Bytes& input, Inputs& inputs);
  Expected<> handle_message(TimePoint now, ClientMessage message, Inputs& inputs);
  Expected<> handle_hello(TimePoint now, const Hello& hello);
  Expected<> handle_data(const Data& data);
  Expected<> handle_truck_report(TimePoint now, const TruckReport& report);
  DocumentExchange& get_documents();
  void handle_tls_failure(const tls::Failure& failure);
  void deliver_report(TimePoint now);
  [[nodiscard]] Duration get_avoidable_delay(Duration delay) const;
  [[nodiscard]] Duration select_progress_interval() const;
  // Adds the receipt and a Progress message to the output.
  void send_progress(TimePoint now);
  void queue_message(const ServerMessage& message);
  void flush_messages();
  void update_reply_charge(TimePoint now);
  void set_reply_charge(std::uint64_t byte_count);
  void report_error(const Error& error);

  Shard& shard_;
  SessionId id_;
  std::shared_ptr<tls::Context> tls_context_;
  mptcp::StreamPtr stream_;
  tls::Session tls_;
  FrameReader<ClientMessage> frame_reader_;
  Buffer output_;
  ReceiptBuilder receipts_;
  std::unique_ptr<DocumentExchange> documents_;
  std::unique_ptr<TruckReport> delayed_report_;
  Data pending_data_;               // What is left of the current Data payload.
  Buffer partial_frame_;            // Of a compressed payload.
  SharedBytes unparsed_plaintext_;  // Waits because the ranges before it expanded to a limit.
  std::uint64_t unreleased_bytes_ = 0;
  std::uint64_t charged_reply_bytes_ = 0;
  TimePoint reply_charge_time_ = kNever;
  std::uint64_t reported_offset_ = 0;
  std::uint64_t acked_offset_ = 0;
  std::uint64_t route_digest_ = 0;
  TimePoint next_route_time_ = TimePoint::min();
  TimePoint repeat_time_ = kNever;             // From when a promised Progress message is due.
  std::optional<Duration> progress_interval_;  // Of the running timer.
  TimePoint progress_deadline_ = kNever;       // The same.
  TimePoint commit_time_;                      // Of the last Committed message.
  TimePoint storage_wait_time_ = kNever;
  TimePoint incomplete_time_ = kNever;  // Since when a message before the Hello has lacked bytes.
  TimePoint block_time_ = kNever;       // Since when flow control has prevented every read.
  TimePoint next_report_time_ = TimePoint::min();
  std::optional<std::uint32_t> pipeline_share_;
  std::uint32_t deferred_size_ = 0;  // Of the unread records whose headers defer_read() has seen.
  std::uint32_t deferred_output_size_ = 0;  // Of `output_`: commits that wait for a receipt.
  std::uint32_t small_message_count_ = 0;   // Since the last progress timer.
  bool is_ready_ = false;
  bool is_authenticated_ = false;
  bool has_hello_ = false;
  bool has_pool_ = false;
  bool accepts_admission_ = false;
  bool was_busy_ = false;  // Since the last route.
  bool has_backlog_ = false;
  bool has_route_timer_ = false;
  bool has_handles_ = false;
  bool is_striped_ = false;
  bool is_multipath_ = false;
  bool is_bulk_ = false;  // Of the last Data, until EndBulk.
  bool is_progress_due_ = false;
  bool follows_ack_requests_ = false;  // The last timer ended at an ACK that the truck requested.
  bool awaits_receipt_ = false;        // A due Progress waits for the pool's next output.
  bool needs_progress_timer_ = false;
  bool is_waiting_for_memory_ = false;
  bool has_ended_ = false;
};

}  // namespace haul::upload
