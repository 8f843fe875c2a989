#include "server/service/backend.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "os/runtime/boot_clock.h"
#include "os/runtime/thread_disk.h"
#include "server/fleet/document_files.h"
#include "server/storage/format_file.h"

namespace haul::server {
namespace {

constexpr Duration kMarkerPollInterval = 10ms;
constexpr const char* kHistoryIdKey = "history_id";
constexpr const char* kOutdatedTargetMessage =
    "its configuration file names another export target, which applies only after a restart";

void describe_cluster(const cluster_runtime::ServiceStatus& cluster, admin::ServerStatus& status,
                      MetricSet& metrics) {
  for (const auto& [name, help, value] : cluster.list_metrics()) metrics.add(name, help, value);
  for (std::size_t index = 0; index < cluster::kReplicationCauseNames.size(); ++index) {
    metrics.add("cluster_replicated_bytes_total",
                "Bytes that this entry point committed by replication, and not through chunks",
                cluster.node.counters.replicated_byte_counts[index], "cause",
                cluster::kReplicationCauseNames[index]);
  }
  std::ranges::copy(cluster.warnings, std::back_inserter(status.warnings));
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
  for (const std::string& warning : {statistics.export_failure, statistics.eviction_warning,
                                     statistics.location_warning, statistics.ownership_warning}) {
    if (!warning.empty()) status.warnings.push_back("export: " + warning);
  }
  if (!statistics.webhook_failure.empty())
    status.warnings.push_back("webhook: " + statistics.webhook_failure);
}

void describe_retention(const catalog::RetentionStatistics& statistics, admin::ServerStatus& status,
                        MetricSet& metrics) {
  metrics.add("retention_passes_total", "Passes of the retention rules over this server's trucks.",
              statistics.pass_count);
  metrics.add("retention_deleted_uploads_total", "Versions that this server's passes have deleted.",
              statistics.deleted_version_count);
  metrics.add("retention_deleted_bytes_total", "Their bytes.", statistics.deleted_byte_count);
  metrics.add("retention_failing",
              "1 if the latest pass has left an expired version, for a failure.",
              statistics.failure.empty() ? 0 : 1);
  status.retention_failure = statistics.failure;
  if (!statistics.failure.empty()) status.warnings.push_back("retention: " + statistics.failure);
}

}  // namespace

Expected<std::unique_ptr<Backend>> Backend::open(runtime::EventLoop& loop, const Settings& settings,
                                                 const tls::CredentialsPtr& credentials,
                                                 ingest::IngestReplySink reply_sink) {
  std::unique_ptr<Backend> backend(new Backend);
  auto disk = runtime::open_thread_disk(loop, settings.startup.data_directory);
  HAUL_TRY(disk);
  backend->disk_ = std::move(*disk);
  auto marker =
      DirectoryMarker::load(settings.startup.state_directory, settings.startup.data_directory,
                            backend->disk_->get_file_system());
  HAUL_TRY(marker);
  backend->marker_ = *marker;
  // The store is not migrated yet.
  const auto format = storage::read_format_file(backend->disk_->get_file_system());
  backend->is_disk_upgraded_ = format && (format->version == 2 || format->had_format2);
  storage::StoreConfig store_config = settings.store;
  store_config.directory_fault = marker->find_mismatch(!settings.cluster.is_enabled());
  auto store = storage::Store::open(
      store_config, *backend->disk_, backend->random_, runtime::read_clock(),
      [](TimePoint /*now*/) { return tls::read_system_clock().seconds; },
      [](TimePoint /*now*/) { return runtime::read_raw_clock(); });
  HAUL_TRY(store);
  backend->store_ = std::move(*store);
  backend->store_task_ = loop.add_task(*backend->store_);
  if (!store_config.directory_fault && marker->get_cluster_id()) {
    // The new store may wait for the archive across restarts. save_marker() logs a failure.
    std::ignore = marker->save_marker(backend->store_->get_store_id(), std::nullopt);
  }
  cluster_runtime::ServiceConfig cluster_config = settings.cluster;
  cluster_config.node.has_webhook = settings.startup.export_config.webhook.has_value();
  cluster_config.has_export_target =
      settings.startup.export_config.directory || settings.startup.export_config.s3;
  cluster_config.node.previous_cluster_id = marker->get_cluster_id();
  cluster_config.node.loss_message = marker->describe_loss();
  backend->start_restore_detector();
  cluster_config.node.may_be_restored = backend->restore_detector_->may_be_restored();
  cluster_config.node.has_documents =
      fleet::has_document_files(settings.startup.data_directory / fleet::kDocumentDirectory);
  backend->node_config_ = cluster_config.node;
  backend->is_single_ = !cluster_config.is_enabled();
  auto cluster =
      cluster_runtime::Service::start(cluster_config, loop, *backend->store_, credentials);
  HAUL_TRY(cluster);
  backend->cluster_ = std::move(*cluster);
  backend->cluster_->get_node().set_reply_sink(std::move(reply_sink));
  if (settings.startup.export_config.is_enabled())
    HAUL_TRY(backend->start_exporter(loop, settings));
  backend->marker_timer_ = loop.add_timer(
      kMarkerPollInterval, [self = backend.get()](TimePoint /*now*/) { self->save_marker(); });
  backend->cluster_->set_turn_observer(
      std::bind_front(&Backend::record_store_position, backend.get()));
  return backend;
}

RestoreDetector::Position Backend::get_store_position() const {
  return {store_->get_store_id(), store_->get_change_sequence(), history_id_};
}

void Backend::start_restore_detector() {
  history_id_ = decode<std::uint64_t>(Bytes(store_->get_metadata(kHistoryIdKey))).value_or(0);
  restore_detector_.emplace(get_store_position());
  if (!restore_detector_->may_be_restored()) return;
  // If the write fails, the next start counts as a restore too.
  history_id_ = random_.draw_u64();
  store_->put_metadata(kHistoryIdKey, encode(history_id_), [](const Expected<>&) {});
}

void Backend::record_store_position() {
  if (cluster_->get_node().may_lack_history()) return;
  restore_detector_->record_position(get_store_position());
}

void Backend::save_marker() {
  const std::optional<catalog::ClusterId> cluster_id = cluster_->get_node().get_cluster_id();
  if (!cluster_id) return;
  // Until the refill has ended, the marker is the only record that this directory held data.
  if (!is_single_ && node_config_.previous_cluster_id) {
    const cluster::NodeStatus status = cluster_->get_node().get_status();
    if (status.is_uninitialized) return;
    if (!status.has_lost_data) marker_.forget_lost_store();
  }
  disk_->submit(
      [marker = marker_, store_id = store_->get_store_id(), id = *cluster_id] {
        const Expected<> result = marker.save_marker(store_id, id);
        if (result) return;
        spdlog::warn(
            "a missing data directory will look like a new one, so set a writable state_dir: {}",
            result.error().message);
      },
      [] {});
  marker_timer_.reset();
}

Expected<> Backend::start_exporter(runtime::EventLoop& loop, const Settings& settings) {
  const exporter::ExportConfig& config = settings.startup.export_config;
  auto destinations = exporter::open_destinations(loop, config, settings.startup.data_directory);
  HAUL_TRY(destinations);
  destinations_ = std::move(*destinations);
  export_executor_ =
      runtime::make_thread_executor(loop, exporter::Exporter::kHashThreadCount, "haul-export");
  exporter_ = exporter::Exporter::create(
      config,
      {*store_, cluster_->get_node(), *export_executor_, random_, destinations_.target.get(),
       destinations_.event_sender.get(), settings.cluster.node.export_delay, is_single_},
      runtime::read_clock());
  if (destinations_.target) cluster_->get_node().set_archive(exporter_.get());
  exporter_task_ = loop.add_task(*exporter_);
  return {};
}

void Backend::handle_request(ingest::IngestRequest request) {
  cluster_->get_node().handle_request(std::move(request));
}

catalog::Policy& Backend::get_policy() const { return cluster_->get_node().get_policy(); }

catalog::Catalog& Backend::get_catalog() const { return cluster_->get_node().get_catalog(); }

void Backend::apply_settings(const Settings& settings, const tls::CredentialsPtr& credentials) {
  store_->reload_config(settings.store);
  cluster_->set_credentials(credentials);
}

ingest::Route Backend::find_route(const std::string& truck,
                                  ingest::SessionActivity activity) const {
  return cluster_->get_node().find_route(truck, activity);
}

std::shared_ptr<const cluster::Placement> Backend::get_placement() const {
  return is_single_ ? nullptr : cluster_->get_node().get_placement();
}

void Backend::set_query_handler(cluster::QueryHandler handler) {
  cluster_->get_node().set_query_handler(std::move(handler));
}

void Backend::send_query(const std::vector<std::string>& servers, Buffer request,
                         std::function<void(cluster::QueryAnswers)> callback) {
  if (is_single_) return callback({});
  cluster_->get_node().send_query(servers, std::move(request), std::move(callback));
}

catalog::ArchiveReport Backend::make_archive_report() const {
  if (!destinations_.target) {
    return {.archive_register = cluster_->get_node().get_archive_register(),
            .failure = "it has no export target"};
  }
  catalog::ArchiveReport report = exporter_->make_archive_report();
  if (is_target_outdated_) {
    report.configured_location = 0;
    report.failure = kOutdatedTargetMessage;
  }
  return report;
}

void Backend::list_truck_objects(const catalog::ObjectQuery& query,
                                 catalog::Callback<catalog::ObjectPage> callback) {
  if (destinations_.target) return exporter_->list_truck_objects(query, std::move(callback));
  if (!cluster_->get_node().lacks_export_target()) return callback(catalog::ObjectPage{});
  callback(make_error(ErrorCause::kUnavailable, "{}", cluster_->get_status().node.export_failure));
}

void Backend::merge_archive_register(const std::optional<catalog::ArchiveRegister>& other,
                                     catalog::Callback<> callback) {
  if (!other) return callback({});
  cluster_->get_node().merge_archive_register(*other);
  cluster_->get_node().sync_archive_register(std::move(callback));
}

void Backend::describe(admin::ServerStatus& status, MetricSet& metrics) const {
  const storage::StorageStatistics statistics = store_->get_statistics();
  add_storage_metrics(statistics, metrics);
  status.unready_cause = statistics.disk_failure;
  const cluster_runtime::ServiceStatus cluster = cluster_->get_status();
  if (status.unready_cause.empty()) status.unready_cause = cluster.node.unready_cause;
  metrics.add("cluster_lost_uploads_total",
              "Uploads that resumed below an offset that their truck was told.",
              cluster.node.counters.lost_upload_count);
  if (cluster.node.has_lost_data) {
    status.warnings.push_back(node_config_.loss_message);
  }
  if (!is_single_) describe_cluster(cluster, status, metrics);
  describe_retention(get_policy().get_retention_statistics(), status, metrics);
  if (!cluster.node.export_failure.empty())
    status.warnings.push_back("export: " + cluster.node.export_failure);
  if (is_target_outdated_)
    status.warnings.push_back(fmt::format("export: {}", kOutdatedTargetMessage));
  if (exporter_) describe_export(exporter_->get_statistics(), status, metrics);
}

}  // namespace haul::server
