#include "server/cluster/core/context.h"

#include <spdlog/spdlog.h>

namespace haul::cluster {
namespace {

constexpr Duration kSilenceThreshold = 400ms;
constexpr Duration kLostCopySilence = 2s;  // Longer than that of a saturated link.

}  // namespace

void Operation::start_timer(Duration delay) {
  stop_timer();
  deadline_ = context_.now + delay;
  context_.timers_.emplace(deadline_, id_);
}

void Operation::advance_timer(Duration delay) {
  if (context_.now + delay < deadline_) start_timer(delay);
}

void Operation::stop_timer() {
  if (deadline_ != kNever) context_.timers_.erase({std::exchange(deadline_, kNever), id_});
}

void Operation::finish() {
  stop_timer();
  auto entry = context_.operations_.extract(id_);
  HAUL_CHECK(!entry.empty());
  context_.finished_operations_.push_back(std::move(entry.mapped()));
}

Context::Context(NodeConfig node_config, storage::Store& local_store, RandomSource& random_source,
                 TimePoint start_time, PeerSink peer_sink)
    : config(std::move(node_config)),
      self(compute_server_id(config.name)),
      incarnation(random_source.draw_u64() | 1),
      store(local_store),
      random(random_source),
      now(start_time),
      links(incarnation, random, std::move(peer_sink)) {}

void Context::send_message(ServerId recipient, OperationId operation_id, MessageBody body,
                           Channel channel, std::size_t chunk_bytes) {
  if (recipient == self) {
    local_messages.push_back({operation_id, std::move(body)});
    return;
  }
  ++counters.sent_message_count;
  links.use_link(recipient).send_message(now, channel, {operation_id, std::move(body)}, chunk_bytes,
                                         links.is_busy(now));
}

Requester Context::identify_requester(ServerId sender, OperationId operation_id) const {
  const PeerLink* link = links.find_link(sender);
  return {sender, link != nullptr ? link->get_incarnation() : incarnation, operation_id,
          get_map_version()};
}

void Context::send_reply(const Requester& requester, MessageBody body, Channel channel) {
  if (requester.map_version == get_map_version() &&
      requester.incarnation == identify_requester(requester.server, 0).incarnation) {
    send_message(requester.server, requester.operation_id, std::move(body), channel);
  }
}

bool Context::has_send_window(ServerId server, Channel channel) const {
  // A congested disk still has memory for small and urgent files.
  const bool is_bulk = channel == Channel::kBulk;
  if (server == self) return !is_bulk || !condition.is_congested;
  const PeerLink* link = links.find_link(server);
  return link != nullptr && link->get_incarnation() != 0 &&
         !(is_bulk && link->get_condition().is_congested) &&
         link->get_unacknowledged_bytes(channel) <
             config.max_peer_unacknowledged_bytes / (is_bulk ? 1 : 8);
}

bool Context::is_silent(ServerId server) const {
  const PeerLink* link = links.find_link(server);
  return link != nullptr && link->get_silence(now) >= kSilenceThreshold;
}

bool Context::should_defer_third_copy(const std::string& truck) const {
  const ReplicaSet& replicas = placement->get_replicas(truck);
  bool has_waiting_trucks = backlog.has_backlog();
  for (const ServerId server : replicas.servers) {
    const PeerLink* link = links.find_link(server);
    if (!shares_map(server) || (link != nullptr && link->get_silence(now) >= kLostCopySilence))
      return false;
    const ServerHealth& health = (server == self ? condition : link->get_condition()).health;
    has_waiting_trucks |= health.backlog_session_count > 0 && health.is_saturated();
  }
  return has_waiting_trucks && !replicas.is_moving();
}

bool Context::shares_map(ServerId server) const {
  const PeerLink* link = links.find_link(server);
  return server == self || (link != nullptr && condition.shares_map(link->get_condition()));
}

Incarnation Context::get_incarnation(ServerId server) const {
  if (server == self) return incarnation;
  const PeerLink* link = links.find_link(server);
  return link == nullptr ? 0 : link->get_checked_incarnation();
}

std::vector<KnownIncarnation> Context::list_incarnations() const {
  std::vector<KnownIncarnation> known{{self, incarnation}};
  for (const ServerId peer : links.list_peers()) known.push_back({peer, get_incarnation(peer)});
  std::ranges::sort(known, {}, &KnownIncarnation::server);
  return known;
}

std::string Context::get_server_name(ServerId server) const {
  const ServerEntry* entry = placement ? placement->find_server(server) : nullptr;
  return entry != nullptr ? entry->name : fmt::format("{:016x}", server);
}

void Context::run_events() {
  while (!events_.empty()) {
    for (Event& event : std::exchange(events_, {})) event();
  }
}

void Context::run_timers() {
  while (!timers_.empty() && timers_.begin()->first <= now) {
    Operation& operation = *operations_.at(timers_.begin()->second);
    operation.stop_timer();
    operation.handle_timeout();
  }
  finished_operations_.clear();
}

void Context::discard_work() {
  events_.clear();
  operations_.clear();
  finished_operations_.clear();
}

TimePoint Context::get_next_deadline() const {
  if (!events_.empty() || !local_messages.empty()) return now;
  return std::min(links.get_next_deadline(), timers_.empty() ? kNever : timers_.begin()->first);
}

OperationId Context::start_operation(std::unique_ptr<Operation> operation) {
  Operation& started = *operation;
  const OperationId id = started.id_ = ++last_operation_id_;
  operations_.emplace(id, std::move(operation));
  if (placement) {
    started.send_requests();
  } else {
    started.start_timer(config.operation_timeout);
  }
  return id;
}

void Context::visit_operations(const std::function<void(Operation&)>& visitor) const {
  std::vector<OperationId> ids;
  ids.reserve(operations_.size());
  for (const auto& entry : operations_) ids.push_back(entry.first);
  std::ranges::sort(ids);
  for (const OperationId id : ids) {
    if (Operation* operation = find_operation(id)) visitor(*operation);
  }
}

void Context::record_lost_commit(const upload::VersionKey& key, std::uint64_t reported_offset,
                                 std::uint64_t resume_offset) {
  constexpr std::size_t kMaxLossHashCount = 100'000;
  if (counted_loss_hashes_.size() == kMaxLossHashCount) counted_loss_hashes_.clear();
  const std::size_t hash = absl::HashOf(key.truck, key.name, key.upload_id, reported_offset);
  if (counted_loss_hashes_.insert(hash).second) ++counters.lost_upload_count;
  if (now < next_loss_log_time) return;
  next_loss_log_time = now + 1s;
  spdlog::error("{} resumes at offset {}, although its truck was told that {} bytes are committed",
                storage::describe_upload(key), resume_offset, reported_offset);
}

Error Context::make_unavailable_error(std::string_view cause) {
  ++counters.unavailable_count;
  const std::string disk_failure = store.get_statistics().disk_failure;
  if (!disk_failure.empty()) cause = disk_failure;
  return {ErrorCause::kUnavailable,
          fmt::format("unavailable on server {}: {}", config.name,
                      placement ? cause : "it has not received the cluster map")};
}

bool Context::has_lost_data(ServerId server) const {
  if (server == self) return condition.has_lost_data;
  const PeerLink* link = links.find_link(server);
  return link != nullptr && link->get_condition().has_lost_data;
}

std::optional<Error> Context::find_data_loss(const std::optional<std::string>& truck) const {
  if (condition.has_lost_data) return Error{ErrorCause::kUnavailable, config.loss_message};
  for (const ServerId peer : links.list_peers()) {
    const ServerEntry* server = placement->find_server(peer);
    if (server == nullptr || !server->is_member() || !has_lost_data(peer) ||
        (truck && !placement->get_replicas(*truck).contains(peer))) {
      continue;
    }
    return Error{ErrorCause::kUnavailable,
                 fmt::format("the data directory of server {} was deleted or replaced, so earlier "
                             "files are unknown; see its status",
                             server->name)};
  }
  return std::nullopt;
}

Expected<> Context::check_export_target() const {
  if (!lacks_export_target) return {};
  return make_error(
      ErrorCause::kUnavailable,
      "server {} has no export target, but another member has one or does not answer; "
      "give all servers the same [export] table",
      config.name);
}

const char* Context::describe_pending_check() const {
  return has_cluster_archive() && !recovery.is_checked()
             ? "has not read the export target since its start"
             : "has not received the earlier records of its trucks";
}

std::optional<Error> Context::find_suspension() const {
  if (const std::optional<Error>& mismatch = recovery.get_cluster_mismatch()) {
    return Error{ErrorCause::kUnavailable, mismatch->message};
  }
  const auto describe_rebuild = [](const std::string& name) {
    return Error{ErrorCause::kUnavailable,
                 fmt::format("server {} is rebuilding the index from the export target", name)};
  };
  if (condition.is_rebuilding) return describe_rebuild(config.name);
  for (const ServerId peer : recovery.get_rebuilding_peers()) {
    const ServerEntry* server = placement ? placement->find_server(peer) : nullptr;
    if (server != nullptr && server->is_member()) return describe_rebuild(server->name);
  }
  return std::nullopt;
}

}  // namespace haul::cluster
