#include "server/cluster/map/map_history.h"

#include <algorithm>
#include <set>

#include "base/tagged_codec.h"

namespace haul::cluster {
namespace {

void add_ancestor(ClusterMap& map, const ClusterMap& ancestor) {
  std::set<MapRevision> revisions(map.history.begin(), map.history.end());
  revisions.insert(ancestor.history.begin(), ancestor.history.end());
  revisions.insert({ancestor.version, compute_map_fingerprint(ancestor)});
  while (revisions.size() > kMaxHistoryLength) {
    revisions.erase(revisions.begin(), revisions.lower_bound({revisions.begin()->version + 1}));
  }
  map.history.assign(revisions.begin(), revisions.end());
  map.version = std::max(map.version, ancestor.version + 1);
}

// The latest first.
std::vector<ServerEntry> list_transitions(const ClusterMap& map) {
  std::vector<ServerEntry> transitions = map.interrupted_handoffs;
  if (const ServerEntry* running = map.find_handoff_server()) {
    transitions.insert(transitions.begin(), *running);
  }
  return transitions;
}

bool is_member(const ClusterMap& map, std::string_view name) {
  const ServerEntry* server = map.find_server(name);
  return server != nullptr && server->is_member();
}

// As if the handoffs of `other` had run, then those that lead to where the handoffs of `target`
// begin, and then these, each interrupting the previous one.
Expected<ClusterMap> merge_maps(const ClusterMap& target, const ClusterMap& other) {
  ClusterMap merged = finish_handoff(target);
  add_ancestor(merged, other);
  for (const ServerEntry& server : other.servers) {
    if (merged.find_server(server.name) != nullptr) continue;
    merged.servers.emplace_back(server).state = ServerState::kDrained;
  }
  const std::vector<ServerEntry> target_transitions = list_transitions(target);
  std::vector<ServerEntry> transitions = target_transitions;
  // Servers join before others leave, so no set is too small.
  for (const ServerState state : {ServerState::kLeaving, ServerState::kJoining}) {
    for (const ServerEntry& server : merged.servers) {
      const auto count = std::ranges::count(target_transitions, server.name, &ServerEntry::name);
      const bool was_member = server.is_member() != (count % 2 == 1);
      if (was_member != is_member(other, server.name) &&
          was_member == (state == ServerState::kJoining)) {
        transitions.emplace_back(server).state = state;
      }
    }
  }
  std::ranges::copy(list_transitions(other), std::back_inserter(transitions));
  merged.epoch = std::max(target.epoch, other.epoch) + transitions.size();
  if (!transitions.empty()) {
    std::ranges::find(merged.servers, transitions[0].name, &ServerEntry::name)->state =
        transitions[0].state;
    merged.interrupted_handoffs.assign(transitions.begin() + 1, transitions.end());
    const std::uint64_t other_epoch =
        merged.epoch - transitions.size() + list_transitions(other).size();
    std::set<std::uint64_t> epochs{merged.epoch - target_transitions.size()};
    for (const auto epoch : target.branch_epochs)
      epochs.insert(epoch + merged.epoch - target.epoch);
    for (const auto epoch : other.branch_epochs) epochs.insert(epoch + other_epoch - other.epoch);
    merged.branch_epochs.assign(epochs.begin(), epochs.end());
  }
  Expected<> validity = validate_map(merged);
  if (merged.interrupted_handoffs.size() > kInterruptedHandoffSoftLimit) {
    validity = make_error(ErrorCause::kFailed, "they have more than {} interrupted handoffs",
                          kInterruptedHandoffSoftLimit);
  }
  if (!validity) {
    return make_error(ErrorCause::kFailed, "cannot merge the diverged map versions {} and {}: {}",
                      target.version, other.version, validity.error().message);
  }
  return merged;
}

}  // namespace

std::uint64_t compute_map_fingerprint(const ClusterMap& map) {
  return load_big_endian<std::uint64_t>(compute_sha256(encode_tagged(map)).data());
}

ClusterMap make_successor(const ClusterMap& map) {
  ClusterMap next = map;
  add_ancestor(next, map);
  return next;
}

bool have_diverged(const ClusterMap& first, const ClusterMap& second) {
  if (first.version > second.version) return have_diverged(second, first);
  if (second.history.empty() || second.history.front().version > first.version) return false;
  const MapRevision revision{first.version, compute_map_fingerprint(first)};
  return revision.fingerprint != compute_map_fingerprint(second) &&
         std::ranges::count(second.history, revision) == 0;
}

Expected<std::optional<ClusterMap>> plan_write_back(const ClusterMap& stored,
                                                    const ClusterMap& own) {
  if (have_diverged(stored, own)) {
    // The shorter branch may still list servers that were drained and destroyed long ago.
    return (own.version > stored.version ? merge_maps(own, stored) : merge_maps(stored, own))
        .map([&](ClusterMap merged) {
          merged.cluster_id = own.cluster_id;
          return std::optional(std::move(merged));
        });
  }
  const bool lacks_cluster_id = !stored.cluster_id && own.cluster_id &&
                                compute_map_fingerprint(stored) == compute_map_fingerprint(own);
  return stored.version < own.version || lacks_cluster_id ? std::optional(own) : std::nullopt;
}

}  // namespace haul::cluster
