#include "server/cluster/quorum/list_operation.h"

#include <absl/container/flat_hash_map.h>

#include <tuple>

#include "server/cluster/quorum/map_confirmation.h"
#include "server/cluster/quorum/page_builder.h"

namespace haul::cluster {
namespace {

// Between the questions to a server whose answer did not suffice.
constexpr Duration kListPollInterval = 250ms;
constexpr Duration kPeerCheckTimeout = 2s;
// ListScope::kEveryServer waits this long for a server that is not silent.
constexpr Duration kLastServerTimeout = 3s;

class ListOperation final : public Operation {
 public:
  ListOperation(Context& context, ListRequest request, GoalSelector select_goal,
                Callback<VersionPage> callback, ListScope scope)
      : Operation(context),
        scope_(scope),
        start_time_(context.now),
        request_(std::move(request)),
        select_goal_(std::move(select_goal)),
        callback_(std::move(callback)),
        expiry_time_(context.now + context.config.operation_timeout) {
    request_.limit = std::clamp<std::uint32_t>(request_.limit, 1, storage::kMaxPageSize);
  }

  void send_requests() override {
    const Placement& placement = *context_.placement;
    servers_.clear();
    if (request_.truck) {
      for (const ServerId server : placement.get_replicas(*request_.truck).servers)
        servers_[server];
    } else {
      for (const ServerEntry& server : placement.get_map().servers) {
        if (server.is_member()) servers_[compute_server_id(server.name)];
      }
    }
    // After a handoff, any server may have a copy that it will offer to the replicas.
    if (scope_ == ListScope::kEveryServer && placement.get_map().epoch > 1) {
      for (const ServerEntry& server : placement.get_map().servers) {
        if (server.state != ServerState::kLost) servers_[compute_server_id(server.name)];
      }
    }
    reply_counts_.clear();
    uncovered_count_ = request_.truck ? 1 : placement.get_map().partition_count;
    reply_counts_.reserve(uncovered_count_);
    for (const auto& entry : servers_) ask_server(entry.first);
    start_timer(kListPollInterval);
  }

  void resend_request(ServerId peer) override {
    const auto server = servers_.find(peer);
    if (server != servers_.end() && server->second.is_awaited) ask_server(peer);
  }

  void handle_reply(ServerId sender, MessageBody& body) override {
    auto* reply = std::get_if<ListReply>(&body);
    const auto server = servers_.find(sender);
    if (reply == nullptr || server == servers_.end()) return;
    if (const std::optional<Error> error = context_.find_suspension()) {
      finish();
      return callback_(make_unexpected(*error));
    }
    const std::size_t quorum_size =
        get_quorum_size(context_.placement->get_partitions().front().servers.size());
    for (const PartitionIndex partition : server->second.reply.current_partitions) {
      if (reply_counts_[partition]-- == quorum_size) ++uncovered_count_;
    }
    for (const PartitionIndex partition : reply->current_partitions) {
      if (++reply_counts_[partition] == quorum_size) --uncovered_count_;
    }
    server->second = {.has_answered = true, .reply = std::move(*reply)};
    if (has_enough_replies())
      is_map_proven() || has_all_replies() ? build_page() : advance_timer(kThirdReplicaTimeout);
  }

  void handle_timeout() override {
    if (context_.placement && has_enough_replies()) return build_page();
    if (context_.now < expiry_time_) {
      for (const auto& [id, server] : servers_) {
        if (!server.is_awaited && is_stale(id, server.reply)) ask_server(id);
      }
      return start_timer(kListPollInterval);
    }
    finish();
    const auto answer_count = std::ranges::count_if(
        servers_, [](const auto& entry) { return entry.second.has_answered; });
    callback_(make_unexpected(context_.make_unavailable_error(fmt::format(
        "fewer than two current replicas answer for {} partitions ({} of {} servers answered)",
        uncovered_count_, answer_count, servers_.size()))));
  }

 private:
  using KeyReference = std::reference_wrapper<const VersionKey>;

  struct Server {
    bool is_awaited = false;
    bool has_answered = false;
    ListReply reply;
    std::size_t copy_index = 0;  // build_quorum() has passed the earlier copies.
  };

  void ask_server(ServerId server) {
    // Each server holds about kReplicaCount / server count of a page.
    ListRequest request = request_;
    request.limit =
        std::min(request_.limit,
                 static_cast<std::uint32_t>(request_.limit * kReplicaCount / servers_.size() + 32));
    for (const catalog::ChangePosition& position :
         request_.changed_since.value_or(std::vector<catalog::ChangePosition>())) {
      if (position.server_id == server)
        request.cursor = {position.incarnation, position.change_sequence};
    }
    servers_[server].is_awaited = true;
    context_.send_message(server, get_id(), std::move(request));
  }

