#include "truck/agent/followed_transfer.h"

#include <algorithm>

namespace haul::agent {
namespace {

// Each poll that finds new bytes costs two syncs and a few packets.
constexpr Duration kFollowInterval = 500ms;
// How long the copy of a log waits for the truncation of its source: closed, and at most.
constexpr Duration kTruncationTimeout = 3s;
constexpr Duration kCopyTimeout = 1min;

bool has_common_prefix(Bytes left, Bytes right) {
  const std::size_t size = std::min(left.size(), right.size());
  return size > 0 && std::ranges::equal(left.first(size), right.first(size));
}

}  // namespace

FollowedTransfer::FollowedTransfer(SpoolContext& context, TransferObserver& observer,
                                   const std::string& path, const QueuedFile& file,
                                   const bool& has_scanned_spool)
    : Transfer(context, observer, path, file), has_scanned_spool_(has_scanned_spool) {
  start_identification();
}

void FollowedTransfer::start_identification() {
  first_path_ = get_path();
  start_time_ = context_.now;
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

InspectionOptions FollowedTransfer::select_inspection_options() const {
  InspectionOptions options = Transfer::select_inspection_options();
  options.probes_writers =
      !has_record() || rewrite_ || is_rotated() || context_.now >= get_finish_time();
  options.reads_head = true;
  return options;
}

bool FollowedTransfer::is_rotated() const {
  return monitor_.get_inspection().path != (has_record() ? get_record().name : first_path_);
}

TimePoint FollowedTransfer::get_finish_time() const {
  if (!is_rotated()) return monitor_.get_modification_time() + file_.settle_time;
  // The rotation may go on, and a writer may just have resolved the old name.
  return std::max(monitor_.get_modification_time(), monitor_.get_path_time()) + kDefaultSettleTime;
}

bool FollowedTransfer::admit_file() {
  if (has_record()) update_head();
  if (!has_record()) identify_file();
  if (get_outcome()) return false;
  if (!is_finished() || !is_rotated() || !has_record() || rewrite_) {
    schedule_inspection(context_.now + kFollowInterval);
  }
  if (!has_record()) return false;
  context_.instances.set_path(get_record().number, get_path());
  if (rewrite_ && !has_rewrite_ended(*rewrite_)) return false;
  rewrite_.reset();
  update_head();
  max_size_ = std::max(max_size_, file_.stat.size);
  return has_record() && (file_.stat.size == 0 || !get_record().head.empty());
}

void FollowedTransfer::identify_file() {
  std::optional<std::uint64_t> number = find_record();
  for (; number && !may_continue_record(*number); number = find_record()) {
    leave_record_to_copy(*number);
  }
  is_matched_by_stat_ = number.has_value();
  if (number) {
    claim_record(*number);
  } else if (!file_.is_original && !identify_copy()) {
    return;
  }
  file_.is_original = true;
  if (has_record()) {
    erase_provisional_record();
    file_.rule = &context_.config.spool.rules.find_rule(get_record().name);
  } else if (file_.rule->follows) {
    context_.instances.release_record(provisional_number_.value());
    context_.store.set_volatile(*provisional_number_, false);
    initialize_record(*std::exchange(provisional_number_, {}));
  } else {
    return finish({FileState::kSettling, file_.modification_time + file_.settle_time});
  }
  context_.instances.mark_followed(get_record().number);
}

// Without inodes, the path and a short head also match the records of earlier logs.
bool FollowedTransfer::may_continue_record(std::uint64_t number) const {
  const FileRecord& record = context_.instances.get_record(number);
  return has_head(record) && (record.name != first_path_ ||
                              context_.instances.find_successor(number) == provisional_number_);
}

bool FollowedTransfer::identify_copy() {
  const Inspection& inspection = monitor_.get_inspection();
  bool may_be_copy = false;
  for (const std::uint64_t number : context_.instances.list_copy_sources(first_path_)) {
    const FileRecord& record = context_.instances.get_record(number);
    may_be_copy |= inspection.head.empty();
    if (!has_common_prefix(record.head, inspection.head)) continue;
    may_be_copy = true;
    const bool is_left = record.is_truncated ||
                         (has_scanned_spool_ && context_.now - start_time_ >= kDefaultSettleTime);
    if (!is_left || context_.instances.is_claimed(number) || !inspection.is_closed) continue;
    context_.store.edit_record(number).is_truncated = false;
    claim_record(number);
    context_.store.edit_record(number).stat =
        make_persistent_stat(file_.stat, monitor_.get_file()->get_traits());
    return true;
  }
  const Duration waiting_time = context_.now - start_time_;
  return !may_be_copy || waiting_time >= kCopyTimeout ||
         (waiting_time >= kTruncationTimeout && is_closed_for(kTruncationTimeout) &&
          has_scanned_spool_);
}

void FollowedTransfer::update_head() {
  const Buffer& head = monitor_.get_inspection().head;
  if (rewrite_ || head == get_record().head) return;
  if (!has_head(get_record())) return handle_rewrite();
  // An empty log shows no truncation, so its first bytes may belong to a later instance.
  const bool was_empty = get_record().head.empty() &&
                         get_record().hashed_state.value_or(Sha256State{}).byte_count == 0;
  if (was_empty && (get_record().upload_id || get_record().ordinal.is_assigned()))
    restart_version();
  context_.store.edit_record(get_record().number).head = head;
}

void FollowedTransfer::handle_rewrite() {
  // A change that happened while the agent was stopped tells nothing about the writer.
  if (has_confirmed_content() && !get_record().seal) rewrite_ = {get_record().number, max_size_};
  max_size_ = 0;
  // Otherwise a rotated file may merely have reused the inode number or the path of the record.
  const bool is_same_instance = !is_matched_by_stat_ || has_confirmed_content() || !is_in_spool();
  if ((is_rotated() && is_same_instance) ||
      (!is_rotated() && context_.instances.find_successor(get_record().number))) {
    return restart_version();
  }
  leave_record_to_copy(get_record().number);
  release_record();
  file_.is_original = false;
  start_identification();
}

bool FollowedTransfer::has_head(const FileRecord& record) const {
  return std::ranges::mismatch(record.head, monitor_.get_inspection().head).in1 ==
         record.head.end();
}

void FollowedTransfer::leave_record_to_copy(std::uint64_t number) {
  context_.store.edit_record(number).is_truncated = true;
  observer_.request_scan();
}

bool FollowedTransfer::has_rewrite_ended(const Rewrite& rewrite) const {
  const auto& records = context_.store.get_state().records;
  const bool has_copy = !is_rotated() && records.contains(rewrite.record_number) &&
                        !records.at(rewrite.record_number).is_truncated;
  return has_copy || file_.stat.size < rewrite.size || is_closed_for(kDefaultSettleTime);
}

bool FollowedTransfer::is_closed_for(Duration duration) const {
  return monitor_.get_inspection().is_closed &&
         context_.now - monitor_.get_modification_time() >= duration;
}

}  // namespace haul::agent
