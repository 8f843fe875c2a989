#include "truck/agent/agent.h"

#include <spdlog/spdlog.h>

#include <list>

#include "truck/agent/core/truck_clock.h"
#include "truck/agent/links/link_log.h"
#include "truck/agent/links/link_statistics.h"
#include "truck/agent/pipeline.h"
#include "truck/agent/remote_control.h"
#include "truck/agent/report_builder.h"
#include "upload/client/report_sender.h"

namespace haul::agent {
namespace {

constexpr Duration kReportInterval = 1s;
// The reports of a backlog's start and end would cost a small file a fifth of its size. They wait
// while it is this small and this new.
constexpr std::uint64_t kMaxBriefBacklogBytes = 64 * kKibibyte;
constexpr Duration kMaxBriefBacklogTime = kDefaultSettleTime + 3s;
// Between writes for the link counts and the run time.
constexpr Duration kMinSaveInterval = 100ms;
constexpr Duration kMaxSaveInterval = 30s;

class SpoolAgent final : public Agent {
 public:
  SpoolAgent(TimePoint now, AgentEnvironment environment, std::unique_ptr<StateStore> store,
             std::vector<OpenLog> logs)
      : environment_(std::move(environment)),
        store_(std::move(store)),
        instances_(*store_),
        jobs_(environment_.spool_executor, /*defers_jobs=*/true),
        volumes_(*store_, instances_),
        remover_(jobs_, instances_, volumes_),
        requests_(store_->get_state().requests),
        context_{now,      config_,    environment_.driver.get_random(),
                 *store_,  instances_, jobs_,
                 remover_, requests_,  volumes_},
        submissions_(now, *store_),
        captures_(context_, environment_, std::move(logs)),
        budget_(get_truck_state().link_usage, get_truck_state().link_bindings),
        clock_(now, get_truck_state().time_lower_bound, get_truck_state().confirmed_unix_seconds),
        run_time_origin_(now - std::chrono::milliseconds(get_truck_state().run_time_ms)),
        control_(context_, environment_, budget_, pipeline_, [this] { learn_server_time(); }) {
    const TruckState& truck = get_truck_state();
    if (truck.boot_date_ns && !truck.boot_id.empty() && truck.boot_id == environment_.boot_id) {
      clock_.set_boot_date(Duration(*truck.boot_date_ns));
    }
    store_->set_write_handler(std::bind_front(&SpoolAgent::refresh_truck_state, this));
  }

  void process(TimePoint now) override {
    context_.now = now;
    captures_.process(now);
    if (is_stopping_) return store_->process(now);
    control_.process(now);
    if (now >= next_report_time_) control_.update_documents();
    const bool had_scanned_spool = pipeline_->has_scanned_spool();
    jobs_.process(now);
    if (now >= next_report_time_) pipeline_->maintain_spool();
    pipeline_->process(now);
    if (now >= next_report_time_ || had_scanned_spool != pipeline_->has_scanned_spool()) {
      update_report(now);
    }
    store_->process(now);
    jobs_.start_waiting_jobs();
  }

  [[nodiscard]] TimePoint get_next_deadline() const override {
    const TimePoint deadline = std::min(captures_.get_next_deadline(), store_->get_next_deadline());
    if (is_stopping_) return deadline;
    return std::min({next_report_time_, control_.get_next_deadline(), jobs_.get_next_deadline(),
                     pipeline_->get_next_deadline(), deadline});
  }

  void set_config(TimePoint now, AgentConfig config) override {
    context_.now = std::max(context_.now, now);
    pipeline_.reset();
    // The control connection uses the old TLS context until it is replaced.
    const AgentConfig old_config = std::exchange(config_, std::move(config));
    config_.client.is_metered = [this](InterfaceId id) {
      const auto& interfaces = environment_.driver.get_endpoint().get_interfaces();
      const auto interface = std::ranges::find(interfaces, id, &NetworkInterface::id);
      return interface != interfaces.end() &&
             budget_.get_settings(budget_.get_link(interface->name)).is_metered;
    };
    remover_.set_file_system(config_.file_system, config_.spool.detects_writers);
    // An operator who replaces every server may have moved the truck to another cluster.
    const std::vector<std::string>& names = config_.server_names;
    if (std::ranges::find_first_of(names, get_truck_state().server_names) != names.end()) {
      config_.client.learned_servers = get_truck_state().learned_servers;
      upload::set_server_aliases(environment_.driver.get_endpoint(),
                                 {.addresses = get_truck_state().learned_servers,
                                  .aliases = get_truck_state().learned_aliases});
    }
    link_log_ = {};
    link_statistics_ = {};
    clock_.set_identity(config_.identity);
    budget_.set_settings(config_.links);
    update_billing_time();
    control_.restart_channel();
    pipeline_.emplace(context_, captures_, submissions_, environment_, budget_,
                      [this] { return read_clocks(); });
    update_policies();
    next_report_time_ = now;
  }

