#include "server/cluster/node_components.h"

#include <fmt/ranges.h>

#include "server/cluster/core/wall_clocks.h"
#include "server/cluster/quorum/deletion_forwarding.h"

namespace haul::cluster {
namespace {

constexpr Duration kPeriodicInterval = 250ms;
// A longer time between two calls of process() is a pause, during which writes bypass the server.
constexpr Duration kPauseThreshold = 3 * kPeriodicInterval;

bool needs_same_map(const MessageBody& body) {
  return !std::holds_alternative<MapNotice>(body) && !std::holds_alternative<QueryRequest>(body) &&
         !std::holds_alternative<QueryReply>(body);
}

}  // namespace

Expected<> Node::Components::load_metadata() {
  HAUL_TRY(metadata.load_metadata());
  HAUL_TRY(archive_replica.load_register());
  context.store.add_observer([this](const storage::UploadRecord& record) {
    context.post_event([this, record] {
      copies.handle_record(record);
      recent_changes.add_change(record, merger.handle_record(record));
      writers.handle_record(record);
      repairs.handle_record(record);
      staging_timeout.handle_record(record);
      audit.handle_record(record);
      takeover.handle_record(record);
      retention.handle_record(record);
    });
  });
  context.store.set_check_observer([this](const VersionKey& key, std::uint64_t checked_size) {
    context.post_event([=, this] { writers.report_check_progress(key, checked_size); });
  });
  context.condition.cluster_id = metadata.get_cluster_id();
  manifest_cursors.load_cursors();
  voter.load_grants();
  if (context.config.is_single) {
    adopt_map(make_single_server_map(context.config.name));
  } else if (const std::optional<ClusterMap>& map = metadata.get_map()) {
    catch_up_state.set_unfilled_partitions(metadata.get_unfilled_partitions());
    adopt_map(*map);
    if (const std::optional<ResumableState>& state = metadata.get_previous_state()) {
      catch_up_state.set_resumable_state(*state);
      if (state->is_recovered_voter) voter.permit_resumption();
    }
  }
  return {};
}

Expected<> Node::Components::update_map(const ClusterMap& map) {
  HAUL_CHECK(!context.config.is_single);
  const std::optional<Error> mismatch = identity.find_mismatch(map);
  context.recovery.set_cluster_mismatch(mismatch);
  if (mismatch) return make_unexpected(*mismatch);
  HAUL_TRY(offer_map(map));
  // An older map shows that its source has lost changes, or that this disk is another cluster's.
  if (map.version == context.get_map_version()) {
    has_read_latest_map_ = true;
    if (map.cluster_id && !metadata.get_cluster_id()) metadata.set_cluster_id(*map.cluster_id);
  }
  update_condition();
  return {};
}

Expected<> Node::Components::offer_map(ClusterMap map) {
  HAUL_TRY(validate_map(map));
  map.cluster_id.reset();
  if (context.placement) {
    const ClusterMap& known = context.placement->get_map();
    if (map.version < known.version || map == known) return {};
    HAUL_TRY(check_succession(known, map));
  }
  adopt_map(map);
  metadata.set_unfilled_partitions(catch_up_state.get_unfilled_partitions());
  update_resumable_state();
  metadata.set_map(map);
  return {};
}

void Node::Components::adopt_map(const ClusterMap& map) {
  context.placement = std::make_shared<const Placement>(map);
  context.condition.map_version = map.version;
  context.condition.map_fingerprint = context.placement->get_fingerprint();
  context.condition.is_map_durable = context.condition.has_handed_over_records = false;
  for (const ServerId peer : catch_up_state.adopt_placement(context.placement)) {
    metadata.set_cursor(peer, {}, 0);
  }
  copies.forget_stale_partitions();
  merger.forget_records();
  recent_changes.forget_changes();
  audit.handle_map_change();
  health.publish_routes();
  restart_exchanges();
  catch_up.handle_map_change();
  voter.handle_map_change();
}

void Node::Components::update_resumable_state() {
  const bool is_resumable =
      context.recovery.is_checked() && !metadata.is_uninitialized() && !context.config.is_single;
  const std::tuple inputs(context.get_map_version(), catch_up_state.get_stale_partition_count(),
                          is_resumable, voter.is_recovered());
  if (std::exchange(resumable_state_inputs_, inputs) == inputs) return;
  std::optional<ResumableState> state;
  if (is_resumable) {
    state = {.incarnation = context.incarnation, .is_recovered_voter = voter.is_recovered()};
    catch_up_state.describe_resumable_state(*state);
  }
  metadata.set_resumable_state(std::move(state));
}

void Node::Components::restart_exchanges() {
  if (!context.placement) return;
  for (const ServerEntry& server : context.placement->get_map().servers) {
    if (server.name != context.config.name) context.links.use_link(compute_server_id(server.name));
  }
  for (const ServerId peer : context.links.list_peers()) {
    writers.end_subscriptions(peer);
    context.links.use_link(peer).discard_unsent_messages();
    context.links.use_link(peer).request_resend(context.now);
  }
  writers.end_subscriptions(context.self);
  context.local_messages.clear();
  context.visit_operations(&Operation::send_requests);
}

void Node::Components::update_condition() {
  ServerCondition& condition = context.condition;
  const auto get_flags = [&] {
    return std::tuple(condition.is_caught_up, condition.is_rebuilding, condition.is_congested,
                      condition.is_map_durable, condition.is_in_check_period,
                      condition.has_handed_over_records);
  };
  const auto previous_flags = get_flags();
  if (condition.cluster_id != metadata.get_cluster_id()) {
    condition.cluster_id = metadata.get_cluster_id();
    condition.manifest_announcement = {};
    manifest_cursors.load_cursors();
    if (!context.config.is_single) restart_exchanges();
  }
  catch_up_state.set_history_sources(!metadata.is_uninitialized(), metadata.is_founding(),
                                     context.has_cluster_archive());
  if (has_read_latest_map_ && !metadata.is_uninitialized()) catch_up_state.confirm_map();
  condition.is_map_durable |= context.placement && metadata.is_durable();
  condition.is_recovered_voter = voter.is_recovered();
  if (condition.is_map_durable) catch_up_state.note_map_holder(context.self, voter.is_recovered());
  if (!catch_up_state.are_uninitialized_replicas_permitted() && may_trust_map()) {
    catch_up_state.permit_uninitialized_replicas();
  }
  condition.is_rebuild_local = !context.recovery.is_rebuild_requested();
  condition.is_caught_up = catch_up_state.is_caught_up();
  condition.is_rebuilding = context.recovery.is_rebuild_requested() || restoration.is_needed();
  condition.has_handed_over_records = audit.has_handed_over_records();
  condition.has_lost_data = restoration.has_lost_data();
  condition.is_congested = writers.get_buffered_bytes() * (condition.is_congested ? 3 : 2) >
                           context.config.max_replica_buffered_bytes;
  restoration.update_pending_check();
  condition.is_in_check_period = context.recovery.is_in_check_period(context.now);
  update_resumable_state();
  if (get_flags() == previous_flags) return;
  for (const ServerId peer : context.links.list_peers()) {
    context.links.use_link(peer).send_ping(context.now);
  }
}

// An uninitialized disk has no earlier map with which to compare. If members were appended to a
// static one, the partitions of the new servers belong to members that refuse it.
bool Node::Components::may_trust_map() const {
  if (context.config.is_single || !metadata.is_uninitialized()) return true;
  if (!context.placement || !catch_up_state.has_majority()) return false;
  return std::ranges::all_of(context.placement->get_map().servers, [&](const ServerEntry& server) {
    const ServerId id = compute_server_id(server.name);
    if (!server.is_member() || context.shares_map(id)) return true;
    const PeerLink* link = context.links.find_link(id);
    if (link != nullptr && link->get_condition().map_version != 0 &&
        context.condition.shares_cluster(link->get_condition())) {
      return false;
    }
    return health.is_down(id);
  });
}

// Once a second, and after a step of this server's clock or a peer's first frame.
void Node::Components::update_clocks() {
  const std::int64_t unix_seconds = context.store.get_unix_seconds();
  if (!std::exchange(has_new_clock_, false) && unix_seconds == context.condition.unix_seconds)
    return;
  context.condition.unix_seconds = unix_seconds;
  context.condition.clock_lead_seconds = estimate_clock_lead_seconds(context);
  const std::int64_t save_seconds = estimate_save_unix_seconds(context);
  context.store.limit_append_unix_seconds(save_seconds,
                                          save_seconds < unix_seconds ? save_seconds : INT64_MAX);
}

void Node::Components::process_inputs(TimePoint now) {
  const Duration idle_duration = now - std::exchange(context.now, now);
  if (idle_duration > kPauseThreshold) catch_up.note_missed_writes();
  age_merger.note_pause(idle_duration);
  resends_.handle_timeout(now);
  for (auto& [sender, frame] : std::exchange(received_frames, {})) handle_frame(sender, frame);
  update_clocks();
  update_condition();
  for (ingest::IngestRequest& request : std::exchange(received_requests, {})) {
    entry.handle_request(std::move(request));
  }
  if (now >= next_periodic_time_) run_periodic_work();
  do {
    for (PeerMessage& message : std::exchange(context.local_messages, {})) {
      handle_message(context.self, message);
    }
    context.run_events();
    identity.advance_search();
    if (identity.get_durable_id()) restoration.advance_restoration();
    update_condition();
    context.run_timers();
    repairs.start_due_repairs();
    reads.start_waiting_reads();
    entry.send_changes();
    writers.send_statuses();
  } while (!context.local_messages.empty());
  context.links.send_frames(now, context.condition);
}

TimePoint Node::Components::get_next_deadline() const {
  if (!received_frames.empty() || !received_requests.empty()) return context.now;
  return std::min({context.get_next_deadline(), next_periodic_time_, repairs.get_next_deadline(),
                   resends_.get_next_deadline()});
}

void Node::Components::handle_frame(ServerId sender, PeerFrame& frame) {
  if (context.condition.cluster_id && frame.condition.cluster_id &&
      !context.condition.shares_cluster(frame.condition)) {
    ++context.counters.foreign_frame_count;
    return;
  }
  PeerLink& link = context.links.use_link(sender);
  const auto previous_incarnation = link.get_incarnation();
  const PeerLink::Reception reception = link.receive_frame(context.now, frame);
  if (link.get_incarnation() != previous_incarnation) copies.handle_peer_restart(sender);
  if (reception.has_lost_requests) {
    has_new_clock_ = true;
    writers.end_subscriptions(sender);
    catch_up.note_missed_writes();
  }
  if (reception.needs_resend) notified_map_versions_.erase(sender);
  if (reception.is_authentic) handle_condition(sender, link.get_condition());
  if (reception.is_authentic && frame.recipient_predecessor != 0 && context.shares_map(sender)) {
    handle_predecessor(sender, frame);
  }
  if (reception.needs_resend) resends_.handle_loss(context.now, sender);
  if (!reception.is_deliverable || !context.condition.shares_cluster(frame.condition)) return;
  for (PeerMessage& message : frame.messages) {
    if (!needs_same_map(message.body) || context.condition.shares_map(frame.condition)) {
      handle_message(sender, message);
    }
  }
}

void Node::Components::handle_predecessor(ServerId sender, const PeerFrame& frame) {
  if (frame.condition.is_recovered_voter) context.recovery.note_running_voter(sender);
  if (!catch_up_state.note_predecessor(sender, frame.recipient_predecessor)) return;
  context.recovery.mark_checked();
  voter.resume_predecessor();
}

void Node::Components::resend_requests(ServerId peer) {
  ++context.counters.link_reset_count;
  context.visit_operations([&](Operation& operation) { operation.resend_request(peer); });
}

void Node::Components::handle_condition(ServerId sender, const ServerCondition& condition) {
  context.recovery.set_peer_rebuilding(sender, condition.is_rebuilding);
  health.note_contact();
  if (context.condition.shares_cluster(condition)) {
    archive_replica.merge_register(condition.archive.archive_register);
    if (condition.archive.has_target != context.has_cluster_archive())
      archive_replica.compare_targets();
    context.condition.has_seen_retention_rules |= condition.has_seen_retention_rules;
  }
  if (context.condition.shares_map(condition)) {
    archive_replica.advance_register();
    if (condition.is_map_durable)
      catch_up_state.note_map_holder(sender, condition.is_recovered_voter);
    if (condition.is_caught_up) catch_up_state.note_witness(sender);
  } else if (condition.map_version == context.get_map_version()) {
    context.counters.map_conflict_count +=
        condition.map_fingerprint != context.condition.map_fingerprint ? 1 : 0;
  } else if (const std::uint64_t version = context.get_map_version();
             context.condition.shares_cluster(condition) && condition.map_version < version &&
             std::exchange(notified_map_versions_[sender], version) != version) {
    context.send_message(sender, 0, MapNotice{context.placement->get_map()});
  }
}

void Node::Components::handle_message(ServerId sender, PeerMessage& message) {
  const OperationId id = message.operation_id;
  MessageBody& body = message.body;
  if (auto* write = std::get_if<WriteRequest>(&body)) {
    writers.handle_request(sender, id, std::move(*write));
  } else if (auto* sync = std::get_if<SyncRequest>(&body)) {
    replica.handle_request(context.identify_requester(sender, id), std::move(*sync));
  } else if (const auto* list = std::get_if<ListRequest>(&body)) {
    replica.handle_request(context.identify_requester(sender, id), *list,
                           metadata.resolve_cursor(list->cursor));
  } else if (const auto* read = std::get_if<ReadRequest>(&body)) {
    reads.handle_request(context.identify_requester(sender, id), *read);
  } else if (auto* deletion = std::get_if<DeleteRequest>(&body)) {
    handle_delete_request(context, context.identify_requester(sender, id), std::move(*deletion));
  } else if (const auto* grant = std::get_if<GrantRequest>(&body)) {
    grants.handle_request(context.identify_requester(sender, id), *grant);
  } else if (const auto* vote = std::get_if<VoteRequest>(&body)) {
    voter.handle_request(context.identify_requester(sender, id), *vote);
  } else if (const auto* epochs = std::get_if<EpochsRequest>(&body)) {
    voter.handle_request(context.identify_requester(sender, id), *epochs);
  } else if (const auto* epoch_notice = std::get_if<EpochNotice>(&body)) {
    catch_up_state.note_new_epoch(epoch_notice->grant);
  } else if (const auto* changes = std::get_if<ChangesRequest>(&body)) {
    change_feed.handle_request(context.identify_requester(sender, id), *changes);
  } else if (const auto* query = std::get_if<QueryRequest>(&body)) {
    answer_query(context.identify_requester(sender, id), *query);
  } else if (const auto* notice = std::get_if<MapNotice>(&body)) {
    if (!offer_map(notice->map)) ++context.counters.map_conflict_count;
  } else if (Operation* operation = context.find_operation(id)) {
    operation->handle_reply(sender, body);
  }
}

void Node::Components::answer_query(const Requester& requester, const QueryRequest& request) {
  if (!query_handler) return;
  query_handler(request.payload.view, context.defer_callback([this, requester](Buffer answer) {
    context.send_reply(requester, QueryReply{SharedBytes::take(std::move(answer))});
  }));
}

void Node::Components::run_periodic_work() {
  next_periodic_time_ = context.now + kPeriodicInterval;
  metadata.set_unfilled_partitions(catch_up_state.get_unfilled_partitions());
  metadata.write_changes();
  archive_replica.advance_register();
  archive_replica.compare_targets();
  archive_replica.retry_write();
  catch_up.start_due_merges();
  age_merger.request_due_page();
  audit.advance_scan();
  takeover.start_due_removals();
  retention.start_due_work();
  copies.start_size_checks();
  staging_timeout.start_due_checks();
  replica.report_repair_progress();
  health.check_health();
  update_load();
  manifest_cursors.adopt_announcements();
  for (const ServerId peer : std::set(context.recovery.get_rebuilding_peers())) {
    if (health.is_down(peer) && context.links.find_link(peer)->get_condition().is_rebuild_local) {
      context.recovery.set_peer_rebuilding(peer, false);
    }
  }
  // An entry server that has died leaves its subscriptions behind.
  for (const ServerId peer : context.links.list_peers()) {
    if (writers.has_subscription(peer) && health.is_down(peer)) {
      writers.end_subscriptions(peer);
      context.links.use_link(peer).request_resend(context.now);
    }
  }
}

// The whole cluster's sessions count, since a server that has just returned has none of its own.
void Node::Components::update_load() {
  double session_count = context.condition.health.busy_session_count;
  double server_count = 1;
  for (const ServerId peer : context.links.list_peers()) {
    if (!context.shares_map(peer) || health.is_down(peer)) continue;
    session_count += context.links.find_link(peer)->get_condition().health.busy_session_count;
    ++server_count;
  }
  context.backlog.add_sample(context.now, session_count / server_count);
  const storage::StorageStatistics statistics = context.store.get_statistics();
  context.links.set_load(statistics.active_upload_count, context.backlog.has_backlog());
  // Until half of the space that the store can use is taken or reserved.
  is_export_yielding =
      context.backlog.has_backlog() &&
      statistics.free_bytes >= statistics.stored_bytes + 2 * statistics.reserved_bytes;
}

bool Node::Components::may_lack_copies(TimePoint now) const {
  return audit.is_running() || now - context.now > kPauseThreshold ||
         !catch_up.has_merged_recently(now);
}

std::string Node::Components::find_unready_cause() const {
  if (const std::optional<Error>& mismatch = context.recovery.get_cluster_mismatch()) {
    return mismatch->message;
  }
  if (!context.placement) return "the cluster map is not known yet";
  if (!metadata.get_cluster_id() && (!context.config.is_single || restoration.is_needed())) {
    return identity.describe_search();
  }
  if (!catch_up_state.has_fence() && catch_up_state.has_stale_gained_partition()) {
    return "catching up: too few members have stored the map of the handoff; start the missing "
           "ones, or declare them lost";
  }
  if (!catch_up_state.is_start_confirmed() && context.counters.map_conflict_count == 0 &&
      context.counters.foreign_frame_count == 0 && !metadata.is_uninitialized()) {
    return "catching up: too few members have confirmed the map; start the missing ones, or "
           "declare them lost";
  }
  if (!catch_up_state.is_caught_up()) {
    return fmt::format(
        "catching up: {} of {} partitions need an answer from another replica{}{}{}",
        catch_up_state.get_stale_partition_count(), catch_up_state.get_own_partitions().size(),
        catch_up_state.are_uninitialized_replicas_permitted()
            ? ""
            : "; an empty disk needs most members, and none with another map",
        context.counters.map_conflict_count > 0 ? "; a peer has a conflicting map" : "",
        context.counters.foreign_frame_count > 0
            ? "; a peer has another cluster_id than this data directory"
            : "");
  }
  if (const std::optional<Error> error = context.find_suspension()) {
    return error->message +
           (restoration.get_failure().empty() ? "" : ": " + restoration.get_failure());
  }
  if (catch_up_state.has_partition_awaiting_records()) {
    return fmt::format(
        "catching up: the replicas of some trucks have lost their history, and wait for the "
        "records on the disks of {}; start those servers, or remove them as lost",
        fmt::join(restoration.list_awaited_servers(), ", "));
  }
  if (context.condition.is_in_check_period) return "reading the export target's latest manifests";
  if (context.placement->is_voter(context.self) && !voter.is_recovered()) {
    return "catching up: too few voters have sent the epochs that they granted";
  }
  return health.describe_failure();
}

}  // namespace haul::cluster
