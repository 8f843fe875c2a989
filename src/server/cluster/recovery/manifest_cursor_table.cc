#include "server/cluster/recovery/manifest_cursor_table.h"

#include <fmt/format.h>

#include <utility>

namespace haul::cluster {
namespace {

constexpr Duration kWriteInterval = 1s;
// Each archive check reads a further stream whole.
constexpr std::size_t kMaxStreamCount = 100'000;

}  // namespace

void ManifestCursorTable::load_cursors() {
  cursors_.clear();
  changed_streams_.clear();
  key_prefix_.clear();
  if (!context_.condition.cluster_id) return;
  key_prefix_ = fmt::format("manifest_cursor/{}/", to_hex(*context_.condition.cluster_id));
  for (const std::string& key : context_.store.list_metadata_keys(key_prefix_)) {
    const auto cursor = decode_tagged<catalog::ManifestCursor>(context_.store.get_metadata(key));
    if (cursor) cursors_[cursor->stream] = cursor->number;
  }
}

void ManifestCursorTable::merge_cursors(const catalog::ManifestCursors& cursors) {
  for (const auto& [stream, number] : cursors) raise_cursor({stream, number});
  write_changes();
}

void ManifestCursorTable::adopt_cursor(const catalog::ManifestCursor& cursor) {
  if (context_.recovery.is_checked() && !context_.recovery.is_check_pending()) raise_cursor(cursor);
}

void ManifestCursorTable::adopt_announcements() {
  adopt_cursor(context_.condition.manifest_announcement);
  for (const ServerId peer : context_.links.list_peers()) {
    const ServerCondition& condition = context_.links.find_link(peer)->get_condition();
    if (context_.condition.shares_cluster(condition)) adopt_cursor(condition.manifest_announcement);
  }
  if (context_.now >= next_write_time_) write_changes();
}

std::vector<catalog::ManifestCursor> ManifestCursorTable::list_cursors() const {
  std::vector<catalog::ManifestCursor> cursors;
  cursors.reserve(cursors_.size());
  for (const auto& [stream, number] : cursors_) cursors.push_back({stream, number});
  return cursors;
}

void ManifestCursorTable::raise_cursor(const catalog::ManifestCursor& cursor) {
  if (key_prefix_.empty() || cursor.number == 0) return;
  if (cursors_.size() >= kMaxStreamCount && !cursors_.contains(cursor.stream)) return;
  std::uint64_t& number = cursors_[cursor.stream];
  if (cursor.number <= number) return;
  number = cursor.number;
  changed_streams_.insert(cursor.stream);
}

void ManifestCursorTable::write_changes() {
  if (changed_streams_.empty() || context_.store.is_disk_full()) return;
  next_write_time_ = context_.now + kWriteInterval;
  for (const std::uint64_t stream : std::exchange(changed_streams_, {})) {
    Buffer value;
    append_tagged(value, catalog::ManifestCursor{stream, cursors_.at(stream)});
    context_.store.put_metadata(fmt::format("{}{:016x}", key_prefix_, stream), std::move(value),
                                [](const Expected<>&) {});
  }
}

}  // namespace haul::cluster
