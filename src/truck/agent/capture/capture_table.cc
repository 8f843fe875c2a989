#include "truck/agent/capture/capture_table.h"

#include <fmt/format.h>

#include <algorithm>

namespace haul::agent {
namespace {

// Polls find the writes through a mapping, and those without a notification.
constexpr Duration kPollInterval = 500ms;
constexpr Duration kVerifiedPollInterval = 2s;
// No event announces the free space for which uncaptured bytes wait.
constexpr Duration kSpacePollInterval = 200ms;
constexpr Duration kMinReadInterval = 5ms;
// The descriptor of a log may have become stale.
constexpr Duration kReopenTimeout = 10s;
// Twice Linux's default age for the writeback of a page.
constexpr Duration kWritebackTime = 1min;
constexpr std::string_view kGapSuffix = ".gap";

std::string_view to_string(GapCause cause) {
  return cause == GapCause::kTruncation  ? "truncation"
         : cause == GapCause::kOverwrite ? "overwrite"
         : cause == GapCause::kReboot    ? "reboot"
                                         : "agent_stop";
}

}  // namespace

CaptureTable::CaptureTable(SpoolContext& context, const AgentEnvironment& environment,
                           std::vector<OpenLog> logs)
    : context_(context),
      environment_(environment),
      inherited_logs_(std::move(logs)),
      queue_(environment.spool_executor) {}

void CaptureTable::set_observer(CaptureObserver* observer) {
  observer_ = observer;
  retained_logs_.clear();
  retained_stats_.clear();
  for (Generation& generation : generations_) {
    if (observer != nullptr && !generation.is_removed) observer->handle_generation(generation);
  }
}

CaptureSettings CaptureTable::make_settings() const {
  const AgentConfig& config = context_.config;
  return {config.file_system,          config.capture_file_system,
          environment_.boot_id,        volume_id_,
          config.spool.min_free_bytes, config.spool.detects_writers,
          context_.expendable_bytes,   config.find_copies};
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
  retained_logs_.remove_if([now](const RetainedLog& log) { return log.expiry_time <= now; });
  for (const RetainedLog& log : retained_logs_) schedule_update(log.expiry_time);
  if (!is_stopping_) match_candidates();
  for (Generation& generation : generations_) update_generation(generation);
  if (!is_stopping_) {
    poll_retained_logs();
    search_copies();
  }
  sync_captures();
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

void CaptureTable::add_stored_generation(GenerationState state,
                                         std::optional<std::uint64_t> record_number) {
  state.header.stat.device = device_;
  if (state.capture) context_.volumes.handle_file(make_capture_path(state.header.id));
  if (state.header.has_outside_copy && state.header.get_log_name() != state.header.name)
    handle_unread_generation(state.header);
  Generation& generation = add_generation(std::move(state));
  generation.record_number = record_number;
  observer_->handle_generation(generation);
  if (generation.get_header().source_stat)
    observer_->request_observation(generation.get_header().path);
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
                  .is_updated = candidate.follows_overwrite,
                  .has_unknown_order =
                      candidate.is_superseded || candidate.path != candidate.log_name,
                  .follows_overwrite = candidate.follows_overwrite,
                  .volume_id =
                      candidate.is_recovered ? 0 : context_.volumes.find_volume_id(candidate.path)},
       .source = candidate.file,
       .version = {candidate.stat},
       .is_in_spool = true});
  for (SourceCandidate& other : candidates_) {
    other.is_superseded |=
        other.log_name == candidate.log_name && other.observation_time < candidate.observation_time;
  }
  retained_logs_.remove_if(
      [&](const RetainedLog& log) { return is_same_file(log.candidate.stat, candidate.stat); });
  for (RetainedLog& log : retained_logs_)
    log.candidate.is_superseded |= log.candidate.log_name == candidate.log_name;
  generation.is_opening = true;
  generation.modification_time = candidate.modification_time;
  observer_->handle_generation(generation);
}