  // True if `reply` leaves out one of the server's partitions.
  [[nodiscard]] bool is_stale(ServerId server, const ListReply& reply) const {
    const auto is_own = [&](const ReplicaSet& replicas) { return replicas.contains(server); };
    const Placement& placement = *context_.placement;
    if (request_.truck) {
      return reply.current_partitions.empty() && is_own(placement.get_replicas(*request_.truck));
    }
    return std::ssize(reply.current_partitions) <
           std::ranges::count_if(placement.get_partitions(), is_own);
  }

  [[nodiscard]] bool has_enough_replies() const {
    if (uncovered_count_ > 0) return false;
    return (scope_ == ListScope::kQuorum && !request_.changed_since) ||
           context_.now - start_time_ >= kLastServerTimeout || has_all_replies();
  }

  [[nodiscard]] bool has_all_replies() const {
    return std::ranges::all_of(servers_, [&](const auto& entry) {
      return entry.second.has_answered || context_.is_silent(entry.first);
    });
  }

  [[nodiscard]] bool is_map_proven() const {
    return !needs_map_confirmation(context_) ||
           std::ranges::all_of(reply_counts_,
                               [](const auto& entry) { return entry.second == kReplicaCount; });
  }

  // A reply leaves out the partitions from which its server departs.
  [[nodiscard]] std::vector<std::string> list_missing_servers() const {
    const Placement& placement = *context_.placement;
    const std::span<const ReplicaSet> partitions =
        request_.truck ? std::span(&placement.get_replicas(*request_.truck), 1)
                       : std::span(placement.get_partitions());
    std::set<ServerId> departing_servers;
    for (const ReplicaSet& replicas : partitions) {
      departing_servers.insert(replicas.departing.begin(), replicas.departing.end());
    }
    const bool is_unverified = is_archive_unverified();
    std::vector<std::string> names;
    for (const auto& [id, server] : servers_) {
      if (!server.has_answered || is_stale(id, server.reply) || departing_servers.contains(id) ||
          context_.has_lost_data(id) || server.reply.is_archive_check_pending || is_unverified) {
        names.push_back(context_.get_server_name(id));
      }
    }
    return names;
  }

  // One server suffices, so that a new or misconfigured one stops no query.
  [[nodiscard]] bool is_archive_unverified() const {
    return std::ranges::all_of(servers_, [](const auto& entry) {
      return !entry.second.has_answered || entry.second.reply.is_archive_unverified;
    });
  }

  [[nodiscard]] std::optional<Error> find_history_error() const {
    if (is_archive_unverified()) {
      return Error{ErrorCause::kUnavailable,
                   "the export target has not confirmed the cluster id, so exported files may be "
                   "unknown; see the servers' status"};
    }
    for (const auto& [id, server] : servers_) {
      if (!server.reply.is_archive_check_pending) continue;
      return Error{ErrorCause::kUnavailable,
                   fmt::format("server {} {}, so saved files may be unknown; see its status",
                               context_.get_server_name(id), context_.describe_pending_check())};
    }
    return context_.find_data_loss(request_.truck);
  }

  void collect_current_attempts(VersionPage& page) const {
    const auto is_pending = [](const auto& entry) {
      return entry.second.reply.is_archive_check_pending;
    };
    if (std::ranges::none_of(servers_, is_pending)) return;
    auto& attempts = page.current_attempts.emplace();
    for (const auto& [id, server] : servers_) {
      for (const ListedCopy& listed : server.reply.copies) {
        if (listed.unchecked_ordinal.is_assigned())
          attempts.emplace(listed.key, listed.unchecked_ordinal);
      }
    }
  }

  // The keys up to the point that every reply reaches, which becomes `next`.
  std::vector<KeyReference> collect_keys(std::optional<VersionKey>& next) const {
    for (const auto& [id, server] : servers_) {
      const std::optional<VersionKey>& end = server.reply.next;
      if (end && (!next || *end < *next)) next = end;
    }
    const auto get_key = [](KeyReference key) -> const VersionKey& { return key; };
    std::vector<KeyReference> keys;
    for (const auto& [id, server] : servers_) {
      const std::size_t merged_count = keys.size();
      for (const ListedCopy& listed : server.reply.copies) {
        if (!next || listed.key <= *next) keys.emplace_back(listed.key);
      }
      std::ranges::inplace_merge(keys, keys.begin() + merged_count, {}, get_key);
    }
    keys.erase(std::ranges::unique(keys, {}, get_key).begin(), keys.end());
    if (keys.size() > request_.limit) {
      keys.erase(keys.begin() + request_.limit, keys.end());
      next = keys.back();
    }
    return keys;
  }

