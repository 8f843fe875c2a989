#include "server/cluster/recovery/cluster_identity.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace haul::cluster {
namespace {

constexpr Duration kArchiveRetryInterval = 1s;
// An id starts with this much of a hash of the servers that created it, and the rest is random. The
// same servers thus recognize their archive after the loss of every disk.
constexpr std::size_t kOriginSize = 6;
constexpr std::size_t kMemberTagSize = 8;
// A single server may get another name with a new host.
constexpr const char* kSingleServerTag = "single";

Buffer encode_member(const ServerEntry& server) {
  Buffer member;
  Encoder encoder(member);
  encoder.write(server.name);
  encoder.write(server.peer_address);
  // Archives hold the tags of members without a host name, which must keep their encoding.
  if (!server.peer_host_name.empty()) encoder.write(server.peer_host_name);
  return member;
}

std::string make_member_tag(const ServerEntry& server) {
  const Sha256Digest digest = compute_sha256(encode_member(server));
  return to_hex(Bytes(digest).first(kMemberTagSize));
}

Sha256Digest hash_members(const ClusterMap& map) {
  std::vector<Buffer> members;
  std::ranges::transform(map.servers, std::back_inserter(members), encode_member);
  std::ranges::sort(members);
  return compute_sha256(encode(members));
}

bool has_origin(const ClusterId& id, const ClusterMap& map) {
  return std::equal(id.begin(), id.begin() + kOriginSize, hash_members(map).begin());
}

enum class MatchConfidence : std::uint8_t { kNone, kPossible, kCertain };

MatchConfidence compare_cluster(const catalog::ArchivedCluster& cluster, const NodeConfig& config,
                                const ClusterMap& map) {
  if (cluster.is_configured || cluster.id == config.previous_cluster_id ||
      has_origin(cluster.id, map)) {
    return MatchConfidence::kCertain;
  }
  if (config.is_single) {
    return cluster.member_tags == std::set<std::string>{kSingleServerTag}
               ? MatchConfidence::kCertain
               : MatchConfidence::kPossible;
  }
  const auto is_recorded = [&](const ServerEntry& server) {
    return cluster.member_tags.contains(make_member_tag(server));
  };
  if (std::ranges::all_of(map.servers, is_recorded)) return MatchConfidence::kCertain;
  return std::ranges::any_of(map.servers, is_recorded) ? MatchConfidence::kPossible
                                                       : MatchConfidence::kNone;
}

}  // namespace

bool has_same_origin(const ClusterId& first, const ClusterId& second) {
  return std::equal(first.begin(), first.begin() + kOriginSize, second.begin());
}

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
  needs_archive_id_ = context_.config.is_single && !has_records();
}

std::string ClusterIdentity::get_member_tag() const {
  if (context_.config.is_single) return kSingleServerTag;
  const ServerEntry* server =
      context_.placement ? context_.placement->find_server(context_.self) : nullptr;
  return server != nullptr ? make_member_tag(*server) : "";
}

bool ClusterIdentity::may_replace_cluster(const catalog::ArchivedCluster& cluster) const {
  if (!context_.placement) return false;
  const ClusterMap& map = context_.placement->get_map();
  const MatchConfidence confidence = compare_cluster(cluster, context_.config, map);
  return confidence == MatchConfidence::kCertain ||
         (confidence == MatchConfidence::kPossible && !context_.config.is_single &&
          has_origin(*metadata_.get_cluster_id(), map));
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
        (is_repeated && metadata_.is_uninitialized())) {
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
  context_.archive->list_clusters(context_.defer_callback([this](const auto& clusters) {
    next_read_time_ = context_.now + kArchiveRetryInterval;
    const Expected<std::optional<ClusterId>> id =
        clusters.and_then(std::bind_front(&ClusterIdentity::select_archive_id, this));
    const std::string failure = id ? "" : id.error().message;
    if (std::exchange(archive_failure_, failure) != failure && clusters && !id) {
      spdlog::error("{}", failure);
    }
    if (id && !is_final() && list_undecided_members().empty()) create_id(*id);
  }));
}

Expected<std::optional<ClusterId>> ClusterIdentity::select_archive_id(
    const std::vector<catalog::ArchivedCluster>& clusters) const {
  const NodeConfig& config = context_.config;
  const std::optional<ClusterId>& own_id = metadata_.get_cluster_id();
  const auto is_own = [&](const catalog::ArchivedCluster& cluster) { return cluster.id == own_id; };
  if (own_id && (has_records() || std::ranges::any_of(clusters, is_own))) return std::nullopt;
  std::map<MatchConfidence, std::vector<ClusterId>> ids;
  for (const catalog::ArchivedCluster& cluster : clusters) {
    ids[compare_cluster(cluster, config, context_.placement->get_map())].push_back(cluster.id);
  }
  if (ids.empty()) return std::nullopt;
  const auto& [confidence, candidates] = *ids.rbegin();
  const auto is_rebuilding = [&](ServerId peer) {
    return context_.links.find_link(peer)->get_condition().is_rebuilding;
  };
  const bool is_rebuild_ordered =
      !config.is_single &&
      (prefers_archive_id_ || std::ranges::any_of(context_.links.list_peers(), is_rebuilding));
  // Such a disk is from release 0.1. It is a backup, or it has continued after a rollback, and then
  // the archive's tombstones would cover its later uploads.
  const bool is_migrated = has_records() && !clusters.front().is_configured;
  if (is_migrated && config.is_single && confidence != MatchConfidence::kCertain)
    return std::nullopt;
  if (candidates.size() == 1 && !is_migrated &&
      (confidence == MatchConfidence::kCertain || is_rebuild_ordered)) {
    return candidates.front();
  }
  if (own_id || (confidence == MatchConfidence::kNone && !is_rebuild_ordered)) return std::nullopt;
  std::vector<std::string> texts;
  texts.reserve(candidates.size());
  for (const ClusterId& id : candidates) texts.push_back(to_hex(id));
  return make_error(ErrorCause::kWrongCluster,
                    "the archive has cluster_id={}, which may or may not be this installation; set "
                    "export.cluster_id to the one to restore, or to 32 random hexadecimal digits "
                    "for a new installation or an upgrade after a rollback",
                    fmt::join(texts, ", "));
}

void ClusterIdentity::create_id(const std::optional<ClusterId>& archive_id) {
  needs_archive_id_ = false;
  if (archive_id) return metadata_.set_cluster_id(*archive_id);
  if (metadata_.get_cluster_id()) return;
  ClusterId id;
  context_.random.fill_bytes(id);
  std::copy_n(hash_members(context_.placement->get_map()).begin(), kOriginSize, id.begin());
  metadata_.set_cluster_id(id);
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
