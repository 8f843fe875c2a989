// What runs on the ingest thread: the store, and whatever replicates and exports its uploads.
#pragma once

#include <memory>

#include "os/runtime/event_loop.h"
#include "server/cluster/io/service.h"
#include "server/exporter/exporter.h"
#include "server/exporter/io/destinations.h"
#include "server/service/directory_marker.h"
#include "server/service/metrics.h"
#include "server/service/restore_detector.h"
#include "server/service/settings.h"
#include "server/storage/store.h"

namespace haul::server {

// Use it only on the thread of its loop, which must outlive it.
class Backend {
 public:
  // Blocks while the store recovers.
  static Expected<std::unique_ptr<Backend>> open(runtime::EventLoop& loop, const Settings& settings,
                                                 const tls::CredentialsPtr& credentials,
                                                 ingest::IngestReplySink reply_sink);

  void handle_request(ingest::IngestRequest request);
  [[nodiscard]] catalog::Catalog& get_catalog() const;
  [[nodiscard]] catalog::Policy& get_policy() const;
  void apply_settings(const Settings& settings, const tls::CredentialsPtr& credentials);
  // The configuration file names another export target than the one in use.
  void set_target_outdated(bool is_outdated) { is_target_outdated_ = is_outdated; }
  // Thread-safe.
  // True if release 0.2 has used the data directory.
  [[nodiscard]] bool is_disk_upgraded() const { return is_disk_upgraded_; }
  [[nodiscard]] bool is_single() const { return is_single_; }
  [[nodiscard]] ingest::Route find_route(const std::string& truck,
                                         ingest::SessionActivity activity) const;
  // Null on a single server, and until a map is known.
  [[nodiscard]] std::shared_ptr<const cluster::Placement> get_placement() const;
  [[nodiscard]] cluster::ClusterTime estimate_time() const {
    return cluster_->get_node().estimate_time();
  }
  // Null without an export target.
  [[nodiscard]] exporter::RevocationStore* get_revocation_store() const {
    return exporter_ ? exporter_->get_revocation_store() : nullptr;
  }
  // On a single server, no query arrives and none is answered.
  [[nodiscard]] cluster::Node& get_node() const { return cluster_->get_node(); }
  void set_query_handler(cluster::QueryHandler handler);
  void send_query(const std::vector<std::string>& servers, Buffer request,
                  std::function<void(cluster::QueryAnswers)> callback);
  [[nodiscard]] catalog::ArchiveReport make_archive_report() const;
  // Without an export target, the page is empty.
  void list_truck_objects(const catalog::ObjectQuery& query,
                          catalog::Callback<catalog::ObjectPage> callback);
  // `callback` runs once the merged register is durable.
  void merge_archive_register(const std::optional<catalog::ArchiveRegister>& other,
                              catalog::Callback<> callback);
  // True once everything received is durable.
  [[nodiscard]] storage::StorageStatistics get_storage_statistics() const {
    return store_->get_statistics();
  }
  void save_uptime() { store_->save_uptime(); }
  [[nodiscard]] bool is_idle() const { return store_->is_idle(); }
  // Adds metrics, and a cause if uploads or queries cannot be served.
  void describe(admin::ServerStatus& status, MetricSet& metrics) const;

 private:
  Backend() = default;
  Expected<> start_exporter(runtime::EventLoop& loop, const Settings& settings);
  void save_marker();
  [[nodiscard]] RestoreDetector::Position get_store_position() const;
  void start_restore_detector();
  void record_store_position();

  SecureRandom random_;
  DirectoryMarker marker_;
  cluster::NodeConfig node_config_;
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<storage::Store> store_;
  runtime::EventLoop::Registration store_task_;
  std::unique_ptr<cluster_runtime::Service> cluster_;
  runtime::EventLoop::Registration marker_timer_;  // Until the cluster id is known.
  std::uint64_t history_id_ = 0;
  std::optional<RestoreDetector> restore_detector_;
  bool is_single_ = false;
  bool is_disk_upgraded_ = false;
  bool is_target_outdated_ = false;
  exporter::Destinations destinations_;
  std::unique_ptr<Executor> export_executor_;
  std::unique_ptr<exporter::Exporter> exporter_;  // Null without an [export] destination.
  runtime::EventLoop::Registration exporter_task_;
};

}  // namespace haul::server
