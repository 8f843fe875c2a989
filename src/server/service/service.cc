#include "server/service/service.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdlib>
#include <span>
#include <thread>

#include "os/runtime/heap.h"
#include "os/runtime/thread_attributes.h"
#include "server/api/http_server.h"
#include "server/exporter/core/location.h"
#include "server/fleet/ingest_gate.h"
#include "server/service/admin_service.h"
#include "server/service/archive_routes.h"
#include "server/service/backend.h"
#include "server/service/fleet_routes.h"
#include "server/service/policy_routes.h"
#include "server/service/shard.h"
#include "transport/io/ip_bypass.h"

namespace haul::server {
namespace {

// How long a stop waits for the disk. Bytes that miss it were never reported as committed.
constexpr Duration kStopTimeout = 10s;
constexpr Duration kExitTimeout = 10s;
constexpr Duration kSignalPollInterval = 100ms;
// With many uploads, wake-ups cost more than the work. See journal/server-cost.md.
constexpr Duration kLoadInterval = 500ms;
constexpr std::uint64_t kBusyUploadCount = 64;
constexpr Duration kBusyTurnInterval = 2ms;

// The destructors join threads that a disk or a mount may block for good. Ending the process
// without them loses no committed byte.
void start_exit_timer() {
  std::thread([logger = spdlog::default_logger()] {
    std::this_thread::sleep_for(kExitTimeout);
    logger->warn("exiting although a thread is still blocked after {} s", to_seconds(kExitTimeout));
    logger->flush();
    std::_Exit(EXIT_SUCCESS);
  }).detach();
}

// The event loop receives signals only after the start, which a disk may block too.
void watch_pending_signals(const std::stop_token& stop_token) {
  for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kSignalPollInterval)) {
    sigset_t signals{};
    sigpending(&signals);
    if (sigismember(&signals, SIGTERM) == 1 || sigismember(&signals, SIGINT) == 1)
      return start_exit_timer();
  }
}

struct Configuration {
  Settings settings;
  tls::CredentialsPtr credentials;
};

Expected<Configuration> load_configuration(const SettingsSource& source) {
  auto settings = load_settings(source);
  HAUL_TRY(settings);
  auto credentials = load_credentials(*settings);
  HAUL_TRY(credentials);
  return Configuration{std::move(*settings), std::move(*credentials)};
}

runtime::ServerHostOptions make_host_options(const Settings& settings) {
  const StartupSettings& startup = settings.startup;
  runtime::ServerHostOptions options{.network = startup.network,
                                     .shard_count = startup.thread_count,
                                     .memory_limit = startup.get_receive_memory()};
  options.listen.addresses = startup.additional_listen;
  options.listen.addresses.insert(options.listen.addresses.begin(), *startup.listen);
  options.listen.stream.receive_buffer_size = startup.receive_buffer_size;
  options.listen.join_policy = settings.join_policy;
  options.listen.max_connection_count = startup.divide_among_shards(startup.max_connection_count);
  options.listen.max_pending_handshake_count = startup.divide_among_shards(
      startup.get_tcp_handshake_memory() / mptcp::kPendingHandshakeMemorySize);
  return options;
}

tl::unexpected<Error> attribute_error(std::string_view key, const Error& error) {
  return make_error(error.cause, "{}: {}", key, error.message);
}

std::string describe_unsigned_serials(std::span<const std::string> serials) {
  constexpr std::size_t kMaxNamedCount = 20;
  return fmt::format(
      "no signed list covers {} revoked serial numbers, which stay revoked; install the newest "
      "crl.pem, after `haul credentials revoke --admin --serial` for each that it lacks: {}{}",
      serials.size(), fmt::join(serials.first(std::min(serials.size(), kMaxNamedCount)), " "),
      serials.size() > kMaxNamedCount ? " ..." : "");
}

std::string describe_inherited_suspensions(const std::set<std::string>& trucks) {
  return fmt::format(
      "{} trucks, such as {:?}, stay suspended by a server outside the cluster; add them to "
      "revoked_trucks of a member, from which you can then delete them",
      trucks.size(), *trucks.begin());
}

class Service {
 public:
  Service(SettingsSource source, Configuration configuration)
      : source_(std::move(source)),
        configuration_(std::move(configuration)),
        http_(configuration_.credentials, [this](HttpRequest request, HttpResponder respond) {
          admin_->handle_request(std::move(request), std::move(respond));
        }) {}

  ~Service() {
    http_.stop();
    if (host_) host_->stop();
  }

