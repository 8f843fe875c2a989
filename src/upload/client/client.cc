#include "upload/client/client.h"

#include <algorithm>
#include <map>

#include "upload/client/admission_state.h"
#include "upload/client/link_demand.h"
#include "upload/client/report_sender.h"
#include "upload/client/reservation.h"
#include "upload/client/sender.h"

namespace haul::upload {
namespace {

struct PendingReservation {
  Reservation reservation;
  ReservationHandler handler;
};

// An authenticated message after this much silence ends an outage.
constexpr Duration kMinOutageTime = 2s;
// Shortly before the deadline, links are probed more often.
constexpr Duration kProbeInterval = 1s;
constexpr Duration kFinalProbeInterval = 200ms;
constexpr Duration kFinalProbingTime = 5s;
// A connection that closes within this idle time needs no keepalive for its NAT mappings.
constexpr Duration kMaxUnprobedIdleTime = 30s;

PoolConfig make_pool_config(const ClientConfig& config, RandomSource& random) {
  mptcp::StreamConfig stream = config.stream;
  if (config.idle_timeout && *config.idle_timeout <= kMaxUnprobedIdleTime)
    stream.min_idle_keepalive_interval = *config.idle_timeout + kProbeInterval;
  return {config.tls_context,
          config.congestion_group
              ? config.congestion_group
              : congestion::create_group(congestion::kDefaultAlgorithm, random).value(),
          config.interface_policy, stream};
}

}  // namespace

std::string_view to_string(EventKind kind) {
  constexpr std::array<std::string_view, 4> kNames{"opened", "committed", "completed", "failed"};
  return kNames.at(static_cast<std::size_t>(kind));
}

class Client::Implementation final : private Task, private mptcp::StreamObserver {
 public:
  Implementation(ClientDriver& driver, const ClientConfig& config, EventHandler handler)
      : driver_(driver),
        idle_timeout_(config.idle_timeout),
        handler_(std::move(handler)),
        queue_(config.progress_timeout, [this] { request_processing(); }),
        pool_(driver.get_endpoint(), driver.get_random(), *this,
              make_pool_config(config, driver.get_random())),
        sender_(config, queue_, pool_) {
    pool_.set_servers(config.servers);
    pool_.set_learned_servers(config.learned_servers);
    request_processing();
  }
  ~Implementation() override {
    driver_.get_link_claims().set_claim(this, 0, {});
    driver_.schedule_task(*this, timer_, kNever);
  }

  // For a caller that changes them.
  UploadQueue& modify_queue() {
    request_processing();
    return queue_;
  }
  ConnectionPool& modify_pool() {
    request_processing();
    return pool_;
  }
  [[nodiscard]] const ConnectionPool& get_pool() const { return pool_; }

  void reserve_ordinal(const std::string& name, std::uint64_t recorded_epoch,
                       ReservationHandler handler, Ordinal known_ordinal) {
    reservations_.insert_or_assign(
        name, PendingReservation{{name, recorded_epoch, known_ordinal}, std::move(handler)});
    request_processing();
  }

  void cancel_reservation(const std::string& name) {
    reservations_.erase(name);
    request_processing();
  }

  void set_truck_report(TruckReport report) {
    if (reports_.set_truck_report(std::move(report))) request_processing();
  }

  [[nodiscard]] ClientStatus get_status() const {
    ClientStatus status{pool_.get_status(last_process_time_, sender_.get_scheduler())};
    queue_.summarize(status);
    admission_.describe_links(status);
    status.counters = {pool_.get_counters(), sender_.get_payload_bytes(),
                       sender_.get_encoded_bytes()};
    return status;
  }

 private:
  void handle_stream_event(TimePoint, mptcp::Stream&) override { request_processing(); }

  void request_processing() {
    needs_processing_ = true;
    if (timer_.deadline != TimePoint{}) driver_.schedule_task(*this, timer_, TimePoint{});
  }

  void process(TimePoint now) override {
    last_process_time_ = now;
    queue_.poll_sources();
    receive_messages(now);
    check_deadline(now);
    // The handler runs before sending, so that an upload that it adds leaves in this turn.
    deliver_events(now);
    needs_processing_ = false;
    queue_.poll_sources();
    check_deadline(now);
    supervise_pool(now);
    send_messages(now);
    deliver_events(now);
    driver_.schedule_task(*this, timer_, get_next_deadline());
  }

  [[nodiscard]] TimePoint get_next_deadline() const override {
    if (needs_processing_) return TimePoint{};
    return std::min({pool_.get_next_deadline(), queue_.get_deadline(), close_time_,
                     reports_.get_next_deadline(), admission_.get_next_deadline()});
  }

  [[nodiscard]] bool is_server_silent(TimePoint now) const {
    return pool_.get_last_message_time() <= now - kMinOutageTime;
  }