  [[nodiscard]] const AgentState& get_state() const override { return store_->get_state(); }

  [[nodiscard]] Handover make_handover() const override {
    return {list_open_logs(), store_->get_state().documents};
  }

  [[nodiscard]] std::vector<OpenLog> list_open_logs() const override {
    return captures_.list_open_logs();
  }

  Expected<> apply_stored_settings(TimePoint now, bool is_reload) override {
    context_.now = now;
    return control_.apply_stored_settings(is_reload);
  }

  void set_servers(std::vector<SocketAddress> servers) override {
    config_.client.servers = std::move(servers);
    pipeline_->get_policy_clients().update_servers();
  }

  [[nodiscard]] std::vector<SocketAddress> list_servers() const override {
    std::vector<SocketAddress> servers = config_.client.learned_servers;
    std::ranges::copy(config_.client.servers, std::back_inserter(servers));
    for (const SocketAddress& server : config_.client.learned_servers) {
      std::ranges::copy(environment_.driver.get_endpoint().get_server_aliases(server),
                        std::back_inserter(servers));
    }
    return servers;
  }

  void set_paused(bool is_paused) override {
    store_->edit_truck_state().is_paused = is_paused;
    pipeline_->get_policy_clients().clear_failures();
    pipeline_->request_full_update();
  }

  void handle_local_request(
      TimePoint now, const control::LocalRequest& request,
      std::function<void(const Expected<control::LocalReply>&)> respond) override {
    context_.now = std::max(context_.now, now);
    Expected<control::LocalReply> reply =
        std::visit([this](const auto& body) { return pipeline_->answer_request(body); }, request);
    if (reply && reply->blocked_by.empty() &&
        std::holds_alternative<control::SubmissionQuery>(request))
      reply->blocked_by = blocked_by_;
    if (!reply || !std::holds_alternative<control::Submission>(request)) return respond(reply);
    save_state([respond = std::move(respond)](const Expected<>& result) {
      if (result) return respond(control::LocalReply{});
      respond(make_error(ErrorCause::kIo, "the agent cannot store the submission: {}",
                         result.error().message));
    });
  }

  void save_state(std::function<void(const Expected<>&)> handler) override {
    save_requests_.push_back(
        store_->request_sync([this, handler = std::move(handler)](const Expected<>& result) {
          save_requests_.pop_front();
          if (handler) handler(result);
        }));
  }

  void prepare_stop() override {
    is_stopping_ = true;
    captures_.prepare_stop();
  }

  [[nodiscard]] bool has_flushed_captures() const override { return captures_.is_flushed(); }

  void handle_change(const std::string& path, bool is_directory) override {
    pipeline_->handle_change(path, is_directory);
  }

  void handle_renames(const std::vector<std::string>& old_paths, bool has_lost_events) override {
    captures_.handle_renames(old_paths, has_lost_events);
  }

  void request_scan() override { pipeline_->request_scan(); }

  void handle_write(std::uint64_t inode) override { captures_.handle_write(inode); }

  void set_link_devices(std::vector<LinkDevice> devices) override {
    budget_.set_devices(std::move(devices));
    if (budget_.get_bindings() != get_truck_state().link_bindings) save_state(nullptr);
    update_policies();
  }

  void add_link_bytes(const std::string& interface_name, std::uint64_t sent_bytes,
                      std::uint64_t received_bytes) override {
    const std::string link = budget_.get_link(interface_name);
    const bool was_exhausted = budget_.is_exhausted(link);
    const bool was_in_reserve = budget_.is_in_reserve(link);
    budget_.add_bytes(link, sent_bytes + received_bytes);
    sent_bytes_[link] += sent_bytes;
    save_state_if_due();
    if (was_exhausted == budget_.is_exhausted(link) &&
        was_in_reserve == budget_.is_in_reserve(link)) {
      return;
    }
    spdlog::warn("link {:?} has used its monthly_quota={}{}", link,
                 budget_.get_settings(link).monthly_quota.value_or(0),
                 budget_.is_in_reserve(link) ? ", apart from the reserve for priority 9" : "");
    update_policies();
  }

  void subtract_link_bytes(const std::string& interface_name, std::uint64_t byte_count) override {
    const std::string link = budget_.get_link(interface_name);
    const bool was_limited = budget_.is_exhausted(link) || budget_.is_in_reserve(link);
    budget_.subtract_bytes(link, byte_count);
    if (was_limited && !is_stopping_) update_policies();
  }

  void handle_send_error(const std::string& interface_name, const std::string& message) override {
    link_statistics_.add_send_error(budget_.get_link(interface_name), message);
  }