  Expected<> start(AgentConfigCheck check_agent_config) {
    const Settings& settings = configuration_.settings;
    HAUL_TRY(check_map_entry(settings, get_identity().name));
    auto backend = Backend::open(loop_, settings, configuration_.credentials,
                                 [this](ingest::IngestReply reply) {
                                   ingest_gate_->observe_reply(reply);
                                   send_reply(std::move(reply));
                                 });
    HAUL_TRY(backend);
    backend_ = std::move(*backend);
    fleet_.emplace(loop_, *backend_, settings.startup.data_directory, get_identity().name,
                   FleetService::Hooks{std::bind_front(&Service::collect_status, this),
                                       [this] { apply_configuration([] {}); },
                                       std::bind_front(&Service::send_documents, this)});
    ingest_gate_.emplace(fleet_->get_access(),
                         std::bind_front(&FleetService::list_replicas, &*fleet_),
                         std::bind_front(&Backend::handle_request, backend_.get()),
                         std::bind_front(&Service::send_reply, this));
    publish_access_lists();
    admin_.emplace(
        backend_->get_catalog(), fleet_->get_view(),
        std::bind_front(&runtime::EventLoop::post, &loop_),
        [this](const tls::Identity& client, fleet::ResultCallback callback) {
          fleet_->get_access().authorize_holder(loop_.get_time(), client, std::move(callback));
        },
        settings.startup.data_directory / "access.log", settings.startup.get_response_memory());
    add_policy_routes(*admin_, backend_->get_policy());
    add_archive_routes(*admin_, *backend_, configuration_.credentials->get_identity().name);
    fleet_routes_.emplace(*admin_, fleet_->get_orders(), fleet_->get_groups(),
                          fleet_->get_listings(), fleet_->get_view(), configuration_.credentials,
                          std::move(check_agent_config));

    auto host = runtime::ServerHost::open(make_host_options(settings));
    if (!host) return attribute_error("listen", host.error());
    host_ = std::move(*host);
    create_shards();
    apply_configuration([] {});
    const auto admin_address = http_.listen(*settings.startup.admin_listen, /*uses_tls=*/true);
    if (!admin_address) return attribute_error("admin_listen", admin_address.error());
    if (settings.startup.metrics_listen) {
      const auto address = http_.listen(*settings.startup.metrics_listen, /*uses_tls=*/false);
      if (!address) return attribute_error("metrics_listen", address.error());
      spdlog::info("metrics on http://{}/metrics", address->to_string());
    }
    host_->start();
    http_.start();
    spdlog::info("server {:?} listening on {}, admin API on {}, packet threads: {}",
                 get_identity().name, host_->get_address().to_string(), admin_address->to_string(),
                 shards_.size());
    return {};
  }

  void run() {
    const auto signals = loop_.watch_signals({SIGHUP, SIGINT, SIGTERM}, [this](int signal_number) {
      signal_number == SIGHUP ? start_reload() : loop_.stop();
    });
    const auto load_timer = loop_.add_timer(kLoadInterval, [this](TimePoint /*now*/) {
      const bool is_busy =
          backend_->get_storage_statistics().active_upload_count >= kBusyUploadCount;
      runtime::set_min_turn_interval(is_busy ? kBusyTurnInterval : 0ms);
    });
    runtime::request_short_time_slice();
    loop_.run();
    spdlog::info("stopping");
    is_stopping_ = true;
    backend_->save_uptime();
    // Shared, because the wait below may end before the shards answer.
    const auto are_sessions_closed = std::make_shared<bool>(false);
    visit_shards([](Shard& shard) { shard.begin_stop(); },
                 [this, are_sessions_closed] {
                   visit_shards([](Shard& shard) { shard.get_ingest().flush_messages(); },
                                [are_sessions_closed] { *are_sessions_closed = true; });
                 });
    const bool is_drained = loop_.run_until(
        [&] {
          return *are_sessions_closed && backend_->is_idle() &&
                 !fleet_->has_pending_document_save();
        },
        runtime::read_clock() + kStopTimeout);
    start_exit_timer();
    if (!is_drained) spdlog::warn("stopping with unsynced bytes, which trucks will send again");
    if (is_drained) fleet_->save_reports();
  }

 private:
  [[nodiscard]] const tls::Identity& get_identity() const {
    return configuration_.credentials->get_identity();
  }

  void send_reply(ingest::IngestReply reply) {
    Shard& shard = *shards_.at(reply.writer_id >> ingest::kWriterShardShift);
    shard.get_ingest().send_reply(std::move(reply));
  }

