#include "truck/agent/state/volume_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace haul::agent {
namespace {

using control::kMountTimeout;

// In run time. An absent volume is then forgotten.
constexpr Duration kMaxAbsenceDuration = 24h;
constexpr std::size_t kMaxVolumeCount = 64;

}  // namespace

VolumeReadings read_volumes(SpoolFileSystem& file_system,
                            const std::set<std::string>& directories) {
  VolumeReadings readings;
  for (const std::string& directory : directories) {
    const Expected<VolumeIdentity> identity = file_system.read_volume(directory);
    if (identity || identity.error().cause == ErrorCause::kNotFound)
      readings[directory] = identity.value_or(VolumeIdentity{});
  }
  return readings;
}

VolumeTable::VolumeTable(StateStore& store, InstanceTable& instances)
    : store_(store),
      instances_(instances),
      start_run_time_(std::chrono::milliseconds(store.get_state().truck.run_time_ms)),
      run_time_(start_run_time_),
      may_lack_volume_(get_volumes().empty() && !store.get_state().requests.records.empty()) {
  // This run may reuse the number of an erased record.
  for (const Volume& volume : get_volumes()) {
    std::erase_if(edit_volume(volume).record_numbers, [this](std::uint64_t number) {
      return !store_.get_state().records.contains(number);
    });
  }
}

void VolumeTable::update(Duration run_time) {
  run_time_ = run_time;
  hold_records();
  const auto expired = std::ranges::find_if(get_volumes(), [this](const Volume& volume) {
    return volume.absence_start_ms &&
           (!volume.has_had_file || get_volumes().size() >= kMaxVolumeCount ||
            run_time_ - 1ms * *volume.absence_start_ms >= kMaxAbsenceDuration);
  });
  if (expired == get_volumes().end()) return;
  release_records(*expired);
  const std::string directory = expired->directory;
  store_.edit_truck_state().volumes.erase(expired);
  if (!list_directories().contains(directory)) readings_.erase(directory);
}

void VolumeTable::handle_reading(const std::string& directory, const VolumeIdentity& identity) {
  bool is_known = false;
  for (const Volume& volume : get_volumes()) {
    if (volume.directory != directory) continue;
    readings_[directory] = identity;
    if (volume.identity.id != identity.id && !volume.absence_start_ms) mark_absent(volume);
  }
  for (const Volume& volume : get_volumes()) {
    if (volume.directory != directory || volume.identity.id != identity.id) continue;
    is_known = true;
    if (volume.absence_start_ms) mark_present(volume);
    if (volume.identity != identity) edit_volume(volume).identity = identity;
  }
  if (!is_known && identity.id != 0 && (directory.empty() || identity.is_mount_point) &&
      get_volumes().size() < kMaxVolumeCount) {
    if (readings_.contains(directory)) ++change_count_;
    store_.edit_truck_state().volumes.push_back({directory, identity});
    readings_[directory] = identity;
  }
  if (readings_.contains(directory)) hold_records();
}

void VolumeTable::handle_file(const std::string& path) {
  if (const Volume* volume = find_volume(path); volume != nullptr && !volume->has_had_file)
    edit_volume(*volume).has_had_file = true;
}

void VolumeTable::hold_records() {
  for (const Volume& volume : get_volumes()) {
    if (!is_absent(volume)) continue;
    // Those of its records that no record of another volume follows under their name.
    std::set<std::uint64_t> latest_numbers;
    for (auto entry = volume.record_numbers.rbegin(); entry != volume.record_numbers.rend();
         ++entry) {
      const std::uint64_t number = *entry;
      if (!store_.get_state().records.contains(number)) continue;
      if (!instances_.is_claimed(number)) {
        instances_.claim_record(number, [] {});
        held_numbers_.insert(number);
      }
      const std::optional<std::uint64_t> successor = instances_.find_successor(number);
      if (!successor || latest_numbers.contains(*successor)) {
        latest_numbers.insert(number);
      } else if (held_numbers_.contains(number) && !instances_.get_record(number).is_superseded) {
        instances_.mark_superseded(number);  // The file on the other volume must not wait for it.
      }
    }
  }
}

std::set<std::string> VolumeTable::list_directories() const {
  std::set<std::string> directories;
  for (const Volume& volume : get_volumes()) directories.insert(volume.directory);
  return directories;
}

std::set<std::string> VolumeTable::list_directories(const std::string& path) const {
  std::set<std::string> directories = list_directories();
  std::erase_if(directories,
                [&](const std::string& directory) { return !path.starts_with(directory); });
  return directories;
}

bool VolumeTable::may_be_on_absent_volume(const std::string& path) const {
  return std::ranges::any_of(get_volumes(), [&](const Volume& volume) {
    return volume.absence_start_ms && path.starts_with(volume.directory);
  });
}

std::uint64_t VolumeTable::find_volume_id(const std::string& path) const {
  const Volume* volume = find_volume(path);
  return volume == nullptr ? 0 : volume->identity.id;
}

