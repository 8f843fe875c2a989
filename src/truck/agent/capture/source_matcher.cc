#include "truck/agent/capture/source_matcher.h"

#include <algorithm>
#include <deque>
#include <filesystem>

#include "truck/agent/capture/copy_identity.h"
#include "truck/agent/core/spool_path.h"
#include "truck/agent/spool/file_monitor.h"
#include "truck/agent/state/instance_table.h"

namespace haul::agent {
namespace {

constexpr std::uint64_t kComparedSize = 4 * kKibibyte;
constexpr std::size_t kMaxSearchedEntryCount = 100'000;

// Its directory gives the file a rule that the log does not have.
bool has_own_rule(const SourceCandidate& candidate, const std::string& log_name) {
  const std::optional<PathPattern>& pattern = candidate.rule_pattern;
  return pattern && !pattern->matches_file(log_name) &&
         !pattern->matches_file(get_directory(log_name) + get_base_name(candidate.path));
}

// The source must be as its reader last saw it, since it may have been truncated afterwards.
bool exceeds_intact_source(const GenerationState& state, const SourceCandidate& candidate) {
  if (!state.source || candidate.stat.size <= state.version.stat.size) return false;
  const Expected<FileStat> stat = state.source->read_stat();
  return stat && is_unmodified(*stat, state.version.stat);
}

// Compares the end of the common range, without trailing zeros: a program that copies a file may
// set its size first, and a preallocated log is written after its copy.
bool resembles_generation(const GenerationState& state, const SourceCandidate& candidate) {
  const CaptureHeader& header = state.header;
  const std::uint64_t end_offset =
      std::min(candidate.stat.size, header.start_offset + header.stat.size);
  if (end_offset <= header.start_offset) return candidate.stat.size == 0;
  Buffer bytes(std::min(kComparedSize, end_offset - header.start_offset));
  Buffer expected(bytes.size());
  const std::uint64_t offset = end_offset - bytes.size();
  if (candidate.file->read(offset, bytes) != bytes.size() || is_zero(bytes)) return true;
  const bool is_read = end_offset - header.start_offset <= header.captured_size
                           ? !!state.capture->read_bytes(offset - header.start_offset, expected)
                           : state.source && state.source->read(offset, expected) == bytes.size();
  return !is_read || is_zero(Bytes(std::ranges::mismatch(bytes, expected).in1, bytes.end()));
}

// An ambiguous file is uploaded under its own name.
bool is_copy_of_log(const MatchJob& job, const CaptureHeader& header,
                    const SourceCandidate& candidate) {
  if (!may_be_copy(header, candidate)) return false;
  // A power loss may undo a truncation. The log then extends an earlier generation, although its
  // last bytes are the newest.
  const auto is_later_source = [&](const std::shared_ptr<LogReader>& reader) {
    const CaptureHeader& other = reader->get_state().header;
    return other.name == header.name && other.number > header.number &&
           is_last_source(other, candidate.path, candidate.stat);
  };
  if (std::ranges::any_of(job.readers, is_later_source)) return false;
  if (candidate.is_recovered) return candidate.log_name == header.name;
  // No rule may follow that log.
  const std::string adjacent_log = get_directory(candidate.path) + get_base_name(header.name);
  return has_unique_path(candidate.path, header.name, job.log_names) &&
         (adjacent_log == header.name || !job.settings.spool->read_stat(adjacent_log));
}

// A log that no rule follows may share the directory of the copy, so the spool is searched for it.
bool has_unfollowed_competitor(SpoolFileSystem& spool, const std::string& log_name,
                               const std::string& copy_path) {
  if (get_directory(copy_path) == get_directory(log_name)) return false;
  std::set<std::string> log_names;
  std::size_t entry_count = 0;
  for (std::deque<std::string> directories{""};
       !directories.empty() && entry_count < kMaxSearchedEntryCount; directories.pop_front()) {
    for (const auto& [base_name, is_directory] :
         spool.list_directory(directories.front()).value_or(std::vector<DirectoryEntry>{})) {
      ++entry_count;
      if (is_directory) {
        directories.push_back(directories.front() + base_name + "/");
      } else if (base_name == get_base_name(log_name)) {
        log_names.insert(directories.front() + base_name);
      }
    }
  }
  return !has_unique_path(copy_path, log_name, log_names);
}

void open_candidate(const CaptureSettings& settings, SourceMatch& match) {
  SourceCandidate& candidate = match.candidate;
  if (!candidate.file) {
    candidate.file =
        open_observed_file(*settings.spool, {candidate.path}, candidate.stat).value_or(nullptr);
  }
  match.is_missing = !candidate.file;
  if (match.is_missing) return;
  match.is_closed = probe_writers(*candidate.file, settings.detects_writers).value_or(true);
  const FileStat stat = candidate.file->read_stat().value_or(candidate.stat);
  match.has_grown = stat.size > std::exchange(candidate.stat, stat).size;
}

void match_last_source(const MatchJob& job, const std::shared_ptr<LogReader>& reader,
                       SourceMatch& match) {
  const CaptureSettings& settings = job.settings;
  const CaptureHeader& header = reader->get_state().header;
  // An empty log matches after any number of truncations, and a moved one after any number of
  // later rotations.
  const bool is_modified =
      match.candidate.stat.modification_time_ns != header.source_stat->modification_time_ns;
  const bool may_hide_rotations =
      (header.stat.size == 0 && is_modified) ||
      (match.candidate.is_recovered &&
       match.candidate.file->read_usage().value_or(FileUsage{}).is_linked);
  const CopyScope scope{
      job.log_names, {}, match.candidate.stat, job.copy_listing, job.taken_copies};
  const bool was_at_name = header.path == header.name && header.moved_path.empty();
  if (may_hide_rotations && was_at_name) reader->search_outside_copies(settings, scope);
  const auto comparison = reader->compare_file(settings, match.candidate.file);
  if (!comparison) return;
  if (comparison->kind == Comparison::Kind::kExtension && is_modified && was_at_name &&
      !may_hide_rotations && !header.has_outside_copy &&
      reader->has_divergent_copy(settings, scope, *match.candidate.file))
    return;
  const bool has_lost_tail = header.gap_cause == GapCause::kReboot ||
                             (header.gap_cause == GapCause::kNone &&
                              reader->get_interruption_cause() == GapCause::kReboot);
  const bool is_match =
      comparison->kind == Comparison::Kind::kExtension ||
      (comparison->kind == Comparison::Kind::kPrefix && (has_lost_tail || header.is_source_short));
  if (is_match && reader->attach_source(*comparison, match.candidate.path, /*is_original=*/true)) {
    match.reader = reader;
  } else if (has_lost_tail && !header.is_updated && header.written_back_size > 0 &&
             comparison->common_size >= header.written_back_size) {
    match.start_offset =
        std::max(match.start_offset, header.start_offset + comparison->common_size);
  }
}

}  // namespace

bool is_last_source(const CaptureHeader& header, const std::string& path, const FileStat& stat) {
  if (!header.source_stat) return false;
  const FileStat& source = *header.source_stat;
  if (source.inode == 0) return path == header.path;
  // Without a birth time and a byte to compare, any file may have reused the inode number.
  return source.inode == stat.inode && source.birth_time_ns == stat.birth_time_ns &&
         (stat.birth_time_ns != 0 || header.stat.size > 0 || path == header.path);
}

// An older file is an earlier generation, which a rotation has just renamed.
bool may_be_copy(const CaptureHeader& header, const SourceCandidate& candidate) {
  const bool is_rotated_copy =
      is_rotated_path(candidate.path, header.name) && !candidate.is_at_log_name &&
      candidate.stat.modification_time_ns >= header.first_modification_time_ns &&
      !has_other_file_type(candidate.path, header.name) && !has_own_rule(candidate, header.name);
  return header.stat.size > 0 && !header.has_ended &&
         (is_rotated_copy || (candidate.is_recovered && candidate.log_name == header.name));
}

std::vector<SourceMatch> MatchJob::operator()() const {
  std::vector<SourceMatch> matches;
  std::vector<SourceMatch*> open_matches;  // The oldest first.
  matches.reserve(candidates.size());
  for (const SourceCandidate& candidate : candidates) {
    open_candidate(settings, matches.emplace_back(SourceMatch{candidate}));
    if (!matches.back().is_missing) open_matches.push_back(&matches.back());
  }
  std::ranges::stable_sort(open_matches, {}, [](const SourceMatch* match) {
    return match->candidate.stat.modification_time_ns;
  });
  const auto visit_pairs = [&](const auto& ordered_readers, const auto& visitor) {
    for (const std::shared_ptr<LogReader>& reader : ordered_readers) {
      for (SourceMatch* match : open_matches) {
        if (!match->reader && !reader->get_state().source)
          visitor(reader, reader->get_state().header, *match);
      }
    }
  };
  // Hard links have one inode, so a file at the recorded path comes first.
  for (const bool is_at_path : {true, false}) {
    visit_pairs(std::vector(readers.rbegin(), readers.rend()),
                [&](const auto& reader, const CaptureHeader& header, SourceMatch& match) {
                  if ((match.candidate.path == header.path) == is_at_path &&
                      is_last_source(header, match.candidate.path, match.candidate.stat))
                    match_last_source(*this, reader, match);
                });
  }
  for (const Comparison::Kind kind :
       {Comparison::Kind::kExtension, Comparison::Kind::kPrefix, Comparison::Kind::kPartial}) {
    visit_pairs(readers, [&](const auto& reader, const CaptureHeader& header, SourceMatch& match) {
      if (!matches_copies || !is_copy_of_log(*this, header, match.candidate) ||
          (!match.is_closed && !match.candidate.is_recovered) ||
          !resembles_generation(reader->get_state(), match.candidate))
        return;
      const auto comparison = reader->compare_file(settings, match.candidate.file);
      if (comparison && comparison->kind == kind &&
          (match.candidate.is_recovered ||
           !has_unfollowed_competitor(*settings.spool, header.name, match.candidate.path)) &&
          reader->attach_source(*comparison, match.candidate.path, /*is_original=*/false))
        match.reader = reader;
    });
  }
  for (SourceMatch* match : open_matches) {
    const auto is_similar = [&](const GenerationState& state) {
      return is_copy_of_log(*this, state.header, match->candidate) &&
             resembles_generation(state, match->candidate) &&
             !exceeds_intact_source(state, match->candidate);
    };
    if (match->reader) continue;
    SourceCandidate& candidate = match->candidate;
    // A rotation finishes its copy before it truncates the log, so a later write shows a new log.
    const bool is_new_log =
        candidate.follows_source_loss && match->has_grown && !candidate.log_name.empty();
    candidate.follows_source_loss =
        !is_new_log && std::ranges::any_of(readers, is_similar, &LogReader::get_state);
    match->resembles_generation =
        candidate.follows_source_loss || std::ranges::any_of(open_generations, is_similar);
  }
  return matches;
}

}  // namespace haul::agent