  void receive_messages(TimePoint now) {
    const bool was_silent = is_server_silent(now);
    const std::vector<ReceivedMessage> messages = pool_.receive_messages(now);
    update_admission(now);
    for (const ReceivedMessage& message : messages) {
      sender_.handle_message(now, message);
      const auto* reply = std::get_if<UploadReply>(&message.body);
      if (reply != nullptr) handle_reservation_reply(now, *reply);
    }
    if (was_silent && pool_.get_last_message_time() == now) queue_.extend_deadline(now);
  }

  void update_admission(TimePoint now) {
    admission_.update_state(now, pool_, queue_);
    sender_.set_min_priority(admission_.get_min_priority());
  }

  void handle_reservation_reply(TimePoint now, const UploadReply& reply) {
    for (auto entry = reservations_.begin(); entry != reservations_.end(); ++entry) {
      if (const auto ordinal = entry->second.reservation.handle_reply(now, pool_, reply))
        return reservations_.extract(entry).mapped().handler(now, *ordinal);
    }
  }

  void check_deadline(TimePoint now) {
    if (is_server_silent(now) && !pool_.is_working(now)) queue_.record_outage();
    queue_.check_deadline(now, sender_.is_waiting_locally(now), [&] {
      std::string cause = pool_.describe_stall(now);
      if (cause.empty() && admission_.is_waiting()) {
        cause = fmt::format("server {} is overloaded, and has told this truck to wait",
                            pool_.get_server().to_string());
      }
      if (cause.empty()) cause = sender_.get_reopen_cause();
      if (!cause.empty()) return cause;
      return fmt::format("server {} answers but does not commit", pool_.get_server().to_string());
    });
  }

  void deliver_events(TimePoint now) {
    while (const std::optional<UploadEvent> event = queue_.take_event()) {
      reports_.mark_stale();
      needs_processing_ = true;
      if (handler_) handler_(now, *event);
    }
  }

  [[nodiscard]] bool has_overtaking_upload() const {
    const auto& uploads = queue_.get_pending_uploads();
    return !uploads.empty() &&
           uploads.begin()->first.get_link_priority() > uploads.rbegin()->first.get_link_priority();
  }

  [[nodiscard]] bool is_link_limited() const {
    return sender_.get_scheduler().has_unsent_bytes(1) &&
           std::ranges::any_of(pool_.get_connections(), [this](const Connection* connection) {
             const SendLimit limit = sender_.get_scheduler().get_limit(connection->get_id());
             return !connection->is_blocked() &&
                    (limit == SendLimit::kNetwork || limit == SendLimit::kProxy);
           });
  }

  void supervise_pool(TimePoint now) {
    const bool is_busy = !queue_.get_pending_uploads().empty() || !reservations_.empty();
    if (is_busy != std::exchange(was_busy_, is_busy)) {
      close_time_ = is_busy || !idle_timeout_ ? kNever : now + *idle_timeout_;
    }
    // A client that would close an idle connection does not open one either.
    if (!is_busy && idle_timeout_ && (now >= close_time_ || !pool_.is_working(now))) {
      close_time_ = kNever;
      return pool_.close_connections();
    }
    const bool is_final = queue_.get_deadline() <= now + kFinalProbingTime;
    pool_.set_probe_interval(is_final ? kFinalProbeInterval : kProbeInterval);
    const bool is_overtaking = has_overtaking_upload();
    pool_.set_overtaking_upload(
        now, is_overtaking,
        is_overtaking && queue_.get_pending_uploads().begin()->second->generation > 0);
    update_admission(now);
    pool_.set_link_demand(
        link_demand_.update_demand(now, queue_,
                                   {pool_.is_welcomed(), sender_.has_opened_upload(),
                                    admission_.is_waiting(), is_link_limited()}));
    pool_.supervise_connections(now, is_busy && !admission_.is_waiting());
    if (const std::optional<Error> refusal = pool_.take_refusal()) {
      queue_.fail_pending_uploads(*refusal);
      for (const auto& [name, pending] : std::exchange(reservations_, {}))
        pending.handler(now, make_unexpected(*refusal));
    }
  }

  // The connection of a live upload that keeps up with its source is too slow to fill the link.
  Priority update_claim_priority(TimePoint now) {
    constexpr Duration kMinLiveBacklogTime = 1s;
    const Priority priority = sender_.get_scheduler().get_highest_priority();
    backlog_start_time_ = priority == 0 ? kNever : std::min(backlog_start_time_, now);
    return backlog_start_time_ <= now - kMinLiveBacklogTime ? priority
                                                            : StreamRank::remove_group(priority);
  }

  [[nodiscard]] bool has_only_backlog_below(Priority priority) const {
    const RangeScheduler& scheduler = sender_.get_scheduler();
    return priority > 0 && scheduler.get_highest_priority() < priority &&
           scheduler.has_unsent_bytes(1);
  }

