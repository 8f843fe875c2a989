#include "server/cluster/io/map_registry.h"

#include <algorithm>
#include <sstream>

#include "server/cluster/io/map_json.h"

namespace haul::cluster_runtime {
namespace {

using cluster::ClusterMap;

constexpr const char* kMapKey = "map";
constexpr const char* kArchiveKey = "archive";
constexpr std::string_view kServersPrefix = "servers/";
constexpr std::string_view kAliveSuffix = "/alive";
constexpr std::string_view kEpochSuffix = "/epoch";
// Words after a report's numbers. Unknown ones are ignored.
constexpr std::string_view kFirstScanWord = "first_scan";
constexpr std::string_view kNeededHolderWord = "needs";
constexpr std::string_view kRefusedPeerWord = "refuses";
constexpr std::string_view kDownPeerWord = "misses";
constexpr std::string_view kPeerWithoutEtcdWord = "hears";
constexpr std::string_view kCurrentWord = "current";
constexpr Duration kAliveLifetime = 5s;
constexpr int kMaxChangeAttemptCount = 10;

std::string format_report(const cluster::ServerReport& report) {
  const cluster::DiskSpace space = report.space.value_or(cluster::DiskSpace{});
  std::string text = fmt::format("{} {} {} {} {:d}", report.finished_epoch, report.merged_epoch,
                                 space.stored_bytes, space.free_bytes, report.lacks_space);
  for (const auto& [partition, byte_count] : space.large_partition_bytes) {
    text += fmt::format(" {} {}", partition, byte_count);
  }
  if (report.is_first_scan_running) text += fmt::format(" {}", kFirstScanWord);
  for (const cluster::ServerId holder : report.needed_holders) {
    text += fmt::format(" {} {}", kNeededHolderWord, holder);
  }
  for (const cluster::ServerId peer : report.refused_peers) {
    text += fmt::format(" {} {}", kRefusedPeerWord, peer);
  }
  for (const cluster::ServerId peer : report.down_peers) {
    text += fmt::format(" {} {}", kDownPeerWord, peer);
  }
  for (const cluster::ServerId peer : report.peers_without_etcd) {
    text += fmt::format(" {} {}", kPeerWithoutEtcdWord, peer);
  }
  if (report.is_current) text += fmt::format(" {}", kCurrentWord);
  return text;
}

// Format 1 has only the first number, and release 0.2.0 writes four.
void parse_report(const std::string& text, cluster::ServerReport& report) {
  std::istringstream numbers(text);
  cluster::DiskSpace space;
  if (numbers >> report.finished_epoch >> report.merged_epoch >> space.stored_bytes >>
      space.free_bytes) {
    report.space = space;
  }
  numbers >> report.lacks_space;
  cluster::PartitionIndex partition = 0;
  for (std::uint64_t byte_count = 0; report.space && numbers >> partition >> byte_count;) {
    report.space->large_partition_bytes[partition] = byte_count;
  }
  numbers.clear();
  for (std::string word; numbers >> word;) {
    report.is_first_scan_running |= word == kFirstScanWord;
    report.is_current |= word == kCurrentWord;
    if (cluster::ServerId peer = 0; word == kDownPeerWord && numbers >> peer) {
      report.down_peers.insert(peer);
    }
    if (cluster::ServerId peer = 0; word == kPeerWithoutEtcdWord && numbers >> peer) {
      report.peers_without_etcd.insert(peer);
    }
    if (cluster::ServerId holder = 0; word == kNeededHolderWord && numbers >> holder) {
      report.needed_holders.insert(holder);
    }
    if (cluster::ServerId peer = 0; word == kRefusedPeerWord && numbers >> peer) {
      report.refused_peers.insert(peer);
    }
  }
}

}  // namespace

Expected<StoredMap> MapRegistry::read_map() {
  // After a failure etcd may have been replaced, and then issues the same revisions again.
  StoredMap stored = std::exchange(stored_map_, {});
  const Expected<std::int64_t> revision = client_.read_revision(kMapKey);
  HAUL_TRY(revision);
  if (*revision != stored.revision) {
    const Expected<std::vector<EtcdEntry>> entries = client_.read_entries(kMapKey);
    HAUL_TRY(entries);
    stored = {};
    if (!entries->empty() && entries->front().key == kMapKey) {
      Expected<ClusterMap> map = parse_map(entries->front().value);
      if (!map) {
        return make_error(ErrorCause::kFailed, "the cluster map in etcd is invalid: {}",
                          map.error().message);
      }
      stored = {std::move(*map), entries->front().revision};
    }
  }
  stored_map_ = stored;
  return stored;
}

Expected<ClusterMap> MapRegistry::require_map() {
  Expected<StoredMap> stored = read_map();
  HAUL_TRY(stored);
  if (stored->map) return std::move(*stored->map);
  return make_error(ErrorCause::kNotFound, "etcd has no cluster map; run `haul cluster init`");
}

Expected<cluster::ServerReports> MapRegistry::read_reports() {
  const Expected<std::vector<EtcdEntry>> entries =
      client_.read_entries(std::string(kServersPrefix));
  HAUL_TRY(entries);
  cluster::ServerReports reports;
  for (const EtcdEntry& entry : *entries) {
    const std::size_t name_size = entry.key.rfind('/') - kServersPrefix.size();
    cluster::ServerReport& report = reports[entry.key.substr(kServersPrefix.size(), name_size)];
    if (entry.key.ends_with(kAliveSuffix)) {
      report.is_alive = true;
      report.alive_revision = entry.creation_revision;
    } else {
      parse_report(entry.value, report);
    }
  }
  return reports;
}

Expected<bool> MapRegistry::replace_map(const ClusterMap& map, std::int64_t revision) {
  return client_.replace_entry(kMapKey, format_map(map), revision);
}

Expected<ClusterMap> MapRegistry::change_map(const MapChange& change) {
  for (int attempt = 0; attempt < kMaxChangeAttemptCount; ++attempt) {
    const Expected<ClusterMap> map = require_map();
    HAUL_TRY(map);
    const Expected<cluster::ServerReports> reports = read_reports();
    HAUL_TRY(reports);
    Expected<ClusterMap> next = change(*map, *reports);
    if (!next || *next == *map) return next;
    const Expected<bool> is_replaced = replace_map(*next, stored_map_.revision);
    HAUL_TRY(is_replaced);
    if (*is_replaced) return next;
  }
  return make_error(ErrorCause::kUnavailable, "the cluster map changed during each of {} attempts",
                    kMaxChangeAttemptCount);
}

Expected<std::string> MapRegistry::read_archive_value() {
  return client_.read_entries(kArchiveKey).map([](const std::vector<EtcdEntry>& entries) {
    return !entries.empty() && entries.front().key == kArchiveKey ? entries.front().value : "";
  });
}

Expected<> MapRegistry::record_archive(const std::optional<catalog::ClusterId>& cluster_id) {
  const std::string value = cluster_id ? to_hex(*cluster_id) : "";
  const Expected<std::string> stored = read_archive_value();
  HAUL_TRY(stored);
  return *stored == value ? Expected<>{} : client_.write_entry(kArchiveKey, value, /*lease=*/0);
}

Expected<> MapRegistry::require_no_archive(const catalog::ClusterId& cluster_id) {
  const Expected<std::string> stored = read_archive_value();
  HAUL_TRY(stored);
  if (*stored != to_hex(cluster_id)) return {};
  return make_error(ErrorCause::kInvalidArgument,
                    "the cluster has an archive, but this server has an empty disk and no export "
                    "target; give it the cluster's [export] table, or give up the archive by "
                    "deleting the key {:?} below cluster.etcd_prefix",
                    kArchiveKey);
}

Expected<> MapRegistry::publish_report(const std::string& name, const cluster::ServerReport& report,
                                       Duration replacement_timeout) {
  const std::string prefix = std::string(kServersPrefix) + name;
  const std::string key = prefix + std::string(kEpochSuffix);
  const std::string alive_key = prefix + std::string(kAliveSuffix);
  // A lease outlives the deletion of its key, and a restored snapshot has it with an older value.
  const Expected<std::vector<EtcdEntry>> entries = client_.read_entries(prefix + '/');
  HAUL_TRY(entries);
  for (const auto& [leased_key, state] : {std::pair(key, &epoch_key_), {alive_key, &alive_key_}}) {
    const auto entry = std::ranges::find(*entries, leased_key, &EtcdEntry::key);
    if (entry == entries->end() || entry->value != state->value) state->value.reset();
  }
  HAUL_TRY(refresh_key(epoch_key_, key, format_report(report), replacement_timeout));
  if (!report.is_alive) return {};
  return refresh_key(alive_key_, alive_key, "", std::min(kAliveLifetime, replacement_timeout));
}

Expected<> MapRegistry::refresh_key(LeasedKey& state, const std::string& key,
                                    const std::string& value, Duration lifetime) {
  if (state.lease) {
    const Expected<bool> is_renewed = client_.renew_lease(*state.lease);
    HAUL_TRY(is_renewed);
    if (!*is_renewed) state = {};
  }
  if (!state.lease) {
    const Expected<EtcdClient::LeaseId> lease = client_.grant_lease(lifetime);
    HAUL_TRY(lease);
    state.lease = *lease;
  }
  if (state.value == value) return {};
  state.value.reset();
  HAUL_TRY(client_.write_entry(key, value, *state.lease));
  state.value = value;
  return {};
}

}  // namespace haul::cluster_runtime
