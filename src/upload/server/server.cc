#include "upload/server/server.h"

#include <absl/container/btree_map.h>

#include <deque>
#include <map>

#include "upload/server/server_session.h"

namespace haul::upload {
namespace {

// Timers of one duration expire in the order in which they were started.
struct Timer {
  TimePoint deadline;
  SessionId session_id = 0;
};
using TimerQueue = std::deque<Timer>;

TimePoint get_first_deadline(const TimerQueue& timers) {
  return timers.empty() ? kNever : timers.front().deadline;
}

}  // namespace

class Server::Implementation {
 public:
  Implementation(ServerConfig config, storage::IngestRequestSink request_sink, ServerHooks hooks)
      : shard_{std::move(config), std::move(request_sink), std::move(hooks)} {}

  void accept_stream(TimePoint now, mptcp::StreamPtr stream) {
    if (shard_.counters.handshake_count >= shard_.config.max_handshake_count ||
        shard_.config.tls_context->get_queued_work_count() >=
            shard_.config.max_queued_handshake_step_count) {
      ++shard_.counters.refused_session_count;
      return;
    }
    const SessionId id = next_session_id_++;
    sessions_.emplace(id, std::make_unique<ServerSession>(shard_, id, std::move(stream)));
    handshake_timers_.push_back({now + shard_.config.handshake_timeout, id});
  }

  void queue_reply(storage::IngestReply reply) { replies_.push_back(std::move(reply)); }

  void process(TimePoint now) {
    for (const storage::IngestReply& reply : std::exchange(replies_, {})) dispatch_reply(reply);
    expire_timers(now);
    // Sessions that waited for memory get it first, in the order in which they began to wait.
    for (std::size_t count = memory_waiters_.size(); count > 0 && !shard_.is_memory_exhausted();
         --count) {
      const SessionId id = memory_waiters_.front();
      memory_waiters_.pop_front();
      if (ServerSession* session = find_session(id)) session->end_memory_wait();
      process_session(now, id);
    }
    for (const SessionId id : std::exchange(shard_.ready_sessions, {})) process_session(now, id);
  }

  [[nodiscard]] TimePoint get_next_deadline() const {
    if (!replies_.empty() || !shard_.ready_sessions.empty()) return TimePoint{};
    TimePoint deadline = get_first_deadline(handshake_timers_);
    for (const auto& [interval, timers] : progress_timers_) {
      deadline = std::min(deadline, get_first_deadline(timers));
    }
    return deadline;
  }

  template <typename Visitor>
  void visit_sessions(const Visitor& visitor) {
    for (const auto& [id, session] : sessions_) visitor(*session);
  }

  Shard& get_shard() { return shard_; }

 private:
  ServerSession* find_session(SessionId id) {
    const auto session = sessions_.find(id);
    return session == sessions_.end() ? nullptr : session->second.get();
  }

  void dispatch_reply(const storage::IngestReply& reply) {
    const std::optional<WriterTable::Owner> owner = shard_.writers.find_owner(reply.writer_id);
    if (!owner) return;
    if (ServerSession* session = find_session(owner->session_id)) session->handle_reply(reply);
    if (const auto* released = std::get_if<storage::ReleasedReply>(&reply.body)) {
      shard_.writers.release_bytes(reply.writer_id, released->byte_count);
    }
  }

  // Returns the session of the next expired timer that still has one.
  ServerSession* pop_expired_timer(TimePoint now, TimerQueue& timers) {
    while (get_first_deadline(timers) <= now) {
      ServerSession* session = find_session(timers.front().session_id);
      timers.pop_front();
      if (session != nullptr) return session;
    }
    return nullptr;
  }

  void expire_timers(TimePoint now) {
    while (ServerSession* session = pop_expired_timer(now, handshake_timers_)) {
      if (session->is_authenticated()) continue;
      session->end_with_error(
          {ErrorCause::kUnavailable, fmt::format("the TLS handshake did not finish within {} s",
                                                 to_seconds(shard_.config.handshake_timeout))});
    }
    for (auto& [interval, timers] : progress_timers_) {
      while (ServerSession* session = pop_expired_timer(now, timers)) {
        session->handle_progress_timer();
      }
    }
  }

  void process_session(TimePoint now, SessionId id) {
    ServerSession* session = find_session(id);
    if (session == nullptr) return;
    session->process(now);
    if (session->has_ended()) {
      sessions_.erase(id);
      return;
    }
    if (const std::optional<Duration> interval = session->take_progress_timer()) {
      progress_timers_[*interval].push_back({now + *interval, id});
    }
    if (session->take_memory_wait()) memory_waiters_.push_back(id);
  }

  Shard shard_;
  absl::btree_map<SessionId, std::unique_ptr<ServerSession>> sessions_;
  SessionId next_session_id_ = 1;
  std::vector<storage::IngestReply> replies_;
  TimerQueue handshake_timers_;
  std::map<Duration, TimerQueue> progress_timers_;
  std::deque<SessionId> memory_waiters_;
};

Server::Server(ServerConfig config, storage::IngestRequestSink request_sink, ServerHooks hooks)
    : implementation_(std::make_unique<Implementation>(std::move(config), std::move(request_sink),
                                                       std::move(hooks))) {}

Server::~Server() = default;

void Server::accept_stream(TimePoint now, mptcp::StreamPtr stream) {
  implementation_->accept_stream(now, std::move(stream));
}

void Server::handle_reply(storage::IngestReply reply) {
  implementation_->queue_reply(std::move(reply));
}

void Server::process(TimePoint now) { implementation_->process(now); }

TimePoint Server::get_next_deadline() const { return implementation_->get_next_deadline(); }

void Server::close_revoked_sessions() {
  implementation_->visit_sessions([](ServerSession& session) { session.check_revocation(); });
}

void Server::close_all_sessions() {
  implementation_->visit_sessions([](ServerSession& session) {
    session.end_with_error({ErrorCause::kUnavailable, "the server is stopping"});
  });
}

const ServerCounters& Server::get_counters() const { return implementation_->get_shard().counters; }

}  // namespace haul::upload
