#include "truck/agent/io/service.h"

#include <malloc.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>

#include "base/file.h"
#include "os/runtime/boot_clock.h"
#include "os/runtime/heap.h"
#include "os/runtime/link_device.h"
#include "os/runtime/turn_throttle.h"
#include "transport/io/client_host.h"
#include "transport/io/name_resolver.h"
#include "transport/tls/context.h"
#include "truck/agent/agent.h"
#include "truck/agent/io/configuration.h"
#include "truck/agent/io/control_socket.h"
#include "truck/agent/io/drop_meter.h"
#include "truck/agent/io/elastic_executor.h"
#include "truck/agent/io/log_backups.h"
#include "truck/agent/io/moved_logs.h"
#include "truck/agent/io/overflow_backups.h"
#include "truck/agent/io/posix_spool.h"
#include "truck/agent/io/remount_watch.h"
#include "truck/agent/io/state_directory.h"
#include "truck/agent/io/unsent_backups.h"
#include "upload/client/turn_interval.h"

namespace haul::agent {
namespace {

// A link passes its quota by what it carries in this time.
constexpr Duration kMeterInterval = 20ms;
constexpr Duration kControlRetryInterval = 5s;
constexpr Duration kResolveInterval = 10s;
constexpr Duration kIdleResolveInterval = 15min;
constexpr Duration kBackupInterval = 1s;
constexpr Duration kRestoreInterval = 5s;
// A growing log always has some uncommitted bytes.
constexpr std::uint64_t kMaxDrainedBacklogBytes = kMebibyte;
constexpr Duration kFinalSaveTimeout = 20s;
constexpr Duration kFinalUnsentBackupTimeout = 3s;

// `network` and `interfaces` take effect only in a new Service.
struct Launch {
  Configuration configuration;
  std::optional<Configuration> previous;                     // To which a failed start returns.
  std::optional<std::pair<StartupSettings, Error>> failure;  // Of the last start that failed.
};

// Each file in transfer holds a descriptor.
void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

// Since the boot.
Duration read_suspended_time() {
  return runtime::read_uptime() - runtime::read_clock().time_since_epoch();
}

bool do_uploads_keep_up(const AgentStatus& status) {
  const bool is_drained = status.pending_bytes <= kMaxDrainedBacklogBytes;
  return !status.is_paused && !status.control_server.empty() &&
         std::ranges::all_of(status.classes, [&](const ClassStatus& entry) {
           return entry.file_count == 0 || (is_drained && entry.state == "sending");
         });
}

// `job` may block, and continues in the background after `timeout`; the result is then false.
bool run_blocking_job(std::function<void()> job, Duration timeout) {
  runtime::EventLoop loop;
  bool is_finished = false;
  ElasticExecutor executor(loop);
  executor.submit(std::move(job), [&] { is_finished = true; });
  loop.run_until([&] { return is_finished; }, runtime::read_clock() + timeout);
  return is_finished;
}

std::vector<RecoveredLog> run_recovery(const Settings& settings,
                                       const std::shared_ptr<DescriptorStore>& store) {
  const auto logs = std::make_shared<std::vector<RecoveredLog>>();
  const auto job = [logs, settings, store] {
    *logs =
        open_inherited_logs(settings.startup.spool_directory, store, settings.spool.ignore_list);
  };
  if (!run_blocking_job(job, kFinalSaveTimeout)) return {};
  return std::move(*logs);
}

class Service final : private Task {
 public:
  Service(const SettingsSource& source, const Launch& launch, bool runs_once,
          std::shared_ptr<LogBackups> backups, std::shared_ptr<DescriptorStore> descriptor_store)
      : source_(source),
        configuration_(launch.configuration),
        failure_(launch.failure),
        runs_once_(runs_once),
        backups_(std::move(backups)),
        descriptor_store_(std::move(descriptor_store)),
        unsent_backups_(std::make_shared<UnsentBackups>(
            configuration_.settings.startup.spool_directory,
            configuration_.settings.startup.state_directory, backups_->get_suffix())) {}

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
    update_link_devices();
    host_->set_interface_handler([this](auto...) { update_link_devices(); });
    host_->set_servers(agent_->list_servers());
    HAUL_TRY(agent_->apply_stored_settings(runtime::read_clock(), /*is_reload=*/false));
    if (!next_configuration_) resume_earlier_logs();
    update_unsent_backups(runtime::read_clock());
    add_registrations();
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
    backup_timer_.reset();
    restore_timer_.reset();
    read_meters();
    agent_->prepare_stop();
    bool is_saved = false;
    agent_->save_state([&](const Expected<>&) { is_saved = true; });
    driver_registration_.reset();
    loop_.run_until([&] { return is_saved; }, runtime::read_clock() + kFinalSaveTimeout);
    loop_.run_until([this] { return lost_records_.empty() && !is_updating_unsent_backups_; },
                    runtime::read_clock() + kFinalUnsentBackupTimeout);
  }