// The text depends only on the header, so a later run continues the same upload.
void CaptureTable::add_gap_record(Generation& generation) {
  const CaptureHeader& log = generation.get_header();
  const std::string text = fmt::format("{{\"size\":{},\"cause\":\"{}\"}}\n",
                                       log.stat.size + log.lost_size, to_string(log.gap_cause));
  CaptureHeader header{.id = ~log.id,
                       .name = make_derived_name(log.name, kGapSuffix),
                       .stat = log.stat,
                       .first_modification_time_ns = log.first_modification_time_ns,
                       .is_complete = true,
                       .has_ended = true};
  header.stat.size = text.size();
  generation.gap_record = &add_generation({header}, text);
  generation.gap_record->parent = &generation;
  observer_->handle_generation(*generation.gap_record);
}

bool CaptureTable::has_successor(const Generation& generation) const {
  const CaptureHeader& header = generation.get_header();
  return std::ranges::any_of(generations_, [&](const Generation& other) {
    return other.get_header().name == header.name && other.get_header().number > header.number &&
           !other.get_header().has_unknown_order;
  });
}

// The generations take at most 5/8 of the descriptors, and each other list 1/16.
bool CaptureTable::has_room() const {
  return generations_.size() <
         std::min<std::uint64_t>(kMaxGenerationCount, context_.config.descriptor_limit / 16 * 5);
}

std::size_t CaptureTable::get_max_open_file_count() const {
  return std::min<std::uint64_t>(kMaxOpenFileCount, context_.config.descriptor_limit / 16);
}

std::set<std::string> CaptureTable::list_log_names() const {
  std::set<std::string> names;
  for (const Generation& generation : generations_) {
    if (generation.reader) names.insert(generation.get_header().get_log_name());
  }
  return names;
}

CopyScope CaptureTable::make_copy_scope(const CaptureHeader& header) const {
  CopyScope scope{.log_names = list_log_names(), .taken_copies = taken_copies_};
  for (const Generation& generation : generations_) {
    const CaptureHeader& other = generation.get_header();
    if (other.name == header.name && other.number > header.number && !other.has_unknown_order)
      scope.successors.push_back(
          {other.first_modification_time_ns, generation.file, generation.state.source});
  }
  return scope;
}

// The search waits for the log's present generation, whose copy it must not take as an unread one.
// It precedes the poll that finishes `generation`.
bool CaptureTable::needs_copy_search(const Generation& generation) const {
  if (generation.rename_count < kMissedRotationRenameCount || !generation.state.source ||
      generation.state.is_in_spool)
    return false;
  const CaptureHeader& header = generation.get_header();
  return is_stopping_ || context_.now >= generation.path_time + kDefaultSettleTime ||
         std::ranges::any_of(generations_, [&](const Generation& other) {
           return other.published_header && other.get_header().name == header.name &&
                  other.get_header().number > header.number;
         });
}

void CaptureTable::handle_renames(const std::vector<std::string>& old_paths, bool has_lost_events) {
  if (old_paths.empty() && !has_lost_events) return;
  if (has_lost_events) request_copy_searches();
  for (const std::string& path : old_paths) request_copy_search(path);
  const std::multiset<std::string_view> paths(old_paths.begin(), old_paths.end());
  for (Generation& generation : generations_) {
    if (!generation.counts_renames) continue;
    generation.rename_count +=
        has_lost_events ? kMissedRotationRenameCount : paths.count(generation.get_header().name);
  }
}

// Only the generation whose source was last at the log's name counts the renames from that name.
void CaptureTable::stop_rename_counts(Generation& opened_generation) {
  const CaptureHeader& header = opened_generation.get_header();
  if (header.has_unknown_order || header.has_outside_copy || has_successor(opened_generation)) {
    opened_generation.counts_renames = false;
    return;
  }
  for (Generation& generation : generations_) {
    if (generation.get_header().name == header.name &&
        generation.get_header().number < header.number)
      generation.counts_renames = false;
  }
}

