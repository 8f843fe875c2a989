// The part of LogReader that handles the copies that rotations have made outside the spool. See
// journal/copies-outside-the-spool.md.
#include <absl/time/time.h>

#include <algorithm>
#include <filesystem>
#include <limits>

#include "base/rotated_name.h"
#include "truck/agent/capture/log_reader.h"

namespace haul::agent {
namespace {

std::string make_dated_name(const std::filesystem::path& log_name, std::int64_t time_ns) {
  return make_derived_name(
      log_name.parent_path() / log_name.stem(),
      absl::FormatTime(kRotationTimeFormat, absl::FromUnixNanos(time_ns), absl::UTCTimeZone()) +
          log_name.extension().native());
}

bool is_source(const OutsideCopy& copy, const CopyScope& scope) {
  return copy.modification_time_ns == scope.source_stat.modification_time_ns &&
         copy.file->read_stat().value_or(FileStat{}).inode == scope.source_stat.inode;
}

// Compares at most kChunkSize bytes. False for an empty `copy`.
bool is_prefix_of_source(const OutsideCopy& copy, SpoolFile& source) {
  const std::uint64_t size = copy.file->read_stat().value_or(FileStat{}).size;
  if (size == 0 || size > source.read_stat().value_or(FileStat{}).size) return false;
  Buffer bytes(std::min<std::uint64_t>(kChunkSize, size));
  Buffer copy_bytes(bytes.size());
  return source.read(0, bytes) == bytes.size() && copy.file->read(0, copy_bytes) == bytes.size() &&
         bytes == copy_bytes;
}

// A date alone proves nothing: a rotation may write its copy after the next log's first line.
bool is_copy_of_successor(const OutsideCopy& copy, const CopyScope::Successor& successor) {
  if (copy.modification_time_ns < successor.first_modification_time_ns) return false;
  // A source that has only the log's header is a prefix of every earlier generation's copy.
  // After a suspension, the successor may not yet have noticed a truncation of its source.
  if (successor.source && is_prefix_of_source(copy, *successor.source)) return true;
  if (successor.source && is_prefix_of_source({successor.file}, *successor.source)) return false;
  Buffer bytes(kChunkSize);
  const Expected<std::size_t> size = successor.file->read(0, bytes);
  if (!size || *size == 0) return false;
  Buffer copy_bytes(*size);
  copy_bytes.resize(copy.file->read(0, copy_bytes).value_or(0));
  return !copy_bytes.empty() &&
         std::ranges::equal(copy_bytes, Bytes(bytes).first(copy_bytes.size()));
}

// Whether `copy` is the open `source` itself, or has its size and its first bytes.
bool is_copy_of_source(const OutsideCopy& copy, SpoolFile& source) {
  const Expected<FileStat> copy_stat = copy.file->read_stat();
  const Expected<FileStat> stat = source.read_stat();
  return copy_stat && stat &&
         (is_same_file(*copy_stat, *stat) ||
          (copy_stat->size == stat->size && is_prefix_of_source(copy, source)));
}

}  // namespace

// The search shows that a file belongs to the log, and its bytes that it belongs to this
// generation. An unread copy has no such bytes, so its directory must be known as the log's.
std::optional<Comparison> LogReader::search_outside_copies(const CaptureSettings& settings,
                                                           const CopyScope& scope) {
  if (!settings.find_copies) return std::nullopt;
  settings_ = settings;
  const bool is_empty = header_.stat.size == 0;
  // An earlier start has searched the copies up to the time of the source that it attached.
  const std::int64_t read_time_ns = header_.source_stat.value_or(header_.stat).modification_time_ns;
  const std::int64_t min_unread_time_ns =
      std::max(read_time_ns, header_.stat.modification_time_ns) + 1;
  // The search of a successor covers the copies after its own.
  std::int64_t max_unread_time_ns = std::numeric_limits<std::int64_t>::max();
  std::optional<Comparison> own_copy;
  std::string own_directory;
  // The order of copies with one modification time is unknown, so they may follow the own copy.
  std::vector<OutsideCopy> simultaneous_copies;
  const auto compare_copy = [&](const OutsideCopy& copy) -> Expected<Comparison> {
    if (!state_.source) return compare_file(settings_, copy.file);
    return Comparison{is_copy_of_source(copy, *state_.source) ? Comparison::Kind::kExtension
                                                              : Comparison::Kind::kDifferent};
  };
  const auto visit_copy = [&](const OutsideCopy& copy) {
    std::erase_if(simultaneous_copies, [&](const OutsideCopy& other) {
      return other.modification_time_ns != copy.modification_time_ns;
    });
    if (!is_empty && !own_copy) {
      const Expected<Comparison> comparison = compare_copy(copy);
      if (comparison && comparison->kind == Comparison::Kind::kExtension) {
        own_copy = *comparison;
        own_directory = copy.directory;
        for (const OutsideCopy& other : simultaneous_copies) {
          if (other.directory == own_directory) add_unread_generation(other, scope);
        }
        return header_.has_outside_copy;
      }
    }
    if (header_.has_outside_copy || is_source(copy, scope)) return false;
    if (copy.modification_time_ns > max_unread_time_ns) return is_empty || own_copy.has_value();
    if (std::ranges::any_of(scope.successors, std::bind_front(is_copy_of_successor, copy))) {
      max_unread_time_ns = copy.modification_time_ns;
      return false;
    }
    if (copy.directory == own_directory ||
        ((is_empty || copy.is_configured) && copy.modification_time_ns >= min_unread_time_ns)) {
      add_unread_generation(copy, scope);
    } else if (!is_empty && !own_copy) {
      simultaneous_copies.push_back(copy);
    }
    return false;
  };
  settings.find_copies({header_.get_log_name(), header_.stat.modification_time_ns,
                        read_capture_space().usable_bytes / 2, scope.log_names, scope.listing},
                       visit_copy);
  return own_copy;
}

// A log that starts with a header has all bytes of a short generation again after a truncation.
bool LogReader::has_divergent_copy(const CaptureSettings& settings, const CopyScope& scope,
                                   SpoolFile& log) {
  if (!settings.find_copies || header_.start_offset + header_.stat.size >= kChunkSize) return false;
  settings_ = settings;
  const FileVersion version = state_.version;
  bool is_divergent = false;
  settings.find_copies({header_.get_log_name(), header_.stat.modification_time_ns,
                        read_capture_space().usable_bytes / 2, scope.log_names, scope.listing,
                        /*needs_whole_name=*/true},
                       [&](const OutsideCopy& copy) {
                         const Expected<Comparison> comparison = compare_file(settings, copy.file);
                         is_divergent = comparison &&
                                        comparison->kind == Comparison::Kind::kExtension &&
                                        !is_prefix_of_source(copy, log);
                         return is_divergent;
                       });
  state_.version = version;
  return is_divergent;
}

void LogReader::add_unknown_copies(const CaptureSettings& settings, const CopyScope& scope,
                                   const std::vector<std::shared_ptr<SpoolFile>>& known_files) {
  settings_ = settings;
  settings.find_copies(
      {header_.name, header_.stat.modification_time_ns + 1, read_capture_space().usable_bytes / 2,
       scope.log_names, scope.listing, /*needs_whole_name=*/true},
      [&](const OutsideCopy& copy) {
        const auto has_copy = [&](const auto& file) { return is_prefix_of_source(copy, *file); };
        if (copy.modification_time_ns > header_.stat.modification_time_ns &&
            std::ranges::none_of(known_files, has_copy))
          add_unread_generation(copy, scope);
        return false;
      });
}

void LogReader::attach_outside_copy(const CaptureSettings& settings, const CopyScope& scope) {
  const std::optional<Comparison> copy = search_outside_copies(settings, scope);
  if (!copy || state_.version.stat.size <= header_.start_offset + header_.captured_size) return;
  header_.has_outside_copy = true;
  std::ignore = attach_source(*copy, header_.path, /*is_original=*/false);
}

// The generation continues, so its header must keep a later search from repeating this one.
void LogReader::add_missed_generations(const CaptureSettings& settings, const CopyScope& scope) {
  CopyScope source_scope = scope;
  source_scope.source_stat = state_.version.stat;
  search_outside_copies(settings, source_scope);
  for (const GenerationState& unread : unread_generations_) {
    header_.covered_copy_time_ns =
        std::max(header_.covered_copy_time_ns, unread.header.stat.modification_time_ns);
  }
  store_header();
}

// The generation has only the hash of `copy`, by which its own search finds that file again. It is
// durable before this generation changes, and a search that a crash repeats derives the same id.
void LogReader::add_unread_generation(const OutsideCopy& copy, const CopyScope& scope) {
  if (header_.covered_copy_time_ns != 0 &&
      copy.modification_time_ns <= header_.covered_copy_time_ns)
    return;
  const std::uint64_t size = copy.file->read_stat().value_or(FileStat{}).size;
  if (scope.taken_copies &&
      scope.taken_copies->contains({copy.modification_time_ns, size, header_.get_log_name()}))
    return;
  const auto hash_state =
      hash_range({copy.file, settings_.captures->watch_log(copy.file)}, 0, size);
  if (size == 0 || !hash_state) return;
  const std::int64_t time_ns = copy.modification_time_ns;
  const std::string name = make_dated_name(header_.name, time_ns);
  CaptureHeader header{.id = load_big_endian<std::uint64_t>(hash_state->compute_digest().data()) ^
                             header_.id ^ static_cast<std::uint64_t>(time_ns),
                       .number = header_.number,
                       .name = name,
                       .path = name,
                       .stat = header_.stat,
                       .creation_time_ns = header_.stat.modification_time_ns,
                       .first_modification_time_ns = time_ns,
                       .uncaptured_state = *hash_state,
                       .has_outside_copy = true};
  header.stat.size = size;
  header.stat.modification_time_ns = time_ns;
  if (settings_.spool->read_stat(make_capture_path(header.id))) return;
  const std::shared_ptr<CaptureFile> capture =
      CaptureFile::create_file(settings_.spool, *settings_.captures, header, settings_.boot_id)
          .value_or(nullptr);
  if (capture) std::ignore = capture->sync();
  unread_generations_.push_back({std::move(header), capture});
}

}  // namespace haul::agent