  [[nodiscard]] bool has_remount() const {
    return !is_stopping_ && remount_watch_ && remount_watch_->has_remount();
  }
  [[nodiscard]] Handover make_handover() const { return agent_->make_handover(); }

  // Call it after stop(), if the process ends.
  void preserve_logs() {
    const auto is_finished = std::make_shared<bool>();
    executor_.submit(
        [backups = backups_, store = descriptor_store_, logs = make_handover().logs,
         ignore_list = configuration_.settings.spool.ignore_list,
         min_free_bytes = configuration_.settings.spool.min_free_bytes] {
          for (const OpenLog& log : backups->finish_backups(logs, ignore_list, min_free_bytes))
            store->retain_descriptor(log.file->get_descriptor());
        },
        [is_finished] { *is_finished = true; });
    loop_.run_until([&] { return *is_finished; }, runtime::read_clock() + kFinalSaveTimeout);
  }

  // Call it last, if the process continues. Two removals must not share a quarantine.
  bool stop_jobs() { return executor_.stop(kFinalSaveTimeout); }

  // Call it after stop(). Returns what the next service starts with, if one is needed.
  Expected<std::optional<Launch>> prepare_restart() {
    if (is_stopping_ || has_remount() || !next_configuration_) return std::nullopt;
    backup_stop_source_.request_stop();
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

  // Those of the previous process. It needs the final settings, and must precede the first scan.
  void resume_earlier_logs() {
    resume_recovered_logs(run_recovery(configuration_.settings, descriptor_store_));
    resume_recovered_logs(reopen_logs(reopen_deleted_logs));
    restore_backups();
    agent_->resume_logs(reopen_logs(reopen_moved_logs));
    agent_->resume_logs(reopen_logs(reopen_rotated_logs));
  }

  // A log without a record may be saved already, so only its backup is uploaded.
  void resume_recovered_logs(const std::vector<RecoveredLog>& recovered_logs) {
    if (recovered_logs.empty()) return;
    for (const FileRecord& record : agent_->list_resumable_records()) {
      for (const auto& [log, suffix, inode, needs_descriptor] : recovered_logs) {
        if (needs_descriptor && log.record_number == record.number && log.name == record.name &&
            inode == record.stat.inode)
          agent_->resume_logs({log});
      }
    }
    const std::vector<OpenLog> open_logs = agent_->list_open_logs();
    std::vector<RecoveredLog> resumed_logs;
    std::vector<RecoveredLog> other_logs;
    for (const RecoveredLog& recovered : recovered_logs) {
      const bool is_resumed = std::ranges::count(open_logs, recovered.log.file, &OpenLog::file) > 0;
      (is_resumed ? resumed_logs : other_logs).push_back(recovered);
    }
    run_blocking_job(
        [backups = backups_, store = descriptor_store_, settings = configuration_.settings,
         resumed_logs, other_logs] {
          for (const RecoveredLog& resumed : resumed_logs)
            backups->adopt_backup(resumed.log, resumed.backup_suffix);
          for (const RecoveredLog& other : other_logs) {
            LogBackups(settings.startup.spool_directory, store, settings.startup.state_directory,
                       other.backup_suffix)
                .finish_backups({other.log}, settings.spool.ignore_list,
                                settings.spool.min_free_bytes);
          }
        },
        kFinalSaveTimeout);
    descriptor_store_->store_logs(open_logs, backups_->get_suffix());
  }

  void restore_backups() {
    run_blocking_job(
        [settings = configuration_.settings, suffix = backups_->get_suffix()] {
          restore_overflow_backups(settings.startup.state_directory,
                                   settings.startup.spool_directory, suffix,
                                   settings.spool.min_free_bytes);
        },
        kFinalSaveTimeout);
  }

  template <typename Log>
  std::vector<Log> reopen_logs(std::vector<Log> (*open_logs)(const LogSearch&)) {
    LogSearch search{configuration_.settings.startup.spool_directory,
                     configuration_.settings.startup.state_directory,
                     agent_->list_resumable_records(),
                     make_descriptor_closer(),
                     configuration_.settings.spool.ignore_list,
                     configuration_.settings.saved_directory};
    std::erase_if(search.records, std::not_fn(&FileRecord::has_identifiable_log));
    if (search.records.empty()) return {};
    const auto logs = std::make_shared<std::vector<Log>>();
    if (!run_blocking_job([=] { *logs = open_logs(search); }, kFinalSaveTimeout)) return {};
    return std::move(*logs);
  }

  void add_registrations() {
    registrations_.push_back(loop_.add_task(*this));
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
    backup_timer_ =
        loop_.add_timer(kBackupInterval, std::bind_front(&Service::update_backups, this));
    restore_timer_ =
        loop_.add_timer(kRestoreInterval, [this](TimePoint) { restore_waiting_backup(); });
    if (watcher_->get_descriptor() < 0) return;
    registrations_.push_back(
        loop_.watch_descriptor(watcher_->get_descriptor(), EPOLLIN, [this](std::uint32_t) {
          const SpoolChanges changes = watcher_->read_changes();
          for (const auto& [path, is_directory] : changes.paths) {
            agent_->handle_change(path, is_directory);
          }
          if (changes.needs_scan) agent_->request_scan();
        }));
  }

  void update_unsent_backups(TimePoint now) {
    if (is_updating_unsent_backups_) return;
    LogSnapshot snapshot = make_log_snapshot(agent_->get_state().records, agent_->list_open_logs(),
                                             std::exchange(lost_records_, {}));
    const bool has_logs = !snapshot.committed_offsets.empty();
    if (!std::exchange(may_have_unsent_backups_, has_logs) && !has_logs &&
        snapshot.lost_records.empty())
      return;
    is_updating_unsent_backups_ = true;
    executor_.submit(
        [backups = unsent_backups_, now, snapshot = std::move(snapshot),
         min_free_bytes = configuration_.settings.spool.min_free_bytes]() mutable {
          backups->update_backups(now, std::move(snapshot), min_free_bytes);
        },
        [this, completions = std::exchange(lost_log_completions_, {})] {
          is_updating_unsent_backups_ = false;
          for (const auto& completion : completions) completion();
        });
  }

  void handle_lost_log(const FileRecord& record, std::function<void()> completion) {
    lost_records_.push_back(record);
    lost_log_completions_.push_back(std::move(completion));
  }

  // While uploads keep up, a backup leaves the spool before its log needs the space.
  void restore_waiting_backup() {
    if (std::exchange(is_restoring_backup_, true)) return;
    const auto is_restored = std::make_shared<bool>();
    const auto backup_count = std::make_shared<std::size_t>();
    executor_.submit(
        [is_restored, backup_count, may_restore = do_uploads_keep_up(agent_->get_status()),
         startup = configuration_.settings.startup, suffix = backups_->get_suffix(),
         min_free_bytes = configuration_.settings.spool.min_free_bytes] {
          *is_restored = may_restore &&
                         restore_truncated_backup(startup.state_directory, startup.spool_directory,
                                                  suffix, min_free_bytes);
          *backup_count = count_overflow_backups(startup.state_directory, suffix);
        },
        [this, is_restored, backup_count] {
          is_restoring_backup_ = false;
          waiting_backup_count_ = *backup_count;
          if (*is_restored) agent_->request_scan();
        });
  }

  void update_backups(TimePoint now) {
    update_unsent_backups(now);
    std::vector<OpenLog> logs = agent_->list_open_logs();
    descriptor_store_->store_logs(logs, backups_->get_suffix());
    if (is_updating_backups_) return;
    std::erase_if(logs, [](const OpenLog& log) { return log.is_in_spool; });
    if (!std::exchange(may_have_backups_, !logs.empty()) && logs.empty()) return;
    is_updating_backups_ = true;
    executor_.submit(
        [backups = backups_, now, logs = std::move(logs),
         ignore_list = configuration_.settings.spool.ignore_list,
         min_free_bytes = configuration_.settings.spool.min_free_bytes,
         stop_token = backup_stop_source_.get_token()] {
          backups->update_backups(now, logs, ignore_list, min_free_bytes, stop_token);
        },
        [this] { is_updating_backups_ = false; });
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
                               std::bind_front(&Service::handle_command, this))
        .map([this](std::unique_ptr<ControlServer> control) { control_ = std::move(control); });
  }

