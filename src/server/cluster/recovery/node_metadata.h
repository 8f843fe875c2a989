// What a node keeps in the store's metadata.
#pragma once

#include <map>

#include "server/cluster/core/catch_up_state.h"
#include "server/cluster/core/context.h"

namespace haul::cluster {

// One value, so a new map and the cursors that it resets become durable together.
class NodeMetadata {
 public:
  explicit NodeMetadata(Context& context) : context_(context) {}

  // Also appends this incarnation to the disk's history.
  Expected<> load_metadata();
  void set_map(const ClusterMap& map);
  // See CatchUpState. Only a call that precedes set_map() may add partitions.
  void set_unfilled_partitions(const std::vector<PartitionIndex>& partitions);
  // Only a call that precedes set_map() may lower it.
  void set_resumable_state(std::optional<ResumableState> state);
  void set_cluster_id(const ClusterId& id);
  // `foreign_cluster_id` is the host's previous one, if peers have refilled the disk without a
  // loss.
  void mark_initialized(const std::optional<ClusterId>& foreign_cluster_id);
  // `cursor` has passed `change_count` more records.
  void set_cursor(ServerId peer, const ChangeCursor& cursor, std::size_t change_count);
  // Writes a new map or incarnation at once, and changed cursors now and then.
  void write_changes();

  [[nodiscard]] const std::optional<ClusterMap>& get_map() const { return value_.map; }
  [[nodiscard]] const std::optional<ClusterId>& get_cluster_id() const { return value_.cluster_id; }
  // The disk was empty at a start, and has not received its history from peers or the archive.
  [[nodiscard]] bool is_uninitialized() const { return value_.is_uninitialized; }
  // It is uninitialized, and its first map preceded every handoff.
  [[nodiscard]] bool is_founding() const {
    return value_.is_uninitialized && value_.first_map_epoch == 1;
  }
  [[nodiscard]] bool is_foreign(const ClusterId& id) const {
    return value_.foreign_cluster_id == id;
  }
  [[nodiscard]] const std::vector<PartitionIndex>& get_unfilled_partitions() const {
    return value_.unfilled_partitions;
  }
  // What the previous process left, unless the disk may be a backup.
  [[nodiscard]] const std::optional<ResumableState>& get_previous_state() const {
    return previous_state_;
  }
  [[nodiscard]] ChangeCursor get_cursor(ServerId peer) const;
  // True once this incarnation, the cluster id and the latest map are durable.
  [[nodiscard]] bool is_durable() const { return durable_revision_ == revision_; }
  [[nodiscard]] bool is_cluster_id_durable() const { return durable_revision_ >= id_revision_; }
  // The change sequence number up to which this disk's history is what `cursor`'s holder merged.
  // A restored disk issues the same numbers again, so they count only with their incarnation.
  [[nodiscard]] std::uint64_t resolve_cursor(const ChangeCursor& cursor) const;

 private:
  struct PeerCursor {
    ServerId peer = 0;
    ChangeCursor cursor;
    HAUL_FIELDS(peer, cursor)
  };

  struct Value {
    std::string server_name;           // Empty for a single server.
    std::vector<ChangeCursor> starts;  // The recent incarnations of this disk, oldest first.
    std::vector<PeerCursor> cursors;
    std::optional<ClusterMap> map;
    std::optional<ClusterId> cluster_id;
    bool is_uninitialized = false;
    std::optional<ClusterId> foreign_cluster_id;
    std::vector<PartitionIndex> unfilled_partitions;
    std::optional<ResumableState> resumable_state;
    std::uint64_t first_map_epoch = 0;  // 0 if it is unknown.
    HAUL_FIELDS(server_name, starts, cursors, map, cluster_id, is_uninitialized, foreign_cluster_id,
                unfilled_partitions, resumable_state, first_map_epoch)
  };

  static std::optional<Value> decode_value(Bytes stored);
  [[nodiscard]] Expected<> check_owner() const;
  void write_revision();

  Context& context_;
  Value value_;
  std::optional<ResumableState> previous_state_;
  std::uint64_t revision_ = 1;
  std::uint64_t durable_revision_ = 0;
  std::uint64_t id_revision_ = 0;
  bool is_writing_ = false;
  bool has_changed_cursors_ = false;
  std::size_t unwritten_change_count_ = 0;
  TimePoint next_write_time_;
};

}  // namespace haul::cluster
