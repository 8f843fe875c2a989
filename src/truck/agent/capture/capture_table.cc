#include "truck/agent/capture/capture_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "truck/agent/core/spool_path.h"

namespace haul::agent {
namespace {

// Polls find the writes through a mapping, and those without a notification.
constexpr Duration kPollInterval = 500ms;
constexpr Duration kVerifiedPollInterval = 2s;
constexpr Duration kMinReadInterval = 5ms;
// Each sync of appends writes one block, and delays their upload; see journal/flash-wear.md.
constexpr Duration kSyncInterval = 750ms;
constexpr Duration kMatchInterval = 200ms;
// How long a generation and a closed copy wait for each other, and an open copy at most.
constexpr Duration kCopyTimeout = 3s;
constexpr Duration kOpenCopyTimeout = 1min;
// The descriptor of a log may have become stale.
constexpr Duration kReopenTimeout = 10s;
// Twice Linux's default age for the writeback of a page.
constexpr Duration kWritebackTime = 1min;
// Each holds up to two descriptors.
constexpr std::size_t kMaxGenerationCount = 4096;
constexpr std::size_t kMaxCandidateCount = 1024;
constexpr std::string_view kGapSuffix = ".gap";

std::string_view to_string(GapCause cause) {
  return cause == GapCause::kTruncation ? "truncation"
         : cause == GapCause::kReboot   ? "reboot"
                                        : "agent_stop";
}

// Whether `header` differs from `old_header` only by further bytes.
bool is_append(const CaptureHeader& old_header, CaptureHeader header) {
  if (header.captured_size < old_header.captured_size) return false;
  header.stat.size = old_header.stat.size;
  header.stat.modification_time_ns = old_header.stat.modification_time_ns;
  header.captured_size = old_header.captured_size;
  header.uncaptured_state = old_header.uncaptured_state;
  header.written_back_size = old_header.written_back_size;
  return header == old_header;
}

bool needs_sync(const Generation& generation) {
  const std::optional<CaptureHeader>& published = generation.published_header;
  const CaptureHeader& header = generation.get_header();
  return !generation.is_opening && !generation.is_removed &&
         (!published || published->stat != header.stat || !is_append(*published, header) ||
          published->captured_size != header.captured_size);
}

void notify_transfer(const Generation& generation) {
  if (generation.change_handler) generation.change_handler();
}

}  // namespace

struct CaptureTable::LoadResult {
  Expected<std::vector<std::shared_ptr<CaptureFile>>> captures;
  std::vector<std::pair<OpenLog, FileStat>> logs;
  VolumeIdentity volume;
  std::uint64_t device = 0;
};

CaptureTable::CaptureTable(SpoolContext& context, const AgentEnvironment& environment,
                           std::vector<OpenLog> logs)
    : context_(context),
      environment_(environment),
      inherited_logs_(std::move(logs)),
      queue_(environment.spool_executor) {}

void CaptureTable::set_observer(CaptureObserver* observer) {
  observer_ = observer;
  for (Generation& generation : generations_) {
    if (observer != nullptr && !generation.is_removed) observer->handle_generation(generation);
  }
}

CaptureSettings CaptureTable::make_settings() const {
  const AgentConfig& config = context_.config;
  return {config.file_system, config.capture_file_system,  environment_.boot_id,
          volume_id_,         config.spool.min_free_bytes, config.spool.detects_writers};
}

void CaptureTable::process(TimePoint now) {
  queue_.process(now);
  if (now < deadline_) return;
  deadline_ = kNever;
  if (!is_loaded_) return start_loading();
  // The sync job may still use a removed generation.
  std::erase_if(generations_, [this](const Generation& generation) {
    return generation.is_removed && !generation.file && !is_syncing_;
  });
  if (!is_stopping_) match_candidates();
  for (Generation& generation : generations_) update_generation(generation);
  sync_captures();
}

void CaptureTable::start_loading() {
  if (is_stopping_) return;
  if (is_loading_ && !load_error_ && context_.now >= load_time_ + kStallTimeout) {
    load_error_ = {ErrorCause::kTimeout, "the spool directory does not respond"};
    observer_->record_error(*load_error_);
  }
  if (!load_error_) schedule_update(context_.now + kPollInterval);
  if (std::exchange(is_loading_, true)) return;
  load_time_ = context_.now;
  std::vector<FileRecord> records;
  for (const auto& [number, record] : context_.store.get_state().records) {
    if (record.is_followed && !record.is_complete && !record.path.starts_with(kCaptureDirectory))
      records.push_back(record);
  }
  jobs_.submit_job(
      [settings = make_settings(), recover_logs = context_.config.recover_logs, records,
       logs = std::exchange(inherited_logs_, {})]() mutable {
        SpoolFileSystem& spool = *settings.spool;
        LoadResult result{.volume = spool.read_volume("").value_or(VolumeIdentity{}),
                          .device = spool.read_space().value_or(SpoolSpace{}).device};
        result.captures =
            CaptureJournal::load_captures(spool, *settings.captures, settings.boot_id);
        std::vector<LogLocation> locations;
        for (const auto& capture :
             result.captures.value_or(decltype(result.captures)::value_type{})) {
          const CaptureHeader header = capture->get_header();
          if (!header.source_stat || (header.is_complete && header.path != header.name)) continue;
          locations.push_back({header.name, header.path, header.moved_path, *header.source_stat});
        }
        if (recover_logs && logs.empty()) logs = recover_logs(std::move(locations), records);
        for (const OpenLog& log : logs)
          result.logs.emplace_back(log, log.file->read_stat().value_or(FileStat{}));
        return result;
      },
      std::bind_front(&CaptureTable::finish_loading, this));
}

void CaptureTable::finish_loading(LoadResult result) {
  is_loaded_ = true;
  load_error_.reset();
  volume_id_ = result.volume.id;
  if (volume_id_ != 0) context_.volumes.handle_reading("", result.volume);
  device_ = result.device;
  schedule_update();
  if (!result.captures) {
    spdlog::error("cannot load the captures: {}", result.captures.error().message);
    observer_->record_error(result.captures.error());
    result.captures = {};
    cleanup_time_ = kNever;
  }
  for (const std::shared_ptr<CaptureFile>& capture : *result.captures) {
    GenerationState state{capture->get_header(), capture};
    state.header.stat.device = device_;
    next_number_ = state.header.number + 1;
    context_.volumes.handle_file(make_capture_path(state.header.id));
    Generation& generation = add_generation(std::move(state));
    observer_->handle_generation(generation);
    if (generation.get_header().source_stat)
      observer_->request_observation(generation.get_header().path);
  }
  for (const auto& [log, stat] : result.logs) {
    candidates_.push_back({.path = log.path,
                           .stat = stat,
                           .file = log.file,
                           .observation_time = context_.now,
                           .modification_time = context_.now,
                           .log_name = log.name,
                           .is_recovered = true,
                           .may_start_generation = !log.has_capture});
  }
}

Generation& CaptureTable::add_generation(GenerationState state, std::string text) {
  Generation& generation = generations_.emplace_back();
  const bool is_gap_record = !text.empty();
  generation.file = std::make_shared<GenerationFile>(std::move(text));
  generation.file->set_parts(nullptr, {}, state.header);
  if (!is_gap_record) generation.reader = std::make_shared<LogReader>(state, generation.file);
  generation.state = std::move(state);
  generation.version_time = generation.modification_time = generation.path_time =
      generation.sample_time = context_.now;
  cleanup_time_ = {};
  schedule_update();
  return generation;
}

void CaptureTable::start_generation(const SourceCandidate& candidate, std::uint64_t start_offset) {
  FileStat stat = candidate.stat;
  if (candidate.file) stat.birth_time_ns = candidate.start_time_ns.value_or(stat.birth_time_ns);
  Generation& generation = add_generation(
      {.header = {.id = context_.random.draw_u64(),
                  .number = next_number_++,
                  .name = candidate.log_name,
                  .path = candidate.path,
                  .stat = stat,
                  .creation_time_ns =
                      candidate.creation_time_ns.value_or(candidate.stat.birth_time_ns),
                  .first_modification_time_ns = candidate.stat.modification_time_ns,
                  .start_offset = start_offset,
                  .has_unknown_order =
                      candidate.is_superseded || candidate.path != candidate.log_name},
       .source = candidate.file,
       .version = {candidate.stat},
       .is_in_spool = true});
  for (SourceCandidate& other : candidates_) {
    other.is_superseded |=
        other.log_name == candidate.log_name && other.observation_time < candidate.observation_time;
  }
  generation.is_opening = true;
  generation.modification_time = candidate.modification_time;
  observer_->handle_generation(generation);
}

// The text depends only on the header, so a later run continues the same upload.
void CaptureTable::add_gap_record(Generation& generation) {
  const CaptureHeader& log = generation.get_header();
  const std::string text =
      fmt::format("{{\"size\":{},\"cause\":\"{}\"}}\n", log.stat.size, to_string(log.gap_cause));
  const std::string name =
      get_directory(log.name) + add_suffix(get_base_name(log.name), kGapSuffix);
  CaptureHeader header{.id = ~log.id,
                       .name = name.size() <= upload::kMaxNameSize ? name : get_base_name(name),
                       .stat = log.stat,
                       .first_modification_time_ns = log.first_modification_time_ns,
                       .is_complete = true,
                       .has_ended = true};
  header.stat.size = text.size();
  generation.gap_record = &add_generation({header}, text);
  generation.gap_record->parent = &generation;
  observer_->handle_generation(*generation.gap_record);
}

bool CaptureTable::has_room() const { return generations_.size() < kMaxGenerationCount; }

bool CaptureTable::route_observation(const std::string& path, const std::optional<FileStat>& stat) {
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
  bool is_source = false;
  bool is_copy = false;
  for (const Generation& generation : generations_) {
    const CaptureHeader& header = generation.get_header();
    is_source |= generation.awaits_source() && is_last_source(header, path, file.stat);
    is_copy |= !generation.is_removed && may_be_copy(header, candidate);
    candidate.is_at_log_name |= header.name == path;
  }
  if (!file.is_original && (is_source || (is_copy && !candidate.is_at_log_name &&
                                          candidates_.size() < kMaxCandidateCount))) {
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

void CaptureTable::handle_write(std::uint64_t inode) {
  for (Generation& generation : generations_) {
    if (generation.state.version.stat.inode != inode) continue;
    generation.was_written = true;
    if (!generation.is_busy) schedule_update(generation.read_time + kMinReadInterval);
  }
}

void CaptureTable::handle_scan_end() {
  has_scanned_spool_ = true;
  next_match_time_ = {};
  schedule_update();
}

void CaptureTable::request_poll(Generation& generation) {
  if (!generation.state.source && !generation.is_opening) return;
  generation.pending_poll_count = generation.is_busy ? 2 : 1;
  generation.next_poll_time = {};
  schedule_update();
}

void CaptureTable::update_generation(Generation& generation) {
  if (generation.is_busy) return;
  if (generation.removal) std::exchange(generation.removal, nullptr)();
  if (generation.is_removed || !generation.reader) return;
  const CaptureHeader& header = generation.get_header();
  if (generation.is_gap_saved && !header.is_gap_saved)
    return run_job(generation, JobPurpose::kRead, &LogReader::mark_gap_saved);
  const TimePoint now = context_.now;
  if (!is_stopping_ && generation.is_finished() && header.gap_cause != GapCause::kNone &&
      !header.is_gap_saved && generation.gap_record == nullptr)
    add_gap_record(generation);
  if (generation.awaits_source()) {
    if (may_end_generation(generation))
      run_job(generation, JobPurpose::kCompare, &LogReader::end_generation);
    return;
  }
  if (header.has_ended || (is_stopping_ && generation.pending_poll_count == 0)) return;
  const bool has_new_bytes =
      generation.was_written || (generation.state.is_behind && !generation.state.error);
  const TimePoint read_time = has_new_bytes ? generation.read_time + kMinReadInterval : kNever;
  if (now >= std::min(read_time, generation.next_poll_time))
    return read_log(generation, now >= generation.next_poll_time);
  schedule_update(std::min(read_time, generation.next_poll_time));
}

void CaptureTable::run_job(Generation& generation, JobPurpose purpose,
                           std::function<void(LogReader&)> job, std::function<void()> completion) {
  HAUL_CHECK(!std::exchange(generation.is_busy, true));
  queue_.make_executor(purpose, generation.state.version.stat.device, 0)(
      [reader = generation.reader, job = std::move(job)] { job(*reader); },
      [this, &generation, completion = std::move(completion)] {
        apply_state(generation, generation.reader->get_state());
        completion();
      });
}

void CaptureTable::read_log(Generation& generation, bool is_poll) {
  const TimePoint now = context_.now;
  const GenerationState& state = generation.state;
  const Rule& rule = *generation.rule;
  // After a rotation, a writer may just have resolved the old name.
  const TimePoint finish_time =
      generation.is_rotated()
          ? std::max(generation.modification_time, generation.path_time) + kDefaultSettleTime
          : generation.modification_time + rule.settle_time;
  const bool is_settled =
      is_poll && !is_stopping_ && !generation.is_opening &&
      now >= std::max(finish_time,
                      generation.version_time + get_timestamp_granularity(state.version.stat));
  if (now >= generation.sample_time + kWritebackTime && !generation.is_opening) {
    generation.written_back_size = std::exchange(generation.sampled_size, state.header.stat.size);
    generation.sample_time = now;
  }
  if (is_poll)
    generation.next_poll_time = now + (state.is_verified ? kVerifiedPollInterval : kPollInterval);
  // A lease briefly refuses a writer that opens the log with O_NONBLOCK, so it is taken on demand.
  const ReadRequest request{
      .is_poll = is_poll,
      .was_written = std::exchange(generation.was_written, false),
      .may_capture = rule.captures,
      .probes_writers = is_settled || (is_poll && generation.is_rotated()),
      .settled_version = is_settled ? std::optional(state.version) : std::nullopt,
      .other_path = generation.other_path,
      .written_back_size = generation.written_back_size};
  run_job(
      generation, is_settled && !state.is_verified ? JobPurpose::kCompare : JobPurpose::kRead,
      [settings = make_settings(), request](LogReader& reader) {
        reader.read_log(settings, request);
      },
      [this, &generation, is_poll, now, system_time = environment_.read_system_time(),
       was_rotated = generation.is_rotated()] {
        generation.read_time = now;
        if (generation.pending_poll_count > 0) --generation.pending_poll_count;
        if (generation.is_removed) return;
        if (generation.state.released_file) return release_source(generation);
        generation.intact_system_time = system_time;
        // A logger that reuses its oldest file returns it to the name, as the latest generation.
        const bool is_reused = was_rotated && !generation.is_rotated() &&
                               std::ranges::any_of(generations_, [&](const Generation& other) {
                                 return other.get_header().name == generation.get_header().name &&
                                        other.get_header().number > generation.get_header().number;
                               });
        if (is_reused) {
          return run_job(generation, JobPurpose::kRead, &LogReader::release_source,
                         [this, &generation] { release_source(generation); });
        }
        if (is_poll) handle_poll(generation);
      });
}

void CaptureTable::apply_state(Generation& generation, GenerationState state) {
  const TimePoint now = context_.now;
  const GenerationState old_state = std::exchange(generation.state, std::move(state));
  const GenerationState& new_state = generation.state;
  generation.is_busy = false;
  if (new_state.source || new_state.released_file) generation.is_opening = false;
  if (!new_state.source && !generation.is_opening) generation.pending_poll_count = 0;
  if (new_state.version != old_state.version) generation.version_time = now;
  if (!is_unmodified(new_state.version.stat, old_state.version.stat) ||
      (old_state.source && !new_state.source))
    generation.modification_time = now;
  if (new_state.header.path != old_state.header.path ||
      new_state.is_in_spool != old_state.is_in_spool)
    generation.path_time = now;
  generation.error_time = new_state.error ? std::min(generation.error_time, now) : kNever;
  if (new_state.is_verified != old_state.is_verified || !new_state.source)
    notify_transfer(generation);
  schedule_update();
}

void CaptureTable::handle_poll(Generation& generation) {
  const TimePoint now = context_.now;
  // A rotation may link the new name before it removes the old one, so a link must last.
  generation.link_time = generation.state.has_link ? std::min(generation.link_time, now) : kNever;
  if (generation.link_time <= now - kDefaultSettleTime) {
    generation.link_time = kNever;
    const std::string path = std::exchange(generation.other_path, {});
    generation.link_paths.insert(path);
    observer_->request_observation(path);
  }
  notify_transfer(generation);
  if (generation.error_time <= now - kReopenTimeout && generation.state.source &&
      generation.state.is_in_spool) {
    run_job(generation, JobPurpose::kCompare, &LogReader::detach_source,
            [this] { observer_->request_scan(); });
  }
}

// The file holds the next generation, unless it is a copy that has changed.
void CaptureTable::release_source(Generation& generation) {
  const GenerationState& state = generation.state;
  const CaptureHeader& header = state.header;
  SourceCandidate candidate{
      .path = header.path,
      .stat = state.version.stat,
      .file = std::exchange(generation.state.released_file, nullptr),
      .observation_time = context_.now,
      .modification_time = context_.now,
      .log_name = state.is_in_spool ? header.path : header.name,
      .creation_time_ns = std::max(generation.intact_system_time.count(), header.creation_time_ns)};
  candidate.start_time_ns = candidate.creation_time_ns;
  next_match_time_ = {};
  if (state.is_in_spool && (header.path != header.name || !has_room())) {
    observer_->request_observation(header.path);
  } else if (header.source_stat) {
    candidates_.push_back(std::move(candidate));
  } else if (has_room()) {
    start_generation(candidate);
  }
}

bool CaptureTable::may_end_generation(const Generation& generation) {
  const CaptureHeader& header = generation.get_header();
  if (!has_scanned_spool_ || is_stopping_) return false;
  schedule_update(context_.now + kMatchInterval);
  return (context_.now >= generation.modification_time + kCopyTimeout ||
          generation.read_time == TimePoint{}) &&
         !(header.source_stat && context_.volumes.may_be_on_absent_volume(header.path)) &&
         std::ranges::none_of(candidates_, [&](const SourceCandidate& candidate) {
           return is_last_source(header, candidate.path, candidate.stat) ||
                  may_be_copy(header, candidate);
         });
}

void CaptureTable::match_candidates() {
  if (candidates_.empty() || is_matching_) return;
  if (context_.now < next_match_time_) return schedule_update(next_match_time_);
  is_matching_ = true;
  next_match_time_ = context_.now + kMatchInterval;
  MatchJob job{make_settings(), {candidates_.begin(), candidates_.end()}};
  job.matches_copies = has_scanned_spool_;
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
  jobs_.submit_job(std::move(job), [this, waiting_generations](std::vector<SourceMatch> matches) {
    is_matching_ = false;
    schedule_update();
    for (Generation* generation : waiting_generations)
      apply_state(*generation, generation->reader->get_state());
    // Candidates are only appended while the job runs.
    auto candidate = candidates_.begin();
    for (SourceMatch& match : matches) handle_match(std::move(match), candidate++);
  });
}

void CaptureTable::handle_match(SourceMatch match, std::list<SourceCandidate>::iterator position) {
  const TimePoint now = context_.now;
  const bool has_moved = position->path != match.candidate.path;
  if (!is_unmodified(position->stat, match.candidate.stat)) position->modification_time = now;
  position->stat = match.candidate.stat;
  position->file = match.candidate.file;
  const Duration age = now - position->observation_time;
  // An ordinary file needs no upload before its close, but a log needs its capture at once.
  const bool may_be_copy = match.resembles_generation ||
                           (position->log_name.empty() && match.is_closed && !match.is_missing);
  const bool has_waited = has_scanned_spool_ && age >= kCopyTimeout && match.is_closed &&
                          now >= position->modification_time + kCopyTimeout;
  if (!match.reader &&
      ((match.is_missing && has_moved) ||
       (may_be_copy && !has_waited && (age < kOpenCopyTimeout || !has_scanned_spool_))))
    return;
  SourceCandidate candidate = std::move(*position);
  candidates_.erase(position);
  if (match.reader) {
    Generation& generation = *std::ranges::find(generations_, match.reader, &Generation::reader);
    generation.modification_time = candidate.modification_time;
    generation.other_path = candidate.path;
    return request_poll(generation);
  }
  for (const Generation& generation : generations_) {
    const CaptureHeader& header = generation.get_header();
    if (!generation.awaits_source() || !is_last_source(header, candidate.path, candidate.stat))
      continue;
    // The log has changed at some time after the last write that the agent has seen.
    candidate.start_time_ns = header.stat.modification_time_ns;
    candidate.creation_time_ns = candidate.stat.modification_time_ns;
    candidate.log_name = header.name;
    candidate.may_start_generation = true;
  }
  if (!candidate.log_name.empty() && candidate.may_start_generation && has_room())
    return start_generation(candidate, match.start_offset);
  if (candidate.is_recovered) return observer_->request_observation(candidate.path);
  observer_->handle_ordinary_file(candidate.path, candidate.stat);
  observer_->request_observation(candidate.path);
}

// A change other than an append is rare, and is synced at once.
void CaptureTable::sync_captures() {
  if (is_syncing_) return;
  const auto is_urgent = [this](const Generation& generation) {
    return needs_sync(generation) &&
           (is_stopping_ || !generation.published_header ||
            !is_append(*generation.published_header, generation.get_header()));
  };
  if (generations_.empty()) return remove_directory();
  if (std::ranges::none_of(generations_, needs_sync)) return;
  const bool is_due = context_.now >= next_sync_time_;
  if (!is_due && std::ranges::none_of(generations_, is_urgent))
    return schedule_update(next_sync_time_);
  std::vector<CaptureSync> syncs;
  std::vector<std::pair<Generation*, GenerationState>> snapshots;
  for (Generation& generation : generations_) {
    if (!(is_due ? needs_sync(generation) : is_urgent(generation))) continue;
    const CaptureHeader& header = generation.get_header();
    const bool is_appended = generation.published_header && generation.is_durable &&
                             is_append(*generation.published_header, header);
    if (!is_urgent(generation)) next_sync_time_ = context_.now + kSyncInterval;
    snapshots.emplace_back(&generation, GenerationState{header, generation.state.capture});
    // The upload makes uncaptured bytes durable.
    if (!generation.state.capture ||
        (is_appended && !header.is_updated && header.captured_size == generation.durable_size)) {
      snapshots.back().second.capture.reset();
      continue;
    }
    syncs.push_back(
        {generation.state.capture, header.id,
         is_appended && !header.is_updated ? std::optional(generation.durable_size) : std::nullopt,
         header.captured_size, header.stat.modification_time_ns});
  }
  is_syncing_ = true;
  jobs_.submit_job(
      [journal = journal_, settings = make_settings(), syncs = std::move(syncs)] {
        return journal->sync_captures(*settings.spool, *settings.captures, syncs);
      },
      [this, snapshots = std::move(snapshots)](const std::vector<bool>& results) {
        is_syncing_ = false;
        schedule_update();
        auto result = results.begin();
        for (const auto& [generation, state] : snapshots) {
          if (state.capture) generation->is_durable = *result++;
          if (generation->is_removed) continue;
          generation->durable_size = generation->is_durable ? state.header.captured_size : 0;
          generation->published_header = state.header;
          generation->file->set_stat(state.header.stat);
          notify_transfer(*generation);
        }
      });
}

void CaptureTable::remove_directory() {
  if (context_.now < cleanup_time_) return schedule_update(cleanup_time_);
  cleanup_time_ = kNever;
  is_syncing_ = true;
  jobs_.submit_job([journal = journal_, spool = context_.config.file_system,
                    paths = erased_paths_] { return journal->remove_files(*spool, paths); },
                   [this](bool is_removed) {
                     is_syncing_ = false;
                     if (is_removed) erased_paths_.clear();
                     if (!is_removed)
                       cleanup_time_ = std::min(cleanup_time_, context_.now + kReopenTimeout);
                     schedule_update();
                   });
}

void CaptureTable::remove_generation(Generation& generation, std::function<void(bool)> completion) {
  generation.is_removed = true;
  generation.change_handler = nullptr;
  generation.rule = nullptr;
  if (generation.gap_record != nullptr) {
    generation.gap_record->parent = nullptr;
    notify_transfer(*generation.gap_record);
  }
  if (generation.parent != nullptr) {
    generation.parent->is_gap_saved = true;
    generation.parent->gap_record = nullptr;
  }
  // Without the state, only this mark keeps an earlier generation from becoming the latest version.
  std::vector<std::shared_ptr<CaptureFile>> earlier_captures;
  for (const Generation& other : generations_) {
    if (other.get_header().name == generation.get_header().name && !other.is_removed &&
        other.get_header().number < generation.get_header().number && other.state.capture &&
        generation.get_header().stat.size > 0 && !generation.is_opening &&
        !generation.get_header().has_unknown_order)
      earlier_captures.push_back(other.state.capture);
  }
  generation.removal = [this, &generation, earlier_captures, completion = std::move(completion)] {
    const std::string path = make_capture_path(generation.get_header().id);
    jobs_.submit_job(
        [spool = context_.config.file_system, earlier_captures, path,
         capture = generation.state.capture] {
          for (const auto& earlier : earlier_captures) std::ignore = earlier->mark_superseded();
          const bool is_unlinked = capture && spool->remove_file(path) &&
                                   spool->sync_directory(std::string(kCaptureDirectory));
          return std::pair(is_unlinked, is_unlinked || (capture && capture->erase_content()));
        },
        [this, &generation, path, completion](std::pair<bool, bool> result) {
          const auto [is_unlinked, is_gone] = result;
          if (is_gone && !is_unlinked && erased_paths_.size() < kMaxGenerationCount)
            erased_paths_.push_back(path);
          generation.file.reset();
          schedule_update();
          completion(is_gone);
        });
  };
  schedule_update();
}

void CaptureTable::prepare_stop() {
  is_stopping_ = true;
  for (Generation& generation : generations_) request_poll(generation);
}

bool CaptureTable::is_settled() const {
  return is_loaded_ && candidates_.empty() && !is_syncing_ &&
         (!generations_.empty() || cleanup_time_ > context_.now) &&
         std::ranges::none_of(generations_, [this](const Generation& generation) {
           return generation.is_removed ||
                  (generation.awaits_source() &&
                   !context_.volumes.may_be_on_absent_volume(generation.get_header().path));
         });
}

bool CaptureTable::is_flushed() const {
  return !is_syncing_ && std::ranges::none_of(generations_, [](const Generation& generation) {
    return generation.is_busy || needs_sync(generation) ||
           (!generation.is_removed && generation.pending_poll_count > 0);
  });
}

std::vector<OpenLog> CaptureTable::list_open_logs() const {
  std::vector<OpenLog> logs = inherited_logs_;
  for (const Generation& generation : generations_) {
    const GenerationState& state = generation.state;
    if (!state.source || generation.is_removed) continue;
    logs.push_back({state.source, state.header.name, state.header.path, state.is_in_spool,
                    state.capture != nullptr,
                    state.is_behind || state.header.captured_size < state.header.stat.size});
  }
  for (const SourceCandidate& candidate : candidates_) {
    if (candidate.is_recovered)
      logs.push_back({candidate.file, candidate.log_name, candidate.path, false,
                      !candidate.may_start_generation, true});
  }
  return logs;
}

}  // namespace haul::agent
