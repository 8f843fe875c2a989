#include "upload/client/connection_pool.h"

#include <algorithm>

#include "base/backoff.h"

namespace haul::upload {
namespace {

constexpr std::size_t kMaxAttemptCount = 4;
// After a move that failed, or that left the preferred servers for their delay.
constexpr Duration kMoveRetryDelay = 30s;
constexpr ExponentialBackoff kIdleBackoff{.first_delay = 2s, .max_delay = kMoveRetryDelay};

}  // namespace

ConnectionPool::ConnectionPool(mptcp::Endpoint& endpoint, RandomSource& random,
                               mptcp::StreamObserver& observer, PoolConfig config)
    : context_{endpoint, random, observer, std::move(config)} {}

template <typename Visitor>
void ConnectionPool::visit_connections(const Visitor& visitor) const {
  for (const auto& attempt : attempts_) {
    for (const auto& member : attempt->get_members()) visitor(*member.connection);
  }
}

void ConnectionPool::set_servers(const std::vector<SocketAddress>& addresses) {
  servers_.set_configured_servers(addresses);
  deadline_ = TimePoint{};
}

void ConnectionPool::set_interface_policy(mptcp::InterfacePolicy policy) {
  context_.config.interface_policy = std::move(policy);
  deadline_ = TimePoint{};
}

void ConnectionPool::set_overtaking_upload(TimePoint now, bool has_upload, bool is_opened) {
  context_.has_overtaking_upload = has_upload;
  context_.overtaking_open_time =
      has_upload && !is_opened ? std::min(context_.overtaking_open_time, now) : kNever;
}

std::vector<ReceivedMessage> ConnectionPool::receive_messages(TimePoint now) {
  std::vector<ReceivedMessage> messages;
  visit_connections([&](Connection& connection) {
    const bool was_welcomed = connection.is_welcomed();
    connection.receive_messages(now, messages);
    last_message_time_ = std::max(last_message_time_, connection.get_last_message_time());
    if (!was_welcomed || connection.get_failure()) deadline_ = now;
  });
  if (std::ranges::any_of(attempts_, &ServerConnections::has_spare_streams)) deadline_ = now;
  std::erase_if(messages, [&](const ReceivedMessage& message) {
    if (const auto* progress = std::get_if<Progress>(&message.body)) {
      report_server_delay(now, std::chrono::milliseconds(progress->server_delay_ms));
      return true;
    }
    const auto* preferred = std::get_if<PreferredServers>(&message.body);
    if (preferred == nullptr) return false;
    servers_.set_preferred_servers(*preferred);
    set_server_aliases(context_.endpoint, *preferred);
    if (preferred->should_redirect) start_move(now, MoveCause::kRedirected);
    deadline_ = now;
    return true;
  });
  return messages;
}

void ConnectionPool::report_server_delay(TimePoint now, Duration delay) {
  if (delay_limit_.check_delay(now, delay)) start_move(now, MoveCause::kDelay);
}

void ConnectionPool::start_move(TimePoint now, MoveCause cause) {
  if (cause <= move_cause_ || servers_.get_server_count() < 2) return;
  move_cause_ = cause;
  move_time_ = deadline_ = now;
}

void ConnectionPool::supervise_connections(TimePoint now, bool is_busy) {
  // An idle pool has no tick, so each of its rare events is a reason to look.
  if (std::exchange(is_busy_, is_busy) && is_busy && now < deadline_) return;
  context_.is_idle = !is_busy && context_.config.backs_off_while_idle;
  context_.is_overloaded = !attempts_.empty() && attempts_.front()->is_overloaded(now);
  abandon_overloaded_servers(now);
  context_.server_count = std::min(servers_.get_server_count(), kMaxAttemptCount);
  for (const auto& attempt : attempts_)
    attempt->supervise_connections(now, is_busy, attempt == attempts_.front());
  remove_failed_servers(now);
  select_current_server(now);
  try_next_server(now, is_busy);

  connections_.clear();
  if (!attempts_.empty()) {
    for (const auto& member : attempts_.front()->get_members()) {
      if (member.connection->is_authenticated()) connections_.push_back(member.connection.get());
    }
  }
  schedule_supervision(now);
}

// The SYN/ACK shows the overload, so the server is spared the TLS handshake.
void ConnectionPool::abandon_overloaded_servers(TimePoint now) {
  if (!context_.is_overloaded) return;
  const auto abandoned =
      std::remove_if(attempts_.begin() + 1, attempts_.end(), [now](const auto& attempt) {
        return attempt->is_overloaded(now) && !attempt->is_welcomed();
      });
  attempts_.erase(abandoned, attempts_.end());
}

void ConnectionPool::remove_failed_servers(TimePoint now) {
  std::erase_if(attempts_, [&](const auto& attempt) {
    const std::optional<Error>& error = attempt->get_failure();
    if (!error) return false;
    context_.last_error = error->message;
    servers_.record_failure(now, attempt->get_server(), *error, attempt->has_worked(),
                            context_.random);
    if (servers_.is_refused_by_all()) refusal_ = error;
    return true;
  });
}

void ConnectionPool::select_current_server(TimePoint now) {
  if (move_time_ <= now - ServerConnections::kQueuedHandshakeTimeout)
    move_cause_ = MoveCause::kNone;
  if (attempts_.empty()) return;
  // Under overload, leaving a handshake for one that is no further would never finish any.
  const bool is_queued =
      std::ranges::any_of(attempts_.front()->get_members(), [](const auto& member) {
        return member.connection->is_authenticated() && member.connection->is_handshake_queued();
      });
  const auto is_answering = [&](const auto& attempt) {
    return attempt->is_answering(now) &&
           (attempt == attempts_.front() || !is_queued || attempt->is_welcomed());
  };
  const bool is_moving = move_cause_ != MoveCause::kNone;
  const auto selected =
      std::find_if(attempts_.begin() + (is_moving ? 1 : 0), attempts_.end(), is_answering);
  if (selected == attempts_.end()) return;
  if (selected != attempts_.begin()) {
    ++context_.counters.server_change_count;
    servers_.record_stall(get_server());
    if (move_cause_ == MoveCause::kDelay) delay_limit_.record_move(now);
    move_cause_ = MoveCause::kNone;
    std::swap(*selected, attempts_.front());
    attempts_.erase(selected);
  }
  if (!is_welcomed()) return;
  attempts_.resize(1);
  if (!context_.is_overloaded) {
    unanswered_attempt_count_ = 0;
    next_attempt_time_ = now;
  }
  servers_.record_answer(get_server());
  context_.last_error.clear();
  if (!servers_.is_preferred(get_server()) && move_time_ <= now - kMoveRetryDelay) {
    start_move(now, MoveCause::kNotPreferred);
  }
}

void ConnectionPool::try_next_server(TimePoint now, bool is_busy) {
  Duration timeout = ServerConnections::kQueuedHandshakeTimeout;
  const bool is_backing_off = context_.is_backing_off();
  const bool is_answered =
      !attempts_.empty() &&
      (attempts_.front()->is_answering(context_.is_idle ? now - timeout : now) ||
       (is_welcomed() && attempts_.front()->expects_late_answers(now)));
  if (is_answered && move_cause_ == MoveCause::kNone) return;
  if (is_backing_off && now < next_attempt_time_) return;
  timeout *= std::ssize(attempts_);
  if (std::ranges::any_of(
          attempts_, [&](const auto& attempt) { return attempt->is_starting(now, timeout); })) {
    return;
  }
  const bool needs_preferred = is_answered && move_cause_ != MoveCause::kDelay;
  const auto server = servers_.select_server(now, [&](const SocketAddress& address) {
    return (!needs_preferred || servers_.is_preferred(address)) &&
           std::ranges::count(attempts_, address, &ServerConnections::get_server) == 0;
  });
  if (!server) return;
  if (is_backing_off)
    attempts_.resize(
        is_welcomed() || (context_.is_overloaded && is_busy && !attempts_.empty()) ? 1 : 0);
  if (attempts_.size() == kMaxAttemptCount) attempts_.erase(attempts_.begin() + 1);
  next_attempt_time_ =
      now + from_seconds(to_seconds(kIdleBackoff.get_delay(unanswered_attempt_count_++)) *
                         (0.5 + context_.random.draw_fraction()));
  attempts_.push_back(std::make_unique<ServerConnections>(now, context_, *server));
  attempts_.back()->supervise_connections(now, is_busy, attempts_.size() == 1);
}

void ConnectionPool::schedule_supervision(TimePoint now) {
  if (attempts_.empty()) {
    deadline_ = context_.is_backing_off() && now < next_attempt_time_
                    ? next_attempt_time_
                    : servers_.find_next_retry_time(now);
    return;
  }
  const bool is_settled =
      attempts_.size() == 1 && move_cause_ == MoveCause::kNone && is_working(now);
  if (is_busy_) {
    deadline_ = now + kTickInterval;
  } else {
    deadline_ = is_settled ? attempts_.front()->get_idle_deadline() : now + 5 * kTickInterval;
  }
}

void ConnectionPool::flush_messages(TimePoint now) {
  for (Connection* connection : connections_) {
    connection->flush_messages(now);
    if (connection->get_failure()) deadline_ = now;
    if (!connection->is_stalled(now)) deadline_ = std::min(deadline_, connection->get_stall_time());
  }
}

void ConnectionPool::close_connections() {
  connections_.clear();
  attempts_.clear();
  move_cause_ = MoveCause::kNone;
  deadline_ = kNever;
  is_busy_ = false;
}

Connection* ConnectionPool::find_connection(ConnectionId id) const {
  const auto connection = std::ranges::find(connections_, id, &Connection::get_id);
  return connection == connections_.end() ? nullptr : *connection;
}

PoolId ConnectionPool::get_pool_id() const {
  return attempts_.empty() ? 0 : attempts_.front()->get_pool_id();
}

SocketAddress ConnectionPool::get_server() const {
  return attempts_.empty() ? SocketAddress{} : attempts_.front()->get_server();
}

bool ConnectionPool::is_welcomed() const {
  return !attempts_.empty() && attempts_.front()->is_welcomed();
}

bool ConnectionPool::is_working(TimePoint now) const {
  return !attempts_.empty() && attempts_.front()->is_working(now);
}

PoolStatus ConnectionPool::get_status(TimePoint now, const RangeScheduler& scheduler) const {
  PoolStatus status{.last_error = context_.last_error};
  if (is_welcomed()) status.server = get_server();
  PathTotals totals = context_.closed_path_totals;
  visit_connections([&](const Connection& connection) {
    ++status.connection_count;
    status.is_multipath |= connection.get_status().is_multipath;
    totals.add_counts(connection.get_stream().get_status().paths);
  });
  for (const mptcp::PathStatus& total : totals.list_paths()) {
    LinkStatus& link = status.paths.emplace_back(LinkStatus{total});
    const Connection* carrier =
        attempts_.empty() ? nullptr : attempts_.front()->describe_link(now, link);
    if (carrier == nullptr) continue;
    // The subflows share the connection's rate in proportion to their bandwidths.
    double bandwidth = 0;
    for (const mptcp::PathStatus& path : carrier->get_stream().get_status().paths) {
      if (path.interface_id == link.interface_id) copy_measurements(path, link);
      if (path.state == mptcp::PathState::kActive) bandwidth += path.bandwidth_estimate;
    }
    link.bytes_per_second = scheduler.get_bytes_per_second(carrier->get_id());
    if (bandwidth > link.bandwidth_estimate)
      link.bytes_per_second *= link.bandwidth_estimate / bandwidth;
    link.limit =
        carrier->is_blocked() ? SendLimit::kServer : scheduler.get_limit(carrier->get_id());
  }
  return status;
}

std::string ConnectionPool::describe_stall(TimePoint now) const {
  if (context_.endpoint.get_interfaces().empty()) {
    return "no network interface has a route to a server";
  }
  if (servers_.get_server_count() == 0) return "no server address is known";
  if (is_working(now)) return {};
  if (!context_.last_error.empty()) return context_.last_error;
  const bool has_answered = last_message_time_ > now - ServerConnections::kQueuedHandshakeTimeout;
  return fmt::format(
      "server {} {}", get_server().to_string(),
      has_answered ? "answers, but every connection to it stalls" : "is unreachable on every path");
}

}  // namespace haul::upload
