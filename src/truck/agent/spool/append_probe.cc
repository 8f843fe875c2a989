#include "truck/agent/spool/append_probe.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace haul::agent {
namespace {

// These bound the reads, which compete with the uploads before a power-off.
constexpr std::size_t kMaxHashedFileCount = 64;
constexpr std::uint64_t kMaxHashedFileSize = 16 * kMebibyte;
constexpr std::uint64_t kMaxHashedByteCount = 64 * kMebibyte;
constexpr std::size_t kMaxPrefixCount = 16;
constexpr std::uint64_t kHashBlockSize = 256 * kKibibyte;

control::ContentVersion get_content_version(const FileStat& stat) {
  return {stat.size, stat.modification_time_ns};
}

Expected<> extend_hash(SpoolFile& file, std::uint64_t end_offset, Sha256State& state) {
  for (Buffer bytes; state.byte_count < end_offset; state.update(bytes)) {
    bytes.resize(std::min(kHashBlockSize, end_offset - state.byte_count));
    const Expected<std::size_t> size = file.read(state.byte_count, bytes);
    HAUL_TRY(size);
    if (*size < bytes.size()) return make_error(ErrorCause::kCancelled, "the file was truncated");
  }
  return {};
}

}  // namespace

void AppendProbe::add_file(const std::string& path, const QueuedFile& file) {
  if (file.stat.size > kMaxHashedFileSize ||
      (added_files_.size() == kMaxHashedFileCount &&
       file.modification_time <= added_files_.begin()->first))
    return;
  added_files_.emplace(file.modification_time, std::pair(path, file.stat));
  if (added_files_.size() > kMaxHashedFileCount) added_files_.erase(added_files_.begin());
}

void AppendProbe::start_round() {
  const auto added_files = std::exchange(added_files_, {});
  if (is_running_) return;
  HashedFiles previous_files = std::exchange(hashed_files_, {});
  HashedFiles due_files;
  std::uint64_t byte_count = 0;
  for (const auto& [path, stat] : added_files | std::views::values | std::views::reverse) {
    if (byte_count + stat.size > kMaxHashedByteCount) continue;
    byte_count += stat.size;
    const HashedFile& hashed = hashed_files_[path] = previous_files[path];
    if (!is_unmodified(hashed.stat, stat)) due_files.emplace(path, hashed);
  }
  if (due_files.empty()) return;
  is_running_ = true;
  jobs_.submit_job(
      [file_system = context_.config.file_system, files = std::move(due_files)] {
        HashedFiles results = files;
        for (auto& [path, hashed] : results) {
          const auto file = file_system->open_file(path);
          if (!file || !hash_file(**file, hashed)) hashed.versions.clear();
        }
        return results;
      },
      [this](const HashedFiles& results) {
        for (const auto& [path, hashed] : results) hashed_files_[path] = hashed;
        is_running_ = false;
      });
}

Expected<> AppendProbe::hash_file(SpoolFile& file, HashedFile& hashed) {
  const Expected<FileStat> stat = file.read_stat();
  HAUL_TRY(stat);
  if (is_unmodified(hashed.stat, *stat)) return {};
  const FileStat old_stat = std::exchange(hashed.stat, *stat);
  if (stat->size > kMaxHashedFileSize)
    return make_error(ErrorCause::kLimitExceeded, "the file has size={}", stat->size);
  Sha256State state;
  HAUL_TRY(extend_hash(file, std::min(old_stat.size, stat->size), state));
  const bool is_extension = is_same_file(old_stat, *stat) && state == hashed.hash_state;
  HAUL_TRY(extend_hash(file, stat->size, state));
  if (file.read_stat() != *stat) {
    hashed.stat = old_stat;
    return {};
  }
  hashed.hash_state = state;
  if (!is_extension) hashed.versions.clear();
  if (hashed.versions.size() > kMaxPrefixCount) hashed.versions.erase(hashed.versions.begin());
  hashed.versions.push_back(get_content_version(*stat));
  return {};
}

control::FileGrowth AppendProbe::find_growth(const std::string& path, const FileStat& stat) const {
  const auto entry = hashed_files_.find(path);
  if (entry == hashed_files_.end() || !is_same_file(entry->second.stat, stat)) return {};
  const std::vector<control::ContentVersion>& versions = entry->second.versions;
  const auto version = std::ranges::find(versions, get_content_version(stat));
  if (version != versions.end()) return {.prefixes = {versions.begin(), version}};
  return {.is_pending = !versions.empty() && stat.size >= versions.front().size};
}

}  // namespace haul::agent
