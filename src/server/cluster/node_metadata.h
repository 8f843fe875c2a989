// What a node keeps in the store's metadata.
#pragma once

#include <map>

#include "server/cluster/context.h"

namespace haul::cluster {

// One value, so a new map and the cursors that it resets become durable together.
class NodeMetadata {
 public:
  explicit NodeMetadata(Context& context) : context_(context) {}

  // Also appends this incarnation to the disk's history.
  Expected<> load_metadata();
  void set_map(const ClusterMap& map);
  void set_cursor(ServerId peer, const ChangeCursor& cursor);
  // Writes a new map or incarnation at once, and changed cursors now and then.
  void write_changes();

  [[nodiscard]] const std::optional<ClusterMap>& get_map() const { return value_.map; }
  [[nodiscard]] ChangeCursor get_cursor(ServerId peer) const;
  // True once this incarnation and the latest map are durable.
  [[nodiscard]] bool is_durable() const { return durable_revision_ == revision_; }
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
    std::uint8_t format_version = 1;
    std::string server_name;
    std::vector<ChangeCursor> starts;  // The recent incarnations of this disk, oldest first.
    std::vector<PeerCursor> cursors;
    std::optional<ClusterMap> map;
    HAUL_FIELDS(format_version, server_name, starts, cursors, map)
  };

  Context& context_;
  Value value_;
  std::uint64_t revision_ = 1;
  std::uint64_t durable_revision_ = 0;
  bool is_writing_ = false;
  bool has_changed_cursors_ = false;
  TimePoint next_write_time_;
};

}  // namespace haul::cluster
