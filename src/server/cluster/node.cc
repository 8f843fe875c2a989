#include "server/cluster/node.h"

#include "server/cluster/list_operation.h"
#include "server/cluster/node_components.h"
#include "server/cluster/read_operation.h"
#include "server/cluster/rebuild_notices.h"
#include "server/cluster/upload_operation.h"

namespace haul::cluster {
namespace {

using storage::Callback;
using storage::CatalogEntry;
using Versions = std::vector<CatalogEntry>;

Expected<CatalogEntry> select_intact_version(const storage::VersionQuery& query,
                                             const Versions& versions) {
  Expected<CatalogEntry> entry = select_version(query, versions);
  if (entry && entry->is_complete() && entry->committed_offset < entry->identity.size) {
    return make_error(ErrorCause::kFailed, "every copy of {:?} is damaged after offset {}",
                      query.name, entry->committed_offset);
  }
  return entry;
}

// No replica has the bytes that a read of `entry` asked for. That is temporary if the entry has
// changed meanwhile. Otherwise every replica has failed to read its exported object.
void explain_absent_data(Context& context, const CatalogEntry& entry, const std::string& cause,
                         const Callback<SharedBytes>& callback) {
  list_versions(
      context, entry.identity.truck, entry.identity.name,
      [entry, cause, callback](const Expected<Versions>& versions) {
        if (!versions || std::ranges::count(*versions, entry) == 0) {
          return callback(make_unexpected(Error{ErrorCause::kUnavailable, cause}));
        }
        callback(make_error(ErrorCause::kFailed, "{}: exported object {} is missing or altered",
                            cause, entry.export_key));
      });
}

// Ends the generations one after another.
void end_generations(Context& context, Versions versions, Callback<> callback) {
  if (versions.empty()) {
    callback({});
    return;
  }
  const CatalogEntry entry = std::move(versions.back());
  versions.pop_back();
  settle_upload(context, entry.identity,
                {.generation = entry.generation, .ended_generation = entry.generation},
                [&context, versions = std::move(versions),
                 callback = std::move(callback)](const Expected<Quorum>& quorum) mutable {
                  if (quorum) {
                    end_generations(context, std::move(versions), std::move(callback));
                  } else {
                    callback(make_unexpected(quorum.error()));
                  }
                });
}

}  // namespace

Expected<std::unique_ptr<Node>> Node::create(NodeConfig config, storage::Store& store,
                                             RandomSource& random, TimePoint now,
                                             PeerSink peer_sink) {
  auto components =
      std::make_unique<Components>(std::move(config), store, random, now, std::move(peer_sink));
  HAUL_TRY(components->load_metadata());
  return std::unique_ptr<Node>(new Node(std::move(components)));
}

Node::Node(std::unique_ptr<Components> components) : components_(std::move(components)) {}

Node::~Node() = default;

void Node::set_reply_sink(storage::IngestReplySink sink) {
  components_->entry.set_reply_sink(std::move(sink));
}

void Node::handle_request(storage::IngestRequest request) {
  components_->context.post_event([this, request = std::move(request)]() mutable {
    components_->entry.handle_request(std::move(request));
  });
}

void Node::handle_peer_message(ServerId sender, PeerMessage message) {
  if (sender != components_->context.self) components_->post_message(sender, std::move(message));
}

Expected<> Node::update_map(const ClusterMap& map) {
  HAUL_TRY(components_->offer_map(map));
  // An older map shows that its source has lost changes, so it proves nothing.
  if (map.version == components_->context.get_map_version()) {
    components_->currency.confirm_epoch(map.epoch);
  }
  return {};
}

void Node::process(TimePoint now) {
  Components& components = *components_;
  components.context.now = now;
  components.entry.flush_due_appends();
  components.context.run_events();
  if (now >= components.next_periodic_time) components.run_periodic_work();
  components.repairs.start_due_repairs();
  components.replica.send_statuses();
  components.send_messages();
}

TimePoint Node::get_next_deadline() const {
  if (components_->has_unsent_messages()) return components_->context.now;
  return std::min({components_->context.get_next_deadline(), components_->next_periodic_time,
                   components_->repairs.get_next_deadline(),
                   components_->entry.get_next_deadline()});
}

void Node::find_version(storage::VersionQuery query, Callback<CatalogEntry> callback) {
  Context& context = components_->context;
  context.post_event([&context, query = std::move(query), callback = std::move(callback)] {
    list_versions(
        context, query.truck, query.name, [query, callback](const Expected<Versions>& versions) {
          callback(versions.and_then(
              [&](const Versions& entries) { return select_intact_version(query, entries); }));
        });
  });
}

void Node::read_data(CatalogEntry entry, std::uint64_t offset, Callback<SharedBytes> callback) {
  Context& context = components_->context;
  auto trim_data = [&context, entry, remaining_size = entry.committed_offset - offset,
                    callback = std::move(callback)](Expected<SharedBytes> data) {
    if (data) {
      callback(data->slice(0, std::min<std::uint64_t>(data->size(), remaining_size)));
    } else if (data.error().cause == ErrorCause::kNotFound && !entry.export_key.empty()) {
      explain_absent_data(context, entry, data.error().message, callback);
    } else {
      // Only a new find_version() can tell whether the upload was removed.
      callback(make_unexpected(Error{ErrorCause::kUnavailable, data.error().message}));
    }
  };
  const bool is_complete = entry.is_complete();
  context.post_event(
      [&context, trim_data = std::move(trim_data),
       request = ReadRequest{std::move(entry.identity), entry.generation, offset, is_complete}] {
        read_from_replicas(context, request, ReadSources::kAllReplicas, trim_data);
      });
}

void Node::list_uploads(storage::ListQuery query, Callback<storage::ListPage> callback) {
  Context& context = components_->context;
  context.post_event([&context, query = std::move(query), callback = std::move(callback)] {
    list_from_replicas(context, {.truck = query.truck, .after = query.after, .limit = query.limit},
                       callback);
  });
}

void Node::remove_upload(std::string truck, std::string name, Sha256Digest sha256,
                         Callback<> callback) {
  Context& context = components_->context;
  auto remove_matches = [&context, truck, name, sha256,
                         callback = std::move(callback)](Expected<Versions> versions) {
    if (!versions) {
      callback(make_unexpected(versions.error()));
      return;
    }
    std::erase_if(*versions,
                  [&](const CatalogEntry& entry) { return entry.identity.sha256 != sha256; });
    if (versions->empty()) {
      callback(make_error(ErrorCause::kNotFound, "truck {:?} has no upload {:?} with sha256={}",
                          truck, name, to_hex(sha256)));
      return;
    }
    end_generations(context, std::move(*versions), callback);
  };
  context.post_event([&context, truck = std::move(truck), name = std::move(name),
                      remove_matches = std::move(remove_matches)] {
    list_versions(context, truck, name, remove_matches);
  });
}

storage::StorageStatistics Node::get_statistics() const {
  return components_->context.store.get_statistics();
}

void Node::replicate_state(storage::UploadIdentity identity, storage::UploadState state,
                           Callback<> callback) {
  Context& context = components_->context;
  context.post_event([&context, identity = std::move(identity), state = std::move(state),
                      callback = std::move(callback)] {
    settle_upload(context, identity, state, [callback](const Expected<Quorum>& quorum) {
      callback(quorum.map([](const Quorum&) {}));
    });
  });
}

Duration Node::get_export_delay(const storage::UploadIdentity& identity) const {
  const Context& context = components_->context;
  const std::optional<std::size_t> rank =
      context.placement ? context.placement->get_replicas(identity.truck).find_rank(context.self)
                        : std::nullopt;
  return context.config.export_delay * static_cast<int>(rank.value_or(kReplicaCount));
}

std::shared_ptr<const Placement> Node::get_placement() const {
  return components_->context.placement;
}

std::uint64_t Node::get_finished_epoch() const { return components_->audit.get_finished_epoch(); }

NodeStatus Node::get_status() const {
  const Components& components = *components_;
  return {.map_version = components.context.get_map_version(),
          .partition_count = components.currency.get_own_partitions().size(),
          .stale_partition_count = components.currency.count_stale_partitions(),
          .pending_repair_count = components.repairs.get_pending_count(),
          .operation_count = components.context.get_operation_count(),
          .buffered_bytes = components.copies.get_buffered_bytes(),
          .is_auditing = components.audit.is_running(),
          .rebuild_cause = find_rebuild_error(components.context).value_or(Error()).message,
          .counters = components.context.counters};
}

}  // namespace haul::cluster