  void send_messages(TimePoint now) {
    for (auto& [name, pending] : reservations_) {
      pending.reservation.send_request(now, pool_, [this] { return sender_.allocate_handle(); });
    }
    update_admission(now);
    admission_.send_heartbeats(now, pool_, queue_);
    LinkClaims& claims = driver_.get_link_claims();
    absl::InlinedVector<ConnectionState, 4> states;
    LinkClaims::Interfaces interface_ids;
    for (const Connection* connection : pool_.get_connections())
      states.push_back(connection->get_state(now));
    const bool uses_backup_links = std::ranges::all_of(states, [](const ConnectionState& state) {
      return state.is_backup || state.is_stalled || state.is_draining;
    });
    for (std::size_t index = 0; const Connection* connection : pool_.get_connections()) {
      ConnectionState& state = states[index++];
      std::optional<Priority> min_priority;
      for (const mptcp::PathStatus& path : connection->get_status().paths) {
        const Priority priority = claims.find_priority(this, path.interface_id);
        connection->get_stream().set_interface_yielded(
            path.interface_id, !state.is_stalled && has_only_backlog_below(priority));
        if (path.state != mptcp::PathState::kActive || state.is_stalled) continue;
        const bool is_backup = get_interface_use(connection->get_interface_policy(),
                                                 path.interface_id) != mptcp::InterfaceUse::kActive;
        if (is_backup && !state.is_backup) continue;  // Its subflow carries no ranges.
        if (!is_backup || uses_backup_links) interface_ids.push_back(path.interface_id);
        min_priority = std::min(priority, min_priority.value_or(priority));
      }
      state.min_priority = min_priority.value_or(0);
    }
    sender_.send_uploads(now, states);
    claims.set_claim(this, update_claim_priority(now), interface_ids);
    reports_.send_report(now, pool_.get_pool_id(),
                         pool_.find_connection(sender_.get_scheduler().find_fastest_connection()),
                         queue_.is_empty());
    pool_.flush_messages(now);
  }

  ClientDriver& driver_;
  std::optional<Duration> idle_timeout_;
  EventHandler handler_;
  UploadQueue queue_;
  ConnectionPool pool_;
  Sender sender_;
  AdmissionState admission_;
  LinkDemand link_demand_;
  std::map<std::string, PendingReservation> reservations_;  // By name.
  ClientDriver::Timer timer_;
  ReportSender reports_{driver_.get_endpoint(), [this] { return get_status(); }};
  TimePoint last_process_time_;
  TimePoint close_time_ = kNever;
  TimePoint backlog_start_time_ = kNever;  // Of unsent bytes with a link priority above 0.
  bool needs_processing_ = false;
  bool was_busy_ = false;
};

Client::Client(ClientDriver& driver, const ClientConfig& config, EventHandler handler)
    : implementation_(std::make_unique<Implementation>(driver, config, std::move(handler))) {}

Client::~Client() = default;

UploadId Client::enqueue_upload(std::shared_ptr<Source> source, Priority priority) {
  return implementation_->modify_queue().add_upload(std::move(source), priority);
}

void Client::set_priority(UploadId id, Priority priority) {
  implementation_->modify_queue().set_priority(id, priority);
}

void Client::cancel_upload(UploadId id) { implementation_->modify_queue().cancel_upload(id); }

void Client::reserve_ordinal(const std::string& name, std::uint64_t recorded_epoch,
                             ReservationHandler handler, Ordinal known_ordinal) {
  implementation_->reserve_ordinal(name, recorded_epoch, std::move(handler), known_ordinal);
}

void Client::cancel_reservation(const std::string& name) {
  implementation_->cancel_reservation(name);
}

void Client::set_interface_policy(mptcp::InterfacePolicy policy) {
  if (policy == implementation_->get_pool().get_interface_policy()) return;
  implementation_->modify_pool().set_interface_policy(std::move(policy));
}

void Client::set_servers(const std::vector<SocketAddress>& servers) {
  implementation_->modify_pool().set_servers(servers);
}

std::vector<SocketAddress> Client::get_learned_servers() const {
  return implementation_->get_pool().get_learned_servers();
}

void Client::set_truck_report(TruckReport report) {
  implementation_->set_truck_report(std::move(report));
}

ClientStatus Client::get_status() const { return implementation_->get_status(); }

std::optional<std::int64_t> Client::get_server_unix_seconds(TimePoint now) const {
  for (const Connection* connection : implementation_->get_pool().get_connections()) {
    if (const auto seconds = connection->get_server_unix_seconds(now)) return seconds;
  }
  return std::nullopt;
}

mptcp::Stream* Client::get_active_stream() const {
  mptcp::Stream* stream = nullptr;
  for (const Connection* connection : implementation_->get_pool().get_connections()) {
    if (stream == nullptr || connection->get_status().is_multipath)
      stream = &connection->get_stream();
  }
  return stream;
}

}  // namespace haul::upload
