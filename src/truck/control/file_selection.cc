#include "truck/control/file_selection.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/sha256.h"

namespace haul::control {
namespace {

// The result is stored, so it must not depend on the standard library.
template <typename Value>
std::uint64_t hash_with_time(const Value& value, std::int64_t time_ns) {
  const Sha256Digest digest = compute_sha256(to_bytes(fmt::format("{} {}", time_ns, value)));
  std::uint64_t hash = 0;
  for (std::size_t index = 0; index < sizeof(hash); ++index) hash = hash << 8U | digest.at(index);
  return hash;
}

SelectedFile make_selected_file(const SpoolFileView& file) {
  return {.path_hash = hash_with_time(file.path, file.birth_time_ns),
          .inode_hash = hash_with_time(file.inode, file.birth_time_ns),
          .version_hash = hash_with_time(file.size, file.modification_time_ns),
          .may_change = file.may_change};
}

// The agent may learn of a write only after the arrival that followed it.
bool is_overwritten(const SelectedFile& entry, const SpoolFileView& file,
                    std::int64_t arrival_time_ns, bool is_fixed) {
  const auto is_selected = [&](const ContentVersion& version) {
    return entry.version_hash == hash_with_time(version.size, version.modification_time_ns);
  };
  return entry.is_overwritten ||
         (!entry.may_change && !is_selected({file.size, file.modification_time_ns}) &&
          std::ranges::none_of(file.growth.prefixes, is_selected) &&
          (is_fixed || file.modification_time_ns > arrival_time_ns));
}

}  // namespace

bool FileSelection::may_add_file(const SpoolFileView& file) const {
  return !is_fixed || (file.volume_id != 0 && !volume_ids.empty() &&
                       std::ranges::count(volume_ids, file.volume_id) == 0);
}

const SelectedFile* FileSelection::find_file(const SpoolFileView& file) const {
  if (files.empty()) return nullptr;
  const SelectedFile key = make_selected_file(file);
  auto entry = std::ranges::lower_bound(files, key.path_hash, {}, &SelectedFile::path_hash);
  if (entry != files.end() && entry->path_hash == key.path_hash) return &*entry;
  // Without a birth time, a later file may have reused the inode number.
  entry = std::ranges::find_if(files, [&](const SelectedFile& other) {
    return other.inode_hash == key.inode_hash &&
           (file.birth_time_ns != 0 || other.may_change || other.version_hash == key.version_hash);
  });
  return entry == files.end() ? nullptr : &*entry;
}

bool FileSelection::update_file(const SpoolFileView& file, std::int64_t arrival_time_ns,
                                bool is_current, std::set<std::uint64_t>& visited_hashes) {
  SelectedFile updated = make_selected_file(file);
  const SelectedFile* entry = find_file(file);
  // Each hard link has its own entry.
  if (entry != nullptr && entry->path_hash != updated.path_hash &&
      visited_hashes.contains(entry->path_hash))
    entry = nullptr;
  visited_hashes.insert(updated.path_hash);
  if (entry != nullptr) {
    updated.is_overwritten = is_overwritten(*entry, file, arrival_time_ns, is_fixed);
    updated.has_saved_link = entry->has_saved_link;
    updated.may_change = entry->may_change ? file.may_change || !is_current : file.has_writer;
    if (file.growth.is_pending && !entry->may_change) {
      updated.version_hash = entry->version_hash;
      updated.is_overwritten = entry->is_overwritten;
      updated.may_change = false;
    }
    files.erase(files.begin() + (entry - files.data()));
  } else if (files.size() == kMaxFileCount) {
    return false;
  }
  files.insert(std::ranges::lower_bound(files, updated.path_hash, {}, &SelectedFile::path_hash),
               updated);
  return true;
}

bool FileSelection::remove_file(const SpoolFileView& file, std::int64_t arrival_time_ns) {
  const SelectedFile* entry = find_file(file);
  if (entry == nullptr) return true;
  const bool is_intact = !is_overwritten(*entry, file, arrival_time_ns, is_fixed);
  const SelectedFile removed = *entry;
  files.erase(files.begin() + (entry - files.data()));
  for (SelectedFile& other : files) {
    other.has_saved_link |= is_intact && other.inode_hash == removed.inode_hash &&
                            (file.birth_time_ns != 0 || other.version_hash == removed.version_hash);
  }
  return is_intact;
}

std::uint64_t FileSelection::count_missing_files(
    const std::set<std::uint64_t>& visited_hashes) const {
  return std::ranges::count_if(files, [&](const SelectedFile& file) {
    return !file.has_saved_link && !visited_hashes.contains(file.path_hash);
  });
}

}  // namespace haul::control