  AgentConfig make_config() {
    const Settings& settings = configuration_.settings;
    warn_about_unused_policies(settings);
    const auto read_wall_clock = [this] {
      return agent_->get_certificate_time(runtime::read_clock());
    };
    return {
        .file_system =
            make_posix_spool({settings.startup.spool_directory, settings.saved_directory, watcher_,
                              make_descriptor_closer(), backups_->get_suffix()}),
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
        .extend_backup = std::bind_front(&LogBackups::extend_backup, backups_),
        .handle_lost_log = std::bind_front(&Service::handle_lost_log, this),
        .runs_once = runs_once_,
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
    read_meters();
    if (command == ControlCommand::kStatus) return reply(get_status());
    const bool is_paused = command == ControlCommand::kPause;
    spdlog::info("uploads are {}", is_paused ? "paused" : "resumed");
    agent_->set_paused(is_paused);
    agent_->save_state([this, reply](const Expected<>& result) {
      reply(result.map([this] { return get_status(); }));
    });
  }

  [[nodiscard]] AgentStatus get_status() const {
    AgentStatus status = agent_->get_status();
    status.truck = configuration_.credentials->get_identity().name;
    status.waiting_backup_count = waiting_backup_count_;
    return status;
  }

  // Packets and the agent's reports cause turns, so the meters need no timer of their own.
  void process(TimePoint now) override {
    // The next log of the name cannot complete before the lost record is erased.
    if (!lost_records_.empty()) update_unsent_backups(now);
    if (now < next_meter_time_) return;
    next_meter_time_ = now + kMeterInterval;
    read_meters();
    drop_meter_.update(now);
  }

  [[nodiscard]] TimePoint get_next_deadline() const override {
    return lost_records_.empty() || is_updating_unsent_backups_ ? kNever : TimePoint{};
  }

  void read_meters() {
    for (const auto& [name, counts] : host_->get_wire_byte_counts()) {
      const runtime::WireByteCounts previous = std::exchange(metered_bytes_[name], counts);
      drop_meter_.add_sent_bytes(name, counts.sent_bytes - previous.sent_bytes);
      agent_->add_link_bytes(name, counts.sent_bytes - previous.sent_bytes,
                             counts.received_bytes - previous.received_bytes);
      if (counts.send_errors.last_time == previous.send_errors.last_time) continue;
      agent_->handle_send_error(name,
                                std::generic_category().message(counts.send_errors.last_number));
    }
  }

  void update_link_devices() {
    read_meters();
    std::vector<LinkDevice> devices;
    for (const NetworkInterface& interface : host_->get_endpoint().get_interfaces()) {
      if (std::ranges::count(devices, interface.name, &LinkDevice::interface_name) > 0) continue;
      devices.push_back(runtime::read_link_device(interface.name));
    }
    agent_->set_link_devices(std::move(devices));
  }

  const SettingsSource& source_;
  Configuration configuration_;
  std::optional<std::pair<StartupSettings, Error>> failure_;
  std::optional<LocalFiles> reloaded_files_;  // Until they are applied.
  std::optional<Configuration> next_configuration_;
  bool runs_once_;
  std::shared_ptr<LogBackups> backups_;
  std::shared_ptr<DescriptorStore> descriptor_store_;
  std::stop_source backup_stop_source_;
  bool is_updating_backups_ = false;
  bool may_have_backups_ = true;
  std::shared_ptr<UnsentBackups> unsent_backups_;
  std::vector<FileRecord> lost_records_;  // For the next LogSnapshot.
  std::vector<std::function<void()>> lost_log_completions_;
  bool is_updating_unsent_backups_ = false;
  bool may_have_unsent_backups_ = true;
  bool is_restoring_backup_ = false;
  std::size_t waiting_backup_count_ = 0;
  bool is_stopping_ = false;
  std::map<std::string, runtime::WireByteCounts> metered_bytes_;
  TimePoint next_meter_time_;
  FileDescriptor state_lock_;

  runtime::EventLoop loop_;
  ElasticExecutor executor_{loop_};
  DropMeter drop_meter_{executor_, [this] { read_meters(); },
                        [this](const std::string& name, std::uint64_t byte_count) {
                          agent_->subtract_link_bytes(name, byte_count);
                        }};
  std::shared_ptr<DirectoryWatcher> watcher_ = std::make_shared<DirectoryWatcher>();
  std::optional<RemountWatch> remount_watch_;
  std::unique_ptr<Disk> state_disk_;
  std::optional<runtime::NameResolver> resolver_;
  std::unique_ptr<runtime::ClientHost> host_;
  std::optional<upload::ClientDriver> driver_;
  std::unique_ptr<ControlServer> control_;
  std::unique_ptr<Agent> agent_;
  upload::TurnInterval turn_interval_;
  std::optional<runtime::TurnThrottle> throttle_;
  runtime::EventLoop::Registration control_timer_;
  runtime::EventLoop::Registration backup_timer_;
  runtime::EventLoop::Registration restore_timer_;
  runtime::EventLoop::Registration driver_registration_;
  std::vector<runtime::EventLoop::Registration> registrations_;
};

// Returns true if it has stopped for another file system at spool_dir or state_dir.
Expected<bool> run_until_remount(const SettingsSource& source, bool exits_when_drained,
                                 const std::shared_ptr<DescriptorStore>& descriptor_store) {
  Expected<Configuration> configuration = load_configuration(source);
  HAUL_TRY(configuration);
  config::apply_log_config(configuration->settings.log);
  HAUL_TRY(check_kernel_support());
  if (!wait_for_state_mount(configuration->settings.startup.state_directory)) return false;
  const auto spool_lock =
      lock_directory(configuration->settings.startup.spool_directory, "spool", "agent");
  HAUL_TRY(spool_lock);

  const std::filesystem::path spool_directory = configuration->settings.startup.spool_directory;

  Handover handover;
  const auto backups = std::make_shared<LogBackups>(
      spool_directory, descriptor_store, configuration->settings.startup.state_directory);
  for (Launch launch{std::move(*configuration)};;) {
    config::apply_log_config(launch.configuration.settings.log);
    Service service(source, launch, exits_when_drained, backups, descriptor_store);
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
  while (true) {
    const Expected<bool> has_remount =
        run_until_remount(source, exits_when_drained, descriptor_store);
    if (has_remount != true) return has_remount.map([](bool) {});
    spdlog::info("starting again, since spool_dir or state_dir is on another file system");
  }
}

}  // namespace haul::agent
