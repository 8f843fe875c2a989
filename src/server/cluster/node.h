// The coordinator of one server: a replica of some trucks, and an entry point for all of them. A
// single server is a replica set of one. See docs/versions.md and docs/cluster.md.
#pragma once

#include <memory>

#include "base/task.h"
#include "server/catalog/catalog.h"
#include "server/catalog/policy.h"
#include "server/cluster/core/cluster_time.h"
#include "server/cluster/core/node_config.h"
#include "server/cluster/core/peer_links.h"
#include "server/cluster/map/supervision.h"
#include "server/cluster/quorum/query_operation.h"
#include "server/storage/store.h"
#include "upload/protocol/ingest.h"

namespace haul::cluster {

// Sans-I/O and single-threaded; the store is a separate Task on the same thread. Inputs are queued,
// and sinks and callbacks run inside process(). The store must outlive the node and must not be
// processed after the node's destruction. Until a map is known, everything is unavailable.
class Node final : public Task, public catalog::Coordinator {
 public:
  // Starts a new incarnation, so `random` must not repeat an earlier run's values. Fails if the
  // store belongs to another kind of server, or to a member of another name.
  static Expected<std::unique_ptr<Node>> create(NodeConfig config, storage::Store& store,
                                                RandomSource& random, TimePoint now,
                                                PeerSink peer_sink);
  ~Node() override;

  // Call these before the first process().
  void set_reply_sink(ingest::IngestReplySink sink);
  void set_archive(catalog::Archive* archive);

  void handle_request(ingest::IngestRequest request);
  // `sender` is compute_server_id() of the authenticated name.
  void handle_peer_frame(ServerId sender, PeerFrame frame);
  // `map` is the static file, or a linearizable read of etcd after create(). An older map than the
  // known one changes nothing. Newer maps also arrive from peers. After kWrongCluster, the node
  // answers nothing until it is given a map of its own cluster.
  Expected<> update_map(const ClusterMap& map);
  [[nodiscard]] catalog::Catalog& get_catalog();
  [[nodiscard]] catalog::Policy& get_policy();

  void set_query_handler(QueryHandler handler);
  void send_query(std::vector<std::string> servers, Buffer request,
                  std::function<void(QueryAnswers)> callback);

  // Every later frame carries `digest`.
  void announce_access_digest(std::uint64_t digest);
  // As a next voter, it finishes no handoff until `epoch` is the map's. Without any call, the
  // server has no documents.
  void set_merged_document_epoch(std::uint64_t epoch);
  // From the latest frame of `server`, with the time of its arrival.
  [[nodiscard]] std::optional<std::pair<std::uint64_t, TimePoint>> find_access_digest(
      const std::string& server) const;

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

  void read_version(VersionKey key, Callback<catalog::SizedVersion> callback) override;
  void read_with_siblings(VersionKey key, Sha256Digest sha256,
                          Callback<catalog::VersionWithSiblings> callback) override;
  void read_completed_versions(VersionKey key, std::size_t min_completion_count,
                               Callback<catalog::CompletedVersions> callback) override;
  void read_for_export(VersionKey key, Sha256Digest sha256,
                       Callback<catalog::VersionWithSiblings> callback) override;
  void read_for_event(VersionKey key, Callback<catalog::CompletedVersions> callback) override;
  void commit_state(VersionKey key, UploadState state, Callback<> callback) override;
  void restore_state(VersionKey key, UploadState state,
                     Callback<catalog::RestoreOutcome> callback) override;
  void find_peer_copy(VersionKey key, upload::Seal seal, Callback<bool> callback) override;
  [[nodiscard]] std::optional<std::size_t> get_replica_rank(
      const std::string& truck) const override;
  [[nodiscard]] std::uint32_t get_partition(const std::string& truck) const override;
  [[nodiscard]] catalog::OwnPartitions list_own_partitions(TimePoint time) const override;
  void confirm_map(Callback<> callback) override;
  [[nodiscard]] std::optional<ClusterId> get_cluster_id() const override;
  [[nodiscard]] std::string get_member_tag() const override;
  [[nodiscard]] bool may_replace_cluster(const catalog::ArchivedCluster& cluster) const override;
  [[nodiscard]] bool may_lack_history() const override;
  [[nodiscard]] bool needs_archive_check() const override;
  [[nodiscard]] const catalog::ManifestCursors& get_manifest_cursors() const override;
  void merge_manifest_cursors(const catalog::ManifestCursors& cursors) override;
  void note_recent_manifests_read() override;
  void announce_manifest(const catalog::ManifestCursor& cursor) override;
  void set_rebuilding(bool is_rebuilding) override;
  // This server accepts no upload until it has read the archive's manifests.
  [[nodiscard]] bool is_rebuilding() const;
  [[nodiscard]] const catalog::ArchiveRegister& get_archive_register() const override;
  void merge_archive_register(const catalog::ArchiveRegister& other) override;
  [[nodiscard]] bool lacks_export_target() const override;
  void announce_archive_location(catalog::LocationHash location) override;
  void announce_archive_pass(const catalog::ArchiveRegister& pass_register,
                             catalog::PassResult result) override;
  [[nodiscard]] std::uint64_t get_stable_map_version() const override;
  [[nodiscard]] bool should_exports_yield() const override;
  [[nodiscard]] bool is_urgent_version(const VersionKey& key) const override;
  // `callback` runs once the present register is durable.
  void sync_archive_register(Callback<> callback);

  // Thread-safe. See ingest::RouteFinder.
  [[nodiscard]] ingest::Route find_route(const std::string& truck,
                                         ingest::SessionActivity activity) const;
  // Of the busiest thread that uploads pass through, since the previous call.
  void add_busy_time(Duration time);
  // See ServerCondition.
  void set_works_without_etcd(bool works_without_etcd);
  // Null until a map is known. The object is immutable, so other threads may use it.
  [[nodiscard]] std::shared_ptr<const Placement> get_placement() const;
  [[nodiscard]] ClusterTime estimate_time() const;
  // What this server publishes with its lease. It must hold none unless is_alive.
  [[nodiscard]] ServerReport get_report() const;
  // `now` may be later than the last process(), as after a pause.
  [[nodiscard]] NodeStatus get_status(TimePoint now = {}) const;

 private:
  struct Components;
  explicit Node(std::unique_ptr<Components> components);

  std::unique_ptr<Components> components_;
};

}  // namespace haul::cluster
