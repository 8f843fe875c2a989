#include "upload/server/session_table.h"

#include <absl/container/btree_map.h>

#include <deque>
#include <map>

#include "upload/server/broadcast_schedule.h"
#include "upload/server/server_session.h"

namespace haul::upload {
namespace {

constexpr Duration kIdleRouteInterval = 250ms;
constexpr std::size_t kMaxIdleRouteScanCount = 1024;
constexpr std::size_t kMaxStayingSessionCount = 32;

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

class SessionTable::Implementation {
 public:
  Implementation(ServerConfig config, SessionInputSink input_sink, ServerHooks hooks)
      : shard_{std::move(config), std::move(input_sink), std::move(hooks)},
        next_session_id_((SessionId{shard_.config.shard_index} << kSessionShardShift) + 1) {}

  void accept_stream(TimePoint now, mptcp::StreamPtr stream) {
    if (shard_.counters.handshake_count >= shard_.config.max_handshake_count) {
      ++shard_.counters.refused_session_count;
      return;
    }
    const SessionId id = next_session_id_++;
    sessions_.emplace(id, std::make_unique<ServerSession>(shard_, id, std::move(stream)));
    handshake_timers_.push_back({now + shard_.config.handshake_timeout, id});
  }

  void queue_output(SessionOutput output) { outputs_.push_back(std::move(output)); }

  void process(TimePoint now) {
    dispatch_outputs(now);
    expire_timers(now);
    admit_handshakes(now);
    if (now >= get_idle_route_time()) redirect_idle_sessions(now);
    while (const std::optional<SessionId> id = broadcast_.take_due_session(now)) {
      if (ServerSession* session = find_session(*id)) session->mark_documents_changed();
    }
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
    if (!outputs_.empty() || !shard_.ready_sessions.empty()) return TimePoint{};
    TimePoint deadline =
        std::min(get_first_deadline(handshake_timers_), shard_.handshake_slots.get_next_deadline());
    deadline =
        std::min({deadline, broadcast_.get_next_deadline(), get_first_deadline(route_timers_)});
    for (const auto& [interval, timers] : progress_timers_) {
      deadline = std::min(deadline, get_first_deadline(timers));
    }
    return std::min(deadline, get_idle_route_time());
  }

  template <typename Visitor>
  void visit_sessions(const Visitor& visitor) {
    for (const auto& [id, session] : sessions_) visitor(*session);
  }

  void send_documents(const std::string& truck) {
    if (truck.empty()) {
      std::deque<SessionId> ids;
      for (const auto& [name, id] : shard_.subscriptions) ids.push_back(id);
      broadcast_ = BroadcastSchedule(std::move(ids));
    }
    for (auto entry = shard_.subscriptions.lower_bound({truck, 0});
         entry != shard_.subscriptions.end() && entry->first == truck; ++entry) {
      find_session(entry->second)->mark_documents_changed();
    }
  }

  void end_waiting_handshakes(std::size_t count) {
    for (; count > 0; --count) {
      const std::optional<SessionId> id = shard_.handshake_slots.find_oldest_waiting_session();
      if (!id) return;
      find_session(*id)->end_with_error(
          {ErrorCause::kOverloaded, "the server is near its limit of connections"});
    }
  }

  Shard& get_shard() { return shard_; }

 private:
  ServerSession* find_session(SessionId id) {
    const auto session = sessions_.find(id);
    return session == sessions_.end() ? nullptr : session->second.get();
  }

  void dispatch_outputs(TimePoint now) {
    for (const SessionOutput& output : outputs_) {
      shard_.counters.unreleased_bytes -= output.released_bytes;
      if (ServerSession* session = find_session(output.session_id))
        session->handle_output(now, output);
    }
    outputs_.clear();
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
          {ErrorCause::kTimeout, fmt::format("the TLS handshake did not finish within {} s",
                                             to_seconds(shard_.config.handshake_timeout))});
    }
    while (ServerSession* session = pop_expired_timer(now, route_timers_))
      session->handle_route_timer(now);
    for (auto& [interval, timers] : progress_timers_) {
      for (; get_first_deadline(timers) <= now; timers.pop_front()) {
        const auto [deadline, id] = timers.front();
        if (ServerSession* session = find_session(id)) session->handle_progress_timer(deadline);
      }
    }
  }

