// The settings and the statistics of a cluster node.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "server/catalog/coordinator.h"

namespace haul::cluster {

struct NodeConfig {
  std::string name;          // As in the cluster map and in the server's certificate.
  bool is_single = false;    // A replica set of one, without a map.
  bool has_webhook = false;  // Each completion waits for its event.
  // That of the data that the directory held before. Unless that data is refilled, no file is
  // called absent, and `loss_message` says why.
  std::optional<catalog::ClusterId> previous_cluster_id;
  std::string loss_message;
  // Nothing proves that the disk is the one that the previous process left, rather than a backup.
  bool may_be_restored = false;
  bool has_documents = false;  // The data directory has orders, labels or revocations.
  // Limits background repair. Repair that a client waits for is not limited.
  std::uint64_t repair_bytes_per_second = 100 * kMebibyte;
  // One peer's changes are merged per interval, so this traffic is linear in the server count.
  Duration anti_entropy_interval = 1s;
  // A replica that is further behind gets no more appends, and later repairs itself.
  std::uint64_t max_peer_unacknowledged_bytes = 32 * kMebibyte;
  // Committed bytes that stay in memory for replicas that have not been sent them yet.
  std::uint64_t max_retained_bytes = 128 * kMebibyte;
  // Appended bytes that wait for this server's disk. Further appends are discarded.
  std::uint64_t max_replica_buffered_bytes = 512 * kMebibyte;
  // After this long without progress a query fails as unavailable and a writer must reopen.
  Duration operation_timeout = 5s;
  // The second replica exports after this delay if the first has not, and the third after twice it.
  Duration export_delay = 120s;

  bool operator==(const NodeConfig&) const = default;
};

// Why an upload commits by replication, and not through chunks.
enum class ReplicationCause : std::uint8_t {
  kDisabled,  // `commit_through_archive` is off.
  kSize,      // See catalog::ChunkLimits.
  kUrgent,
  kGrowing,    // A followed log, a stream, or a file that has outgrown its expected size.
  kOldTruck,   // It does not know the Staged message.
  kPlacement,  // The entry server is no replica of the truck, or a handoff moves the truck.
  kResumed,    // The version has bytes of another attempt, or replicated ones.
  kArchive,    // It is unusable, slow or failing.
  kDisk,       // The entry server cannot store or restore the bytes.
};
inline constexpr std::array kReplicationCauseNames{"disabled", "size",      "urgent",
                                                   "growing",  "old_truck", "placement",
                                                   "resumed",  "archive",   "disk"};

// Totals since the process started.
struct NodeCounters {
  std::uint64_t sent_message_count = 0;
  std::uint64_t sent_frame_count = 0;
  std::uint64_t link_reset_count =
      0;  // Times that requests were repeated because frames were lost.
  std::uint64_t foreign_frame_count = 0;  // From servers of another cluster.
  std::uint64_t redirection_count = 0;
  std::uint64_t committed_byte_count = 0;  // Through this server as the entry point.
  std::uint64_t chunked_byte_count = 0;    // The part of that which has committed through chunks.
  // By ReplicationCause. A fallback counts the chunked bytes again.
  std::array<std::uint64_t, kReplicationCauseNames.size()> replicated_byte_counts{};
  std::uint64_t completion_count = 0;
  std::uint64_t unavailable_count = 0;  // Operations that timed out.
  std::uint64_t discarded_append_count = 0;
  std::uint64_t received_change_count = 0;  // Records that catch-up and anti-entropy examined.
  std::uint64_t merged_change_count = 0;    // Those that this disk lacked.
  std::uint64_t repaired_byte_count = 0;
  std::uint64_t unrepairable_count = 0;
  std::uint64_t lost_upload_count = 0;      // Resumed below an offset that their truck was told.
  std::uint64_t released_upload_count = 0;  // Copies deleted after a handoff.
  std::uint64_t map_conflict_count = 0;     // Messages under another map of the same version.
};

struct NodeStatus {
  std::uint64_t map_version = 0;
  std::uint64_t partition_count = 0;        // Those that this server is a replica of.
  std::uint64_t stale_partition_count = 0;  // Those that still await catch-up.
  std::uint64_t pending_repair_count = 0;
  std::uint64_t operation_count = 0;
  std::uint64_t buffered_bytes = 0;
  // It may lack copies that pending_repair_count does not include yet.
  bool is_auditing = false;
  std::string unready_cause;  // Empty if it answers uploads and queries.
  std::string repair_failure;
  std::string export_failure;  // See Context::check_export_target().
  NodeCounters counters;
  std::uint64_t unreachable_server_count = 0;
  std::vector<std::string> unreachable_servers;  // Only if there are two or more.
  // Of the cluster's partitions, those that cannot commit without them.
  std::uint64_t unavailable_partition_count = 0;
  std::uint64_t delay_us = 0;  // See ServerHealth.
  std::uint64_t backlog_truck_count = 0;
  Duration flush_interval{};      // See PeerLinks.
  bool is_uninitialized = false;  // See NodeMetadata.
  bool has_lost_data = false;     // See IndexRestoration.

  [[nodiscard]] bool is_caught_up() const { return map_version > 0 && stale_partition_count == 0; }
};

}  // namespace haul::cluster