  [[nodiscard]] AgentStatus get_status() const override {
    AgentStatus status = pipeline_->get_status();
    status.links = link_statistics_.describe_links(
        budget_, environment_.driver.get_endpoint().get_interfaces(), list_paths());
    status.documents = control_.list_documents();
    if (const auto* channel = control_.find_connected_channel())
      status.control_server = channel->get_server().to_string();
    status.blocked_by = find_blocking_cause(status, context_.may_save_files);
    return status;
  }

  [[nodiscard]] std::vector<upload::LinkStatus> list_paths() const override {
    return pipeline_->get_policy_clients().list_paths();
  }

  [[nodiscard]] tls::WallTime get_certificate_time(TimePoint now) const override {
    return {clock_.get_certificate_time(now, environment_.read_system_time() / 1s),
            /*is_lower_bound=*/true};
  }

  bool poll_drained(TimePoint now) override {
    return (control_.find_conflict() || pipeline_->poll_drained(now)) && control_.is_idle();
  }
  [[nodiscard]] Expected<> report_outcome() const override {
    if (const std::optional<Error> conflict = control_.find_conflict())
      return make_unexpected(*conflict);
    return pipeline_->report_outcome();
  }

 private:
  [[nodiscard]] const TruckState& get_truck_state() const { return store_->get_state().truck; }

  ClockReading read_clocks() {
    const TimePoint now = context_.now;
    const Duration suspended_time =
        environment_.read_suspended_time ? environment_.read_suspended_time() : Duration{};
    const Duration system_time = environment_.read_system_time();
    if (const std::optional<ClockStep> step = clock_.update(now, suspended_time, system_time)) {
      add_clock_step(store_->edit_truck_state().clock_steps, *step);
    }
    return {.system_time = system_time,
            .unix_seconds = clock_.find_time(now, system_time / 1s),
            .run_time = now - run_time_origin_,
            .is_confirmed = clock_.has_server_time(now),
            .uptime = now.time_since_epoch() + suspended_time,
            .steps = get_truck_state().clock_steps,
            .earliest_time = std::chrono::seconds(clock_.get_lower_bound(now))};
  }

  tls::UnixTime estimate_unix_seconds() {
    return read_clocks().unix_seconds.value_or(clock_.get_lower_bound(context_.now));
  }

  // The system clock alone never starts a billing period.
  void update_billing_time() {
    const bool is_confirmed = read_clocks().is_confirmed;
    budget_.set_time(
        clock_.find_confirmed_time(context_.now).value_or(clock_.get_lower_bound(context_.now)));
    if (is_confirmed) budget_.confirm_time();
  }

  void update_policies() {
    mptcp::Endpoint& endpoint = environment_.driver.get_endpoint();
    for (const NetworkInterface& interface : endpoint.get_interfaces()) {
      endpoint.set_rate_limit(interface.id,
                              budget_.get_settings(budget_.get_link(interface.name)).rate_limit);
    }
    if (pipeline_->get_policy_clients().update_policies()) pipeline_->request_full_update();
    control_.update_links();
  }

  void update_report(TimePoint now) {
    next_report_time_ = now + kReportInterval;
    learn_from_server();
    const tls::UnixTime unix_seconds = estimate_unix_seconds();
    update_billing_time();
    PolicyClientSet& policy_clients = pipeline_->get_policy_clients();
    link_statistics_.add_sample(policy_clients.list_paths());
    const AgentStatus status = get_status();
    blocked_by_ = status.blocked_by;
    link_log_.update(status.links, config_.links);
    if (const std::optional<Error> error = pipeline_->take_new_error()) {
      TruckState& truck = store_->edit_truck_state();
      truck.last_error = error->message.substr(0, upload::kMaxReportTextSize);
      truck.last_error_unix_seconds = unix_seconds;
    }
    if (const TruckState& truck = store_->get_state().truck;
        truck.dropped_file_count > 0 && truck.last_drop_unix_seconds == 0) {
      store_->edit_truck_state().last_drop_unix_seconds = unix_seconds;
    }
    if (status.backlog_file_count == 0 && pipeline_->has_scanned_spool()) drained_time_ = now;
    if (status.backlog_file_count == 0 || status.backlog_bytes > kMaxBriefBacklogBytes ||
        drained_time_ <= now - kMaxBriefBacklogTime) {
      report_ = build_report(status, context_, *pipeline_, sent_bytes_);
      report_.fallbacks = upload::report_fallbacks(environment_.driver.get_endpoint(), {});
      if (status.backlog_file_count > 0) drained_time_ = TimePoint::min();
    }
    report_.stamp = control_.get_base_stamp();
    policy_clients.set_truck_report(report_);
    control_.send_updates(report_, unix_seconds);
    update_policies();
    save_state_if_due();
  }

