#include "truck/agent/io/service.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "base/file.h"
#include "os/runtime/turn_throttle.h"
#include "transport/io/client_host.h"
#include "transport/tls/context.h"
#include "truck/agent/check_in.h"
#include "truck/agent/io/control_socket.h"
#include "truck/agent/io/pipeline.h"
#include "truck/agent/io/state_writer.h"
#include "truck/agent/link_log.h"
#include "truck/agent/truck_clock.h"

namespace haul::agent {
namespace {

constexpr std::size_t kReaderThreadCount = 4;
// A link passes its quota by what it carries in this time.
constexpr Duration kMeterInterval = 20ms;
constexpr Duration kReportInterval = 1s;

struct Configuration {
  Settings settings;
  tls::CredentialsPtr credentials;
};

Expected<Configuration> load_configuration(const SettingsSource& source) {
  Expected<Settings> settings = load_settings(source);
  HAUL_TRY(settings);
  const auto credentials =
      tls::Credentials::load(settings->credentials_directory, tls::Role::kTruck);
  HAUL_TRY(credentials);
  return Configuration{std::move(*settings), *credentials};
}

class Service final : private Task {
 public:
  Service(const SettingsSource& source, Configuration configuration, StateStore store,
          const AgentState& state)
      : source_(source),
        configuration_(std::move(configuration)),
        budget_(state.link_usage),
        clock_(runtime::read_clock(), state.time_lower_bound),
        is_paused_(state.is_paused),
        state_writer_(loop_, std::move(store)) {}

  Expected<> start(int state_directory) {
    const Settings& settings = configuration_.settings;
    auto host = runtime::ClientHost::open(
        loop_, {settings.startup.network, settings.startup.interfaces, settings.servers});
    HAUL_TRY(host);
    host_ = std::move(*host);
    throttle_.emplace(loop_);
    driver_.emplace(host_->get_endpoint(), host_->get_random());
    registrations_.push_back(loop_.add_task(*this));
    registrations_.push_back(loop_.add_task(*driver_));
    registrations_.push_back(loop_.watch_signals({SIGHUP, SIGINT, SIGTERM}, [this](int number) {
      number == SIGHUP ? reload() : void(is_stopping_ = true);
    }));
    auto control = ControlServer::open(loop_, state_directory,
                                       std::bind_front(&Service::handle_command, this));
    HAUL_TRY(control);
    control_ = std::move(*control);
    start_pipeline();
    host_->set_interface_handler([this](auto...) { pipeline_->get_dispatcher().request_update(); });
    spdlog::info("truck {:?} watches {:?}, first server {}{}",
                 configuration_.credentials->get_identity().name, settings.spool.directory.string(),
                 settings.servers.front().to_string(),
                 is_paused_ ? "; uploads are paused until `haul agent resume`" : "");
    return {};
  }

  void run_until_stopped() {
    checks_in_ = true;
    loop_.run_until([this] { return is_stopping_; });
  }

  Expected<> run_until_drained() {
    if (is_paused_) {
      return make_error(ErrorCause::kUnavailable,
                        "uploads are paused; start the agent without --once and resume it");
    }
    const auto is_done = [this] {
      return is_stopping_ || pipeline_->poll_drained(loop_.get_time());
    };
    // The second scan finds the files that changed unnoticed, such as through an open descriptor.
    loop_.run_until(is_done);
    pipeline_->request_scan();
    loop_.run_until(is_done);

    if (is_stopping_)
      return make_error(ErrorCause::kUnavailable, "stopped before the spool was empty");
    return pipeline_->report_outcome();
  }

  void stop() {
    read_meters(runtime::read_clock());
    bool is_saved = false;
    save_state(runtime::read_clock(), [&](const Expected<>&) { is_saved = true; });
    pipeline_->get_dispatcher().set_paused(true);
    loop_.run_until([&] { return is_saved; });
  }

 private:
  void start_pipeline() {
    const Settings& settings = configuration_.settings;
    pipeline_.reset();
    link_log_ = {};
    clock_.set_identity(configuration_.credentials->get_identity());
    budget_.set_settings(settings.links);
    budget_.set_time(get_wall_time().seconds);
    const upload::ClientConfig config{
        .servers = settings.servers,
        .tls_context = std::make_shared<tls::Context>(
            configuration_.credentials,
            tls::ContextOptions{.wall_clock = [this] { return get_wall_time(); }}),
        .congestion_group =
            congestion::create_group(settings.congestion_control, host_->get_random()).value()};
    warn_about_unused_policies(settings);
    check_in_.emplace(runtime::read_clock(), *driver_, config);
    pipeline_ = std::make_unique<Pipeline>(loop_, readers_, *driver_, budget_, settings, config);
    pipeline_->get_dispatcher().set_paused(is_paused_);
  }

  void reload() {
    Expected<Configuration> configuration = load_configuration(source_);
    if (configuration && configuration->settings.startup != configuration_.settings.startup) {
      configuration =
          make_error(ErrorCause::kInvalidArgument,
                     "a change of spool_dir, state_dir, network or interfaces needs a restart");
    }
    if (!configuration) {
      return spdlog::error("keeping the previous configuration: {}", configuration.error().message);
    }
    configuration_ = std::move(*configuration);
    config::apply_log_config(configuration_.settings.log);
    host_->set_servers(configuration_.settings.servers);
    start_pipeline();
    spdlog::info("reloaded the configuration");
  }

