#include "truck/stream/opened_stream.h"

#include "truck/stream/plain_stream.h"
#include "truck/stream/striped_stream.h"
#include "upload/client/connection_pool.h"

namespace haul::library {
namespace {

class OpenedStream final : public StripedStream {
 public:
  OpenedStream(TimePoint now, mptcp::Endpoint& endpoint, RandomSource& random,
               std::shared_ptr<tls::Context> tls_context, const SocketAddress& server,
               Duration progress_timeout)
      : StripedStream(now, random.draw_u64(), progress_timeout),
        pool_(endpoint, random, *this,
              {.tls_context = std::move(tls_context),
               .congestion_group = *congestion::create_group(congestion::kDefaultAlgorithm, random),
               .has_handshake_queue = false,
               .backs_off_while_idle = false}),
        input_time_(now) {
    pool_.set_servers({server});
  }

  ~OpenedStream() override {
    for (upload::Connection* connection : pool_.get_connections()) {
      connection->queue_message(make_last_report());
      connection->flush_messages(input_time_);
      connection->get_stream().close_write();
    }
  }

  void receive_input(TimePoint now) override {
    const std::vector<upload::ReceivedMessage> messages = pool_.receive_messages(now);
    for (const upload::ReceivedMessage& message : messages) {
      input_time_ = now;
      if (const auto* data = std::get_if<upload::Data>(&message.body)) {
        handle_data(now, message.connection_id, data->offset, message.payload);
      } else if (const auto* report = std::get_if<upload::StreamReport>(&message.body)) {
        handle_report(now, message.connection_id, *report);
      }
    }
  }

  [[nodiscard]] bool is_established() const override { return is_authenticated_; }

 private:
  Expected<TurnResult> run_turn(TimePoint now) override {
    // The listener may write at any time and cannot connect, so every link stays connected.
    pool_.supervise_connections(now, /*is_busy=*/true);
    if (auto refusal = pool_.take_refusal()) return make_unexpected(*std::move(refusal));
    std::vector<upload::ConnectionState> states;
    for (upload::Connection* connection : pool_.get_connections()) {
      if (!std::exchange(is_authenticated_, true)) request_turn();
      connection->limit_backlog(pool_.get_connections().size() > 1);
      states.push_back(connection->get_state(now));
    }
    // An unanswered report stalls its connection, even if a proxy answers the keepalives.
    const TimePoint idle_report_time = request_idle_reports(now);
    auto result = send_ranges(now, states);
    HAUL_TRY(result);
    for (upload::Connection* connection : pool_.get_connections())
      connection->update_progress(now, get_scheduler());
    pool_.flush_messages(now);
    if (!pool_.is_working(now)) result->wait_start_time = now;
    result->next_turn_time =
        std::min({result->next_turn_time, pool_.get_next_deadline(), idle_report_time});
    return result;
  }

  void set_probe_interval(Duration interval) override { pool_.set_probe_interval(interval); }
  bool has_room(ConnectionId id) override { return pool_.find_connection(id)->has_room(); }

  void queue_report(ConnectionId id, const upload::StreamReport& report) override {
    if (upload::Connection* connection = pool_.find_connection(id))
      connection->queue_message(report);
  }

  std::uint64_t send_range(TimePoint now, ConnectionId id, const upload::Data& data,
                           Bytes payload) override {
    upload::Connection& connection = *pool_.find_connection(id);
    connection.send_range(now, data, payload);
    return connection.get_stream().get_written_offset();
  }

  upload::ConnectionPool pool_;
  TimePoint input_time_;
  bool is_authenticated_ = false;
};

}  // namespace

std::unique_ptr<StreamSession> open_stream(TimePoint now, mptcp::Endpoint& endpoint,
                                           RandomSource& random,
                                           std::shared_ptr<tls::Context> tls_context,
                                           const SocketAddress& server, Duration progress_timeout) {
  if (tls_context) {
    return std::make_unique<OpenedStream>(now, endpoint, random, std::move(tls_context), server,
                                          progress_timeout);
  }
  const mptcp::StreamConfig config{.announces_fallback_rules = true,
                                   .idle_timeout = progress_timeout};
  return std::make_unique<PlainStream>(now, endpoint.connect(now, {server, config}), server,
                                       progress_timeout);
}

}  // namespace haul::library
