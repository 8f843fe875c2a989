#include "tools/simulation/synced_state.h"

#include <algorithm>

namespace haul::simulation {

SyncedState::SyncedState(const storage::SimulatedDisk& disk) {
  disk_.restore_snapshot(*disk.take_snapshot());
  auto store = storage::Store::open({.scrub_bytes_per_second = 0}, disk_, random_, now_, 0);
  if (store) store_ = std::move(*store);
}

// Runs the store until the callback that `start` receives has been called.
template <typename Value, typename Start>
Expected<Value> SyncedState::await_result(Start start) {
  std::optional<Expected<Value>> result;
  start([&](Expected<Value> value) { result = std::move(value); });
  while (!result) {
    now_ = std::max(now_, std::min(disk_.get_next_deadline(), store_->get_next_deadline()));
    HAUL_CHECK(now_ != kNever);
    disk_.process(now_);
    store_->process(now_);
  }
  return std::move(*result);
}

Expected<storage::UploadRecord> SyncedState::find_record(const upload::VersionKey& key) {
  if (!store_) return make_error(ErrorCause::kDamaged, "the store cannot be recovered");
  return await_result<storage::UploadRecord>(
      [&](auto callback) { store_->find_record(key, callback); });
}

SyncedPrefix SyncedState::find_prefix(const FileLibrary& files, const upload::VersionKey& key,
                                      std::uint64_t first_offset) {
  const auto record = find_record(key);
  if (!record) return {};
  const std::uint64_t intact_size = record->copy.get_intact_size();
  std::uint64_t offset = std::min(first_offset, intact_size);
  ContentMatcher matcher(files, key, offset);
  while (offset < intact_size) {
    const auto data =
        await_result<SharedBytes>([&](auto callback) { store_->read_copy(key, offset, callback); });
    if (!data) break;
    if (!matcher.match_bytes(data->view)) return {offset, record->state.is_complete(), true};
    offset += data->size();
  }
  return {offset, record->state.is_complete()};
}

std::string SyncedState::describe_record(const upload::VersionKey& key) {
  const auto record = find_record(key);
  if (!record) return record.error().message;
  const storage::UploadState& state = record->state;
  std::string text = fmt::format("stored={} intact={} known={} latest={} removed={}",
                                 record->copy.get_stored_size(), record->copy.get_intact_size(),
                                 state.get_known_size(), state.latest_attempt.ordinal.value,
                                 state.removed_attempt.ordinal.value);
  for (const storage::Completion& completion : state.completions) {
    text += fmt::format(" completion({}, is_notified={})", completion.attempt.ordinal.value,
                        completion.is_notified);
  }
  if (record->has_staged_bytes()) text += " is_staged=true";
  for (const storage::ChunkSet& set : state.chunk_sets) {
    text += fmt::format(" chunks({}, size={}, deleted_size={})", set.attempt.ordinal.value,
                        set.get_size(), set.deleted_size);
  }
  for (const storage::ExportRecord& object : state.exports) {
    text +=
        fmt::format(" object({}, size={}, status={}, revision={})", object.attempt.ordinal.value,
                    object.size, static_cast<int>(object.status), object.revision);
  }
  return text;
}

}  // namespace haul::simulation
