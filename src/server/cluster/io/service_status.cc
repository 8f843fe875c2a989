#include "server/cluster/io/service_status.h"

namespace haul::cluster_runtime {

std::vector<ServiceStatus::Metric> ServiceStatus::list_metrics() const {
  const cluster::NodeCounters& counters = node.counters;
  const bool has_handoff = placement && placement->get_map().find_handoff_server() != nullptr;
  std::vector<Metric> metrics{
      {"cluster_map_version", "Version of the cluster map in use", node.map_version},
      {"cluster_handoff_running", "1 while a server joins or leaves", has_handoff ? 1U : 0U},
      {"cluster_partitions", "Partitions that this server is a replica of", node.partition_count},
      {"cluster_stale_partitions", "Partitions that await catch-up", node.stale_partition_count},
      {"cluster_pending_repairs", "Incomplete copies in the repair queue",
       node.pending_repair_count},
      {"cluster_audit_running", "1 while it may lack copies that are not yet in the repair queue",
       node.is_auditing ? 1U : 0U},
      {"cluster_operations", "Running writes, reads and merges", node.operation_count},
      {"cluster_buffered_bytes", "Replicated bytes that await this disk", node.buffered_bytes},
      {"cluster_sent_messages_total", "Messages to other servers", counters.sent_message_count},
      {"cluster_sent_frames_total", "Frames to other servers", counters.sent_frame_count},
      {"cluster_dropped_frames_total", "Frames for a server that was unreachable or too far behind",
       peer_counters.dropped_frame_count},
      {"cluster_sent_bytes_total", "Bytes to other servers", peer_counters.sent_byte_count},
      {"cluster_cross_zone_sent_bytes_total", "Bytes to servers in other zones",
       peer_counters.other_zone_byte_count},
      {"cluster_link_resets_total",
       "Times that requests to a server were repeated: after lost frames, its start or a map "
       "change",
       counters.link_reset_count},
      {"cluster_foreign_frames_total", "Refused frames from servers with another cluster id",
       counters.foreign_frame_count},
      {"cluster_unreachable_servers", "Members that do not answer this server",
       node.unreachable_server_count},
      {"cluster_unavailable_partitions",
       "Partitions with two replicas that do not answer this server",
       node.unavailable_partition_count},
      {"cluster_entry_delay_microseconds",
       "What this server adds to each commit as the entry point", node.delay_us},
      {"cluster_backlog_trucks",
       "Trucks that wait for admission or have at least 128 KiB left to send",
       node.backlog_truck_count},
      {"cluster_redirections_total", "Trucks sent to a healthier replica",
       counters.redirection_count},
      {"cluster_committed_bytes_total", "Bytes committed with this server as the entry point",
       counters.committed_byte_count},
      {"cluster_chunked_bytes_total", "The part of those that committed through chunks",
       counters.chunked_byte_count},
      {"cluster_completions_total", "Uploads completed with this server as the entry point",
       counters.completion_count},
      {"cluster_unavailable_total", "Operations that timed out", counters.unavailable_count},
      {"cluster_discarded_appends_total", "Appends discarded because this disk was too far behind",
       counters.discarded_append_count},
      {"cluster_received_changes_total", "Records examined by catch-up and anti-entropy",
       counters.received_change_count},
      {"cluster_merged_changes_total", "Examined records that this disk lacked",
       counters.merged_change_count},
      {"cluster_repaired_bytes_total", "Bytes fetched by repair", counters.repaired_byte_count},
      {"cluster_unrepairable_total", "Repairs that no other replica had the bytes for",
       counters.unrepairable_count},
      {"cluster_released_uploads_total", "Copies deleted after a handoff",
       counters.released_upload_count},
      {"cluster_map_conflicts_total", "Messages under a map that contradicts this server's",
       counters.map_conflict_count},
  };
  if (is_etcd_reachable) {
    metrics.push_back(
        {"cluster_etcd_reachable", "1 if etcd answers", *is_etcd_reachable ? 1U : 0U});
    metrics.push_back(
        {"cluster_missing_servers", "Members without a lease in etcd", missing_servers.size()});
  }
  return metrics;
}

}  // namespace haul::cluster_runtime
