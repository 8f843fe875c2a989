#include "truck/agent/io/service.h"

#include <malloc.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>

#include "base/file.h"
#include "os/runtime/boot_clock.h"
#include "os/runtime/heap.h"
#include "os/runtime/turn_throttle.h"
#include "transport/io/client_host.h"
#include "transport/io/name_resolver.h"
#include "transport/tls/context.h"
#include "truck/agent/agent.h"
#include "truck/agent/io/configuration.h"
#include "truck/agent/io/control_socket.h"
#include "truck/agent/io/elastic_executor.h"
#include "truck/agent/io/link_meter.h"
#include "truck/agent/io/log_recovery.h"
#include "truck/agent/io/mount_watch.h"
#include "truck/agent/io/outside_copies.h"
#include "truck/agent/io/posix_captures.h"
#include "truck/agent/io/posix_spool.h"
#include "truck/agent/io/remount_watch.h"
#include "truck/agent/io/state_directory.h"
#include "upload/client/turn_interval.h"

namespace haul::agent {
namespace {

constexpr Duration kControlRetryInterval = 5s;
constexpr Duration kResolveInterval = 10s;
constexpr Duration kIdleResolveInterval = 15min;
constexpr Duration kBackupRetryInterval = 5s;
constexpr Duration kDescriptorStoreInterval = 1s;
constexpr Duration kFinalSaveTimeout = 20s;

// `network` and `interfaces` take effect only in a new Service.
struct Launch {
  Configuration configuration;
  std::optional<Configuration> previous;                     // To which a failed start returns.
  std::optional<std::pair<StartupSettings, Error>> failure;  // Of the last start that failed.
};

rlimit read_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit;
}

// Each file in transfer holds a descriptor.
void raise_descriptor_limit() {
  rlimit limit = read_descriptor_limit();
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

// Since the boot.
Duration read_suspended_time() {
  return runtime::read_uptime() - runtime::read_clock().time_since_epoch();
}

class Service {
 public:
  Service(const SettingsSource& source, const Launch& launch, bool runs_once,
          std::shared_ptr<DescriptorStore> descriptor_store,
          std::shared_ptr<CoveredSpool> covered_spool)
      : source_(source),
        configuration_(launch.configuration),
        failure_(launch.failure),
        runs_once_(runs_once),
        descriptor_store_(std::move(descriptor_store)),
        covered_spool_(std::move(covered_spool)),
        captures_(make_posix_captures(configuration_.settings.startup.spool_directory,
                                      executor_.make_descriptor_closer())) {}

  Expected<> start(const Handover& handover) {
    const Settings& settings = configuration_.settings;
    HAUL_TRY(start_control_server());
    remount_watch_.emplace(loop_, executor_, settings.startup.spool_directory,
                           settings.startup.state_directory);
    start_resolver();
    auto host = runtime::ClientHost::open(
        loop_, {settings.startup.network, settings.startup.interfaces, resolver_->get_addresses()});
    HAUL_TRY(host);
    host_ = std::move(*host);
    driver_.emplace(host_->get_endpoint(), host_->get_random());
    state_disk_ = make_state_disk(settings.startup.state_directory, executor_);
    const auto read_system_time = [] {
      return std::chrono::system_clock::now().time_since_epoch();
    };
    auto agent = Agent::open(runtime::read_clock(),
                             {*driver_, executor_, *state_disk_, read_system_time, nullptr,
                              std::bind_front(&Service::apply_settings, this), read_suspended_time,
                              runtime::read_boot_id()},
                             make_config(), handover);
    HAUL_TRY(agent);
    agent_ = std::move(*agent);
    link_meter_.emplace(*host_, *agent_, executor_);
    link_meter_->update_link_devices();
    host_->set_interface_handler([this](auto...) { link_meter_->update_link_devices(); });
    host_->set_servers(agent_->list_servers());
    HAUL_TRY(agent_->apply_stored_settings(runtime::read_clock(), /*is_reload=*/false));
    add_registrations();
    mount_watch_.emplace(loop_, settings.startup.spool_directory,
                         [this] { agent_->request_scan(); });
    spdlog::info("truck {:?} watches {:?}, first server {}{}",
                 configuration_.credentials->get_identity().name,
                 settings.startup.spool_directory.string(), settings.servers.front(),
                 get_status().is_paused ? "; uploads are paused until `haul agent resume`" : "");
    return {};
  }

  Expected<> run_until_stopped() {
    loop_.run_until([this] { return is_stopping_ || next_configuration_ || has_remount(); });
    return {};
  }

  Expected<> run_until_drained() {
    if (get_status().is_paused) {
      return make_error(ErrorCause::kUnavailable,
                        "uploads are paused; start the agent without --once and resume it");
    }
    const auto is_done = [this] {
      return is_stopping_ || next_configuration_ || has_remount() ||
             agent_->poll_drained(loop_.get_time());
    };
    // The second scan finds the files that changed unnoticed, such as through an open descriptor.
    loop_.run_until(is_done);
    agent_->request_scan();
    loop_.run_until(is_done);
    if (!is_stopping_) return agent_->report_outcome();
    return make_error(ErrorCause::kCancelled, "stopped before the spool was empty");
  }

  void stop() {
    link_meter_->read_meters();
    agent_->prepare_stop();
    bool is_saved = false;
    agent_->save_state([&](const Expected<>&) { is_saved = true; });
    driver_registration_.reset();
    loop_.run_until([&] { return is_saved && agent_->has_flushed_captures(); },
                    runtime::read_clock() + kFinalSaveTimeout);
  }

  [[nodiscard]] bool has_remount() const {
    return !is_stopping_ && remount_watch_ && remount_watch_->has_remount();
  }
  [[nodiscard]] Handover make_handover() const { return agent_->make_handover(); }

  // Call it after stop(). Null unless a mount has covered the spool.
  std::shared_ptr<CoveredSpool> take_covered_spool() {
    FileDescriptor directory =
        has_remount() ? remount_watch_->take_covered_spool() : FileDescriptor();
    if (!directory.is_valid()) return nullptr;
    return std::make_shared<CoveredSpool>(std::move(directory), agent_->list_open_logs());
  }

  // Call it after stop(), unless another service takes the logs. It destroys the agent, whose
  // mappings would keep the blocks of a deleted log.
  void preserve_logs() {
    auto job = [recovery = make_log_recovery(), logs = agent_->list_open_logs()] {
      recovery.preserve_logs(logs);
    };
    registrations_.clear();
    mount_watch_.reset();
    control_timer_.reset();
    control_.reset();
    throttle_.reset();
    resolver_.reset();
    host_->set_interface_handler([](auto...) {});
    link_meter_.reset();
    agent_.reset();
    const auto is_finished = std::make_shared<bool>();
    executor_.submit(std::move(job), [is_finished] { *is_finished = true; });
    loop_.run_until([&] { return *is_finished; }, runtime::read_clock() + kFinalSaveTimeout);
  }

  // Call it last, if the process continues. Two removals must not share a quarantine.
  bool stop_jobs() { return executor_.stop(kFinalSaveTimeout); }

  // Call it after stop(). Returns what the next service starts with, if one is needed.
  Expected<std::optional<Launch>> prepare_restart() {
    if (is_stopping_ || has_remount() || !next_configuration_) return std::nullopt;
    if (!stop_jobs()) {
      return make_error(
          ErrorCause::kUnavailable,
          "a file system does not respond, so the new network or interfaces need a new process");
    }
    return Launch{*next_configuration_, configuration_};
  }

 private:
  DescriptorCloser make_descriptor_closer() {
    return [store = descriptor_store_,
            close = executor_.make_descriptor_closer()](FileDescriptor descriptor) {
      store->remove_descriptor(descriptor.get());
      close(std::move(descriptor));
    };
  }

  LogRecovery make_log_recovery() {
    const Settings& settings = configuration_.settings;
    return {{settings.startup.spool_directory, make_descriptor_closer(), settings.spool.ignore_list,
             settings.saved_directory},
            settings.startup.state_directory,
            descriptor_store_,
            waiting_backup_count_,
            covered_spool_};
  }

  void add_registrations() {
    registrations_.push_back(loop_.add_task(*link_meter_));
    registrations_.push_back(loop_.add_task(*agent_));
    throttle_.emplace(loop_, upload::TurnInterval::kUpdateInterval, [this](TimePoint now) {
      return turn_interval_.update(now, agent_->list_paths());
    });
    driver_registration_ = loop_.add_task(*driver_);
    registrations_.push_back(loop_.watch_signals({SIGHUP, SIGINT, SIGTERM}, [this](int number) {
      number == SIGHUP ? reload() : void(is_stopping_ = true);
    }));
    registrations_.push_back(
        loop_.add_timer(kResolveInterval, [this](TimePoint) { refresh_server_addresses(); }));
    registrations_.push_back(loop_.add_timer(kDescriptorStoreInterval, [this](TimePoint) {
      descriptor_store_->store_logs(agent_->list_open_logs());
    }));
    registrations_.push_back(
        loop_.add_timer(kBackupRetryInterval, [this](TimePoint) { restore_waiting_backups(); }));
    if (captures_->get_descriptor() >= 0) {
      registrations_.push_back(
          loop_.watch_descriptor(captures_->get_descriptor(), EPOLLIN, [this](std::uint32_t) {
            for (const std::uint64_t inode : captures_->read_writes()) agent_->handle_write(inode);
          }));
    }
    if (watcher_->get_descriptor() < 0) return;
    registrations_.push_back(
        loop_.watch_descriptor(watcher_->get_descriptor(), EPOLLIN, [this](std::uint32_t) {
          const SpoolChanges changes = watcher_->read_changes();
          agent_->handle_renames(changes.renamed_paths, changes.has_lost_events);
          for (const auto& [path, is_directory] : changes.paths) {
            agent_->handle_change(path, is_directory);
          }
          if (changes.needs_scan) agent_->request_scan();
        }));
  }

  void restore_waiting_backups() {
    const std::size_t count = *waiting_backup_count_;
    if (count == 0 || std::exchange(is_restoring_backups_, true)) return;
    executor_.submit(std::bind_front(&LogRecovery::restore_waiting_backups, make_log_recovery()),
                     [this, count] {
                       is_restoring_backups_ = false;
                       if (agent_ && *waiting_backup_count_ < count) agent_->request_scan();
                     });
  }

  void start_resolver() {
    std::vector<runtime::HostPort> servers;
    servers.reserve(configuration_.settings.servers.size());
    for (const std::string& server : configuration_.settings.servers) {
      servers.push_back(runtime::parse_host_port(server).value());
    }
    resolver_.emplace(loop_, servers, [this](const std::vector<SocketAddress>& addresses) {
      agent_->set_servers(addresses);
      host_->set_servers(agent_->list_servers());
    });
  }

  // Files that wait for the depot's Wi-Fi all day must not cause lookups over a metered link.
  void refresh_server_addresses() {
    const AgentStatus status = agent_->get_status();
    const bool lacks_server = std::ranges::any_of(status.classes, [](const ClassStatus& entry) {
      return entry.file_count > 0 && entry.state != "sending" && entry.state != "waiting" &&
             entry.links != to_string(LinkPolicy::kUnmeteredOnly);
    });
    if (lacks_server || status.control_server.empty()) {
      resolver_->request_refresh(lacks_server ? kResolveInterval : kIdleResolveInterval);
    }
  }

  // Fails only if another agent has the state directory. A full or read-only disk may recover.
  Expected<> start_control_server() {
    Expected<> result = open_control_server();
    const std::filesystem::path& directory = configuration_.settings.startup.state_directory;
    if (result || (!state_lock_.is_valid() && ::access(directory.c_str(), R_OK) == 0))
      return result;
    spdlog::error("`haul agent status` is unavailable: {}", result.error().message);
    control_timer_ = loop_.add_timer(kControlRetryInterval, [this](TimePoint) {
      if (!control_) std::ignore = open_control_server();
    });
    return {};
  }

  Expected<> open_control_server() {
    const std::filesystem::path& directory = configuration_.settings.startup.state_directory;
    if (!state_lock_.is_valid()) {
      std::error_code error;  // lock_directory() reports it.
      std::filesystem::create_directories(directory, error);
      Expected<FileDescriptor> lock = lock_directory(directory, "state", "agent");
      HAUL_TRY(lock);
      state_lock_ = std::move(*lock);
    }
    return ControlServer::open(loop_, state_lock_.get(),
                               std::bind_front(&Service::handle_command, this),
                               std::bind_front(&Service::handle_local_request, this))
        .map([this](std::unique_ptr<ControlServer> control) { control_ = std::move(control); });
  }

  AgentConfig make_config() {
    const Settings& settings = configuration_.settings;
    warn_about_unused_policies(settings);
    const auto read_wall_clock = [this] {
      return agent_->get_certificate_time(runtime::read_clock());
    };
    return {
        .file_system = make_posix_spool({settings.startup.spool_directory, settings.saved_directory,
                                         watcher_, make_descriptor_closer()}),
        .capture_file_system = captures_,
        .spool = settings.spool,
        .links = settings.links,
        .client =
            {.servers = resolver_->get_addresses(),
             .tls_context = std::make_shared<tls::Context>(
                 configuration_.credentials, tls::ContextOptions{.wall_clock = read_wall_clock}),
             .congestion_group =
                 congestion::create_group(settings.congestion_control, host_->get_random()).value(),
             .read_clock = runtime::read_clock},
        .server_names = settings.servers,
        .identity = configuration_.credentials->get_identity(),
        .install_certificate = std::bind_front(install_certificate, settings.credentials_directory),
        .recover_logs = std::bind_front(&LogRecovery::recover_logs, make_log_recovery()),
        .find_copies =
            [recovery = make_log_recovery(), search = CopySearch{make_log_recovery().search}](
                const CopyQuery& query, const CopyVisitor& visitor) {
              if (!recovery.visit_waiting_backups(query.log_name, visitor)) search(query, visitor);
            },
        .remove_redundant_backup =
            std::bind_front(&LogRecovery::remove_redundant_backup, make_log_recovery()),
        .runs_once = runs_once_,
        .descriptor_limit = read_descriptor_limit().rlim_cur,
        .has_udp_headers = settings.startup.network == runtime::NetworkKind::kUdp};
  }

  void reload() {
    Expected<Configuration> local = load_configuration(source_);
    const Expected<Settings> old_settings =
        load_settings(source_, configuration_.files.settings_text);
    if (local && (!old_settings || local->settings.startup != old_settings->startup)) {
      local = make_error(ErrorCause::kInvalidArgument,
                         "a change of spool_dir, state_dir, network or interfaces needs a restart");
    }
    const Expected<> result = local.and_then([this](const Configuration& configuration) {
      reloaded_files_ = configuration.files;
      return agent_->apply_stored_settings(loop_.get_time(), /*is_reload=*/true);
    });
    if (result) return spdlog::info("reloaded the configuration");
    reloaded_files_.reset();
    spdlog::error("keeping the previous configuration: {}", result.error().message);
  }

  Expected<> apply_settings(const control::RemoteSettings& remote, bool may_restart) {
    next_configuration_.reset();
    if (remote == configuration_.remote && !reloaded_files_) return {};
    Expected<Configuration> configuration =
        combine_configuration(source_, reloaded_files_.value_or(configuration_.files), remote);
    HAUL_TRY(configuration);
    const StartupSettings& startup = configuration->settings.startup;
    if (startup != configuration_.settings.startup) {
      if (failure_ && failure_->first == startup) return make_unexpected(failure_->second);
      if (!may_restart) {
        return make_error(ErrorCause::kUnavailable,
                          "a change of network or interfaces needs a writable state directory");
      }
      next_configuration_ = std::move(*configuration);
      return {};
    }
    configuration_ = std::move(*configuration);
    reloaded_files_.reset();
    config::apply_log_config(configuration_.settings.log);
    start_resolver();
    agent_->set_config(loop_.get_time(), make_config());
    host_->set_servers(agent_->list_servers());
    return {};
  }

  void handle_command(ControlCommand command, const ControlServer::Reply& reply) {
    link_meter_->read_meters();
    if (command == ControlCommand::kStatus) return reply(get_status());
    const bool is_paused = command == ControlCommand::kPause;
    spdlog::info("uploads are {}", is_paused ? "paused" : "resumed");
    agent_->set_paused(is_paused);
    agent_->save_state([this, reply](const Expected<>& result) {
      reply(result.map([this] { return get_status(); }));
    });
  }

  void handle_local_request(const control::LocalRequest& request,
                            ControlServer::LocalResponder respond) {
    std::error_code error;
    agent_->handle_local_request(
        loop_.get_time(), request,
        [spool = std::filesystem::absolute(configuration_.settings.startup.spool_directory, error),
         respond = std::move(respond)](const Expected<control::LocalReply>& result) {
          control::LocalReply reply =
              result ? *result : control::LocalReply{result.error().cause, result.error().message};
          reply.spool_directory = spool;
          reply.user_id = ::geteuid();
          reply.group_id = ::getegid();
          respond(reply);
        });
  }

  [[nodiscard]] AgentStatus get_status() const {
    AgentStatus status = agent_->get_status();
    status.truck = configuration_.credentials->get_identity().name;
    status.waiting_backup_count = *waiting_backup_count_;
    return status;
  }

  const SettingsSource& source_;
  Configuration configuration_;
  std::optional<std::pair<StartupSettings, Error>> failure_;
  std::optional<LocalFiles> reloaded_files_;  // Until they are applied.
  std::optional<Configuration> next_configuration_;
  bool runs_once_;
  std::shared_ptr<DescriptorStore> descriptor_store_;
  std::shared_ptr<CoveredSpool> covered_spool_;
  std::shared_ptr<std::atomic<std::size_t>> waiting_backup_count_ =
      std::make_shared<std::atomic<std::size_t>>();
  bool is_restoring_backups_ = false;
  bool is_stopping_ = false;
  FileDescriptor state_lock_;

  runtime::EventLoop loop_;
  ElasticExecutor executor_{loop_};
  std::shared_ptr<PosixCaptures> captures_;
  std::shared_ptr<DirectoryWatcher> watcher_ = std::make_shared<DirectoryWatcher>();
  std::optional<RemountWatch> remount_watch_;
  std::unique_ptr<Disk> state_disk_;
  std::optional<runtime::NameResolver> resolver_;
  std::unique_ptr<runtime::ClientHost> host_;
  std::optional<upload::ClientDriver> driver_;
  std::unique_ptr<ControlServer> control_;
  std::unique_ptr<Agent> agent_;
  std::optional<LinkMeter> link_meter_;
  std::optional<MountWatch> mount_watch_;
  upload::TurnInterval turn_interval_;
  std::optional<runtime::TurnThrottle> throttle_;
  runtime::EventLoop::Registration control_timer_;
  runtime::EventLoop::Registration driver_registration_;
  std::vector<runtime::EventLoop::Registration> registrations_;
};

// Returns true if it has stopped for another file system at spool_dir or state_dir. `covered_spool`
// passes from one call to the next.
Expected<bool> run_until_remount(const SettingsSource& source, bool exits_when_drained,
                                 const std::shared_ptr<DescriptorStore>& descriptor_store,
                                 std::shared_ptr<CoveredSpool>& covered_spool) {
  Expected<Configuration> configuration = load_configuration(source);
  HAUL_TRY(configuration);
  config::apply_log_config(configuration->settings.log);
  HAUL_TRY(check_kernel_support());
  if (!wait_for_state_mount(configuration->settings.startup.state_directory)) return false;
  const auto spool_lock =
      lock_directory(configuration->settings.startup.spool_directory, "spool", "agent");
  HAUL_TRY(spool_lock);
  if (covered_spool) covered_spool->move_captures(configuration->settings.startup.spool_directory);

  Handover handover;
  for (Launch launch{std::move(*configuration)};;) {
    config::apply_log_config(launch.configuration.settings.log);
    Service service(source, launch, exits_when_drained, descriptor_store, covered_spool);
    if (Expected<> result = service.start(handover); !result) {
      if (!launch.previous) return make_unexpected(result.error());
      launch = {*launch.previous,
                std::nullopt,
                {{launch.configuration.settings.startup, result.error()}}};
      continue;
    }
    handover = {};
    Expected<> result =
        exits_when_drained ? service.run_until_drained() : service.run_until_stopped();
    service.stop();
    const Expected<std::optional<Launch>> next_launch = service.prepare_restart();
    HAUL_TRY(next_launch);
    if (!*next_launch) {
      covered_spool = service.take_covered_spool();
      service.preserve_logs();
      if (!service.has_remount()) return result.map([] { return false; });
      if (service.stop_jobs()) return true;
      return make_error(ErrorCause::kUnavailable,
                        "a file system does not respond, so the new mount needs a new process");
    }
    handover = service.make_handover();
    launch = **next_launch;
  }
}

}  // namespace

Expected<> run_service(const SettingsSource& source, bool exits_when_drained) {
  runtime::block_signals({SIGHUP, SIGINT, SIGTERM, SIGPIPE});
  runtime::configure_client_heap();
  raise_descriptor_limit();
  // Each worker thread would otherwise keep the free memory of an arena of its own.
  ::mallopt(M_ARENA_MAX, 2);
  const auto descriptor_store = std::make_shared<DescriptorStore>();
  for (std::shared_ptr<CoveredSpool> covered_spool;;) {
    const Expected<bool> has_remount =
        run_until_remount(source, exits_when_drained, descriptor_store, covered_spool);
    if (has_remount != true) return has_remount.map([](bool) {});
    spdlog::info("starting again, since spool_dir or state_dir is on another file system");
  }
}

}  // namespace haul::agent