  void create_shards() {
    const Settings& settings = configuration_.settings;
    const Shard::Environment environment{
        .host = *host_,
        .ingest = {settings.startup, shard_directory_, loop_,
                   [this](ingest::IngestRequest request) {
                     ingest_gate_->handle_request(loop_.get_time(), std::move(request));
                   }},
        .backend = *backend_,
        .handshake_pool = handshake_pool_.emplace(settings.startup.handshake_thread_count),
        .fleet = *fleet_};
    for (std::uint32_t index = 0; index < host_->get_shard_count(); ++index) {
      Shard& shard = *shards_.emplace_back(
          std::make_unique<Shard>(index, environment, settings, configuration_.credentials));
      shard.set_accepting(false);  // Until apply_configuration().
    }
    for (const auto& shard : shards_) {
      for (const auto& other : shards_) shard->get_ingest().connect_shard(other->get_ingest());
    }
  }

  // Runs `visit` on the thread of each shard, one after another, then `completion` on this thread.
  void visit_shards(std::function<void(Shard&)> visit, std::function<void()> completion,
                    std::size_t index = 0) {
    if (index == shards_.size()) return loop_.post(std::move(completion));
    shards_[index]->get_loop().post(
        [this, index, visit = std::move(visit), completion = std::move(completion)]() mutable {
          visit(*shards_[index]);
          visit_shards(std::move(visit), std::move(completion), index + 1);
        });
  }

  void send_documents(const std::string& truck) {
    visit_shards([truck](Shard& shard) { shard.send_documents(truck); }, [] {});
  }

  void publish_access_lists() {
    fleet_->get_access().set_local_lists(
        std::bind_front(&tls::Credentials::verify_revocation_lists, configuration_.credentials),
        configuration_.credentials->get_revocations_pem(), configuration_.settings.revoked_trucks);
  }

  // Passes the configuration, with every server's revocations, to all threads.
  void apply_configuration(std::function<void()> completion) {
    const fleet::AccessState& access = fleet_->get_access().get_state();
    Configuration effective{
        configuration_.settings,
        configuration_.credentials->add_revoked_serials(access.revoked_serials)};
    effective.settings.revoked_trucks = access.suspended_trucks;
    fleet_->get_trucks().set_access_state(access);
    backend_->apply_settings(effective.settings, effective.credentials);
    http_.set_credentials(effective.credentials);
    visit_shards(
        [effective, is_accepting = access.is_current && !is_stopping_](Shard& shard) {
          shard.apply_settings(effective.settings, effective.credentials);
          shard.set_accepting(is_accepting);
        },
        std::move(completion));
  }

  void collect_status(StatusCallback callback) {
    const auto statistics = std::make_shared<std::vector<ShardStatistics>>();
    visit_shards(
        [=](Shard& shard) { statistics->push_back(shard.get_statistics()); },
        [this, statistics, callback = std::move(callback)] { callback(make_status(*statistics)); });
  }

  [[nodiscard]] admin::ServerStatus make_status(const std::vector<ShardStatistics>& shards) {
    admin::ServerStatus status{.name = get_identity().name,
                               .version = HAUL_VERSION,
                               .listen_address = host_->get_address(),
                               .time = tls::read_system_clock().seconds};
    MetricSet metrics;
    backend_->describe(status, metrics);
    const fleet::AccessState& access = fleet_->get_access().get_state();
    if (status.unready_cause.empty() &&
        fleet_->get_access().get_revocations().is_awaiting_archive())
      status.unready_cause = "reading the revocation lists from the export target";
    if (status.unready_cause.empty() && !access.is_current) {
      status.unready_cause = "catching up: too few servers have sent their revocations";
    }
    if (status.unready_cause.empty() && !fleet_->has_all_orders()) {
      status.unready_cause = "catching up: too few servers have sent their orders to trucks";
    }
    // Operators wait for this gauge before they replace the next server.
    constexpr std::string_view kAuditMetric = "cluster_audit_running";
    if (fleet_->is_refilling() &&
        admin::get_metric_value(metrics.get_metrics(), kAuditMetric) == 0) {
      metrics.add(kAuditMetric, "", 1);
    }
    if (status.time > get_identity().not_after)
      status.unready_cause = "the certificate has expired";
    if (tls::is_revoked(access.revoked_serials, get_identity())) {
      status.unready_cause = "the certificate is revoked";
    }
    if (const auto& error = fleet_->get_document_error()) {
      status.warnings.push_back("documents: " + error->message);
    }
    status.unsigned_revocations = fleet_->get_access().get_revocations().get_unsigned_serials();
    if (!status.unsigned_revocations.empty()) {
      status.warnings.push_back(describe_unsigned_serials(status.unsigned_revocations));
    }
    if (!access.inherited_trucks.empty())
      status.warnings.push_back(describe_inherited_suspensions(access.inherited_trucks));
    metrics.add("revoked_certificates", "Certificates that any server has revoked.",
                tls::count_revoked_certificates(access.revoked_serials));
    metrics.add("suspended_trucks", "Trucks in any server's revoked_trucks.",
                access.suspended_trucks.size());
    if (is_stopping_) status.unready_cause = "the server is stopping";
    for (const ShardStatistics& shard : shards) {
      add_shard_metrics(shard, metrics);
      add_upload_metrics(shard.ingest, metrics);
    }
    add_process_metrics(metrics);
    metrics.add("ready", "1 if the server can serve uploads and queries.",
                status.unready_cause.empty());
    metrics.add("start_timestamp_seconds", "When the process started.", start_time_);
    metrics.add("certificate_expiry_timestamp_seconds", "When the server's certificate expires.",
                get_identity().not_after);
    metrics.add("config_reloads_total", "Attempts to reload the configuration.", reload_count_);
    metrics.add("config_last_reload_successful", "0 if the last reload was refused.",
                !has_reload_failed_);
    metrics.add("trucks", "Trucks that this server lists.", fleet_->get_trucks().get_truck_count());
    status.metrics = metrics.get_metrics();
    return status;
  }

