#include "upload/client.h"

#include <algorithm>

#include "upload/connection_set.h"

namespace haul::upload {
namespace {

constexpr Duration kReportInterval = 10s;

std::vector<LinkReport> report_links(const mptcp::Endpoint& endpoint, const ClientStatus& status) {
  std::vector<LinkReport> links;
  for (const NetworkInterface& interface : endpoint.get_interfaces()) {
    const auto path =
        std::ranges::find(status.paths, interface.id, &mptcp::PathStatus::interface_id);
    if (path == status.paths.end()) continue;
    links.push_back({interface.name, std::string(mptcp::to_string(path->state)), path->sent_bytes});
  }
  return links;
}

std::vector<FallbackReport> report_fallbacks(const mptcp::Endpoint& endpoint,
                                             const ClientCounters& counters) {
  std::vector<FallbackReport> fallbacks;
  for (std::size_t index = 0; index < mptcp::kCounterNames.size(); ++index) {
    const std::uint64_t count = endpoint.get_counters().values[index];
    if (count > 0 && mptcp::kCounterNames[index].starts_with("fallback_")) {
      fallbacks.push_back({std::string(mptcp::kCounterNames[index]), count});
    }
  }
  if (counters.record_failure_count > 0) {
    fallbacks.push_back({"record_failure", counters.record_failure_count});
  }
  return fallbacks;
}

void truncate_report(TruckReport& report) {
  report.links.resize(std::min(report.links.size(), kMaxReportEntryCount));
  report.fallbacks.resize(std::min(report.fallbacks.size(), kMaxReportEntryCount));
  for (LinkReport& link : report.links) {
    link.name = link.name.substr(0, kMaxReportLabelSize);
    link.state = link.state.substr(0, kMaxReportLabelSize);
  }
}

}  // namespace

std::string_view to_string(EventKind kind) {
  constexpr std::array<std::string_view, 4> kNames{"opened", "committed", "completed", "failed"};
  return kNames.at(static_cast<std::size_t>(kind));
}

class Client::Implementation final : private Task, private mptcp::StreamObserver {
 public:
  Implementation(ClientDriver& driver, ClientConfig config, EventHandler handler)
      : driver_(driver),
        config_(std::move(config)),
        handler_(std::move(handler)),
        queue_(config_.progress_timeout, [this] { request_processing(); }),
        connections_(driver_, config_, queue_, *this) {
    if (!config_.congestion_group) {
      config_.congestion_group =
          congestion::create_group(congestion::kDefaultAlgorithm, driver_.get_random()).value();
    }
    request_processing();
  }
  ~Implementation() override { driver_.schedule_task(*this, timer_, kNever); }

  UploadId enqueue_upload(std::shared_ptr<Source> source) {
    request_processing();
    return queue_.add_upload(std::move(source));
  }

  void cancel_upload(UploadId id) {
    request_processing();
    queue_.cancel_upload(id);
  }

  void set_interface_policy(mptcp::InterfacePolicy policy) {
    if (policy == config_.interface_policy) return;
    config_.interface_policy = std::move(policy);
    connections_.request_supervision();
    request_processing();
  }

  void set_selects_faster_connection(bool is_enabled) {
    config_.selects_faster_connection = is_enabled;
  }

  void set_paused(bool is_paused) {
    if (std::exchange(is_paused_, is_paused) != is_paused) request_processing();
  }

  void set_truck_report(TruckReport report) {
    if (truck_report_ == report) return;
    truck_report_ = std::move(report);
    is_report_stale_ = true;
    request_processing();
  }

  [[nodiscard]] ClientStatus get_status() const {
    ClientStatus status;
    queue_.summarize(status);
    connections_.summarize(last_process_time_, status);
    return status;
  }

  [[nodiscard]] std::optional<std::int64_t> get_server_unix_seconds(TimePoint now) const {
    const Connection* active = connections_.get_active_connection();
    if (active == nullptr) return std::nullopt;
    return active->session.get_server_unix_seconds(now);
  }

  [[nodiscard]] mptcp::Stream* get_active_stream() const {
    const Connection* active = connections_.get_active_connection();
    return active == nullptr ? nullptr : &active->session.get_stream();
  }

 private:
  void handle_stream_event(TimePoint, mptcp::Stream&) override { request_processing(); }

  void request_processing() {
    needs_processing_ = true;
    if (timer_.deadline != TimePoint{}) driver_.schedule_task(*this, timer_, TimePoint{});
  }

