#include "server/cluster/recovery/node_metadata.h"

namespace haul::cluster {
namespace {

constexpr const char* kMetadataKey = "cluster";
constexpr std::uint8_t kFormatVersion = 2;  // The value's first byte.
constexpr std::size_t kMaxStartCount = 64;
// A start merges again what changed in this much time before the stop, up to this many records.
constexpr Duration kCursorWriteInterval = 10s;
constexpr std::size_t kMaxUnwrittenChangeCount = 2000;

struct Format1Server {
  ServerEntry entry;
  HAUL_FIELDS(entry.name, entry.zone, entry.listen_address, entry.peer_address, entry.state)
};

struct Format1Map {
  ClusterMap map;
  std::vector<Format1Server> servers;
  std::vector<Format1Server> interrupted_handoffs;
  HAUL_FIELDS(map.version, map.epoch, map.partition_count, servers, interrupted_handoffs)
};

ClusterMap migrate_map(const Format1Map& stored) {
  ClusterMap map = stored.map;
  std::ranges::transform(stored.servers, std::back_inserter(map.servers), &Format1Server::entry);
  std::ranges::transform(stored.interrupted_handoffs, std::back_inserter(map.interrupted_handoffs),
                         &Format1Server::entry);
  return map;
}

}  // namespace

std::optional<NodeMetadata::Value> NodeMetadata::decode_value(Bytes stored) {
  if (stored[0] == kFormatVersion) return decode_tagged<Value>(stored.subspan(1));
  Value value;
  std::optional<Format1Map> map;
  Decoder decoder(stored.subspan(1));
  const bool is_valid = stored[0] == 1 && decoder.read(value.server_name) &&
                        decoder.read(value.starts) && decoder.read(value.cursors) &&
                        decoder.read(map) && decoder.get_remaining().empty();
  if (!is_valid) return std::nullopt;
  if (map) value.map = migrate_map(*map);
  // The migration of the index has renumbered the changes.
  value.starts.clear();
  value.cursors.clear();
  return value;
}

Expected<> NodeMetadata::load_metadata() {
  const Buffer stored = context_.store.get_metadata(kMetadataKey);
  if (!stored.empty()) {
    std::optional<Value> value = decode_value(stored);
    if (!value || (value->map && !validate_map(*value->map))) {
      return make_error(ErrorCause::kDamaged, "the cluster metadata has an unknown format");
    }
    value_ = std::move(*value);
  } else {
    value_.is_uninitialized = true;
  }
  // A single server had no metadata in format 1.
  if (stored.empty() && !context_.store.is_empty()) value_.is_uninitialized = false;
  // Its retention rules, tombstones and orders would apply to the whole cluster.
  const bool has_single_server_data =
      !context_.store.is_empty() || (!stored.empty() && context_.config.has_documents);
  if (value_.server_name.empty() && !has_single_server_data && !context_.config.is_single) {
    value_ = {.server_name = context_.config.name, .is_uninitialized = true};
  }
  HAUL_TRY(check_owner());
  previous_state_ = std::exchange(value_.resumable_state, std::nullopt);
  if (context_.config.may_be_restored) previous_state_.reset();
  if (value_.starts.size() == kMaxStartCount) value_.starts.erase(value_.starts.begin());
  value_.starts.push_back({context_.incarnation, context_.store.get_change_sequence()});
  write_changes();
  return {};
}

Expected<> NodeMetadata::check_owner() const {
  const NodeConfig& config = context_.config;
  if (value_.server_name == (config.is_single ? "" : config.name)) return {};
  if (config.is_single) {
    // Alone, it would commit after one sync and call the other replicas' uploads absent.
    return make_error(ErrorCause::kInvalidArgument,
                      "the data directory belongs to a cluster, but neither a cluster map nor etcd "
                      "is configured");
  }
  if (value_.server_name.empty()) {
    return make_error(ErrorCause::kInvalidArgument,
                      "the data directory holds the uploads, rules or orders of a single server; a "
                      "cluster server needs its own directory or an empty one");
  }
  return make_error(ErrorCause::kInvalidArgument,
                    "the data directory belongs to server {}, not to {}", value_.server_name,
                    config.name);
}

void NodeMetadata::set_map(const ClusterMap& map) {
  if (!value_.map) value_.first_map_epoch = map.epoch;
  value_.map = map;
  write_revision();
}

// Like a cursor, a lost update only repeats work.
void NodeMetadata::set_unfilled_partitions(const std::vector<PartitionIndex>& partitions) {
  if (value_.unfilled_partitions == partitions) return;
  value_.unfilled_partitions = partitions;
  has_changed_cursors_ = true;
  next_write_time_ = context_.now;
}

void NodeMetadata::set_resumable_state(std::optional<ResumableState> state) {
  if (value_.resumable_state == state) return;
  value_.resumable_state = std::move(state);
  has_changed_cursors_ = true;
  next_write_time_ = context_.now;
}

void NodeMetadata::set_cluster_id(const ClusterId& id) {
  value_.cluster_id = id;
  id_revision_ = revision_ + 1;
  write_revision();
}

void NodeMetadata::mark_initialized(const std::optional<ClusterId>& foreign_cluster_id) {
  value_.foreign_cluster_id = foreign_cluster_id;
  value_.is_uninitialized = false;
  write_revision();
}

void NodeMetadata::write_revision() {
  ++revision_;
  write_changes();
}

void NodeMetadata::set_cursor(ServerId peer, const ChangeCursor& cursor, std::size_t change_count) {
  unwritten_change_count_ += change_count;
  if (unwritten_change_count_ >= kMaxUnwrittenChangeCount) next_write_time_ = context_.now;
  auto entry = std::ranges::lower_bound(value_.cursors, peer, {}, &PeerCursor::peer);
  if (entry == value_.cursors.end() || entry->peer != peer) {
    entry = value_.cursors.insert(entry, {peer});
  }
  has_changed_cursors_ |= std::exchange(entry->cursor, cursor) != cursor;
}

void NodeMetadata::write_changes() {
  const bool are_cursors_due =
      has_changed_cursors_ && context_.now >= next_write_time_ && !context_.store.is_disk_full();
  if (is_writing_ || (is_durable() && !are_cursors_due)) return;
  is_writing_ = true;
  has_changed_cursors_ = false;
  unwritten_change_count_ = 0;
  next_write_time_ = context_.now + kCursorWriteInterval;
  Buffer encoded{kFormatVersion};
  append_tagged(encoded, value_);
  context_.store.put_metadata(
      kMetadataKey, std::move(encoded),
      context_.defer_callback([this, revision = revision_](const Expected<>& result) {
        is_writing_ = false;
        if (!result) return;
        durable_revision_ = revision;
        write_changes();
      }));
}

ChangeCursor NodeMetadata::get_cursor(ServerId peer) const {
  const auto entry = std::ranges::find(value_.cursors, peer, &PeerCursor::peer);
  return entry == value_.cursors.end() ? ChangeCursor{} : entry->cursor;
}

std::uint64_t NodeMetadata::resolve_cursor(const ChangeCursor& cursor) const {
  auto start = std::ranges::find(value_.starts, cursor.incarnation, &ChangeCursor::incarnation);
  if (start == value_.starts.end()) return 0;
  if (++start == value_.starts.end()) return cursor.change_sequence;
  return std::min(cursor.change_sequence, start->change_sequence);
}

}  // namespace haul::cluster