  void handle_command(ControlCommand command, const ControlServer::Reply& reply) {
    read_meters(loop_.get_time());
    if (command == ControlCommand::kStatus) return reply(get_status());
    is_paused_ = command == ControlCommand::kPause;
    spdlog::info("uploads are {}", is_paused_ ? "paused" : "resumed");
    pipeline_->get_dispatcher().set_paused(is_paused_);
    save_state(loop_.get_time(), [this, reply](const Expected<>& result) {
      reply(result.map([this] { return get_status(); }));
    });
  }

  [[nodiscard]] AgentStatus get_status() const {
    AgentStatus status = pipeline_->get_status();
    status.truck = configuration_.credentials->get_identity().name;
    return status;
  }

  [[nodiscard]] tls::WallTime get_wall_time() const {
    return clock_.get_time(runtime::read_clock(), tls::read_system_clock().seconds);
  }

  // Packets cause turns, so the meters need no timer of their own.
  void process(TimePoint now) override {
    if (now >= next_report_time_) update_report(now);
    if (now < next_meter_time_) return;
    read_meters(now);
    if (state_writer_.is_save_due(now, budget_)) save_state(now, nullptr);
  }

  [[nodiscard]] TimePoint get_next_deadline() const override { return next_report_time_; }

  void read_meters(TimePoint now) {
    next_meter_time_ = now + kMeterInterval;
    for (const auto& [name, counts] : host_->get_wire_byte_counts()) {
      const std::uint64_t total = counts.sent_bytes + counts.received_bytes;
      const bool was_exhausted = budget_.is_exhausted(name);
      budget_.add_bytes(name, total - std::exchange(metered_bytes_[name], total));
      if (was_exhausted || !budget_.is_exhausted(name)) continue;
      spdlog::warn("link {:?} has used its monthly_quota={}", name,
                   *budget_.get_settings(name).monthly_quota);
      pipeline_->get_dispatcher().request_update();
    }
  }

  void update_report(TimePoint now) {
    next_report_time_ = now + kReportInterval;
    throttle_->set_rtt(pipeline_->get_dispatcher().find_shortest_rtt());
    const AgentStatus status = get_status();
    link_log_.update(status.links, configuration_.settings.links);
    const upload::TruckReport report = make_report(status);
    pipeline_->get_dispatcher().set_truck_report(report);
    std::optional<std::int64_t> server_time = pipeline_->get_dispatcher().find_server_time(now);
    if (server_time) {
      check_in_->postpone(now);
    } else if (checks_in_) {
      server_time = check_in_->update(now, report,
                                      budget_.make_policy(LinkPolicy::kPreferUnmetered,
                                                          host_->get_endpoint().get_interfaces()));
    }
    if (server_time) clock_.set_server_time(now, *server_time, tls::read_system_clock().seconds);
    budget_.set_time(get_wall_time().seconds);
  }

  [[nodiscard]] upload::TruckReport make_report(const AgentStatus& status) const {
    upload::TruckReport report{status.backlog_file_count, status.backlog_bytes};
    std::error_code error;
    const auto space = std::filesystem::space(configuration_.settings.spool.directory, error);
    if (!error) {
      report.spool_used_bytes = space.capacity - space.available;
      report.spool_capacity_bytes = space.capacity;
    }
    auto counts = host_->get_wire_byte_counts();
    for (const LinkStatus& link : status.links) {
      report.links.push_back({link.name, link.state, counts[link.name].sent_bytes});
    }
    return report;
  }

  void save_state(TimePoint now, StateWriter::Handler handler) {
    state_writer_.save_state(now,
                             {is_paused_, clock_.get_lower_bound(now), budget_.take_snapshot()},
                             std::move(handler));
  }

  const SettingsSource& source_;
  Configuration configuration_;
  LinkBudget budget_;
  TruckClock clock_;
  LinkLog link_log_;
  bool is_paused_;
  bool is_stopping_ = false;
  bool checks_in_ = false;
  std::map<std::string, std::uint64_t> metered_bytes_;
  TimePoint next_meter_time_;
  TimePoint next_report_time_;

  runtime::EventLoop loop_;
  runtime::WorkerPool readers_{kReaderThreadCount, "haul-read"};
  StateWriter state_writer_;
  std::unique_ptr<runtime::ClientHost> host_;
  std::optional<runtime::TurnThrottle> throttle_;
  std::optional<upload::ClientDriver> driver_;
  std::unique_ptr<ControlServer> control_;
  std::optional<CheckIn> check_in_;
  std::unique_ptr<Pipeline> pipeline_;
  std::vector<runtime::EventLoop::Registration> registrations_;
};

}  // namespace

Expected<> run_service(const SettingsSource& source, bool exits_when_drained) {
  runtime::block_signals({SIGHUP, SIGINT, SIGTERM, SIGPIPE});
  Expected<Configuration> configuration = load_configuration(source);
  HAUL_TRY(configuration);
  config::apply_log_config(configuration->settings.log);
  const StartupSettings startup = configuration->settings.startup;
  const auto spool_lock = lock_directory(startup.spool_directory, "spool", "agent");
  HAUL_TRY(spool_lock);
  std::error_code error;  // lock_directory() reports it.
  std::filesystem::create_directories(startup.state_directory, error);
  const auto state_lock = lock_directory(startup.state_directory, "state", "agent");
  HAUL_TRY(state_lock);
  StateStore store(startup.state_directory);
  const Expected<AgentState> state = store.load_state();
  HAUL_TRY(state);

  Service service(source, std::move(*configuration), std::move(store), *state);
  HAUL_TRY(service.start(state_lock->get()));
  Expected<> result;
  if (exits_when_drained) {
    result = service.run_until_drained();
  } else {
    service.run_until_stopped();
  }
  service.stop();
  return result;
}

}  // namespace haul::agent