  void process(TimePoint now) override {
    last_process_time_ = now;
    connections_.receive_replies(now);
    queue_.check_deadline(now, is_paused_, [&] { return connections_.describe_stall(now); });
    // The handler runs before sending, so that an upload that it adds leaves in this turn.
    deliver_events(now);
    needs_processing_ = false;
    queue_.check_deadline(now, is_paused_, [&] { return connections_.describe_stall(now); });
    update_connections(now);
    deliver_events(now);
    driver_.schedule_task(*this, timer_, get_next_deadline());
  }

  [[nodiscard]] TimePoint get_next_deadline() const override {
    if (needs_processing_) return TimePoint{};
    return std::min(
        {connections_.get_next_deadline(), queue_.get_deadline(), close_time_, report_deadline_});
  }

  void deliver_events(TimePoint now) {
    while (const std::optional<UploadEvent> event = queue_.take_event()) {
      is_report_stale_ = true;
      needs_processing_ = true;
      if (handler_) handler_(now, *event);
    }
  }

  void update_connections(TimePoint now) {
    const bool is_busy = !queue_.is_empty() && !is_paused_;
    if (is_busy != std::exchange(was_busy_, is_busy)) {
      connections_.request_supervision();
      close_time_ = is_busy || !config_.idle_timeout ? kNever : now + *config_.idle_timeout;
    }
    const Connection* active = connections_.get_active_connection();
    // A client that would close an idle connection does not open one either.
    if (!is_busy && config_.idle_timeout &&
        (now >= close_time_ || active == nullptr || !active->has_answered)) {
      close_time_ = report_deadline_ = kNever;
      return connections_.close_all_connections();
    }
    connections_.supervise_connections(now, is_busy);
    connections_.send_uploads(now, is_paused_);
    send_report(now);
  }

  void send_report(TimePoint now) {
    report_deadline_ = kNever;
    Connection* active = connections_.get_active_connection();
    if (active == nullptr || !active->has_answered) return;
    if (active->has_reported && !is_report_stale_) return;
    // The end of a backlog is reported at once, since the connection may close next; so is the
    // start of a spool's, since a silent truck raises an alert only if it has one.
    const bool is_drained =
        truck_report_ ? truck_report_->backlog_file_count == 0 : queue_.is_empty();
    const bool is_urgent = is_drained == has_reported_backlog_ && (is_drained || truck_report_);
    if (active->has_reported && now < next_report_time_ && !is_urgent) {
      report_deadline_ = next_report_time_;
      return;
    }
    const ClientStatus status = get_status();
    TruckReport report = truck_report_.value_or(
        TruckReport{status.queued_upload_count, status.queued_bytes - status.committed_bytes});
    if (report.links.empty()) report.links = report_links(driver_.get_endpoint(), status);
    report.fallbacks = report_fallbacks(driver_.get_endpoint(), status.counters);
    truncate_report(report);
    active->session.queue_message(report);
    active->session.flush_messages(now);
    active->has_reported = true;
    is_report_stale_ = false;
    has_reported_backlog_ = !is_drained;
    next_report_time_ = now + kReportInterval;
  }

  ClientDriver& driver_;
  ClientConfig config_;
  EventHandler handler_;
  UploadQueue queue_;
  ConnectionSet connections_;
  ClientDriver::Timer timer_;
  std::optional<TruckReport> truck_report_;
  TimePoint last_process_time_;
  TimePoint close_time_ = kNever;
  TimePoint next_report_time_;
  TimePoint report_deadline_ = kNever;
  bool needs_processing_ = false;
  bool is_paused_ = false;
  bool was_busy_ = false;
  bool is_report_stale_ = false;
  bool has_reported_backlog_ = false;
};

Client::Client(ClientDriver& driver, ClientConfig config, EventHandler handler)
    : implementation_(
          std::make_unique<Implementation>(driver, std::move(config), std::move(handler))) {}

Client::~Client() = default;

UploadId Client::enqueue_upload(std::shared_ptr<Source> source) {
  return implementation_->enqueue_upload(std::move(source));
}

void Client::cancel_upload(UploadId id) { implementation_->cancel_upload(id); }

void Client::set_interface_policy(mptcp::InterfacePolicy policy) {
  implementation_->set_interface_policy(std::move(policy));
}

void Client::set_selects_faster_connection(bool is_enabled) {
  implementation_->set_selects_faster_connection(is_enabled);
}

void Client::set_paused(bool is_paused) { implementation_->set_paused(is_paused); }

void Client::set_truck_report(TruckReport report) {
  implementation_->set_truck_report(std::move(report));
}

ClientStatus Client::get_status() const { return implementation_->get_status(); }

std::optional<std::int64_t> Client::get_server_unix_seconds(TimePoint now) const {
  return implementation_->get_server_unix_seconds(now);
}

mptcp::Stream* Client::get_active_stream() const { return implementation_->get_active_stream(); }

}  // namespace haul::upload