  // Moves the copies out of the replies. The keys of successive calls must ascend.
  ReadQuorum build_quorum(const VersionKey& key) {
    const PartitionIndex partition = context_.placement->get_partition(key.truck);
    const ReplicaSet& replicas = context_.placement->get_partitions()[partition];
    const std::size_t replica_count = replicas.servers.size();
    ReadQuorum quorum(replica_count, replica_count + replicas.departing.size());
    for (std::size_t rank = 0; rank < replica_count; ++rank) {
      Server& server = servers_.at(replicas.servers[rank]);
      ListReply& reply = server.reply;
      if (!std::ranges::binary_search(reply.current_partitions, partition)) continue;
      QuorumEligibility eligibility{.is_current = true, .may_commit = true};
      for (std::size_t other = 0; other < replica_count; ++other) {
        eligibility.set_incarnation(other,
                                    find_incarnation(reply.incarnations, replicas.servers[other]));
      }
      std::size_t& index = server.copy_index;
      while (index < reply.copies.size() && reply.copies[index].key < key) ++index;
      const bool is_listed = index < reply.copies.size() && reply.copies[index].key == key;
      // An unchanged record is not an absent one.
      if (!is_listed && request_.changed_since) continue;
      quorum.add_reply(rank, eligibility,
                       is_listed ? std::move(reply.copies[index++].copy) : CopyStatus{});
    }
    return quorum;
  }

  void collect_roots(VersionPage& page) const {
    for (const auto& [id, server] : servers_) {
      for (const storage::AgedRoot& root : server.reply.roots) {
        if (page.next && root.truck > page.next->truck) continue;
        storage::AgedRoot& highest = page.roots[root.truck];
        if (std::tie(root.root, root.age_ns) > std::tie(highest.root, highest.age_ns))
          highest = root;
      }
    }
  }

  void build_page() {
    finish();
    IndexedPage indexed;
    if (scope_ == ListScope::kEveryServer) indexed.page.missing_servers = list_missing_servers();
    indexed.page.history_error = find_history_error();
    collect_current_attempts(indexed.page);
    const std::vector<KeyReference> keys = collect_keys(indexed.page.next);
    indexed.versions.reserve(keys.size());
    for (const VersionKey& key : keys) indexed.versions.push_back({key, build_quorum(key)});
    collect_roots(indexed.page);
    for (const auto& [id, server] : servers_) {
      if (!request_.changed_since || !server.has_answered || is_stale(id, server.reply) ||
          server.reply.cursor.incarnation == 0)
        continue;
      indexed.page.positions.push_back(
          {id, server.reply.cursor.incarnation, server.reply.cursor.change_sequence});
    }
    complete_page(context_, request_, std::move(indexed), select_goal_, scope_,
                  [&context = context_, request = request_, select_goal = select_goal_,
                   scope = scope_, is_proven = is_map_proven(),
                   callback = std::move(callback_)](Expected<std::optional<VersionPage>> page) {
                    if (!page) return callback(make_unexpected(page.error()));
                    std::optional<VersionPage>& result = *page;
                    if (!result) return list_page(context, request, select_goal, callback, scope);
                    if (is_proven) return callback(std::move(*result));
                    confirm_map(context, [callback, complete = std::move(*result)](
                                             const Expected<>& confirmed) mutable {
                      callback(confirmed.map([&] { return std::move(complete); }));
                    });
                  });
  }

