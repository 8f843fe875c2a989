#include "server/cluster/node.h"

#include "server/cluster/core/wall_clocks.h"
#include "server/cluster/node_components.h"
#include "server/cluster/quorum/copy_search.h"
#include "server/cluster/quorum/map_confirmation.h"
#include "server/cluster/quorum/sync_operation.h"

namespace haul::cluster {

Expected<std::unique_ptr<Node>> Node::create(NodeConfig config, storage::Store& store,
                                             RandomSource& random, TimePoint now,
                                             PeerSink peer_sink) {
  auto components =
      std::make_unique<Components>(std::move(config), store, random, now, std::move(peer_sink));
  HAUL_TRY(components->load_metadata());
  return std::unique_ptr<Node>(new Node(std::move(components)));
}

Node::Node(std::unique_ptr<Components> components) : components_(std::move(components)) {}

Node::~Node() { components_->context.discard_work(); }

void Node::set_reply_sink(ingest::IngestReplySink sink) {
  components_->entry.set_reply_sink(std::move(sink));
}

void Node::set_archive(catalog::Archive* archive) {
  components_->context.archive = archive;
  components_->context.condition.archive.has_target = archive != nullptr;
}

void Node::handle_request(ingest::IngestRequest request) {
  components_->received_requests.push_back(std::move(request));
}

void Node::handle_peer_frame(ServerId sender, PeerFrame frame) {
  if (sender != components_->context.self) {
    components_->received_frames.emplace_back(sender, std::move(frame));
  }
}

Expected<> Node::update_map(const ClusterMap& map) { return components_->update_map(map); }

catalog::Catalog& Node::get_catalog() { return components_->catalog; }

catalog::Policy& Node::get_policy() { return components_->policy; }

void Node::set_query_handler(QueryHandler handler) {
  components_->query_handler = std::move(handler);
}

void Node::send_query(std::vector<std::string> servers, Buffer request,
                      std::function<void(QueryAnswers)> callback) {
  Context& context = components_->context;
  context.post_event([&context, servers = std::move(servers), request = std::move(request),
                      callback = std::move(callback)]() mutable {
    run_query(context, servers, std::move(request), std::move(callback));
  });
}

void Node::announce_access_digest(std::uint64_t digest) {
  components_->context.condition.access_digest = digest;
}

void Node::set_merged_document_epoch(std::uint64_t epoch) {
  components_->merged_document_epoch = epoch;
}

std::optional<std::pair<std::uint64_t, TimePoint>> Node::find_access_digest(
    const std::string& server) const {
  const PeerLink* link = components_->context.links.find_link(compute_server_id(server));
  if (link == nullptr || !link->get_condition().access_digest) return std::nullopt;
  return std::pair(*link->get_condition().access_digest, link->get_condition_time());
}

void Node::process(TimePoint now) { components_->process_inputs(now); }

TimePoint Node::get_next_deadline() const { return components_->get_next_deadline(); }

void Node::read_version(VersionKey key, Callback<catalog::SizedVersion> callback) {
  components_->version_reader.read_version(std::move(key), std::move(callback));
}

void Node::read_with_siblings(VersionKey key, Sha256Digest sha256,
                              Callback<catalog::VersionWithSiblings> callback) {
  components_->version_reader.read_with_siblings(std::move(key), sha256, std::move(callback));
}

void Node::read_for_export(VersionKey key, Sha256Digest sha256,
                           Callback<catalog::VersionWithSiblings> callback) {
  components_->version_reader.read_for_export(std::move(key), sha256, std::move(callback));
}

void Node::read_for_event(VersionKey key, Callback<catalog::CompletedVersions> callback) {
  components_->version_reader.read_for_event(std::move(key), std::move(callback));
}

void Node::read_completed_versions(VersionKey key, std::size_t min_completion_count,
                                   Callback<catalog::CompletedVersions> callback) {
  components_->version_reader.read_completed_versions(std::move(key), min_completion_count,
                                                      std::move(callback));
}

void Node::commit_state(VersionKey key, UploadState state, Callback<> callback) {
  Context& context = components_->context;
  context.post_event([&context, key = std::move(key), state = std::move(state),
                      callback = std::move(callback)]() mutable {
    cluster::commit_state(context, std::move(key), std::move(state), std::move(callback));
  });
}

void Node::restore_state(VersionKey key, UploadState state,
                         Callback<catalog::RestoreOutcome> callback) {
  components_->context.post_event([this,
                                   version = catalog::Version{std::move(key), std::move(state)},
                                   callback = std::move(callback)] {
    components_->restoration.restore_version(version, callback);
  });
}

void Node::find_peer_copy(VersionKey key, upload::Seal seal, Callback<bool> callback) {
  Context& context = components_->context;
  context.post_event([&context, key = std::move(key), seal, callback = std::move(callback)] {
    cluster::find_peer_copy(context, key, seal, callback);
  });
}

std::optional<std::size_t> Node::get_replica_rank(const std::string& truck) const {
  const Context& context = components_->context;
  if (!context.placement) return std::nullopt;
  const PartitionIndex partition = context.placement->get_partition(truck);
  if (!components_->catch_up_state.is_current(partition)) return std::nullopt;
  return context.placement->get_partitions()[partition].find_rank(context.self);
}

std::uint32_t Node::get_partition(const std::string& truck) const {
  return components_->context.placement->get_partition(truck);
}

catalog::OwnPartitions Node::list_own_partitions(TimePoint time) const {
  return components_->catch_up.list_first_partitions(time);
}

void Node::confirm_map(Callback<> callback) {
  Context& context = components_->context;
  context.post_event(
      [&context, callback = std::move(callback)] { cluster::confirm_map(context, callback); });
}

std::optional<ClusterId> Node::get_cluster_id() const {
  return components_->identity.get_durable_id();
}

std::string Node::get_member_tag() const { return components_->identity.get_member_tag(); }

bool Node::may_replace_cluster(const catalog::ArchivedCluster& cluster) const {
  return components_->identity.may_replace_cluster(cluster);
}

bool Node::is_rebuilding() const { return components_->context.condition.is_rebuilding; }

bool Node::may_lack_history() const { return components_->context.recovery.may_lack_history(); }

bool Node::needs_archive_check() const { return !components_->context.recovery.is_checked(); }

const catalog::ManifestCursors& Node::get_manifest_cursors() const {
  return components_->manifest_cursors.get_cursors();
}

void Node::merge_manifest_cursors(const catalog::ManifestCursors& cursors) {
  components_->manifest_cursors.merge_cursors(cursors);
}

void Node::note_recent_manifests_read() {
  components_->context.recovery.mark_recent_manifests_read();
}

void Node::announce_manifest(const catalog::ManifestCursor& cursor) {
  components_->context.condition.manifest_announcement = cursor;
}

void Node::set_rebuilding(bool is_rebuilding) {
  if (is_rebuilding) components_->identity.prefer_archive_id();
  components_->context.recovery.set_rebuild_requested(is_rebuilding);
  components_->update_condition();
}

const catalog::ArchiveRegister& Node::get_archive_register() const {
  return components_->context.condition.archive.archive_register;
}

void Node::merge_archive_register(const catalog::ArchiveRegister& other) {
  components_->archive_replica.merge_register(other);
}

bool Node::lacks_export_target() const { return components_->context.lacks_export_target; }

void Node::announce_archive_location(catalog::LocationHash location) {
  components_->archive_replica.announce_location(location);
}

void Node::announce_archive_pass(const catalog::ArchiveRegister& pass_register,
                                 catalog::PassResult result) {
  components_->archive_replica.announce_pass(pass_register, result);
}

std::uint64_t Node::get_stable_map_version() const {
  const Context& context = components_->context;
  const bool is_stable = components_->catch_up_state.is_caught_up() &&
                         context.placement->get_map().find_handoff_server() == nullptr &&
                         !context.condition.is_rebuilding;
  return is_stable ? context.get_map_version() : 0;
}

bool Node::should_exports_yield() const { return components_->is_export_yielding; }

bool Node::is_urgent_version(const VersionKey& key) const {
  return components_->context.backlog.is_urgent(key);
}

void Node::sync_archive_register(Callback<> callback) {
  components_->archive_replica.sync_register(std::move(callback));
}

ingest::Route Node::find_route(const std::string& truck, ingest::SessionActivity activity) const {
  return components_->router.find_route(truck, activity);
}

void Node::add_busy_time(Duration time) { components_->health.add_busy_time(time); }

void Node::set_works_without_etcd(bool works_without_etcd) {
  components_->context.condition.works_without_etcd = works_without_etcd;
}

std::shared_ptr<const Placement> Node::get_placement() const {
  return components_->context.placement;
}

ClusterTime Node::estimate_time() const { return estimate_cluster_time(components_->context); }

ServerReport Node::get_report() const {
  const Components& components = *components_;
  const Context& context = components.context;
  const storage::StorageStatistics statistics = context.store.get_statistics();
  const bool has_merged =
      context.placement && !components.catch_up_state.has_stale_gained_partition();
  const std::uint64_t finished_epoch = components.audit.get_finished_epoch();
  const bool lacks_votes =
      context.placement && context.placement->is_next_voter(context.self) &&
      (!components.voter.has_merged_for_handoff() ||
       components.merged_document_epoch.value_or(finished_epoch) != finished_epoch);
  DiskSpace space{statistics.stored_bytes, statistics.free_bytes};
  if (context.placement) {
    for (const auto& [truck, byte_count] :
         context.store.list_large_trucks(space.stored_bytes / kMaxLargePartitionCount)) {
      space.large_partition_bytes[context.placement->get_partition(truck)] += byte_count;
    }
  }
  return {
      .is_alive = components.health.is_working() && !context.recovery.get_cluster_mismatch(),
      .finished_epoch = lacks_votes ? 0 : finished_epoch,
      .merged_epoch = has_merged ? context.placement->get_map().epoch : 0,
      .space = std::move(space),
      .lacks_space = components.repairs.does_handoff_lack_space(),
      .needed_holders = components.audit.list_needed_holders(),
      .is_first_scan_running = components.audit.is_first_scan_running(),
      .down_peers = components.health.list_peers_of_outage(),
      .is_current = context.placement && !components.catch_up_state.has_stale_retained_partition(),
      .peers_without_etcd = components.health.list_peers_without_etcd()};
}

NodeStatus Node::get_status(TimePoint now) const {
  const Components& components = *components_;
  NodeStatus status{
      .map_version = components.context.get_map_version(),
      .partition_count = components.catch_up_state.get_own_partitions().size(),
      .stale_partition_count = components.catch_up_state.get_stale_partition_count(),
      .pending_repair_count = components.repairs.get_pending_count(),
      .operation_count = components.context.get_operation_count(),
      .buffered_bytes = components.writers.get_buffered_bytes(),
      .is_auditing = components.may_lack_copies(std::max(now, components.context.now)),
      .unready_cause = components.find_unready_cause(),
      .repair_failure = components.repairs.describe_failure(),
      .counters = components.context.counters};
  if (std::string failure = components.audit.describe_failure(); !failure.empty()) {
    status.repair_failure = std::move(failure);
  }
  if (const Expected<> result = components.context.check_export_target(); !result)
    status.export_failure = result.error().message;
  components.health.describe_health(status);
  status.is_uninitialized = components.metadata.is_uninitialized();
  status.has_lost_data = components.restoration.has_lost_data();
  status.flush_interval = components.context.links.get_flush_interval();
  status.counters.sent_frame_count = components.context.links.get_sent_frame_count();
  status.counters.redirection_count = components.router.get_redirection_count();
  return status;
}

}  // namespace haul::cluster