  // A connection waits before any work is spent on it, since its truck may succeed on another one.
  // A reset would make the truck retry on every link. See journal/admission.md.
  void admit_handshakes(TimePoint now) {
    const std::size_t limit = shard_.config.max_queued_handshake_step_count;
    shard_.handshake_slots.set_start_budget(
        limit - std::min(limit, shard_.config.tls_context->get_queued_work_count()));
    while (true) {
      if (const auto holder_id = shard_.handshake_slots.find_expired_holder(now)) {
        find_session(*holder_id)
            ->end_with_error({ErrorCause::kTimeout,
                              fmt::format("the TLS handshake stalled for {} s while others waited",
                                          to_seconds(HandshakeSlots::kContendedTimeout))});
      }
      const std::optional<SessionId> id = shard_.handshake_slots.admit_waiting_session();
      if (!id) return;
      find_session(*id)->mark_ready();
    }
  }

  [[nodiscard]] TimePoint get_idle_route_time() const {
    return shard_.hooks.find_route && !sessions_.empty() ? idle_route_time_ : kNever;
  }

  // The sessions take turns, until a few are not redirected, so a healthy server asks for only
  // those.
  void redirect_idle_sessions(TimePoint now) {
    idle_route_time_ = now + kIdleRouteInterval;
    std::size_t staying_count = 0;
    auto entry = sessions_.upper_bound(last_routed_id_);
    for (std::size_t count = std::min(sessions_.size(), kMaxIdleRouteScanCount); count > 0;
         --count, ++entry) {
      if (entry == sessions_.end()) entry = sessions_.begin();
      last_routed_id_ = entry->first;
      ServerSession& session = *entry->second;
      if (!session.is_idle_route_due(now)) continue;
      if (session.send_route(now, /*is_redirection_only=*/true)) {
        session.mark_ready();
      } else if (++staying_count == kMaxStayingSessionCount) {
        return;
      }
    }
  }

  void process_session(TimePoint now, SessionId id) {
    ServerSession* session = find_session(id);
    if (session == nullptr) return;
    session->process(now);
    dispatch_outputs(now);
    if (session->has_ended()) {
      sessions_.erase(id);
      return;
    }
    if (const std::optional<Duration> interval = session->take_progress_timer(now)) {
      progress_timers_[*interval].push_back({now + *interval, id});
    }
    if (const std::optional<TimePoint> deadline = session->take_route_timer(now))
      route_timers_.push_back({*deadline, id});
    if (session->take_memory_wait()) memory_waiters_.push_back(id);
    limit_unread_replies();
  }

  void limit_unread_replies() {
    const auto limit =
        std::max<std::uint64_t>(shard_.config.max_unread_reply_bytes, kMaxUnackedReplyBytes);
    while (shard_.charged_reply_bytes > limit) {
      find_session(shard_.reply_holders.rbegin()->second)->end_for_unread_replies(limit);
    }
  }

  Shard shard_;
  absl::btree_map<SessionId, std::unique_ptr<ServerSession>> sessions_;
  SessionId next_session_id_;
  std::vector<SessionOutput> outputs_;
  TimerQueue handshake_timers_;
  TimerQueue route_timers_;
  std::map<Duration, TimerQueue> progress_timers_;
  std::deque<SessionId> memory_waiters_;
  TimePoint idle_route_time_;
  SessionId last_routed_id_ = 0;
  BroadcastSchedule broadcast_;
};

SessionTable::SessionTable(ServerConfig config, SessionInputSink input_sink, ServerHooks hooks)
    : implementation_(std::make_unique<Implementation>(std::move(config), std::move(input_sink),
                                                       std::move(hooks))) {}

SessionTable::~SessionTable() = default;

void SessionTable::accept_stream(TimePoint now, mptcp::StreamPtr stream) {
  implementation_->accept_stream(now, std::move(stream));
}

void SessionTable::handle_output(SessionOutput output) {
  implementation_->queue_output(std::move(output));
}

void SessionTable::process(TimePoint now) { implementation_->process(now); }

TimePoint SessionTable::get_next_deadline() const { return implementation_->get_next_deadline(); }

void SessionTable::send_documents(const std::string& truck) {
  implementation_->send_documents(truck);
}

void SessionTable::close_revoked_sessions() {
  implementation_->visit_sessions([](ServerSession& session) { session.check_revocation(); });
}

void SessionTable::end_waiting_handshakes(std::size_t count) {
  implementation_->end_waiting_handshakes(count);
}

void SessionTable::close_all_sessions() {
  implementation_->visit_sessions([](ServerSession& session) {
    session.end_with_error({ErrorCause::kUnavailable, "the server is stopping"});
  });
}

const SessionCounters& SessionTable::get_counters() const {
  return implementation_->get_shard().counters;
}

}  // namespace haul::upload
