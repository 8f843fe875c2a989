// Decides whether a file continues a generation without a source: as the log itself after a start,
// or as the copy that a rotation has made before a truncation.
#pragma once

#include <vector>

#include "truck/agent/capture/generation.h"

namespace haul::agent {

struct SourceCandidate {
  std::string path;
  FileStat stat;
  std::shared_ptr<SpoolFile> file;  // Null until the first job.
  TimePoint observation_time;
  TimePoint modification_time;
  // If no generation takes it, it starts one of this name. If empty, it is an ordinary file.
  std::string log_name;
  bool is_recovered = false;  // It is open, and no observation may lead to it.
  bool may_start_generation = true;
  bool is_superseded = false;   // A later file of `log_name` has started a generation.
  bool is_at_log_name = false;  // So it is no copy, even if that name resembles a rotated one.
  bool follows_overwrite = false;
  std::optional<PathPattern> rule_pattern;  // Of the rule of `path`, if that protects the file.
  // A job has found it similar to a generation that had already lost its source.
  bool follows_source_loss = false;
  // Of that generation, if the file has held an earlier one: a lower bound, and an estimate.
  std::optional<std::int64_t> start_time_ns;
  std::optional<std::int64_t> creation_time_ns;
};

// Whether the file at `path` is the last source of the generation of `header`.
bool is_last_source(const CaptureHeader& header, const std::string& path, const FileStat& stat);
// Whether it may be a copy of that generation, by its name, its rule and its date.
bool may_be_copy(const CaptureHeader& header, const SourceCandidate& candidate);

struct SourceMatch {
  SourceCandidate candidate;  // With its present stat.
  bool is_missing = false;
  bool is_closed = false;
  bool resembles_generation = false;  // It may yet become the copy of one.
  bool has_grown = false;             // Since the previous job.
  std::shared_ptr<LogReader> reader;  // That it continues.
  // It is the log of a generation with these first bytes, and lost the others in a power loss.
  std::uint64_t start_offset = 0;
};

struct MatchJob {
  CaptureSettings settings;
  std::vector<SourceCandidate> candidates;
  std::vector<std::shared_ptr<LogReader>> readers;  // Without a source, oldest first.
  std::vector<GenerationState> open_generations;
  std::set<std::string> log_names;  // Of all generations.
  std::shared_ptr<CopyListing> copy_listing = std::make_shared<CopyListing>();
  TakenCopies taken_copies;
  bool matches_copies = false;  // Every last source that is in the spool has been observed.

  // Blocks. The result is in the order of `candidates`.
  std::vector<SourceMatch> operator()() const;
};

}  // namespace haul::agent
