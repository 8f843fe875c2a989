#include "truck/stream/stream_acceptor.h"

#include "transport/congestion/linked_increase.h"
#include "truck/stream/plain_stream.h"
#include "truck/stream/striped_stream.h"

namespace haul::library {
namespace {

constexpr std::size_t kMaxStreamConnectionCount = 128;  // A further one replaces the oldest.
// Remembered, so that a late connection does not start an ended stream again.
constexpr std::size_t kMaxEndedStreamCount = 4096;

}  // namespace

class StreamAcceptor::AcceptedStream final : public StripedStream {
 public:
  AcceptedStream(TimePoint now, StreamAcceptor& acceptor, const StreamKey& key)
      : StripedStream(now, key.second, acceptor.progress_timeout_),
        acceptor_(acceptor),
        key_(key) {}

  ~AcceptedStream() override {
    for (const auto& [id, connection] : connections_) {
      connection->queue_message(make_last_report());
      connection->close();
    }
    acceptor_.remove_stream(key_);
  }

  void add_connection(TimePoint now, std::unique_ptr<AcceptedConnection> connection) {
    if (connections_.size() == kMaxStreamConnectionCount) connections_.erase(connections_.begin());
    connection->get_stream().set_observer(this);
    connection->get_stream().set_congestion_group(now, congestion_group_);
    const ConnectionId id = connection->get_id();
    connections_[id] = std::move(connection);
    request_turn();
  }

  void handle_message(TimePoint now, ConnectionId id, const upload::ClientMessage& message,
                      Bytes payload) {
    if (const auto* data = std::get_if<upload::Data>(&message)) {
      handle_data(now, id, data->offset, payload);
    } else if (const auto* report = std::get_if<upload::StreamReport>(&message)) {
      handle_report(now, id, *report);
    }
  }

  void receive_input(TimePoint now) override {
    std::erase_if(connections_, [&](const auto& entry) {
      AcceptedConnection& connection = *entry.second;
      while (connection.read_messages(
          now, std::bind_front(&AcceptedStream::handle_message, this, now, entry.first))) {
      }
      if (connection.check_open()) return false;
      const bool is_timeout =
          connection.get_stream().get_failure() == mptcp::StreamFailure::kIdleTimeout;
      contact_time_ =
          std::max(contact_time_, now - (is_timeout ? acceptor_.progress_timeout_ : 0s));
      connection.close();
      return true;
    });
  }

  [[nodiscard]] bool is_established() const override { return true; }

 private:
  Expected<TurnResult> run_turn(TimePoint now) override {
    std::vector<upload::ConnectionState> states;
    states.reserve(connections_.size());
    for (const auto& [id, connection] : connections_) {
      states.push_back(connection->update_state(now, connections_.size() > 1));
    }
    auto result = send_ranges(now, states);
    HAUL_TRY(result);
    for (const auto& [id, connection] : connections_) {
      result->next_turn_time = std::min(result->next_turn_time, connection->flush_messages(now));
    }
    if (connections_.empty()) result->wait_start_time = contact_time_;
    if (const TimePoint report_time = get_peer_report_time(); report_time <= now) {
      result->wait_start_time = std::min(result->wait_start_time, report_time);
    } else {
      result->next_turn_time = std::min(result->next_turn_time, report_time);
    }
    return result;
  }

  bool has_room(ConnectionId id) override { return connections_.at(id)->has_room(); }

  void queue_report(ConnectionId id, const upload::StreamReport& report) override {
    connections_.at(id)->queue_message(report);
  }

  std::uint64_t send_range(TimePoint now, ConnectionId id, const upload::Data& data,
                           Bytes payload) override {
    AcceptedConnection& connection = *connections_.at(id);
    connection.send_range(now, data, payload);
    return connection.get_stream().get_written_offset();
  }