  void start_reload() {
    file_pool_.submit(
        loop_, [this] { return load_configuration(source_); },
        [this](Expected<Configuration> loaded) {
          const auto result =
              std::move(loaded).and_then(std::bind_front(&Service::reconfigure, this));
          if (result) return;
          ++reload_count_;
          has_reload_failed_ = true;
          spdlog::error("reload refused, the previous configuration stays: {}",
                        result.error().message);
        });
  }

  Expected<> reconfigure(Configuration configuration) {
    if (const std::string& name = configuration.credentials->get_identity().name;
        name != get_identity().name) {
      return make_error(ErrorCause::kInvalidArgument,
                        "the certificate has the name {:?}, expected {:?}", name,
                        get_identity().name);
    }
    backend_->set_target_outdated(
        exporter::hash_location(configuration.settings.startup.export_config) !=
        exporter::hash_location(configuration_.settings.startup.export_config));
    if (configuration.settings.startup != configuration_.settings.startup ||
        configuration.settings.cluster != configuration_.settings.cluster) {
      configuration.settings.cluster = configuration_.settings.cluster;
      spdlog::warn(
          "changed addresses, directories, threads, [limits], [cluster] and [export] apply after a "
          "restart");
      configuration.settings.startup = configuration_.settings.startup;
    }
    configuration_ = std::move(configuration);
    config::apply_log_config(configuration_.settings.log);
    publish_access_lists();
    apply_configuration([this] {
      ++reload_count_;
      has_reload_failed_ = false;
      spdlog::info("reloaded; the certificate expires at {}",
                   tls::format_unix_time(get_identity().not_after));
    });
    return {};
  }

  const SettingsSource source_;
  Configuration configuration_;
  const tls::UnixTime start_time_ = tls::read_system_clock().seconds;
  std::uint64_t reload_count_ = 0;
  bool has_reload_failed_ = false;
  bool is_stopping_ = false;

  // Destroyed from the last to the first. Queued callbacks hold HTTP connections, so `http_` must
  // outlive every loop; each pool posts to loops, so they must outlive it.
  HttpServer http_;
  runtime::EventLoop loop_;
  std::unique_ptr<runtime::ServerHost> host_;
  ShardDirectory shard_directory_{configuration_.settings.startup.thread_count};
  std::vector<std::unique_ptr<Shard>> shards_;
  std::unique_ptr<Backend> backend_;
  std::optional<FleetService> fleet_;
  std::optional<fleet::IngestGate> ingest_gate_;
  std::optional<FleetRoutes> fleet_routes_;  // The workers of `admin_` use it.
  std::optional<AdminService> admin_;
  std::optional<HandshakePool> handshake_pool_;
  runtime::WorkerPool file_pool_{1, "haul-files"};
};

}  // namespace

Expected<> run_service(const SettingsSource& source, AgentConfigCheck check_agent_config) {
  runtime::block_signals({SIGHUP, SIGINT, SIGTERM, SIGPIPE, SIGXFSZ});
  HAUL_TRY(runtime::load_ip_bypass_and_drop_capabilities());
  // It allocates nothing before a signal, so it may precede configure_server_heap().
  std::jthread signal_watcher(watch_pending_signals);
  auto configuration = load_configuration(source);
  HAUL_TRY(configuration);
  config::apply_log_config(configuration->settings.log);
  runtime::configure_server_heap(configuration->settings.startup.memory_limit);
  Service service(source, std::move(*configuration));
  HAUL_TRY(service.start(std::move(check_agent_config)));
  signal_watcher.request_stop();
  service.run();
  return {};
}

}  // namespace haul::server