void CaptureTable::handle_write(std::uint64_t inode) {
  for (RetainedLog& log : retained_logs_) {
    if (log.candidate.stat.inode == inode && !std::exchange(log.was_written, true))
      observer_->request_observation(log.candidate.path);
  }
  for (Generation& generation : generations_) {
    if (generation.state.version.stat.inode != inode) continue;
    generation.was_written = true;
    if (!generation.is_busy) schedule_update(generation.read_time + kMinReadInterval);
  }
}

void CaptureTable::handle_scan_end() {
  last_scan_end_time_ = context_.now;
  first_scan_end_time_ = std::min(first_scan_end_time_, context_.now);
  next_match_time_ = {};
  const std::uint64_t change_count = context_.volumes.get_change_count();
  if (std::exchange(volume_change_count_, change_count) != change_count &&
      context_.config.find_copies)
    request_copy_searches();
  schedule_update();
}

void CaptureTable::request_poll(Generation& generation) {
  if (!generation.state.source && !generation.is_opening) return;
  generation.pending_poll_count = generation.is_busy ? 2 : 1;
  generation.next_poll_time = {};
  schedule_update();
}

void CaptureTable::request_reread() {
  for (Generation& generation : generations_) {
    ++generation.requested_reread_count;
    request_poll(generation);
  }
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
    if (!may_end_generation(generation) || searching_names_.contains(header.name)) return;
    const auto search_time_ns = header.may_lack_bytes()
                                    ? std::optional(environment_.read_system_time().count())
                                    : std::nullopt;
    return run_search_job(generation, &LogReader::end_generation,
                          [this, &generation, search_time_ns] {
                            handle_generation_end(generation, search_time_ns);
                            request_poll(generation);
                          });
  }
  if (needs_copy_search(generation)) {
    if (searching_names_.contains(header.name)) return;
    generation.rename_count = 0;
    generation.counts_renames = false;
    return run_search_job(generation, &LogReader::add_missed_generations, [] {});
  }
  if (header.has_ended || (is_stopping_ && generation.pending_poll_count == 0)) return;
  const bool has_new_bytes =
      generation.was_written ||
      ((generation.state.is_behind || generation.state.is_rereading) && !generation.state.error);
  TimePoint read_time = has_new_bytes ? generation.read_time + kMinReadInterval : kNever;
  if (generation.state.unscanned_size > 0 && !generation.state.error)
    read_time = std::min(read_time, generation.get_scan_budget().get_next_scan_time());
  if (header.captured_size < header.stat.size && generation.rule->captures &&
      !generation.state.error)
    read_time = std::min(read_time, generation.read_time + kSpacePollInterval);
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
  const Duration granularity = get_timestamp_granularity(state.version.stat);
  const bool may_have_hidden_write =
      generation.was_written || (is_poll && granularity > kPollInterval &&
                                 generation.poll_time < generation.version_time + granularity);
  if (is_poll) generation.poll_time = now;
  // A lease briefly refuses a writer that opens the log with O_NONBLOCK, so it is taken on demand.
  const ReadRequest request{
      .is_poll = is_poll,
      .was_written = std::exchange(generation.was_written, false),
      .may_have_hidden_write = may_have_hidden_write,
      .may_capture = rule.captures,
      .probes_writers = is_settled || (is_poll && generation.is_rotated()),
      .settled_version = is_settled ? std::optional(state.version) : std::nullopt,
      .other_path = generation.other_path,
      .written_back_size = generation.written_back_size,
      .may_scan_growing_log = now >= generation.growing_log_budget.get_next_scan_time(),
      .may_scan_updated_log = now >= generation.updated_log_budget.get_next_scan_time(),
      .is_idle = now >= generation.modification_time + kWritebackTime,
      .starts_reread = generation.started_reread_count < generation.requested_reread_count,
      .spare_id = context_.random.draw_u64()};
  run_job(
      generation, is_settled && !state.is_verified ? JobPurpose::kCompare : JobPurpose::kRead,
      [settings = make_settings(), request](LogReader& reader) {
        reader.read_log(settings, request);
      },
      [this, &generation, is_poll, now, system_time = environment_.read_system_time(),
       was_rotated = generation.is_rotated(), had_successor = has_successor(generation),
       reread_count = generation.requested_reread_count,
       has_budget = !request.starts_reread && !state.is_rereading] {
        generation.read_time = now;
        generation.started_reread_count = reread_count;
        if (has_budget && generation.state.scanned_size > 0)
          generation.get_scan_budget().record_scan(now, context_.now,
                                                   generation.state.scanned_size);
        if (generation.pending_poll_count > 0) --generation.pending_poll_count;
        if (generation.is_removed) return;
        if (!generation.is_opening && !generation.state.error) update_copy_coverage(generation);
        if (generation.state.released_file)
          return release_source(generation, /*is_superseded=*/has_successor(generation));
        generation.intact_system_time = system_time;
        // A logger that reuses its oldest file returns it to the name, as the latest generation.
        if (was_rotated && had_successor && !generation.is_rotated()) {
          return run_job(
              generation, JobPurpose::kRead, &LogReader::release_source,
              [this, &generation] { release_source(generation, /*is_superseded=*/false); });
        }
        if (is_poll) handle_poll(generation);
      });
}

