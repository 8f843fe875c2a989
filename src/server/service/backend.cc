#include "server/service/backend.h"

#include <algorithm>

#include "os/runtime/thread_disk.h"
#include "server/exporter/io/destinations.h"

namespace haul::server {
namespace {

void describe_cluster(const cluster_runtime::ServiceStatus& cluster, admin::ServerStatus& status,
                      MetricSet& metrics) {
  for (const auto& [name, help, value] : cluster.list_metrics()) metrics.add(name, help, value);
  if (status.unready_cause.empty()) status.unready_cause = cluster.get_unready_cause();
  if (!cluster.placement) return;
  for (const cluster::ServerEntry& server : cluster.placement->get_map().servers) {
    const bool is_missing = std::ranges::count(cluster.missing_servers, server.name) > 0;
    status.members.push_back(
        {server.name, server.zone, server.listen_address,
         fmt::format("{}{}", to_string(server.state), is_missing ? ", missing" : "")});
  }
}

void describe_export(const exporter::ExportStatistics& statistics, admin::ServerStatus& status,
                     MetricSet& metrics) {
  add_export_metrics(statistics, metrics);
  if (status.unready_cause.empty() && statistics.is_rebuilding) {
    status.unready_cause = "rebuilding the index from the export target";
  }
  if (!statistics.export_failure.empty())
    status.warnings.push_back("export: " + statistics.export_failure);
  if (!statistics.eviction_warning.empty())
    status.warnings.push_back("export: " + statistics.eviction_warning);
  if (!statistics.webhook_failure.empty())
    status.warnings.push_back("webhook: " + statistics.webhook_failure);
}

}  // namespace

Expected<std::unique_ptr<Backend>> Backend::open(runtime::EventLoop& loop, const Settings& settings,
                                                 const tls::CredentialsPtr& credentials,
                                                 storage::IngestReplySink reply_sink) {
  std::unique_ptr<Backend> backend(new Backend);
  auto disk = runtime::open_thread_disk(loop, settings.startup.data_directory);
  HAUL_TRY(disk);
  backend->disk_ = std::move(*disk);
  auto store = storage::Store::open(settings.store, *backend->disk_, backend->random_,
                                    runtime::read_clock(), tls::read_system_clock().seconds);
  HAUL_TRY(store);
  backend->store_ = std::move(*store);
  backend->store_task_ = loop.add_task(*backend->store_);
  if (settings.cluster.is_enabled()) {
    auto cluster =
        cluster_runtime::Service::start(settings.cluster, loop, *backend->store_, credentials);
    HAUL_TRY(cluster);
    backend->cluster_ = std::move(*cluster);
    backend->cluster_->get_node().set_reply_sink(std::move(reply_sink));
  } else if (!backend->store_->get_metadata(cluster::kMetadataKey).empty()) {
    // Alone, it would commit after one sync and call the other replicas' uploads absent.
    return make_error(ErrorCause::kInvalidArgument,
                      "data directory {} belongs to a cluster, but neither a cluster map nor etcd "
                      "is configured",
                      settings.startup.data_directory.native());
  } else {
    backend->store_->set_reply_sink(std::move(reply_sink));
  }
  if (settings.startup.export_config.is_enabled())
    HAUL_TRY(backend->start_exporter(loop, settings.startup));
  return backend;
}

Expected<> Backend::start_exporter(runtime::EventLoop& loop, const StartupSettings& startup) {
  const exporter::ExportConfig& config = startup.export_config;
  auto destinations = exporter::open_destinations(config, startup.data_directory);
  HAUL_TRY(destinations);
  exporter::ReplicaHooks hooks;
  if (cluster_) {
    hooks = {std::bind_front(&cluster::Node::replicate_state, &cluster_->get_node()),
             std::bind_front(&cluster::Node::get_export_delay, &cluster_->get_node())};
  }
  export_executor_ = runtime::make_thread_executor(
      loop, exporter::Exporter::get_thread_count(config), "haul-export");
  exporter_ =
      exporter::Exporter::create(config, *store_, *export_executor_, std::move(*destinations),
                                 std::move(hooks), runtime::read_clock());
  exporter_task_ = loop.add_task(*exporter_);
  return {};
}

void Backend::handle_request(storage::IngestRequest request) {
  if (cluster_) return cluster_->get_node().handle_request(std::move(request));
  store_->handle_request(std::move(request));
}

storage::Catalog& Backend::get_catalog() const {
  if (cluster_) return cluster_->get_node();
  return *store_;
}

void Backend::apply_settings(const Settings& settings, const tls::CredentialsPtr& credentials) {
  store_->reload_config(settings.store);
  if (cluster_) cluster_->set_credentials(credentials);
}

upload::PreferredServers Backend::find_preferred_servers(const std::string& truck) const {
  return cluster_ ? cluster_->find_preferred_servers<upload::PreferredServers>(truck)
                  : upload::PreferredServers{};
}

void Backend::set_query_handler(cluster_runtime::QueryHandler handler) {
  if (cluster_) cluster_->get_queries().set_handler(std::move(handler));
}

void Backend::send_query(const std::vector<std::string>& servers, Buffer request,
                         std::function<void(cluster_runtime::QueryAnswers)> callback) {
  if (!cluster_) return callback({});
  cluster_->get_queries().send_query(servers, std::move(request), std::move(callback));
}

void Backend::describe(admin::ServerStatus& status, MetricSet& metrics) const {
  const storage::StorageStatistics statistics = store_->get_statistics();
  add_storage_metrics(statistics, metrics);
  status.unready_cause = statistics.disk_failure;
  if (cluster_) describe_cluster(cluster_->get_status(), status, metrics);
  if (exporter_) describe_export(exporter_->get_statistics(), status, metrics);
}

}  // namespace haul::server
