#include "server/cluster/cluster_identity.h"

#include <fmt/format.h>

namespace haul::cluster {
namespace {

constexpr Duration kArchiveRetryInterval = 1s;
// An id starts with this much of a hash of the servers that created it, and the rest is random. The
// same servers thus recognize their archive after the loss of every disk.
constexpr std::size_t kOriginSize = 6;

Sha256Digest hash_members(const ClusterMap& map) {
  std::vector<Buffer> members;
  for (const ServerEntry& server : map.servers) {
    Encoder encoder(members.emplace_back());
    encoder.write(server.name);
    encoder.write(server.peer_address);
  }
  std::ranges::sort(members);
  return compute_sha256(encode(members));
}

}  // namespace

std::optional<Error> ClusterIdentity::find_mismatch(const ClusterMap& map) const {
  const std::optional<ClusterId>& own_id = metadata_.get_cluster_id();
  if (!map.cluster_id || !own_id || map.cluster_id == own_id) return std::nullopt;
  return Error{
      ErrorCause::kWrongCluster,
      fmt::format("the data directory has cluster_id={}, but the cluster map has cluster_id={}",
                  to_hex(*own_id), to_hex(*map.cluster_id))};
}

void ClusterIdentity::prefer_archive_id() {
  prefers_archive_id_ = true;
  needs_archive_id_ = context_.config.is_single;
}

void ClusterIdentity::advance_search() {
  if (is_final()) return;
  if (const std::optional<ClusterId> id = find_peer_id()) return metadata_.set_cluster_id(*id);
  if (!context_.placement || get_founder().name != context_.config.name ||
      !list_undecided_members().empty()) {
    return;
  }
  if (context_.archive == nullptr) return create_id(std::nullopt);
  if (context_.now >= next_read_time_) read_archive_id();
}

// One peer with another map may be running on another cluster's disk.
std::optional<ClusterId> ClusterIdentity::find_peer_id() const {
  std::set<ClusterId> seen_ids;
  for (const ServerId peer : context_.links.list_peers()) {
    const ServerCondition& condition = context_.links.find_link(peer)->get_condition();
    // The founder waits only for members.
    const ServerEntry* server =
        context_.placement ? context_.placement->find_server(peer) : nullptr;
    if (!condition.cluster_id ||
        (context_.placement && (server == nullptr || !server->is_member())))
      continue;
    const bool is_repeated = !seen_ids.insert(*condition.cluster_id).second;
    if ((context_.placement && condition.map_fingerprint == context_.condition.map_fingerprint) ||
        (is_repeated && metadata_.is_blank())) {
      return condition.cluster_id;
    }
  }
  return std::nullopt;
}

std::vector<std::string> ClusterIdentity::list_undecided_members() const {
  std::vector<std::string> names;
  for (const ServerEntry& server : context_.placement->get_map().servers) {
    if (!server.is_member() || server.name == context_.config.name) continue;
    const PeerLink* link = context_.links.find_link(compute_server_id(server.name));
    if (link == nullptr || link->get_condition().cluster_id ||
        link->get_condition().map_fingerprint != context_.condition.map_fingerprint) {
      names.push_back(server.name);
    }
  }
  return names;
}

const ServerEntry& ClusterIdentity::get_founder() const {
  return *std::ranges::find_if(context_.placement->get_map().servers, &ServerEntry::is_member);
}

void ClusterIdentity::read_archive_id() {
  next_read_time_ = kNever;
  context_.archive->read_cluster_id(
      context_.defer_callback([this](const Expected<std::optional<ClusterId>>& id) {
        next_read_time_ = context_.now + kArchiveRetryInterval;
        archive_failure_ = id ? "" : id.error().message;
        if (id && !is_final() && list_undecided_members().empty()) create_id(*id);
      }));
}

void ClusterIdentity::create_id(const std::optional<ClusterId>& archive_id) {
  needs_archive_id_ = false;
  const bool has_rebuilding_peer = std::ranges::any_of(
      context_.links.list_peers(),
      [&](ServerId peer) { return context_.links.find_link(peer)->get_condition().is_rebuilding; });
  ClusterId id;
  context_.random.fill_bytes(id);
  std::copy_n(hash_members(context_.placement->get_map()).begin(), kOriginSize, id.begin());
  if (archive_id && (context_.config.is_single || prefers_archive_id_ || has_rebuilding_peer ||
                     std::equal(id.begin(), id.begin() + kOriginSize, archive_id->begin()))) {
    metadata_.set_cluster_id(*archive_id);
  } else if (!metadata_.get_cluster_id()) {
    metadata_.set_cluster_id(id);
  }
}

std::string ClusterIdentity::describe_search() const {
  if (!archive_failure_.empty()) {
    return "cannot read the cluster id from the export target: " + archive_failure_;
  }
  const std::vector<std::string> names = list_undecided_members();
  if (names.empty()) return fmt::format("server {} is creating the cluster id", get_founder().name);
  return fmt::format(
      "catching up: the map has no cluster_id, so every member must answer under the same map; "
      "waiting for {}",
      fmt::join(names, ", "));
}

}  // namespace haul::cluster
