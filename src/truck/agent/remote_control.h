// The agent's side of fleet control: takes documents from the servers, and sends reports and
// listings.
#pragma once

#include "truck/agent/pipeline.h"
#include "truck/control/channel.h"
#include "truck/control/report_schedule.h"
#include "truck/control/report_stamper.h"
#include "truck/control/spool_lister.h"

namespace haul::agent {

// Outlives reloads. Performs no I/O and reads no monotonic clock.
class RemoteControl final : public Task {
 public:
  // The references must outlive this object. `connection_handler` runs before the first message of
  // each connection is handled, and must not change this object.
  RemoteControl(SpoolContext& context, const AgentEnvironment& environment,
                const LinkBudget& budget, std::optional<Pipeline>& pipeline,
                std::function<void()> connection_handler);

  // Call it after each change of the configuration. Replaces the connection.
  void restart_channel();
  // See Agent.
  Expected<> apply_stored_settings(bool is_reload);
  // Call it after each change of the interfaces or of a quota's state.
  void update_links();
  // Call both about once a second, in this order. The first may replace the pipeline.
  void update_documents();
  void send_updates(const upload::TruckReport& report, std::int64_t unix_seconds);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override {
    return channel_ ? channel_->get_next_deadline() : kNever;
  }

  // Null without a connection.
  [[nodiscard]] const control::Channel* find_connected_channel() const {
    return channel_ && channel_->get_connection() != nullptr ? &*channel_ : nullptr;
  }
  [[nodiscard]] std::vector<upload::DocumentReport> list_documents() const;
  // For TruckReport::stamp.
  [[nodiscard]] const upload::ReportStamp& get_base_stamp() const {
    return stamper_.get_base_stamp();
  }
  // Why a new state does not upload: it rejects its configuration, or cannot fetch it.
  [[nodiscard]] std::optional<Error> find_conflict() const;
  // For AgentConfig::runs_once: no exchange with a server is under way.
  [[nodiscard]] bool is_idle() const;

 private:
  // What an exhausted link may carry, until a server has been told.
  struct Allowance {
    std::uint64_t start_count = 0;
    TimePoint start_time;
  };

  void store_slow_route();
  void handle_connection();
  Expected<> handle_message(const upload::ServerMessage& message);
  void add_configuration(const upload::TruckDocument& document, bool has_successor);
  void handle_reservation(const upload::UploadReply& reply);
  void request_session_number();
  void repeat_updates();
  [[nodiscard]] bool has_subscribed() const {
    return context_.store.get_state().truck.has_subscribed;
  }
  [[nodiscard]] bool has_orders() const;
  [[nodiscard]] bool is_suspended() const;
  void check_first_subscription();
  void update_permissions();
  // Returns true if the truck has a new name, and forgets the orders for the previous one.
  bool check_truck_name();
  [[nodiscard]] bool has_allowance(const std::string& link);
  void record_reported_quotas(std::int64_t unix_seconds);
  void skip_superseded_certificate();
  void install_certificate();
  void store_state();

  SpoolContext& context_;
  const AgentEnvironment& environment_;
  const LinkBudget& budget_;
  std::optional<Pipeline>& pipeline_;
  std::function<void()> connection_handler_;
  std::string truck_name_;  // See DocumentState.
  control::SettingsTrial trial_;
  control::SpoolLister lister_;
  control::ReportSchedule reports_;
  control::ReportStamper stamper_{context_.now, environment_.read_system_time()};
  upload::DocumentAssembler assembler_;
  // On this connection, until the last of those that take effect together has arrived.
  std::map<upload::DocumentKind, upload::TruckDocument> received_configurations_;
  std::map<std::string, Allowance> allowances_;  // By link.
  upload::Handle last_handle_ = 0;
  upload::Handle session_handle_ = 0;    // Of the last request for a session number.
  std::uint32_t reservation_count_ = 0;  // Of an epoch, on this connection.
  TimePoint reservation_time_;           // Of the next one.
  TimePoint activity_time_;
  bool has_all_documents_ = false;  // That the server had when this connection began.
  TimePoint start_time_ = context_.now;
  bool has_subscribed_in_run_ = false;
  bool was_uploading_ = false;
  // The updates, one per second, at which only an upload connection has worked.
  unsigned upload_only_count_ = 0;
  std::uint64_t installed_version_ = 0;  // Of the certificate.
  TimePoint installation_time_;          // Of the next attempt.
  std::string installation_error_;
  upload::JobScope jobs_{context_.jobs.make_unlimited_executor()};
  std::optional<control::Channel> channel_;
  StateStore::SyncRequest route_sync_request_;
};

}  // namespace haul::agent
