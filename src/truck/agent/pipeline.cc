#include "truck/agent/pipeline.h"

#include <spdlog/spdlog.h>

#include "truck/agent/core/spool_path.h"
#include "truck/agent/state/backup_path.h"
#include "truck/agent/transfer/queue_status.h"

namespace haul::agent {
namespace {

// Beyond the settle time: how long --once waits for files that are still being written.
constexpr Duration kWriterWaitTime = 2s;
// From the start: how long --once waits for an unmetered link to appear.
constexpr Duration kLinkWaitTime = 5s;
// Shorter than the interval of maintain_spool(), which cancels an unused preparation.
constexpr Duration kMaxPreparationTime = 500ms;
// An update visits every transfer, so many transfers are updated less often.
constexpr std::size_t kTransfersPerMillisecond = 128;

Duration find_longest_settle_time(const RuleSet& rules) {
  Duration longest = rules.default_rule.settle_time;
  for (const Rule& rule : rules.rules) {
    if (!rule.follows) longest = std::max(longest, rule.settle_time);
  }
  return longest;
}

FileState get_settling_state(const QueuedFile& file, TimePoint now) {
  return file.is_temporary && now < file.modification_time + file.settle_time
             ? FileState::kTemporary
             : FileState::kSettling;
}

bool is_same_entry(const Backlog::Entry& entry, const FileStat& stat) {
  // A failed removal moves the change time, and each append to a failed log its size.
  if (entry.state == FileState::kRetained) return is_unmodified(stat, entry.file.stat);
  if (entry.state == FileState::kFailed && entry.file.rule->follows) {
    return is_same_file(stat, entry.file.stat);
  }
  return stat == entry.file.stat;
}

}  // namespace

Pipeline::Pipeline(SpoolContext& context, CaptureTable& captures, SubmissionTable& submissions,
                   const AgentEnvironment& environment, const LinkBudget& budget,
                   std::function<ClockReading()> read_clocks)
    : context_(context),
      captures_(captures),
      submissions_(submissions),
      read_clocks_(std::move(read_clocks)),
      policy_clients_(environment, context.config.client, budget, context.instances,
                      [this](const Error& error) { record_error(error); }),
      scanner_(context, *this),
      dispatcher_(context, captures, backlog_, policy_clients_, *this,
                  std::bind_front(&Scanner::observe_again, &scanner_)),
      space_reclaimer_(context, backlog_, dispatcher_),
      pruner_(context),
      inventory_(context, backlog_, dispatcher_, read_clocks_),
      drains_(context, backlog_, dispatcher_, budget, environment.driver.get_endpoint()),
      volume_probe_(context, [this] { handle_volume_readings(); }) {
  captures_.set_observer(this);
}

void Pipeline::process(TimePoint now) {
  if (now >= next_update_time_) {
    next_update_time_ = kNever;
    earliest_update_time_ = now + std::chrono::milliseconds(dispatcher_.get_transfer_count() /
                                                            kTransfersPerMillisecond);
    const TimePoint deadline = dispatcher_.update_transfers();
    next_update_time_ = std::min(next_update_time_, std::max(deadline, earliest_update_time_));
    if (needs_record_cleanup_ && !captures_.has_scanned_candidates()) {
      forget_vanished_files(last_scan_.value());
    }
  }
  if (captures_.is_loaded()) scanner_.process(now);
}

TimePoint Pipeline::get_next_deadline() const {
  return std::min(next_update_time_, captures_.is_loaded() ? scanner_.get_next_deadline() : kNever);
}

void Pipeline::maintain_spool() {
  policy_clients_.cancel_unused_reservations();
  space_reclaimer_.drop_expired_files(read_clocks_().run_time);
  space_reclaimer_.check_space();
  pruner_.prune_directories(get_space());
  // The periodic scan alone would save at most one backlog of the skipped files per interval.
  const bool is_half_empty = 2 * get_file_count() <= context_.config.spool.max_file_count;
  if ((is_full_ || has_skipped_file_) && is_half_empty && scanner_.is_idle()) request_scan();
  context_.volumes.update(read_clocks_().run_time);
  volume_probe_.start_readings();
  request_full_update();
}

// A request ends only here, where an unmount cannot pass for the deletion of its files.
void Pipeline::handle_volume_readings() {
  const std::optional<Error> error = context_.volumes.find_mount_error(/*needs_record=*/false);
  if (!std::exchange(has_mount_error_, error.has_value()) && error) record_error(*error);
  if (last_scan_) update_inventory();
}

bool Pipeline::is_settled() const {
  return scanner_.has_observed_changes() && !captures_.has_scanned_candidates() &&
         last_scan_.value().volume_change_count == context_.volumes.get_change_count() &&
         std::ranges::none_of(dispatcher_.list_transfers(), [](const Transfer* transfer) {
           return transfer->get_outcome().has_value();
         });
}

void Pipeline::update_inventory() {
  std::vector<control::UnreadDirectory> unread_directories =
      context_.volumes.list_unread_directories();
  for (const auto& [directory, error] : last_scan_.value().directory_errors)
    unread_directories.push_back({directory});
  const ScanResult& scan = last_scan_.value();
  const bool has_same_volumes = scan.volume_change_count == context_.volumes.get_change_count();
  inventory_.update(has_same_volumes ? scan.start_time : TimePoint::min(), is_settled(),
                    unread_directories);
}

Expected<> Pipeline::set_requests(const upload::TruckDocument& document) {
  HAUL_TRY(inventory_.set_requests(document));
  if (context_.requests.has_open_request()) request_scan();
  request_update();
  return {};
}

std::uint64_t Pipeline::count_unsent_metered_bytes() const {
  std::uint64_t byte_count = 0;
  for (const Transfer* transfer : dispatcher_.list_transfers()) {
    const LinkPolicy policy = transfer->get_file().get_class(context_.now).link_policy;
    if (policy != LinkPolicy::kUnmeteredOnly && !transfer->is_saved())
      byte_count += transfer->get_unsent_bytes();
  }
  return byte_count;
}

void Pipeline::handle_generation(Generation& generation) {
  const CaptureHeader& header = generation.get_header();
  const QueuedFile file{.stat = header.stat,
                        .rule = &context_.config.spool.rules.default_rule,
                        .observation_time = context_.now};
  if (generation.is_opening)
    context_.remover.request_sync(get_directory(header.path), header.stat.device, context_.now);
  inventory_.apply_requests(dispatcher_.add_log_transfer(generation, file));
}

void Pipeline::handle_ordinary_file(const std::string& path, const FileStat& stat) {
  if (backlog_.find_entry(path) == nullptr && !dispatcher_.route_observation(path, stat))
    add_file(path, stat, /*is_original=*/true);
}

void Pipeline::handle_gap(const std::string& name) {
  spdlog::warn("{:?} may have had bytes that no capture has; its gap record is saved", name);
  ++context_.store.edit_truck_state().gap_count;
}

void Pipeline::handle_change(const std::string& path, bool is_directory) {
  scanner_.handle_change(path, is_directory);
  // The writer may have closed the file without changing its stat.
  const Backlog::Entry* entry = backlog_.find_entry(path);
  if (entry == nullptr || entry->state != FileState::kSettling) return;
  const QueuedFile file = entry->file;
  backlog_.put_file(path, file, FileState::kSettling, compute_ready_time(file));
  request_update();
}

void Pipeline::request_full_update() {
  dispatcher_.request_full_update();
  request_update();
}

void Pipeline::handle_scan_start() {
  scan_start_date_ = compute_scan_time(context_.store, read_clocks_());
  unclaimed_records_ = context_.instances.list_unclaimed_records();
  needs_record_cleanup_ = false;
  format1_change_time_ns_.reset();
  has_skipped_file_ = false;
}

void Pipeline::handle_observation(const std::string& path, const std::optional<FileStat>& stat) {
  if (stat && stat->change_time_ns <= context_.store.get_state().truck.format1_change_time_ns) {
    format1_change_time_ns_ = std::max(format1_change_time_ns_, {stat->change_time_ns});
  }
  const Backlog::Entry* entry = backlog_.find_entry(path);
  if (stat && entry != nullptr && is_same_entry(*entry, *stat)) return refresh_entry(path, *entry);
  backlog_.erase_file(path);
  if (!dispatcher_.route_observation(path, stat) && stat) add_file(path, *stat);
}

QueuedFile Pipeline::make_queued_file(const std::string& path, const FileStat& stat,
                                      const Rule& rule) const {
  const control::Submission* submission = find_submission(context_.store.get_state(), path, stat);
  const bool is_temporary =
      submission == nullptr &&
      std::ranges::any_of(context_.config.spool.temporary_patterns,
                          [&](const auto& pattern) { return pattern.matches_file(path); });
  QueuedFile file{
      .stat = stat,
      .rule = &rule,
      .observation_time = context_.now,
      // No date shows that a writer has abandoned a temporary file: a copy keeps an old one.
      .modification_time =
          context_.now - (is_temporary ? Duration{} : compute_system_age(stat, read_clocks_())),
      .settle_time = std::max(rule.settle_time, is_temporary ? kLongSettleTime : Duration{}),
      .volume_id = rule.follows ? 0 : context_.volumes.find_volume_id(path),
      .source_birth_time_ns = submission != nullptr ? submission->birth_time_ns : 0,
      .is_temporary = is_temporary};
  file.is_requested = inventory_.is_requested(path, file);
  return file;
}

void Pipeline::add_file(const std::string& path, const FileStat& stat, bool is_original) {
  const SpoolPolicy& policy = context_.config.spool;
  InstanceTable& instances = context_.instances;
  std::optional<std::uint64_t> number = instances.find_record(path, stat);
  if (const auto log_number = number ? std::nullopt : instances.find_record_of_backup(path)) {
    number = log_number;
    FileRecord& record = context_.store.edit_record(*number);
    record.stat.inode = stat.inode;
    record.stat.birth_time_ns = stat.birth_time_ns;
  }
  if (number) instances.set_path(*number, path);
  const bool is_log = number && instances.get_record(*number).is_followed;
  const control::Submission* submission = find_submission(context_.store.get_state(), path, stat);
  const Rule& rule = is_log ? find_log_rule(policy.rules, instances.get_record(*number).name, path)
                     : submission != nullptr ? get_submitted_rule(*submission)
                                             : policy.rules.find_rule(remove_backup_affixes(path));
  QueuedFile file = make_queued_file(path, stat, rule);
  file.is_original = is_original || submission != nullptr;
  if (rule.follows && has_backup_suffix(path)) file.settle_time = kDefaultSettleTime;
  // A possible copy is opened at once, since a rotation may compress and delete it.
  if (dispatcher_.offer_file(path, file)) return;
  if (get_file_count() >= policy.max_file_count && rule.upload_class.priority == 0 && !number &&
      !file.is_requested && submission == nullptr) {
    has_skipped_file_ = true;
    return;
  }
  apply_age(path, file);
  // It normally ends within the settle time.
  context_.remover.request_sync(get_directory(path), stat.device, context_.now);
  if (context_.instances.should_reserve_epoch() && !file.is_held() &&
      !context_.store.get_state().truck.is_paused &&
      compute_ready_time(file) <= context_.now + kMaxPreparationTime) {
    policy_clients_.get_policy_client(file.get_class(context_.now)).prepare_upload();
  }
  // A saved file is removed even if its request has ended.
  const bool is_saved = file.is_held() && instances.is_saved(path, stat);
  backlog_.put_file(path, file,
                    is_saved ? FileState::kRetained : get_settling_state(file, context_.now),
                    compute_ready_time(file));
  request_update();
}

void Pipeline::refresh_entry(const std::string& path, const Backlog::Entry& entry) {
  backlog_.mark_observed(path);
  QueuedFile file = entry.file;
  apply_age(path, file);
  if (entry.state == FileState::kTemporary) {
    backlog_.put_file(path, file, get_settling_state(file, context_.now), compute_ready_time(file));
  } else if (file.deadline < entry.file.deadline - 1s) {
    backlog_.put_file(path, file, entry.state,
                      entry.state == FileState::kReady ? context_.now : entry.timer);
  }
  request_update();
}

void Pipeline::apply_age(const std::string& path, QueuedFile& file) {
  StateStore& store = context_.store;
  if (file.rule->deadline) {
    const Duration age = compute_persistent_age(store, path, file.stat, read_clocks_());
    file.deadline = std::min(file.deadline, context_.now - age + *file.rule->deadline);
  }
  if (file.is_temporary) {
    const Duration idle_time = compute_idle_time(store, path, file.stat, read_clocks_());
    file.modification_time = std::min(file.modification_time, context_.now - idle_time);
  }
  if (file.rule->is_expendable) {
    file.discovery_time_ns =
        find_discovery_time_ns(store, path, file.stat, read_clocks_(), scan_start_date_);
  }
}

void Pipeline::handle_scan_end(const ScanResult& result) {
  backlog_.erase_unobserved_files();
  const bool was_full = std::exchange(is_full_, has_skipped_file_);
  if (is_full_ && !was_full) {
    spdlog::warn("the spool has more than max_files={} files; the others wait for a later scan",
                 context_.config.spool.max_file_count);
  }
  for (const auto& [directory, error] : result.directory_errors) {
    if (last_scan_ && last_scan_->directory_errors.contains(directory)) continue;
    spdlog::error("{}", error.message);
    record_error(error);
  }
  if (!std::exchange(last_scan_, result)) {
    const AgentStatus status = get_status();
    spdlog::info("scanned the spool: file_count={} byte_count={}", status.backlog_file_count,
                 status.backlog_bytes);
  }
  if (result.has_covered("") &&
      context_.store.get_state().truck.format1_change_time_ns != format1_change_time_ns_) {
    context_.store.edit_truck_state().format1_change_time_ns = format1_change_time_ns_;
  }
  for (Transfer* transfer : dispatcher_.list_transfers()) transfer->refresh_deadline();
  captures_.handle_scan_end();
  dispatcher_.handle_scan_end();
  space_reclaimer_.handle_scan_end();
  pruner_.handle_scan_end(result.start_time);
  context_.requests.has_open_request() ? volume_probe_.start_readings() : update_inventory();
  needs_record_cleanup_ = true;
  request_update();
}

void Pipeline::forget_vanished_files(const ScanResult& scan) {
  needs_record_cleanup_ = false;
  context_.volumes.hold_records();
  forget_missing_submissions(scan);
  const bool is_first_cleanup = !std::exchange(has_cleaned_up_records_, true);
  std::set<std::string> transfer_paths;
  std::set<std::optional<std::uint64_t>> awaited_records;
  for (const Transfer* transfer : dispatcher_.list_transfers()) {
    const Generation* log = transfer->get_generation();
    transfer_paths.insert(log != nullptr ? make_capture_path(log->get_header().id)
                                         : transfer->get_path());
    if (!transfer->has_record()) awaited_records.insert(transfer->find_record());
  }
  const AgentState& state = context_.store.get_state();
  for (const std::uint64_t number : std::exchange(unclaimed_records_, {})) {
    if (!state.records.contains(number) || context_.instances.is_claimed(number)) continue;
    const FileRecord& record = state.records.at(number);
    const Backlog::Entry* entry = backlog_.find_entry(record.path);
    // Only a start loads captures, and its scan does not show those of a later mount.
    const bool is_present =
        entry != nullptr ? context_.instances.find_record(record.path, entry->file.stat) == number
                         : awaited_records.contains(number) || !scan.has_covered(record.path) ||
                               (record.path.starts_with(kCaptureDirectory) && !is_first_cleanup);
    if (!is_present && !(record.is_complete && !scan.has_covered(record.path)))
      context_.remover.retire_record(number);
  }
  for (auto entry = state.first_observations.begin(); entry != state.first_observations.end();) {
    const std::string path = (entry++)->first;
    if (backlog_.find_entry(path) == nullptr && !transfer_paths.contains(path) &&
        scan.has_covered(path) && !context_.volumes.may_be_on_absent_volume(path)) {
      context_.store.erase_first_observation(path);
    }
  }
}

void Pipeline::handle_saved_file(const Transfer& transfer, const upload::Seal& seal) {
  spdlog::info("saved {:?} size={} sha256={}", transfer.get_name(), seal.size, to_hex(seal.sha256));
  inventory_.handle_saved_file(transfer);
  drains_.handle_saved_file(transfer);
  if (transfer.get_name() == transfer.get_path() && transfer.get_generation() == nullptr)
    submissions_.handle_saved_file(transfer.get_path(), transfer.get_file().stat);
  ++saved_file_count_;
  saved_bytes_ += seal.size;
  writer_deadline_ = kNever;
}

void Pipeline::record_error(const Error& error) {
  last_error_ = error;
  has_new_error_ = true;
  last_error_time_ = context_.now;
}

std::size_t Pipeline::get_file_count() const {
  return backlog_.get_entries().size() + dispatcher_.get_transfer_count();
}

std::optional<Error> Pipeline::find_scan_error() const {
  if (captures_.get_load_error()) return captures_.get_load_error();
  if (captures_.get_skip_error()) return captures_.get_skip_error();
  if (!last_scan_ || last_scan_->directory_errors.empty())
    return context_.volumes.find_mount_error(/*needs_record=*/true);
  return last_scan_->directory_errors.begin()->second;
}

AgentStatus Pipeline::get_status() const {
  AgentStatus status =
      describe_queues(context_, backlog_, dispatcher_.list_transfers(), policy_clients_);
  status.saved_file_count = saved_file_count_;
  status.saved_bytes = saved_bytes_;
  if (last_error_) {
    status.last_error = last_error_->message;
    status.last_error_age_seconds = (context_.now - last_error_time_) / 1s;
  }
  return status;
}

bool Pipeline::is_blocked(UploadClass upload_class) const {
  const PolicyClient* policy_client = policy_clients_.find_policy_client(upload_class);
  return policy_client != nullptr &&
         (policy_client->get_outage_error() || policy_client->is_failing() ||
          (policy_client->lacks_unmetered_link() && context_.now >= start_time_ + kLinkWaitTime));
}

bool Pipeline::lacks_unmetered_link() const {
  return std::ranges::any_of(policy_clients_.get_used_classes(), [this](UploadClass upload_class) {
    const PolicyClient* policy_client = policy_clients_.find_policy_client(upload_class);
    return policy_client != nullptr && policy_client->lacks_unmetered_link();
  });
}

bool Pipeline::poll_drained(TimePoint now) {
  if (!captures_.is_settled()) return captures_.get_load_error().has_value();
  if (get_next_deadline() <= std::max(now, earliest_update_time_) || !scanner_.is_idle() ||
      !context_.remover.is_idle())
    return false;
  for (const QueueKey key : backlog_.list_queues()) {
    if (!is_blocked(key.upload_class)) return false;
  }
  bool has_writer = backlog_.get_file_count(FileState::kSettling) > 0;
  for (const Transfer* transfer : dispatcher_.list_transfers()) {
    if (transfer->is_backing_off() || is_blocked(transfer->get_file().get_class(now))) continue;
    if (!transfer->is_drained()) return false;
    has_writer = true;
  }
  if (is_full_ && get_file_count() < context_.config.spool.max_file_count) {
    request_scan();
    return false;
  }
  if (has_writer && writer_deadline_ == kNever) {
    writer_deadline_ =
        now + find_longest_settle_time(context_.config.spool.rules) + kWriterWaitTime;
  }
  return !has_writer || now >= writer_deadline_;
}

Expected<> Pipeline::report_outcome() const {
  const AgentStatus status = get_status();
  if (status.settling_file_count > 0) {
    spdlog::warn("skipped {} files that are still being written", status.settling_file_count);
  }
  if (status.backlog_file_count + status.retained_file_count > status.settling_file_count) {
    if (last_error_) return make_unexpected(*last_error_);
    if (lacks_unmetered_link()) return make_unexpected(make_unmetered_link_error());
  }
  if (const std::optional<Error> error = find_scan_error()) return make_unexpected(*error);
  if (!is_full_) return {};
  return make_error(ErrorCause::kUnavailable, "files beyond max_files={} are left in the spool",
                    context_.config.spool.max_file_count);
}

}  // namespace haul::agent