  const ListScope scope_;
  const TimePoint start_time_;
  ListRequest request_;
  GoalSelector select_goal_;
  Callback<VersionPage> callback_;
  const TimePoint expiry_time_;
  std::map<ServerId, Server> servers_;
  absl::flat_hash_map<PartitionIndex, std::size_t> reply_counts_;
  std::size_t uncovered_count_ = 0;
};

void collect_pages(Context& context, const ListRequest& request, const GoalSelector& select_goal,
                   VersionPage result, Callback<VersionPage> callback, ListScope scope) {
  auto handle_page = [&context, scope, next_request = request, select_goal,
                      result = std::move(result),
                      callback = std::move(callback)](Expected<VersionPage> page) mutable {
    if (!page) return callback(make_unexpected(page.error()));
    std::ranges::move(page->versions, std::back_inserter(result.versions));
    if (page->history_error) result.history_error = page->history_error;
    if (page->segment_error) result.segment_error = page->segment_error;
    for (auto& [truck, root] : page->roots) result.roots[truck] = std::move(root);
    if (page->current_attempts) {
      if (result.current_attempts) page->current_attempts->merge(*result.current_attempts);
      result.current_attempts = std::move(page->current_attempts);
    }
    if (!page->next) return callback(std::move(result));
    next_request.after = page->next;
    collect_pages(context, next_request, select_goal, std::move(result), std::move(callback),
                  scope);
  };
  list_page(context, request, select_goal, std::move(handle_page), scope);
}

bool awaits_peer_check(const Context& context) {
  if (context.condition.is_rebuilding) return false;
  const auto is_checking = [&](ServerId peer) {
    const ServerCondition& condition = context.links.find_link(peer)->get_condition();
    return context.recovery.get_rebuilding_peers().contains(peer)
               ? condition.is_rebuild_local
               : condition.is_in_check_period && !context.is_silent(peer);
  };
  return context.condition.is_in_check_period ||
         std::ranges::any_of(context.links.list_peers(), is_checking);
}

// A member that starts late may begin its archive check after this server has reported readiness.
class PeerCheckWait final : public Operation {
 public:
  PeerCheckWait(Context& context, Context::Event callback)
      : Operation(context),
        callback_(std::move(callback)),
        expiry_time_(context.now + kPeerCheckTimeout) {}

  void send_requests() override { start_timer(kListPollInterval); }
  void resend_request(ServerId /*peer*/) override {}
  void handle_reply(ServerId /*sender*/, MessageBody& /*body*/) override {}

  void handle_timeout() override {
    if (context_.now < expiry_time_ && awaits_peer_check(context_))
      return start_timer(kListPollInterval);
    finish();
    callback_();
  }

 private:
  Context::Event callback_;
  TimePoint expiry_time_;
};

}  // namespace

catalog::CatalogEntry make_hidden_entry(const ListedVersion& version) {
  const UploadState& state = version.committed.state;
  catalog::CatalogEntry entry =
      catalog::make_catalog_entry(version.key, state, state.get_known_size());
  entry.is_removed = state.is_removed();
  if (entry.is_removed && !state.completions.empty()) {
    entry.completion_unix_seconds = state.completions.back().unix_seconds;
  }
  entry.proven_age = std::chrono::floor<std::chrono::milliseconds>(version.committed.age);
  return entry;
}

void list_page(Context& context, ListRequest request, GoalSelector select_goal,
               Callback<VersionPage> callback, ListScope scope) {
  auto start_listing = [&context, request = std::move(request),
                        select_goal = std::move(select_goal), callback = std::move(callback),
                        scope]() mutable {
    if (const std::optional<Error> error = context.find_suspension()) {
      return callback(make_unexpected(*error));
    }
    context.start_operation(std::make_unique<ListOperation>(
        context, std::move(request), std::move(select_goal), std::move(callback), scope));
  };
  if (!awaits_peer_check(context)) return start_listing();
  context.start_operation(std::make_unique<PeerCheckWait>(context, std::move(start_listing)));
}

std::optional<VersionKey> find_preceding_key(VersionKey key) {
  for (auto byte = key.upload_id.rbegin(); byte != key.upload_id.rend(); ++byte) {
    if ((*byte)-- != 0) return key;
  }
  return std::nullopt;
}

void list_versions(Context& context, const catalog::VersionFilter& filter,
                   const GoalSelector& select_goal, Callback<VersionPage> callback, ListScope scope,
                   bool tolerates_segment_error) {
  ListRequest request{.truck = filter.truck,
                      .name = filter.name,
                      .limit = storage::kMaxPageSize,
                      .tolerates_segment_error = tolerates_segment_error};
  if (!filter.upload_id)
    return collect_pages(context, request, select_goal, {}, std::move(callback), scope);
  request.after = find_preceding_key({filter.truck, filter.name, *filter.upload_id});
  request.limit = 1;
  list_page(
      context, std::move(request),
      [select_goal, id = *filter.upload_id](const VersionKey& key, const UploadState& state) {
        return key.upload_id == id ? select_goal(key, state) : std::nullopt;
      },
      std::move(callback), scope);
}

}  // namespace haul::cluster
