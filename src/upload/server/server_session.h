// One truck connection on the server: translates between upload messages and storage requests.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <vector>

#include "transport/tls/session.h"
#include "upload/protocol/protocol.h"
#include "upload/server/pending_confirmations.h"
#include "upload/server/server.h"
#include "upload/server/writer_table.h"

namespace haul::upload {

// What the sessions of one shard share.
struct Shard {
  ServerConfig config;
  storage::IngestRequestSink request_sink;
  ServerHooks hooks;
  ServerCounters counters;
  WriterTable writers{config.shard_index, counters};
  std::vector<SessionId> ready_sessions;  // Each needs a call of ServerSession::process().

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
  void handle_reply(const storage::IngestReply& reply);

  // Once per timer: the delay after which the owner must call handle_progress_timer().
  std::optional<Duration> take_progress_timer();
  void handle_progress_timer();
  // Once per wait: the owner must call end_memory_wait() when the shard has memory again.
  bool take_memory_wait();
  void end_memory_wait();

  // Ends the session if its truck or certificate is no longer accepted.
  void check_revocation();
  // Tells the truck `error` if the handshake is complete.
  void end_with_error(const Error& error);
  // Closes the writers. The owner then destroys the session.
  void end();

  [[nodiscard]] bool is_authenticated() const { return is_authenticated_; }
  [[nodiscard]] bool has_ended() const { return has_ended_; }

 private:
  struct OpenUpload {
    storage::WriterId writer_id = 0;
    std::uint64_t size = 0;
  };
  using Requests = std::vector<storage::IngestRequest>;

  void handle_stream_event(TimePoint now, mptcp::Stream& stream) override;
  void finish_handshake();
  [[nodiscard]] bool is_blocked() const;
  // Returns false if no complete record is left.
  bool read_records(TimePoint now);
  Expected<> parse_plaintext(TimePoint now, const SharedBytes& plaintext, Requests& requests);
  void append_payload(SharedBytes payload, Requests& requests);
  Expected<> handle_message(TimePoint now, ClientMessage message, Requests& requests);
  Expected<> handle_hello(const Hello& hello);
  Expected<> handle_open(Open open, Requests& requests);
  Expected<> handle_data(const Data& data);
  void handle_close(const Close& close, Requests& requests);
  Expected<> handle_truck_report(TimePoint now, const TruckReport& report);
  void handle_tls_failure(const tls::Failure& failure);
  void send_preferred_servers();
  void queue_message(const ServerMessage& message);
  void flush_messages();
  void report_error(const Error& error);

  Shard& shard_;
  SessionId id_;
  std::shared_ptr<tls::Context> tls_context_;
  mptcp::StreamPtr stream_;
  tls::Session tls_;
  FrameReader<ClientMessage> frame_reader_;
  Buffer output_;
  absl::btree_map<Handle, OpenUpload> uploads_;
  PendingConfirmations confirmations_;
  Data pending_data_;  // What is left of the current Data payload.
  Handle last_handle_ = 0;
  std::uint64_t unreleased_bytes_ = 0;
  std::uint64_t reported_offset_ = 0;
  std::uint64_t preferred_servers_digest_ = 0;
  TimePoint next_report_time_ = TimePoint::min();
  std::uint32_t small_message_count_ = 0;  // Since the last progress timer.
  bool is_ready_ = false;
  bool is_authenticated_ = false;
  bool has_hello_ = false;
  bool is_multipath_ = false;
  bool needs_progress_timer_ = false;
  bool has_progress_timer_ = false;
  bool is_waiting_for_memory_ = false;
  bool has_ended_ = false;
};

}  // namespace haul::upload