  StreamAcceptor& acceptor_;
  StreamKey key_;
  std::shared_ptr<congestion::Group> congestion_group_ =
      congestion::create_linked_increase_group(congestion::IncreaseRule::kOlia);
  std::map<ConnectionId, std::unique_ptr<AcceptedConnection>> connections_;
  TimePoint contact_time_;  // When an ended connection last worked.
};

mptcp::StreamConfig make_accepted_stream_config(bool is_plaintext, Duration progress_timeout) {
  return {.listener_sends_keepalives = is_plaintext, .idle_timeout = progress_timeout};
}

void StreamAcceptor::add_connection(TimePoint now, mptcp::StreamPtr stream) {
  if (!tls_context_) return plain_connections_.push_back(std::move(stream));
  if (handshakes_.size() == kMaxHandshakeCount) handshakes_.pop_front();
  handshakes_.push_back(std::make_unique<AcceptedConnection>(now, ++last_connection_id_,
                                                             std::move(stream), *tls_context_,
                                                             static_cast<StreamObserver&>(*this)));
}

StreamAcceptor::Result StreamAcceptor::accept_streams(TimePoint now, std::size_t max_count) {
  Result result;
  for (mptcp::StreamPtr& stream : std::exchange(plain_connections_, {})) {
    if (result.sessions.size() == max_count) break;
    result.sessions.push_back(
        std::make_unique<PlainStream>(now, std::move(stream), std::nullopt, progress_timeout_));
  }
  if (std::exchange(has_event_, false)) {
    handshakes_.remove_if(
        [&](auto& connection) { return advance_handshake(now, connection, max_count, result); });
  }
  return result;
}

bool StreamAcceptor::advance_handshake(TimePoint now,
                                       std::unique_ptr<AcceptedConnection>& connection,
                                       std::size_t max_count, Result& result) {
  AcceptedConnection& reader = *connection;
  Expected<AcceptedStream*> stream = nullptr;
  const auto is_undecided = [&] { return stream && *stream == nullptr; };
  const auto handle_message = [&](const upload::ClientMessage& message, Bytes payload) {
    const auto* report = std::get_if<upload::StreamReport>(&message);
    if (report != nullptr && is_undecided()) {
      stream = find_or_add_stream(now, {reader.get_truck(), report->stream_id}, report->is_known,
                                  max_count, result);
      if (stream) (*stream)->add_connection(now, std::move(connection));
    }
    if (!connection) (*stream)->handle_message(now, reader.get_id(), message, payload);
  };
  while (is_undecided() && reader.read_messages(now, handle_message)) {
  }
  if (!connection) return true;
  if (!stream) {
    reader.queue_message(upload::StreamReport{.is_aborted = true});
    result.refusals.push_back(stream.error());
  } else if (const Expected<> state = reader.check_open(); state) {
    return false;
  } else if (!state.error().is_temporary()) {
    result.refusals.push_back(state.error());
  }
  reader.close();
  return true;
}

Expected<StreamAcceptor::AcceptedStream*> StreamAcceptor::find_or_add_stream(
    TimePoint now, const StreamKey& key, bool is_known, std::size_t max_count, Result& result) {
  const auto entry = streams_.find(key);
  if (entry != streams_.end() && entry->second != nullptr) return entry->second;
  if (entry != streams_.end() || is_known) {
    return make_error(ErrorCause::kNotFound, "the stream of truck {:?} has ended", key.first);
  }
  if (result.sessions.size() == max_count) {
    return make_error(ErrorCause::kOverloaded, "no further stream is accepted; truck={:?}",
                      key.first);
  }
  auto stream = std::make_unique<AcceptedStream>(now, *this, key);
  AcceptedStream* added = streams_[key] = stream.get();
  result.sessions.push_back(std::move(stream));
  return added;
}

void StreamAcceptor::remove_stream(const StreamKey& key) {
  streams_[key] = nullptr;
  ended_keys_.push_back(key);
  if (ended_keys_.size() <= kMaxEndedStreamCount) return;
  streams_.erase(ended_keys_.front());
  ended_keys_.pop_front();
}

}  // namespace haul::library