void CaptureTable::apply_state(Generation& generation, GenerationState state) {
  const TimePoint now = context_.now;
  const GenerationState old_state = std::exchange(generation.state, std::move(state));
  const GenerationState& new_state = generation.state;
  generation.is_busy = false;
  if (new_state.source && (generation.is_opening || !old_state.source))
    stop_rename_counts(generation);
  if (new_state.source || new_state.released_file) generation.is_opening = false;
  if (!new_state.source && !generation.is_opening) generation.pending_poll_count = 0;
  if (new_state.version != old_state.version) generation.version_time = now;
  if (!is_unmodified(new_state.version.stat, old_state.version.stat) ||
      (old_state.source && !new_state.source))
    generation.modification_time = now;
  if (new_state.header.path != old_state.header.path ||
      new_state.is_in_spool != old_state.is_in_spool)
    generation.path_time = now;
  // The state must have this before the generation's capture is gone.
  if (new_state.header.is_complete && !old_state.header.is_complete && new_state.source &&
      generation.is_rotated())
    cover_copies_of_generation(generation);
  generation.error_time = new_state.error ? std::min(generation.error_time, now) : kNever;
  if (new_state.is_verified != old_state.is_verified || !new_state.source)
    generation.notify_transfer();
  if (const std::shared_ptr<CaptureFile> capture = generation.reader->take_overwritten_capture())
    add_stored_generation({capture->get_header(), capture});
  for (GenerationState& unread_state : generation.reader->take_unread_generations())
    add_stored_generation(std::move(unread_state));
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
  generation.notify_transfer();
  if (generation.error_time <= now - kReopenTimeout && generation.state.source &&
      generation.state.is_in_spool) {
    run_job(generation, JobPurpose::kCompare, &LogReader::detach_source,
            [this] { observer_->request_scan(); });
  }
}

void CaptureTable::prepare_stop() {
  is_stopping_ = true;
  for (Generation& generation : generations_) request_poll(generation);
}

bool CaptureTable::is_settled() const {
  return is_loaded_ && !has_scanned_candidates() && !is_syncing_ && !is_searching_ &&
         list_searchable_names().empty() &&
         (!generations_.empty() || cleanup_time_ > context_.now) &&
         std::ranges::none_of(generations_, [this](const Generation& generation) {
           return generation.is_removed ||
                  (generation.awaits_source() && !awaits_volume(generation));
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
