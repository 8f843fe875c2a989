#include "upload/client/client.h"

#include <algorithm>

#include "upload/client/connection_set.h"
#include "upload/client/report_sender.h"

namespace haul::upload {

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
    if (reports_.set_truck_report(std::move(report))) request_processing();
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
    return std::min({connections_.get_next_deadline(), queue_.get_deadline(), close_time_,
                     reports_.get_next_deadline()});
  }

  void deliver_events(TimePoint now) {
    while (const std::optional<UploadEvent> event = queue_.take_event()) {
      reports_.mark_stale();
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
      close_time_ = kNever;
      reports_.cancel_timer();
      return connections_.close_all_connections();
    }
    connections_.supervise_connections(now, is_busy);
    connections_.send_uploads(now, is_paused_);
    reports_.send_report(now, connections_.get_active_connection(), queue_.is_empty());
  }

  ClientDriver& driver_;
  ClientConfig config_;
  EventHandler handler_;
  UploadQueue queue_;
  ConnectionSet connections_;
  ClientDriver::Timer timer_;
  ReportSender reports_{driver_.get_endpoint(), [this] { return get_status(); }};
  TimePoint last_process_time_;
  TimePoint close_time_ = kNever;
  bool needs_processing_ = false;
  bool is_paused_ = false;
  bool was_busy_ = false;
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