  void learn_server_time() {
    const upload::Client* client = pipeline_->get_policy_clients().find_connected_client();
    const control::Channel* channel = control_.find_connected_channel();
    if (client == nullptr && channel == nullptr) return;
    if (const auto server_time =
            client != nullptr ? client->get_server_unix_seconds(context_.now)
                              : channel->get_connection()->get_server_unix_seconds(context_.now)) {
      clock_.set_server_time(context_.now, *server_time, read_clocks().system_time / 1s);
    }
  }

  void learn_from_server() {
    learn_server_time();
    const upload::Client* client = pipeline_->get_policy_clients().find_connected_client();
    const control::Channel* channel = control_.find_connected_channel();
    if (client == nullptr && channel == nullptr) return;
    const std::vector<SocketAddress> servers =
        client != nullptr ? client->get_learned_servers() : channel->get_learned_servers();
    config_.client.learned_servers = servers;
    std::vector<upload::ServerAliases> aliases;
    aliases.reserve(servers.size());
    for (const SocketAddress& server : servers) {
      aliases.push_back({environment_.driver.get_endpoint().get_server_aliases(server)});
    }
    if (get_truck_state().learned_servers == servers &&
        get_truck_state().learned_aliases == aliases &&
        get_truck_state().server_names == config_.server_names)
      return;
    TruckState& truck = store_->edit_truck_state();
    truck.learned_servers = servers;
    truck.learned_aliases = aliases;
    truck.server_names = config_.server_names;
  }

  void save_state_if_due() {
    const bool has_changes =
        budget_.has_unsaved_bytes() || !store_->get_state().first_observations.empty();
    const Duration interval = budget_.needs_saving() ? kMinSaveInterval : kMaxSaveInterval;
    if (has_changes && save_requests_.empty() && context_.now - last_save_time_ >= interval) {
      save_state(nullptr);
    }
  }

  // By link. A file's bytes are sent only after a write of its record, which thus covers them too.
  [[nodiscard]] std::map<std::string, std::uint64_t> estimate_imminent_bytes() const {
    std::map<std::string, std::uint64_t> byte_counts;
    const std::uint64_t unsent_bytes = pipeline_->count_unsent_metered_bytes();
    if (unsent_bytes == 0 || get_truck_state().is_paused) return byte_counts;
    for (const NetworkInterface& interface : environment_.driver.get_endpoint().get_interfaces()) {
      // With headers and acknowledgements.
      byte_counts[budget_.get_link(interface.name)] = unsent_bytes + unsent_bytes / 4;
    }
    return byte_counts;
  }

  void refresh_truck_state(TruckState& truck) {
    last_save_time_ = context_.now;
    learn_from_server();
    truck.time_lower_bound = clock_.get_lower_bound(context_.now);
    update_billing_time();
    truck.boot_id = environment_.boot_id;
    truck.boot_date_ns = clock_.get_boot_date().value().count();
    truck.confirmed_unix_seconds = clock_.find_confirmed_time(context_.now);
    truck.link_usage = budget_.take_snapshot(/*is_final=*/is_stopping_, estimate_imminent_bytes());
    truck.link_bindings = budget_.get_bindings();
    truck.run_time_ms = (context_.now - run_time_origin_) / 1ms;
  }

  AgentEnvironment environment_;
  AgentConfig config_;
  std::unique_ptr<StateStore> store_;
  InstanceTable instances_;
  JobQueue jobs_;
  VolumeTable volumes_;
  Remover remover_;
  control::RequestTable requests_;
  SpoolContext context_;
  SubmissionTable submissions_;
  CaptureTable captures_;
  LinkBudget budget_;
  TruckClock clock_;
  LinkLog link_log_;
  LinkStatistics link_statistics_;
  TimePoint run_time_origin_;
  TimePoint next_report_time_;
  upload::TruckReport report_;
  TimePoint drained_time_ = TimePoint::min();  // Of `report_`, if it shows an empty spool.
  TimePoint last_save_time_;
  std::map<std::string, std::uint64_t> sent_bytes_;  // By link, in this run.
  std::list<StateStore::SyncRequest> save_requests_;
  std::string blocked_by_;  // As of the last report.
  bool is_stopping_ = false;
  std::optional<Pipeline> pipeline_;
  RemoteControl control_;
};

}  // namespace

Expected<std::unique_ptr<Agent>> Agent::open(TimePoint now, AgentEnvironment environment,
                                             AgentConfig config, const Handover& handover) {
  auto store =
      std::make_unique<StateStore>(environment.state_disk, environment.driver.get_random());
  HAUL_TRY(store->load_state());
  if (handover.documents) store->set_documents(*handover.documents);
  auto agent =
      std::make_unique<SpoolAgent>(now, std::move(environment), std::move(store), handover.logs);
  agent->set_config(now, std::move(config));
  return agent;
}

}  // namespace haul::agent
