#include "server/cluster/node_components.h"

#include "server/cluster/rebuild_notices.h"

namespace haul::cluster {
namespace {

constexpr Duration kPeriodicInterval = 250ms;
constexpr Duration kExpiryInterval = 1s;
constexpr Duration kMapMessageInterval = 50ms;

std::set<std::pair<std::string, std::string>> list_members(const ClusterMap& map) {
  std::set<std::pair<std::string, std::string>> members;
  for (const ServerEntry& server : map.servers) {
    if (server.is_member()) members.emplace(server.name, server.zone);
  }
  return members;
}

Expected<> check_succession(const ClusterMap& known, const ClusterMap& next) {
  if (next.version == known.version) {
    return make_error(ErrorCause::kInvalidArgument,
                      "the cluster map differs from the stored one, but both have version={}",
                      known.version);
  }
  if (next.partition_count != known.partition_count) {
    return make_error(ErrorCause::kInvalidArgument,
                      "partition_count={} differs from the stored value {}", next.partition_count,
                      known.partition_count);
  }
  if (next.epoch < known.epoch ||
      (next.epoch == known.epoch && list_members(next) != list_members(known))) {
    return make_error(ErrorCause::kInvalidArgument,
                      "cluster map version={} changes the servers or zones of version={} without a "
                      "handoff; membership changes need etcd",
                      next.version, known.version);
  }
  return {};
}

}  // namespace

Node::Components::Components(NodeConfig config, storage::Store& store, RandomSource& random,
                             TimePoint now, PeerSink sink)
    : context(std::move(config), store, random, now,
              [this](ServerId recipient, PeerMessage message) {
                if (recipient == context.self) {
                  post_message(recipient, std::move(message));
                } else {
                  unsent_messages_.emplace_back(recipient, std::move(message));
                }
              }),
      peer_sink_(std::move(sink)) {}

Expected<> Node::Components::load_metadata() {
  HAUL_TRY(metadata.load_metadata());
  context.store.add_observer([this](const storage::UploadRecord& record) {
    context.post_event([this, record] {
      copies.handle_record(record);
      repairs.handle_record(record);
    });
  });
  if (metadata.get_map()) adopt_map(*metadata.get_map());
  return {};
}

Expected<> Node::Components::offer_map(const ClusterMap& map) {
  HAUL_TRY(validate_map(map));
  if (context.placement) {
    const ClusterMap& known = context.placement->get_map();
    if (map.version < known.version || map == known) return {};
    HAUL_TRY(check_succession(known, map));
  }
  adopt_map(map);
  metadata.set_map(map);
  return {};
}

void Node::Components::adopt_map(const ClusterMap& map) {
  context.placement = std::make_shared<const Placement>(map);
  const std::vector<ServerId> restarted_peers = currency.adopt_placement(context.placement);
  for (const ServerId peer : restarted_peers) metadata.set_cursor(peer, {});
  if (!restarted_peers.empty()) copies.forget_unacknowledged_sizes();
  audit.handle_map_change();
  context.restart_operations();
  catch_up.start_needed_merges();
}

void Node::Components::post_message(ServerId sender, PeerMessage message) {
  context.post_event(
      [this, sender, message = std::move(message)]() mutable { handle_message(sender, message); });
}

void Node::Components::handle_message(ServerId sender, PeerMessage& message) {
  context.silent_peers.erase(sender);
  context.peer_message_times[sender] = context.now;
  note_rebuild_state(context, sender, message);
  if (handle_control_message(sender, message)) return;
  if (message.map_version != context.get_map_version() || !context.placement) {
    reconcile_maps(sender, message.map_version);
    return;
  }
  if (message.map_fingerprint != context.placement->get_fingerprint()) {
    ++context.counters.map_conflict_count;
    return;
  }
  const OperationId id = message.operation_id;
  if (auto* upload = std::get_if<UploadRequest>(&message.body)) {
    replica.handle_request(sender, id, std::move(*upload));
  } else if (const auto* list = std::get_if<ListRequest>(&message.body)) {
    replica.handle_request(sender, id, *list);
  } else if (const auto* read = std::get_if<ReadRequest>(&message.body)) {
    replica.handle_request(sender, id, *read);
  } else if (const auto* changes = std::get_if<ChangesRequest>(&message.body)) {
    change_feed.handle_request(sender, message.incarnation, id, *changes);
  } else {
    if (const auto* reply = std::get_if<UploadReply>(&message.body)) {
      entry.acknowledge_bytes(sender, reply->position);
    }
    if (Operation* operation = context.find_operation(id)) operation->handle_reply(sender, message);
  }
}

// Returns false for a message that is valid only under its own map.
bool Node::Components::handle_control_message(ServerId sender, const PeerMessage& message) {
  if (const auto* probe_reply = std::get_if<ProbeReply>(&message.body)) {
    incarnations.handle_probe_reply(sender, message.incarnation, *probe_reply);
    return true;
  }
  if (const auto* probe = std::get_if<ProbeRequest>(&message.body)) {
    context.send_message(sender, 0, ProbeReply{probe->nonce});
  } else if (const auto* map_reply = std::get_if<MapReply>(&message.body)) {
    if (!offer_map(map_reply->map)) ++context.counters.map_conflict_count;
  } else if (std::holds_alternative<MapRequest>(message.body)) {
    reconcile_maps(sender, message.map_version);
  }
  incarnations.observe_message(sender, message.incarnation);
  return std::holds_alternative<ProbeRequest>(message.body) ||
         std::holds_alternative<MapReply>(message.body) ||
         std::holds_alternative<MapRequest>(message.body);
}

void Node::Components::reconcile_maps(ServerId peer, std::uint64_t peer_map_version) {
  if (peer == context.self || peer_map_version == context.get_map_version()) return;
  TimePoint& next_time = next_map_message_times_[peer];
  if (context.now < next_time) return;
  next_time = context.now + kMapMessageInterval;
  if (peer_map_version < context.get_map_version()) {
    context.send_message(peer, 0, MapReply{context.placement->get_map()});
  } else {
    context.send_message(peer, 0, MapRequest{});
  }
}

void Node::Components::send_messages() {
  context.counters.sent_message_count += unsent_messages_.size();
  for (auto& [recipient, message] : std::exchange(unsent_messages_, {})) {
    peer_sink_(recipient, std::move(message));
  }
}

void Node::Components::run_periodic_work() {
  next_periodic_time = context.now + kPeriodicInterval;
  metadata.write_changes();
  catch_up.run_anti_entropy();
  audit.advance_scan();
  send_rebuild_probes(context);
  if (context.now >= next_expiry_time_) {
    next_expiry_time_ = context.now + kExpiryInterval;
    copies.expire_copies();
  }
}

}  // namespace haul::cluster
