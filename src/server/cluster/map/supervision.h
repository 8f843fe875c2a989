// Decides the map changes that need no operator. Any server may apply one with a compare-and-swap.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "server/cluster/map/placement.h"

namespace haul::cluster {

inline constexpr std::uint64_t kMaxLargePartitionCount = 64;

struct DiskSpace {
  std::uint64_t stored_bytes = 0;
  std::uint64_t free_bytes = 0;
  // Counts only the trucks with more than stored_bytes / kMaxLargePartitionCount.
  std::map<PartitionIndex, std::uint64_t> large_partition_bytes;
};

struct ServerReport {
  bool is_alive = false;  // It renewed its lease in the last few seconds.
  // The map's epoch once it holds every copy that the running handoff gives it, else 0.
  std::uint64_t finished_epoch = 0;
  std::int64_t alive_revision = 0;  // Changes when it returns after its lease had expired.
  std::uint64_t merged_epoch = 0;   // As finished_epoch, for the records without their bytes.
  std::optional<DiskSpace> space;
  bool lacks_space = false;  // Its disk refuses a copy that the running handoff gives it.
  // The servers whose copies a handoff has skipped, and whose bytes this replica still lacks.
  std::set<ServerId> needed_holders;
  bool is_first_scan_running = false;  // Until it ends, needed_holders may be incomplete.
  // The peers whose protocol version it has refused within the replacement timeout.
  std::set<ServerId> refused_peers;
  // See HealthMonitor::list_peers_of_outage().
  std::set<ServerId> down_peers;
  // It is a current replica wherever it is not gaining, which none is while a cluster starts.
  bool is_current = false;
  // See HealthMonitor::list_peers_without_etcd().
  std::set<ServerId> peers_without_etcd;
};

// By server name. A server without an entry has been missing for the replacement timeout.
using ServerReports = std::map<std::string, ServerReport, std::less<>>;

bool is_alive(const ServerReports& reports, std::string_view name);
// The members that are not alive.
std::vector<std::string> list_missing_servers(const ClusterMap& map, const ServerReports& reports);
// Those of them without a report, except any that is only refused for its protocol version.
std::vector<std::string> list_overdue_servers(const ClusterMap& map, const ServerReports& reports);

// True if more than one member, and more than a tenth of them, are missing.
bool is_partition_suspected(const ClusterMap& map, const ServerReports& reports);
// The servers that have not yet received all that the running handoff gives them.
std::vector<std::string> list_unfinished_servers(const ClusterMap& map,
                                                 const ServerReports& reports);

// As add_server() and drain_server(). Both fail with kNoSpace if a receiver's disk would fill, and
// with kUnavailable while a working server still merges the records of the running handoff, since
// two replicas of a partition would then be stale. A cancellation, and the declaration of a lost
// server, need no space. For a server that the map lists at other addresses, plan_addition() only
// changes these. It fails with kUnavailable if the living members cannot fence the present map;
// `lost_name` declares one of the others lost in the same change, also if `server` is a member.
Expected<ClusterMap> plan_addition(const ClusterMap& map, const ServerReports& reports,
                                   const ServerEntry& server, std::string_view lost_name = {});
Expected<ClusterMap> plan_drain(const ClusterMap& map, const ServerReports& reports,
                                std::string_view name, bool is_lost);
// As erase_server(). Without `is_lost`, it fails with kUnavailable unless the reports show that no
// replica needs a copy on that server, since the operator may then discard its disk.
Expected<ClusterMap> plan_removal(const ClusterMap& map, const ServerReports& reports,
                                  std::string_view name, bool is_lost);

// Finishes a handoff that nothing waits for, or, with `may_replace`, drains a server that stays
// missing. Replacement stops while more than one server and more than 10% of all are missing, which
// suggests a partition.
//
// If partitions have lost two replicas, it drains the server that lets most of them commit early,
// and adds that server again once every member answers.
std::optional<ClusterMap> plan_automatic_change(const ClusterMap& map, const ServerReports& reports,
                                                bool may_replace);

// The partitions without two replicas outside `down_servers` that could commit: one must have been
// a replica throughout, and the other must not have joined its zone.
std::vector<PartitionIndex> list_stopped_partitions(const Placement& placement,
                                                    const std::set<ServerId>& down_servers);

// Decides `may_replace` for one server's turns at supervision. Servers return from a partition one
// by one, so the last is the only one missing, and long overdue; it gets a full timeout from the
// end of the partition. Turns may be minutes apart, so a partition is inferred from the servers
// that have returned since the previous turn, and need not have been seen.
class ReplacementTimer {
 public:
  explicit ReplacementTimer(Duration timeout) : timeout_(timeout) {}

  // Returns true if no partition can have existed during the timeout before `now`.
  bool take_turn(TimePoint now, const ClusterMap& map, const ServerReports& reports);
  // The timeout starts again at the next turn.
  void reset_timeout() { start_time_.reset(); }

 private:
  Duration timeout_;
  std::optional<TimePoint> start_time_;
  ServerReports previous_reports_;
};

}  // namespace haul::cluster
