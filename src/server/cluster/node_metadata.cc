#include "server/cluster/node_metadata.h"

#include "server/cluster/node.h"

namespace haul::cluster {
namespace {

constexpr std::size_t kMaxStartCount = 64;
// A start merges again what changed in this much time before the stop.
constexpr Duration kCursorWriteInterval = 10s;

}  // namespace

Expected<> NodeMetadata::load_metadata() {
  const Buffer stored = context_.store.get_metadata(kMetadataKey);
  const storage::StorageStatistics statistics = context_.store.get_statistics();
  if (stored.empty() && statistics.complete_upload_count + statistics.partial_upload_count > 0) {
    return make_error(ErrorCause::kInvalidArgument,
                      "the data directory holds the uploads of a single server; a cluster server "
                      "needs its own directory or an empty one");
  }
  if (!stored.empty()) {
    std::optional<Value> value = decode<Value>(Bytes(stored));
    if (!value || value->format_version != value_.format_version) {
      return make_error(ErrorCause::kFailed, "the cluster metadata has an unknown format");
    }
    if (value->server_name != context_.config.name) {
      return make_error(ErrorCause::kInvalidArgument,
                        "the data directory belongs to server {}, not to {}", value->server_name,
                        context_.config.name);
    }
    value_ = std::move(*value);
  }
  value_.server_name = context_.config.name;
  if (value_.starts.size() == kMaxStartCount) value_.starts.erase(value_.starts.begin());
  value_.starts.push_back({context_.incarnation, context_.store.get_change_sequence()});
  write_changes();
  return {};
}

void NodeMetadata::set_map(const ClusterMap& map) {
  value_.map = map;
  ++revision_;
  write_changes();
}

void NodeMetadata::set_cursor(ServerId peer, const ChangeCursor& cursor) {
  auto entry = std::ranges::lower_bound(value_.cursors, peer, {}, &PeerCursor::peer);
  if (entry == value_.cursors.end() || entry->peer != peer) {
    entry = value_.cursors.insert(entry, {peer});
  }
  has_changed_cursors_ |= std::exchange(entry->cursor, cursor) != cursor;
}

void NodeMetadata::write_changes() {
  if (is_writing_ || (is_durable() && (!has_changed_cursors_ || context_.now < next_write_time_))) {
    return;
  }
  is_writing_ = true;
  has_changed_cursors_ = false;
  next_write_time_ = context_.now + kCursorWriteInterval;
  context_.store.put_metadata(
      kMetadataKey, encode(value_),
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
