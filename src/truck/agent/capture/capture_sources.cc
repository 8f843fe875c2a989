// The part of CaptureTable that assigns the files of the spool to generations.
#include <algorithm>

#include "truck/agent/capture/capture_table.h"
#include "truck/agent/spool/file_monitor.h"

namespace haul::agent {
namespace {

constexpr Duration kMatchInterval = 200ms;
// How long a generation and a closed copy wait for each other, and an open copy at most.
constexpr Duration kCopyTimeout = 3s;
constexpr Duration kOpenCopyTimeout = 1min;
// A stat takes about a fifth of this.
constexpr Duration kPollIntervalPerRetainedLog = 10us;

// As a copy, an expendable file has the protection of its log.
std::optional<PathPattern> find_rule_pattern(const RuleSet& rules, const std::string& path) {
  const Rule& rule = rules.find_rule(path);
  if (&rule == &rules.default_rule || rule.is_expendable) return std::nullopt;
  return rule.pattern;
}

}  // namespace

// The watch of a directory reports no write until the writer closes the file.
void CaptureTable::watch_retained_log(const std::string& path, const FileStat& stat) {
  retained_stats_[path] = stat;
  schedule_update(next_poll_time_);
  if (retained_logs_.size() >= get_max_open_file_count()) return;
  const auto has_file = [stat](const RetainedLog& log) {
    return is_same_file(log.candidate.stat, stat);
  };
  jobs_.submit_job(
      [settings = make_settings(), path, stat] {
        RetainedLog log{{.path = path, .stat = stat, .log_name = path}};
        log.candidate.file = open_observed_file(*settings.spool, {path}, stat).value_or(nullptr);
        if (!log.candidate.file) return log;
        log.watch = settings.captures->watch_log(log.candidate.file);
        return log;
      },
      [this, has_file](RetainedLog log) {
        const auto has_source = [&](const Generation& generation) {
          return !generation.is_removed && (generation.state.source || generation.is_opening) &&
                 is_same_file(generation.state.version.stat, log.candidate.stat);
        };
        if (!log.watch || observer_ == nullptr ||
            retained_logs_.size() >= get_max_open_file_count() ||
            std::ranges::any_of(retained_logs_, has_file) ||
            std::ranges::any_of(generations_, has_source))
          return;
        // It finds the changes that preceded the watch.
        observer_->request_observation(log.candidate.path);
        retained_logs_.push_back(std::move(log));
      });
}

// It finds the writes to the logs that have no watch, for lack of inotify or of a descriptor.
void CaptureTable::poll_retained_logs() {
  if (retained_stats_.empty() || is_polling_) return;
  if (context_.now < next_poll_time_) return schedule_update(next_poll_time_);
  is_polling_ = true;
  next_poll_time_ = context_.now + std::max(kMatchInterval, kPollIntervalPerRetainedLog *
                                                                std::ssize(retained_stats_));
  jobs_.submit_job(
      [spool = context_.config.file_system, stats = retained_stats_]() mutable {
        std::erase_if(stats, [&](const auto& entry) {
          const Expected<FileStat> stat = spool->read_stat(entry.first);
          return stat && is_same_file(*stat, entry.second) && is_unmodified(*stat, entry.second);
        });
        return std::move(stats);
      },
      [this](const std::map<std::string, FileStat>& changed_stats) {
        is_polling_ = false;
        schedule_update(next_poll_time_);
        for (const auto& [path, stat] : changed_stats) {
          const auto entry = retained_stats_.find(path);
          if (entry == retained_stats_.end() || entry->second != stat) continue;
          retained_stats_.erase(entry);
          observer_->request_observation(path);
        }
      });
}

void CaptureTable::resume_retained_logs(const std::string& path,
                                        const std::optional<FileStat>& stat) {
  std::vector<SourceCandidate> written_logs;
  for (RetainedLog& log : retained_logs_) {
    const bool is_same = stat && is_same_file(*stat, log.candidate.stat);
    if (!is_same && log.candidate.path != path) continue;
    if (log.was_written || (is_same && !is_unmodified(*stat, log.candidate.stat))) {
      written_logs.push_back(log.candidate);
    } else if (!is_same) {
      // The notification of a write may follow that of the deletion.
      log.expiry_time = std::min(log.expiry_time, context_.now + kCopyTimeout);
      schedule_update(log.expiry_time);
    }
  }
  for (SourceCandidate& candidate : written_logs) {
    candidate.observation_time = candidate.modification_time = context_.now;
    if (has_room()) start_generation(candidate);
  }
}

bool CaptureTable::route_observation(const std::string& path, const std::optional<FileStat>& stat) {
  resume_retained_logs(path, stat);
  const auto has_file = [&](const Generation& generation) {
    return stat && !generation.is_removed && (generation.state.source || generation.is_opening) &&
           is_same_file(*stat, generation.state.version.stat);
  };
  // Each hard link may have a generation.
  const bool has_owner = std::ranges::any_of(generations_, [&](const Generation& generation) {
    return has_file(generation) && generation.get_header().path == path;
  });
  bool is_routed = has_owner;
  for (Generation& generation : generations_) {
    const bool is_present_path =
        generation.state.is_in_spool && generation.get_header().path == path;
    if (!has_file(generation)) {
      generation.link_paths.erase(path);
      if (is_present_path) request_poll(generation);
    } else if (is_present_path) {
      if (generation.state.is_verified && *stat != generation.state.version.stat)
        request_poll(generation);
    } else if (generation.get_header().path == path ||
               (!has_owner && !generation.link_paths.contains(path))) {
      generation.other_path = path;
      is_routed = true;
      request_poll(generation);
    }
  }
  for (SourceCandidate& candidate : candidates_) {
    if (is_routed || !stat || !is_same_file(*stat, candidate.stat)) continue;
    if (candidate.path != path && !candidate.is_recovered && !candidate.log_name.empty())
      candidate.log_name = path;
    candidate.path = path;
    candidate.rule_pattern = find_rule_pattern(context_.config.spool.rules, path);
    is_routed = true;
    next_match_time_ = {};
    schedule_update();
  }
  return is_routed;
}

bool CaptureTable::offer_file(const std::string& path, const QueuedFile& file,
                              const std::string& log_name) {
  SourceCandidate candidate{.path = path,
                            .stat = file.stat,
                            .observation_time = context_.now,
                            .modification_time = file.modification_time,
                            .log_name = log_name};
  if (!generations_.empty())
    candidate.rule_pattern = find_rule_pattern(context_.config.spool.rules, path);
  bool is_source = false;
  bool is_copy = false;
  for (const Generation& generation : generations_) {
    const CaptureHeader& header = generation.get_header();
    is_source |= generation.awaits_source() && is_last_source(header, path, file.stat);
    is_copy |= !generation.is_removed && may_be_copy(header, candidate);
    candidate.is_at_log_name |= header.name == path;
  }
  if (!file.is_original && (is_source || (is_copy && !candidate.is_at_log_name &&
                                          candidates_.size() < get_max_open_file_count()))) {
    candidates_.push_back(std::move(candidate));
    next_match_time_ = {};
    schedule_update();
    return true;
  }
  if (log_name.empty() || !has_room()) return false;
  start_generation(candidate);
  generations_.back().failure_count = file.failure_count;
  return true;
}

// The file holds the next generation, unless it is a copy that has changed.
void CaptureTable::release_source(Generation& generation, bool is_superseded) {
  const GenerationState& state = generation.state;
  const CaptureHeader& header = state.header;
  // The truncation may have preceded a rotation that the same read has found.
  const bool may_hold_log =
      !state.is_overwritten && !header.has_unknown_order &&
      (!generation.published_header || generation.published_header->path == header.name);
  SourceCandidate candidate{
      .path = header.path,
      .stat = state.version.stat,
      .file = std::exchange(generation.state.released_file, nullptr),
      .observation_time = context_.now,
      .modification_time = context_.now,
      .log_name = state.is_in_spool && !may_hold_log ? header.path : header.name,
      .creation_time_ns = std::max(generation.intact_system_time.count(), header.creation_time_ns)};
  candidate.start_time_ns = candidate.creation_time_ns;
  candidate.follows_overwrite = state.is_overwritten;
  // What has replaced a log outside the spool is saved, but not as a version of that log.
  candidate.is_superseded = is_superseded || (state.is_overwritten && !state.is_in_spool);
  next_match_time_ = {};
  if (state.is_in_spool && ((header.path != header.name && !may_hold_log) || !has_room())) {
    observer_->request_observation(header.path);
  } else if (header.has_outside_copy) {
    return;
  } else if (header.source_stat) {
    candidates_.push_back(std::move(candidate));
  } else if (has_room()) {
    start_generation(candidate);
  }
}

// The capture is on the spool's own volume, so no earlier volume of that directory has the source.
bool CaptureTable::awaits_volume(const Generation& generation) const {
  const CaptureHeader& header = generation.get_header();
  if (!generation.awaits_source() || !header.source_stat) return false;
  return std::ranges::any_of(context_.store.get_state().truck.volumes, [&](const Volume& volume) {
    if (!volume.absence_start_ms || !header.path.starts_with(volume.directory)) return false;
    return volume.directory.empty()
               ? volume.identity.id == volume_id_
               : header.volume_id == 0 || volume.identity.id == header.volume_id;
  });
}

bool CaptureTable::may_end_generation(const Generation& generation) {
  const CaptureHeader& header = generation.get_header();
  if (!has_scanned_spool() || is_stopping_) return false;
  schedule_update(context_.now + kMatchInterval);
  const TimePoint copy_deadline =
      std::max(generation.modification_time, first_scan_end_time_) + kCopyTimeout;
  return (context_.now >= generation.modification_time + kCopyTimeout ||
          generation.read_time == TimePoint{}) &&
         !awaits_volume(generation) &&
         std::ranges::none_of(candidates_, [&](const SourceCandidate& candidate) {
           return is_last_source(header, candidate.path, candidate.stat) ||
                  (candidate.observation_time <= copy_deadline && may_be_copy(header, candidate));
         });
}

// A file that is renamed after the scan keeps its modification time.
bool CaptureTable::has_scanned_candidates() const {
  return std::ranges::any_of(candidates_, [this](const SourceCandidate& candidate) {
    return std::min(candidate.observation_time, candidate.modification_time) <= last_scan_end_time_;
  });
}

void CaptureTable::match_candidates() {
  if (candidates_.empty() || is_matching_) return;
  if (context_.now < next_match_time_) return schedule_update(next_match_time_);
  is_matching_ = true;
  next_match_time_ = context_.now + kMatchInterval;
  MatchJob job{make_settings(), {candidates_.begin(), candidates_.end()}};
  job.log_names = list_log_names();
  job.taken_copies = taken_copies_;
  job.matches_copies = has_scanned_spool();
  std::vector<Generation*> waiting_generations;
  for (Generation& generation : generations_) {
    if (generation.awaits_source() && !generation.is_busy) {
      generation.is_busy = true;
      waiting_generations.push_back(&generation);
      job.readers.push_back(generation.reader);
    } else if (!generation.is_removed && !generation.get_header().has_ended) {
      job.open_generations.push_back(generation.state);
    }
  }
  jobs_.submit_job(std::move(job),
                   [this, waiting_generations](const std::vector<SourceMatch>& matches) {
                     is_matching_ = false;
                     schedule_update();
                     for (Generation* generation : waiting_generations)
                       apply_state(*generation, generation->reader->get_state());
                     // Candidates are only appended while the job runs.
                     auto candidate = candidates_.begin();
                     for (const SourceMatch& match : matches) handle_match(match, candidate++);
                   });
}

void CaptureTable::handle_match(const SourceMatch& match,
                                std::list<SourceCandidate>::iterator position) {
  const TimePoint now = context_.now;
  const bool has_moved = position->path != match.candidate.path;
  if (!is_unmodified(position->stat, match.candidate.stat)) position->modification_time = now;
  position->stat = match.candidate.stat;
  position->file = match.candidate.file;
  position->follows_source_loss = match.candidate.follows_source_loss;
  const Duration age = now - position->observation_time;
  // An ordinary file needs no upload before its close, but a log needs its capture at once.
  const bool may_be_copy = match.resembles_generation ||
                           (position->log_name.empty() && match.is_closed && !match.is_missing);
  const bool has_waited = has_scanned_spool() && age >= kCopyTimeout && match.is_closed &&
                          now >= position->modification_time + kCopyTimeout;
  if (!match.reader &&
      ((match.is_missing && has_moved) ||
       (may_be_copy && !has_waited && (age < kOpenCopyTimeout || !has_scanned_spool()))))
    return;
  SourceCandidate candidate = std::move(*position);
  candidates_.erase(position);
  if (match.reader) {
    Generation& generation = *std::ranges::find(generations_, match.reader, &Generation::reader);
    generation.modification_time = candidate.modification_time;
    generation.other_path = candidate.path;
    return request_poll(generation);
  }
  for (Generation& generation : generations_) {
    const CaptureHeader& header = generation.get_header();
    if (!generation.awaits_source() || !is_last_source(header, candidate.path, candidate.stat))
      continue;
    // The truncation may be later than the scan, so its copy has kCopyTimeout to be observed.
    generation.read_time = generation.modification_time = now;
    // The log has changed at some time after the last write that the agent has seen.
    candidate.start_time_ns = header.stat.modification_time_ns;
    candidate.creation_time_ns = candidate.stat.modification_time_ns;
    candidate.log_name = header.name;
    candidate.may_start_generation = !header.has_outside_copy;
  }
  if (!candidate.log_name.empty() && candidate.may_start_generation && has_room())
    return start_generation(candidate, match.start_offset);
  if (candidate.is_recovered) return observer_->request_observation(candidate.path);
  observer_->handle_ordinary_file(candidate.path, candidate.stat);
  observer_->request_observation(candidate.path);
}

}  // namespace haul::agent
