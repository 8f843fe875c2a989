// Merges the records that changed on other replicas: from every peer after a start, a handoff or a
// loss of messages, and from one peer at a time otherwise (anti-entropy). Only states travel;
// repair fetches the bytes.
#pragma once

#include "server/cluster/recovery/change_merger.h"
#include "server/cluster/recovery/manifest_cursor_table.h"
#include "server/cluster/recovery/node_metadata.h"

namespace haul::cluster {

class CatchUp {
 public:
  CatchUp(Context& context, CatchUpState& state, NodeMetadata& metadata,
          ManifestCursorTable& manifest_cursors, ChangeMerger& merger)
      : context_(context),
        state_(state),
        metadata_(metadata),
        manifest_cursors_(manifest_cursors),
        merger_(merger) {}

  void handle_map_change();
  // Writes may have bypassed this server until now.
  void note_missed_writes() { missed_write_time_ = context_.now; }
  // Call it a few times a second.
  void start_due_merges();

  // True if every other replica's changes were merged since writes last bypassed this server, and
  // no longer ago than anti-entropy takes to reach all of them.
  [[nodiscard]] bool has_merged_recently(TimePoint now) const;

  // As catalog::Coordinator::list_own_partitions().
  [[nodiscard]] catalog::OwnPartitions list_first_partitions(TimePoint time) const;

 private:
  class MergeOperation;

  struct Peer {
    bool is_replica = false;                          // Not only departing.
    std::optional<TimePoint> merge_time;              // When its latest complete pass began.
    TimePoint checked_merge_time = TimePoint::min();  // The same, while the peer had its history.
  };

  bool is_cursor_merge_due();
  // Returns false if one is running.
  bool start_merge(ServerId peer);

  Context& context_;
  CatchUpState& state_;
  NodeMetadata& metadata_;
  ManifestCursorTable& manifest_cursors_;
  ChangeMerger& merger_;
  std::map<ServerId, Peer> peers_;
  std::set<ServerId> merging_peers_;
  TimePoint missed_write_time_;
  std::optional<std::uint64_t> turn_;
  TimePoint next_turn_time_;
  std::size_t checked_merge_count_ = 0;
};

}  // namespace haul::cluster
