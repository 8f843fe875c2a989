#include "truck/agent/transfer/followed_transfer.h"

#include <algorithm>

#include "truck/agent/core/spool_path.h"
#include "truck/agent/state/backup_path.h"

namespace haul::agent {
namespace {

// Each poll that finds new bytes costs two syncs and a few packets.
constexpr Duration kFollowInterval = 500ms;
// How long the copy of a log waits for the truncation of its source: closed, and at most.
constexpr Duration kTruncationTimeout = 3s;
constexpr Duration kCopyTimeout = 1min;
// After this time without a known path, a log that still has a link has left the spool.
constexpr Duration kPathTimeout = 5min;
// Above this size, a rewrite with growth never counts as a truncation. That bounds how much of a
// file that is updated in place is sent again.
constexpr std::uint64_t kMaxRegrownSize = 64 * kKibibyte;

bool has_common_prefix(Bytes left, Bytes right) {
  const std::size_t size = std::min(left.size(), right.size());
  return size > 0 && std::ranges::equal(left.first(size), right.first(size));
}

bool has_different_byte(Bytes left, Bytes right) {
  return !left.empty() && !right.empty() && !has_common_prefix(left, right);
}

std::uint64_t get_probe_offset(const FileRecord& record) {
  return find_nonzero_end(record.head) > 0 ? record.head.size() : record.nonzero_end_offset;
}

// Whether a file may continue `record` even without its hashed bytes. Its path must have a suffix
// like that of "engine.log.1". It was then either copied after a rewrite of the log, or before the
// last lines; an earlier generation with the same head is neither.
bool is_evident_copy(const std::string& path, const FileStat& stat, const FileRecord& record) {
  const std::uint64_t hashed_size = record.hashed_state.value_or(Sha256State{}).byte_count;
  if (is_backup_path(path, record, BackupKind::kComplete)) return stat.size >= hashed_size;
  return path.starts_with(record.name) && get_directory(path) == get_directory(record.name) &&
         (stat.modification_time_ns > record.stat.modification_time_ns || stat.size < hashed_size);
}

}  // namespace

FollowedTransfer::FollowedTransfer(SpoolContext& context, TransferObserver& observer,
                                   const std::string& path, const QueuedFile& file,
                                   const bool& has_scanned_spool,
                                   const std::vector<std::unique_ptr<FollowedTransfer>>& transfers)
    : Transfer(context, observer, path, file),
      has_scanned_spool_(has_scanned_spool),
      transfers_(transfers) {
  start_identification(path);
}

void FollowedTransfer::resume_log(const OpenLog& log) {
  monitor_.adopt_file(log.file, log.is_in_spool);
  erase_provisional_record();
  first_path_ = log.name;
  link_paths_ = log.link_paths;
  // A volatile record does not outlive its agent.
  const auto& records = context_.store.get_state().records;
  const auto record = records.find(log.record_number.value_or(0));
  file_.is_original = had_record_ = log.record_number.has_value();
  is_resumed_ = record != records.end() && record->second.name == log.name &&
                !context_.instances.is_claimed(record->first);
  if (!is_resumed_) return start_identification(log.name);
  claim_record(record->first);
  context_.instances.mark_followed(record->first);
  // A copy that was not yet confirmed must pass the same check as after a start.
  is_matched_by_stat_ = true;
}

std::optional<OpenLog> FollowedTransfer::make_open_log() const {
  std::optional<OpenLog> log = Transfer::make_open_log();
  if (log && !has_record()) log->name = first_path_;
  if (log) log->link_paths = link_paths_;
  if (log) log->is_waiting = rewrite_.has_value();
  return log;
}

void FollowedTransfer::start_identification(const std::string& first_path) {
  first_path_ = first_path;
  start_time_ = context_.now;
  start_size_ = file_.stat.size;
  provisional_number_ = context_.instances.create_record(first_path_);
  context_.store.set_volatile(*provisional_number_, true);
  context_.instances.claim_record(*provisional_number_, [] {});
}

void FollowedTransfer::erase_provisional_record() {
  if (provisional_number_) context_.instances.erase_record(*std::exchange(provisional_number_, {}));
}

// The observation of its new path may be on its way.
void FollowedTransfer::handle_missing_file() {
  if (context_.now - start_time_ < kDefaultSettleTime)
    return schedule_inspection(context_.now + kFollowInterval);
  observer_.request_scan();
  Transfer::handle_missing_file();
}

void FollowedTransfer::handle_observation(const std::string& path,
                                          const std::optional<FileStat>& stat) {
  const bool is_this_file = stat && is_same_file(*stat, file_.stat);
  if (has_link(path)) {
    if (!is_this_file) link_paths_.erase(path);
    return;
  }
  const bool is_present_path = path == monitor_.get_inspection().path;
  if (is_this_file) monitor_.add_path(path);
  // Appends are left to the polls, which batch them.
  if (is_this_file != is_present_path || (is_this_file && is_finished())) {
    Transfer::handle_observation(path, stat);
  }
}

bool FollowedTransfer::is_idle() const {
  const bool finishes_soon =
      monitor_.get_inspection().is_closed && !is_finished() && (!has_record() || is_rotated());
  return Transfer::is_idle() && !finishes_soon;
}

// A growing log may never be idle, and one that is reopened for each line may never finish.
bool FollowedTransfer::is_drained() const {
  const bool is_growing =
      monitor_.get_modification_time() > monitor_.get_path_time() + kDefaultSettleTime &&
      context_.now < monitor_.get_modification_time() + kDefaultSettleTime;
  const bool can_continue_later =
      has_record() && (is_in_spool() || get_record().has_reopenable_log());
  return is_idle() || (is_growing && can_continue_later && !is_finished() &&
                       get_committed_bytes() >= std::min(start_size_, file_.stat.size));
}

InspectionOptions FollowedTransfer::select_inspection_options() const {
  InspectionOptions options = Transfer::select_inspection_options();
  options.probes_writers =
      !has_record() || rewrite_ || is_rotated() || context_.now >= get_finish_time();
  options.reads_head = true;
  if (rewrite_) {
    options.probe_offset = rewrite_->probe_offset;
    options.sample_offset = rewrite_->sample.offset;
  } else if (const auto number = has_record() ? get_record_number() : find_record()) {
    options.probe_offset = get_probe_offset(context_.instances.get_record(*number));
  }
  if (!has_record() && !file_.is_original) options.source_files = list_source_files();
  return options;
}

bool FollowedTransfer::is_rotated() const {
  if (has_record() && get_record().keeps_former_rule) return true;
  return monitor_.get_inspection().path != (has_record() ? get_record().name : first_path_);
}

TimePoint FollowedTransfer::get_finish_time() const {
  if (!is_rotated()) return monitor_.get_modification_time() + file_.settle_time;
  // The rotation may go on, and a writer may just have resolved the old name.
  return std::max(monitor_.get_modification_time(), monitor_.get_path_time()) + kDefaultSettleTime;
}

bool FollowedTransfer::admit_file() {
  // The claim compares the record with the file, which may have changed during the handover.
  if (const auto number = get_record_number(); std::exchange(is_resumed_, false) && number) {
    release_record();
    claim_record(*number);
  }
  if (has_confirmed_content()) stat_before_claim_.reset();
  if (has_record()) update_head();
  if (!has_record()) identify_file();
  if (get_outcome()) return false;
  if (!is_finished() || !is_rotated() || !has_record() || rewrite_) {
    schedule_inspection(context_.now + kFollowInterval);
  }
  if (!has_record()) return false;
  if (std::exchange(needs_new_name_, false) && is_in_spool() && get_path() != get_record().name &&
      get_record().is_superseded && !get_record().ordinal.is_assigned()) {
    rename_upload();
  }
  if (!check_link() || !check_position()) {
    schedule_inspection({});
    return false;
  }
  context_.instances.set_path(get_record().number, get_path());
  update_rule();
  if (is_held() && is_in_spool()) {
    finish({FileState::kHeld, kNever});
    return false;
  }
  if (rewrite_) track_head_change(*rewrite_);
  if (rewrite_ && !has_rewrite_ended(*rewrite_)) return false;
  if (rewrite_ && is_truncated(*rewrite_))
    observer_.handle_truncation(rewrite_->record_number, file_.stat, intact_time_);
  // The sample is then at the offset of the earlier content.
  const bool was_rewritten = std::exchange(rewrite_, {}).has_value();
  update_head();
  if (has_record()) {
    intact_time_ = get_inspection_time();
    sample_ = was_rewritten ? FileSample{} : monitor_.get_inspection().sample;
  }
  max_size_ = std::max(max_size_, file_.stat.size);
  return has_record() && (file_.stat.size == 0 || !get_record().head.empty());
}

// A rotation may link the new name before it removes the old one, so a link must last.
bool FollowedTransfer::check_link() {
  const std::optional<std::string>& link_path = monitor_.get_inspection().link_path;
  link_time_ = link_path ? std::min(link_time_, context_.now) : kNever;
  if (!link_path) return true;
  // After a start, the link may have been observed first.
  if (link_path == get_record().name) {
    monitor_.swap_paths();
    return false;
  }
  if (context_.now - link_time_ < kDefaultSettleTime) {
    schedule_inspection(context_.now + kFollowInterval);
    return true;
  }
  link_paths_.insert(*link_path);
  link_time_ = kNever;
  monitor_.forget_added_path();
  observer_.request_scan();
  return true;
}

// A logger that reuses its oldest file returns it to the name. It is then the latest instance, if
// an inspection that began after the observation of all the others finds it there.
bool FollowedTransfer::check_position() {
  const std::uint64_t last_number = context_.instances.find_last_instance(get_record().number);
  if (is_rotated() || is_saved() || last_number == get_record().number) {
    overtaken_number_.reset();
    return true;
  }
  if (std::exchange(overtaken_number_, last_number) == last_number) start_new_instance();
  return false;
}

void FollowedTransfer::update_rule() {
  const Rule& rule = find_log_rule(context_.config.spool.rules, get_record().get_rule_name(),
                                   get_record().get_rule_path(get_path()));
  const bool is_new_record =
      std::exchange(dated_number_, get_record().number) != get_record().number;
  if (std::exchange(file_.rule, &rule) == &rule && !is_new_record) return;
  // The deadline counts from the start of the log, so that a log which keeps growing reaches it.
  QueuedFile first_file = file_;
  first_file.deadline = kNever;
  first_file.stat.modification_time_ns =
      get_record().first_modification_time_ns.value_or(file_.stat.modification_time_ns);
  observer_.apply_age(get_path(), first_file);
  file_.deadline = first_file.deadline;
}

void FollowedTransfer::identify_file() {
  std::optional<std::uint64_t> number = find_record();
  for (; number && !may_continue_record(*number); number = find_record()) {
    leave_record_to_copy(*number);
  }
  is_matched_by_stat_ = number.has_value();
  needs_hash_match_ = false;
  // The next file of a log's own name is no copy, even if that name resembles a rotated one.
  file_.is_original |= context_.instances.has_log_at_name(first_path_);
  if (number) {
    claim_record(*number);
  } else if (!file_.is_original && !identify_copy()) {
    return;
  }
  file_.is_original = true;
  const FileRecord* log = find_backup_source();
  std::optional<std::string> log_name;
  if (has_backup_suffix(first_path_))
    log_name = log != nullptr ? log->get_rule_name() : remove_backup_affixes(first_path_);
  if (has_record()) {
    erase_provisional_record();
  } else if (const auto source_name = log_name ? log_name : find_protected_source();
             source_name || file_.rule->follows || (had_record_ && !is_in_spool())) {
    FileRecord& record = context_.store.edit_record(provisional_number_.value());
    record.former_name = source_name.value_or("");
    record.keeps_former_rule = log_name.has_value();
    if (log != nullptr) record.path_before_backup = log->get_rule_path(log->path);
    context_.instances.release_record(provisional_number_.value());
    context_.store.set_volatile(*provisional_number_, false);
    initialize_record(*std::exchange(provisional_number_, {}));
  } else {
    return finish({FileState::kSettling, file_.modification_time + file_.settle_time});
  }
  had_record_ = true;
  context_.instances.mark_followed(get_record().number);
}

const FileRecord* FollowedTransfer::find_backup_source() const {
  for (const std::uint64_t number : context_.instances.list_copy_sources(first_path_)) {
    const FileRecord& record = context_.instances.get_record(number);
    if (is_backup_path(first_path_, record)) return &record;
  }
  return nullptr;
}

std::optional<std::string> FollowedTransfer::find_protected_source() const {
  const RuleSet& rules = context_.config.spool.rules;
  if (!rules.find_rule(first_path_).is_expendable) return std::nullopt;
  for (const std::uint64_t number : context_.instances.list_copy_sources(first_path_)) {
    const FileRecord& record = context_.instances.get_record(number);
    if (has_common_prefix(record.head, monitor_.get_inspection().head) &&
        !rules.find_rule(record.get_rule_name()).is_expendable) {
      return record.get_rule_name();
    }
  }
  return std::nullopt;
}

// Without inodes, the path and a short head also match the records of earlier logs.
bool FollowedTransfer::may_continue_record(std::uint64_t number) const {
  const FileRecord& record = context_.instances.get_record(number);
  return has_head(record) && (record.name != first_path_ ||
                              context_.instances.find_successor(number) == provisional_number_);
}

std::vector<std::uint64_t> FollowedTransfer::list_matching_sources() const {
  std::vector<std::uint64_t> numbers;
  std::ptrdiff_t max_length = 0;
  for (const std::uint64_t number : context_.instances.list_copy_sources(first_path_)) {
    const FileRecord& record = context_.instances.get_record(number);
    // An older file is an earlier generation, which a rotation has just renamed.
    if (!has_common_prefix(record.head, monitor_.get_inspection().head) ||
        file_.stat.modification_time_ns < record.first_modification_time_ns) {
      continue;
    }
    if (is_backup_path(first_path_, record, BackupKind::kIncomplete)) return {};
    if (is_backup_path(first_path_, record, BackupKind::kComplete)) return {number};
    const std::ptrdiff_t length =
        std::ranges::mismatch(first_path_, record.name).in1 - first_path_.begin();
    if (length > max_length) numbers.clear();
    max_length = std::max(max_length, length);
    if (length == max_length) numbers.push_back(number);
  }
  const auto has_other_name = [&](std::uint64_t number) {
    return context_.instances.get_record(number).name !=
           context_.instances.get_record(numbers.front()).name;
  };
  if (std::ranges::any_of(numbers, has_other_name)) numbers.clear();
  return numbers;
}

bool FollowedTransfer::may_have_hashed_bytes(const FileRecord& record) const {
  return file_.stat.size >= record.hashed_state.value_or(Sha256State{}).byte_count &&
         !mismatched_numbers_.contains(record.number);
}

auto FollowedTransfer::compare_with_other_copies(const FileRecord& record) const -> CopyRank {
  const auto get_order = [&](const FollowedTransfer& copy) {
    return std::pair(!copy.may_have_hashed_bytes(record), copy.file_.stat.modification_time_ns);
  };
  CopyRank rank = CopyRank::kOnly;
  for (const auto& other : transfers_) {
    if (other->stat_before_claim_ && other->get_record_number() == record.number &&
        !other->has_confirmed_content())
      return CopyRank::kUndecided;
    if (other.get() == this || !other->is_unidentified() || other->file_.is_original ||
        !is_evident_copy(other->first_path_, other->file_.stat, record))
      continue;
    if (!other->get_open_file() && context_.now - other->start_time_ < kDefaultSettleTime)
      return CopyRank::kUndecided;
    if (!other->is_closed() ||
        std::ranges::count(other->list_matching_sources(), record.number) == 0)
      continue;
    if (get_order(*other) >= get_order(*this)) {
      rank = std::max(rank, CopyRank::kFirst);
    } else {
      const bool is_older = get_order(*other).second < get_order(*this).second;
      rank = std::max(rank, is_older && !may_have_hashed_bytes(record) ? CopyRank::kExcluded
                                                                       : CopyRank::kUndecided);
    }
  }
  return rank;
}

bool FollowedTransfer::identify_copy() {
  const Inspection& inspection = monitor_.get_inspection();
  bool may_be_copy =
      inspection.head.empty() && !context_.instances.list_copy_sources(first_path_).empty();
  for (const std::uint64_t number : list_matching_sources()) {
    const FileRecord& record = context_.instances.get_record(number);
    needs_hash_match_ = !is_evident_copy(first_path_, file_.stat, record);
    // The claim of a sealed record would discard its hash.
    if (needs_hash_match_ && (record.seal || !record.hashed_state)) continue;
    may_be_copy = true;
    const bool is_left = record.is_truncated ||
                         (has_scanned_spool_ && context_.now - start_time_ >= kDefaultSettleTime);
    if (!inspection.is_closed) continue;
    const CopyRank rank = compare_with_other_copies(record);
    // The claim of a later record could reverse the order of the logs.
    if (rank == CopyRank::kUndecided && context_.now - start_time_ < kCopyTimeout) return false;
    if (!is_left || context_.instances.is_claimed(number) || rank == CopyRank::kExcluded) continue;
    stat_before_claim_.reset();
    if (rank == CopyRank::kFirst && may_have_hashed_bytes(record) && !needs_hash_match_)
      stat_before_claim_ = record.stat;
    context_.store.edit_record(number).is_truncated = false;
    const FileStat stat = make_persistent_stat(file_.stat, monitor_.get_file()->get_traits());
    // The claim then keeps the Seal, and with it the bytes that were sent.
    if (is_backup_path(first_path_, record) && stat.size == record.stat.size &&
        stat.modification_time_ns == record.stat.modification_time_ns)
      context_.store.edit_record(number).stat = stat;
    claim_record(number);
    FileRecord& claimed_record = context_.store.edit_record(number);
    claimed_record.stat = stat;
    claimed_record.is_stat_proof = false;
    return true;
  }
  needs_hash_match_ = false;
  const Duration waiting_time = context_.now - start_time_;
  return !may_be_copy || waiting_time >= kCopyTimeout || check_own_content() ||
         (waiting_time >= kTruncationTimeout && is_closed_for(kTruncationTimeout) &&
          has_scanned_spool_);
}

// Empty if a source has no open file, since it may have been truncated.
std::vector<std::shared_ptr<SpoolFile>> FollowedTransfer::list_source_files() const {
  std::vector<std::shared_ptr<SpoolFile>> files;
  for (const std::uint64_t number : list_matching_sources()) {
    const auto source = std::ranges::find(transfers_, number, &Transfer::get_record_number);
    if (source == transfers_.end()) return {};
    files.push_back((*source)->get_open_file());
  }
  return files;
}

// A copy also differs from its source from the truncation until that is noticed.
bool FollowedTransfer::check_own_content() {
  const bool differs = monitor_.get_inspection().differs_from_sources && !is_closed();
  difference_time_ = differs ? std::min(difference_time_, context_.now) : kNever;
  return difference_time_ <= get_inspection_time() - 2 * kFollowInterval;
}

void FollowedTransfer::update_head() {
  const Buffer& head = monitor_.get_inspection().head;
  if (rewrite_) return;
  if (!has_head(get_record())) return handle_rewrite();
  const std::uint64_t nonzero_end_offset = monitor_.get_inspection().nonzero_end_offset;
  if (nonzero_end_offset > 0 && get_record().nonzero_end_offset == 0)
    context_.store.edit_record(get_record().number).nonzero_end_offset = nonzero_end_offset;
  if (head == get_record().head) return;
  // An empty log shows no truncation, so its first bytes may belong to a later instance.
  const bool was_empty = get_record().head.empty() &&
                         get_record().hashed_state.value_or(Sha256State{}).byte_count == 0;
  if (was_empty && (get_record().upload_id || get_record().ordinal.is_assigned()))
    restart_version();
  FileRecord& record = context_.store.edit_record(get_record().number);
  record.head = head;
  if (!was_empty || record.stat.size > 0) return;
  record.first_modification_time_ns = file_.stat.modification_time_ns;
  dated_number_ = 0;
}

void FollowedTransfer::handle_rewrite() {
  // A change that happened while the agent was stopped tells nothing about the writer.
  if (has_confirmed_content() && !get_record().seal)
    rewrite_ = {get_record().number, max_size_, get_probe_offset(get_record()), get_record().head,
                sample_};
  max_size_ = 0;
  if (const auto stat = std::exchange(stat_before_claim_, {}); stat && !has_confirmed_content()) {
    mismatched_numbers_.insert(get_record().number);
    context_.store.edit_record(get_record().number).stat = *stat;
    return start_new_instance();
  }
  if (std::exchange(needs_hash_match_, false) && !has_confirmed_content()) {
    start_new_instance();
    file_.is_original = true;
    return;
  }
  // Otherwise a rotated file may merely have reused the inode number or the path of the record.
  const bool is_same_instance = !is_matched_by_stat_ || has_confirmed_content() || !is_in_spool();
  if ((is_rotated() && is_same_instance) ||
      (!is_rotated() && context_.instances.find_successor(get_record().number))) {
    return restart_version();
  }
  start_new_instance();
}

void FollowedTransfer::start_new_instance() {
  // A log at its own name is no copy, even if that name resembles a rotated one.
  file_.is_original = !is_rotated();
  leave_record_to_copy(get_record().number);
  release_record();
  overtaken_number_.reset();
  max_size_ = 0;
  retry_time_ = {};
  file_.failure_count = 0;
  start_identification(get_path());
}

// No observation leads to a deleted log again, so it takes another name. One that was
// moved may still be found by a scan.
void FollowedTransfer::replace_superseded_record() {
  if (is_in_spool() && get_path() == get_record().name)
    return Transfer::replace_superseded_record();
  if (is_in_spool()) {
    if (!std::exchange(needs_new_name_, true)) schedule_inspection({});
    return;
  }
  if (!monitor_.get_inspection().is_deleted &&
      context_.now - monitor_.get_path_time() <
          (context_.config.runs_once ? kDefaultSettleTime : kPathTimeout)) {
    if (!std::exchange(has_requested_scan_, true)) observer_.request_scan();
    return;
  }
  rename_upload();
}

void FollowedTransfer::rename_upload() {
  const std::uint64_t number = get_record().number;
  const FileRecord old_record = get_record();
  const std::string& path = get_path();
  const std::string name =
      path != get_record().name
          ? path
          : get_directory(path) + add_suffix(get_base_name(path), kDeletedLogSuffix);
  release_record();
  context_.instances.erase_record(number);
  initialize_record(context_.instances.create_record(name));
  FileRecord& record = context_.store.edit_record(get_record().number);
  record.keeps_former_rule = old_record.keeps_former_rule || old_record.former_name.empty();
  record.former_name = old_record.former_name.empty() ? old_record.name : old_record.former_name;
  record.path_before_backup = old_record.path_before_backup;
  record.first_modification_time_ns = old_record.first_modification_time_ns;
  context_.instances.mark_followed(get_record().number);
}

bool FollowedTransfer::has_head(const FileRecord& record) const {
  return std::ranges::mismatch(record.head, monitor_.get_inspection().head).in1 ==
             record.head.end() &&
         !is_zeroed(get_probe_offset(record));
}

bool FollowedTransfer::is_zeroed(std::uint64_t probe_offset) const {
  return probe_offset > 0 && monitor_.get_inspection().zeroed_offset == probe_offset;
}

void FollowedTransfer::leave_record_to_copy(std::uint64_t number) {
  FileRecord& record = context_.store.edit_record(number);
  record.is_truncated = true;
  const Buffer& head = monitor_.get_inspection().head;
  const std::size_t header_size = std::min(record.head.size(), head.size()) / 2;
  if (is_truncated({number, record.stat.size, get_probe_offset(record)})) {
    observer_.handle_truncation(number, file_.stat, intact_time_);
  } else if (!rewrite_ && has_different_byte(Bytes(record.head).subspan(header_size),
                                             Bytes(head).subspan(header_size))) {
    // No poll saw the change, so the log may have shrunk and regrown.
    context_.requests.record_unobserved_rewrite(number,
                                                {file_.stat.inode, file_.stat.birth_time_ns});
  }
  observer_.request_scan();
}

void FollowedTransfer::track_head_change(Rewrite& rewrite) const {
  const Buffer& head = monitor_.get_inspection().head;
  if (!has_different_byte(rewrite.head, head) || has_common_prefix(rewrite.new_head, head)) return;
  // A second change without a smaller size shows updates in place, unless the head is the whole
  // log.
  if (rewrite.new_size > rewrite.new_head.size()) rewrite.sample.bytes.clear();
  rewrite.new_head = head;
  rewrite.new_size = file_.stat.size;
}

// A small log can pass its old size between its truncation and the next poll, and then grows with a
// constant head. A writer that updates a header changes it with each write or leaves the middle
// unchanged, and one that fills a preallocated file does not extend it.
bool FollowedTransfer::has_regrown(const Rewrite& rewrite) const {
  const Inspection& inspection = monitor_.get_inspection();
  return rewrite.size <= kMaxRegrownSize &&
         file_.stat.size > std::max(rewrite.size, rewrite.new_size) &&
         has_common_prefix(rewrite.new_head, inspection.head) &&
         inspection.sample.offset == rewrite.sample.offset &&
         has_different_byte(rewrite.sample.bytes, inspection.sample.bytes);
}

bool FollowedTransfer::is_truncated(const Rewrite& rewrite) const {
  const auto& records = context_.store.get_state().records;
  const bool has_copy = !is_rotated() && records.contains(rewrite.record_number) &&
                        !records.at(rewrite.record_number).is_truncated;
  return has_copy || file_.stat.size < rewrite.size || is_zeroed(rewrite.probe_offset) ||
         has_regrown(rewrite);
}

bool FollowedTransfer::has_rewrite_ended(const Rewrite& rewrite) const {
  return is_truncated(rewrite) || is_closed_for(kDefaultSettleTime);
}

bool FollowedTransfer::is_closed_for(Duration duration) const {
  return monitor_.get_inspection().is_closed &&
         context_.now - monitor_.get_modification_time() >= duration;
}

}  // namespace haul::agent