std::vector<control::UnreadDirectory> VolumeTable::list_unread_directories() const {
  std::vector<control::UnreadDirectory> directories;
  for (const Volume& volume : get_volumes()) {
    if (!volume.absence_start_ms || !volume.has_had_file) continue;
    const Duration start_time = 1ms * *volume.absence_start_ms;
    const bool is_expected = is_unmounted(volume);
    directories.push_back(
        {.path = volume.directory,
         .counts_as_file = is_expected,
         .is_awaited =
             is_expected && run_time_ < std::max(start_time, start_run_time_) + kMountTimeout,
         .absence_start_time = start_time,
         .volume_id = volume.identity.id});
  }
  if (may_lack_volume_ && run_time_ < start_run_time_ + kMountTimeout)
    directories.push_back({.counts_as_file = false, .absence_start_time = start_run_time_});
  return directories;
}

std::optional<Error> VolumeTable::find_mount_error(bool needs_record) const {
  for (const Volume& volume : get_volumes()) {
    if (const FileRecord* record = find_covered_record(volume)) {
      return Error{ErrorCause::kUnavailable,
                   fmt::format("a mount at the spool directory covers unsaved files, such as {:?}; "
                               "unmount it until they are saved",
                               record->path)};
    }
    if (!is_absent(volume) || !volume.has_had_file || !is_unmounted(volume) ||
        (needs_record && volume.record_numbers.empty()))
      continue;
    return Error{ErrorCause::kUnavailable,
                 fmt::format("the file system of the spool directory {:?} is absent; its uploads "
                             "continue if it is mounted again",
                             "./" + volume.directory)};
  }
  return std::nullopt;
}

Volume& VolumeTable::edit_volume(const Volume& volume) {
  return store_.edit_truck_state().volumes.at(&volume - get_volumes().data());
}

const Volume* VolumeTable::find_volume(const std::string& path) const {
  const Volume* deepest = nullptr;
  for (const Volume& volume : get_volumes()) {
    if (!volume.absence_start_ms && path.starts_with(volume.directory) &&
        (deepest == nullptr || volume.directory.size() > deepest->directory.size()))
      deepest = &volume;
  }
  return deepest;
}

bool VolumeTable::is_absent(const Volume& volume) const {
  return volume.absence_start_ms && readings_.contains(volume.directory);
}

// A mount point differs from another card by being no mount itself. Below the root of a mount, only
// its emptiness suggests that it is not the spool, unless it was recreated on the same file system.
bool VolumeTable::is_unmounted(const Volume& volume) const {
  const Volume* present = find_volume(volume.directory);
  if (present == nullptr || present->directory != volume.directory) return true;
  const bool is_recreated = volume.identity.file_system_id != 0 &&
                            volume.identity.file_system_id == present->identity.file_system_id;
  return !present->identity.is_mount_point &&
         (volume.identity.is_mount_point || (!present->has_had_file && !is_recreated));
}

// The agent carries the followed logs over to the covering volume.
const FileRecord* VolumeTable::find_covered_record(const Volume& volume) const {
  const Volume* present = find_volume(volume.directory);
  if (!is_absent(volume) || volume.identity.is_mount_point || present == nullptr ||
      present->directory != volume.directory || !present->identity.is_mount_point)
    return nullptr;
  const std::map<std::uint64_t, FileRecord>& records = store_.get_state().records;
  for (const std::uint64_t number : volume.record_numbers) {
    const auto entry = records.find(number);
    if (entry != records.end() && !entry->second.is_followed && !entry->second.is_complete)
      return &entry->second;
  }
  return nullptr;
}

void VolumeTable::mark_absent(const Volume& volume) {
  std::set<std::uint64_t> other_numbers;
  for (const Volume& other : get_volumes())
    other_numbers.insert(other.record_numbers.begin(), other.record_numbers.end());
  std::vector<std::uint64_t> numbers;
  for (const auto& [number, record] : store_.get_state().records) {
    if (find_volume(record.path) == &volume && !other_numbers.contains(number))
      numbers.push_back(number);
  }
  if (volume.has_had_file) {
    spdlog::warn(
        "the spool directory {:?} is no longer on the same file system; keeping the records of {} "
        "files",
        "./" + volume.directory, numbers.size());
  }
  edit_volume(volume).record_numbers = std::move(numbers);
  edit_volume(volume).absence_start_ms = run_time_ / 1ms;
  ++change_count_;
}

void VolumeTable::mark_present(const Volume& volume) {
  spdlog::info("the file system of the spool directory {:?} has returned", "./" + volume.directory);
  release_records(volume);
  for (const std::uint64_t number : std::exchange(edit_volume(volume).record_numbers, {})) {
    const auto record = store_.get_state().records.find(number);
    if (record == store_.get_state().records.end()) continue;
    // The file has its name again, so it is the latest instance, or a scan erases its record.
    if (const FileRecord& file = record->second;
        file.is_superseded && !file.is_followed && !file.is_complete && file.path == file.name)
      instances_.confirm_order(number);
  }
  edit_volume(volume).absence_start_ms.reset();
  ++change_count_;
}

void VolumeTable::release_records(const Volume& volume) {
  for (const std::uint64_t number : volume.record_numbers) {
    if (held_numbers_.erase(number) > 0) instances_.release_record(number);
  }
}

}  // namespace haul::agent
