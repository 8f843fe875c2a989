#include "server/backend.h"

#include <algorithm>

#include "runtime/thread_disk.h"

namespace haul::server {
namespace {

void describe_cluster(const cluster_runtime::ServiceStatus& cluster, ServerStatus& status,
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
  } else {
    backend->store_->set_reply_sink(std::move(reply_sink));
  }
  return backend;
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

void Backend::describe(ServerStatus& status, MetricSet& metrics) const {
  const storage::StorageStatistics statistics = store_->get_statistics();
  add_storage_metrics(statistics, metrics);
  status.unready_cause = statistics.disk_failure;
  if (cluster_) describe_cluster(cluster_->get_status(), status, metrics);
}

}  // namespace haul::server
