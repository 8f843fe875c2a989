#include "truck/agent/state/state_store.h"

#include <spdlog/spdlog.h>

namespace haul::agent {
namespace {

// Between writes for which nobody waits, and after a failed one.
constexpr Duration kWriteInterval = 1s;
// An unwritable state restarts the running uploads, so a brief failure must not count as one.
constexpr unsigned kWriteRetryCount = 5;
constexpr Duration kWriteTimeout = 45s;

}  // namespace

StateStore::StateStore(Disk& disk, RandomSource& random)
    : random_(random),
      journal_(std::make_shared<StateJournal>(disk.get_file_system())),
      jobs_(std::bind_front(&Disk::submit, &disk)) {}

Expected<> StateStore::load_state() {
  return journal_->load_state().map([this](AgentState state) { state_ = std::move(state); });
}

TruckState& StateStore::edit_truck_state() {
  has_changes_ = true;
  return state_.truck;
}

FileRecord& StateStore::edit_record(std::uint64_t number) {
  has_changes_ = true;
  changed_records_.insert(number);
  return state_.records[number];
}

void StateStore::erase_record(std::uint64_t number) {
  set_volatile(number, false);
  state_.records.erase(number);
}

void StateStore::put_first_observation(const FirstObservation& observation) {
  has_changes_ = true;
  changed_observations_.insert(observation.path);
  state_.first_observations[observation.path] = observation;
}

void StateStore::erase_first_observation(const std::string& path) {
  has_changes_ = true;
  changed_observations_.insert(path);
  state_.first_observations.erase(path);
}

void StateStore::put_submission(const control::Submission& submission) {
  has_changes_ = true;
  changed_submissions_.insert(submission.path);
  state_.submissions[submission.path] = submission;
}

void StateStore::erase_submission(const std::string& path) {
  has_changes_ = true;
  changed_submissions_.insert(path);
  state_.submissions.erase(path);
}

void StateStore::put_copy_coverage(const CopyCoverage& coverage) {
  if (std::exchange(state_.copy_coverages[coverage.log_name], coverage) == coverage) return;
  has_changes_ = true;
  changed_copy_coverages_.insert(coverage.log_name);
}

void StateStore::erase_copy_coverage(const std::string& log_name) {
  has_changes_ = true;
  changed_copy_coverages_.insert(log_name);
  state_.copy_coverages.erase(log_name);
}

void StateStore::set_documents(DocumentState documents) {
  if (state_.documents == documents) return;
  state_.documents = std::move(documents);
  has_changes_ = have_documents_changed_ = true;
}

void StateStore::set_requests(const control::RequestState& requests) {
  state_.requests = requests;
  has_changes_ = have_requests_changed_ = true;
}

void StateStore::set_volatile(std::uint64_t number, bool is_volatile) {
  edit_record(number);
  is_volatile ? void(volatile_records_.insert(number)) : void(volatile_records_.erase(number));
}

StateStore::SyncRequest StateStore::request_sync(SyncHandler handler) {
  auto request = std::make_shared<SyncHandler>(std::move(handler));
  requests_.push_back(request);
  return request;
}

void StateStore::process(TimePoint now) {
  if (write_result_) finish_write(now, *std::exchange(write_result_, std::nullopt));
  if (now >= write_deadline_)
    mark_unwritable({ErrorCause::kTimeout, "the state directory does not respond"});
  if (write_error_) call_handlers(requests_.size(), make_unexpected(*write_error_));
  if (now >= get_write_time()) start_write(now);
}

TimePoint StateStore::get_next_deadline() const {
  return write_result_ || (write_error_ && !requests_.empty())
             ? TimePoint{}
             : std::min(get_write_time(), write_deadline_);
}

TimePoint StateStore::get_write_time() const {
  if (is_writing_ || (!has_changes_ && requests_.empty())) return kNever;
  const bool is_urgent = !requests_.empty() && remaining_retry_count_ == kWriteRetryCount;
  return is_urgent || !last_write_time_ ? TimePoint{} : *last_write_time_ + kWriteInterval;
}

StateUpdate StateStore::take_update(bool is_snapshot) {
  if (write_handler_) write_handler_(state_.truck);
  if (is_snapshot) {
    for (const auto& [number, record] : state_.records) changed_records_.insert(number);
    for (const auto& [path, entry] : state_.first_observations) changed_observations_.insert(path);
    for (const auto& [path, entry] : state_.submissions) changed_submissions_.insert(path);
    for (const auto& [name, entry] : state_.copy_coverages) changed_copy_coverages_.insert(name);
  }
  StateUpdate update{.truck = state_.truck};
  if (std::exchange(have_documents_changed_, false) || is_snapshot)
    update.documents = state_.documents;
  if (std::exchange(have_requests_changed_, false) || is_snapshot)
    update.requests = state_.requests;
  for (const std::uint64_t number : std::exchange(changed_records_, {})) {
    if (state_.records.contains(number) && !is_volatile(number)) {
      update.records.push_back(state_.records.at(number));
    } else {
      update.erased_records.push_back(number);
    }
  }
  const auto take_changes = [](std::set<std::string>& changed_keys, const auto& entries,
                               auto& changed_entries, std::vector<std::string>& erased_keys) {
    for (const std::string& key : std::exchange(changed_keys, {}))
      entries.contains(key) ? changed_entries.push_back(entries.at(key))
                            : erased_keys.push_back(key);
  };
  take_changes(changed_observations_, state_.first_observations, update.first_observations,
               update.erased_first_observations);
  take_changes(changed_submissions_, state_.submissions, update.submissions,
               update.erased_submissions);
  take_changes(changed_copy_coverages_, state_.copy_coverages, update.copy_coverages,
               update.erased_copy_coverages);
  has_changes_ = false;
  return update;
}

void StateStore::start_write(TimePoint now) {
  const bool is_snapshot = journal_->needs_snapshot();
  is_writing_ = true;
  write_deadline_ = now + kWriteTimeout;
  covered_request_count_ = requests_.size();
  jobs_.submit_job(
      [journal = journal_, update = take_update(is_snapshot), is_snapshot,
       generation = random_.draw_u64()] {
        return is_snapshot ? journal->write_snapshot(update, generation)
                           : journal->append_update(update);
      },
      [this](const Expected<>& result) { write_result_ = result; });
}

void StateStore::finish_write(TimePoint now, const Expected<>& result) {
  is_writing_ = false;
  write_deadline_ = kNever;
  last_write_time_ = now;
  if (result) {
    if (std::exchange(write_error_, std::nullopt)) spdlog::info("the state is writable again");
    remaining_retry_count_ = kWriteRetryCount;
    return call_handlers(covered_request_count_, result);
  }
  has_changes_ = true;
  if (remaining_retry_count_ > 0) {
    --remaining_retry_count_;
  } else {
    mark_unwritable(result.error());
  }
}

void StateStore::mark_unwritable(const Error& error) {
  write_deadline_ = kNever;
  if (std::exchange(write_error_, error)) return;
  spdlog::error("uploading without state, so link usage will not survive a restart: {}",
                error.message);
}

void StateStore::call_handlers(std::size_t count, const Expected<>& result) {
  const auto end = requests_.begin() + static_cast<std::ptrdiff_t>(count);
  const std::vector<std::weak_ptr<SyncHandler>> requests(requests_.begin(), end);
  requests_.erase(requests_.begin(), end);
  covered_request_count_ = 0;
  for (const auto& request : requests) {
    if (const SyncRequest handler = request.lock()) (*handler)(result);
  }
}

}  // namespace haul::agent
