#include "truck/agent/state/submission_table.h"

#include <spdlog/spdlog.h>

#include "truck/agent/core/rules.h"

namespace haul::agent {
namespace {

constexpr std::size_t kMaxSubmissionCount = 200'000;
constexpr std::size_t kMaxOutcomeCount = 65'536;
// For the one rename that follows a submission.
constexpr Duration kMoveTimeout = 60s;

// FAT stores local times, so a change of the time zone moves the date of every file.
bool is_same_local_time(std::int64_t left_ns, std::int64_t right_ns) {
  const std::uint64_t distance_ns = static_cast<std::uint64_t>(std::max(left_ns, right_ns)) -
                                    static_cast<std::uint64_t>(std::min(left_ns, right_ns));
  const std::chrono::duration<std::uint64_t, std::nano> distance(distance_ns);
  return distance <= 26h && distance % 15min == 0s;
}

}  // namespace

const control::Submission* find_submission(const AgentState& state, const std::string& path,
                                           const FileStat& stat) {
  const auto entry = state.submissions.find(path);
  if (entry == state.submissions.end()) return nullptr;
  const control::Submission& submission = entry->second;
  const bool is_match =
      submission.size == stat.size &&
      (submission.modification_time_ns == stat.modification_time_ns ||
       (is_same_local_time(submission.modification_time_ns, stat.modification_time_ns) &&
        (submission.spool_birth_time_ns == 0 ||
         is_same_local_time(submission.spool_birth_time_ns, stat.birth_time_ns))));
  return is_match ? &entry->second : nullptr;
}

SubmissionTable::SubmissionTable(TimePoint now, StateStore& store) : store_(store) {
  for (const auto& [path, submission] : store.get_state().submissions)
    arrival_times_[path] = now + kMoveTimeout;
}

bool SubmissionTable::has_submission(std::uint64_t id, const std::string& path) const {
  const auto entry = store_.get_state().submissions.find(path);
  return entry != store_.get_state().submissions.end() && entry->second.id == id;
}

bool SubmissionTable::is_moving(TimePoint now, const std::string& path,
                                std::uint64_t own_id) const {
  return has_other_submission(path, own_id) && now < arrival_times_.at(path);
}

Expected<> SubmissionTable::add_submission(TimePoint now, const control::Submission& submission) {
  HAUL_TRY(upload::validate_labels(submission.labels));
  if (submission.priority > kMaxPriority)
    return make_error(ErrorCause::kInvalidArgument, "the priority must be from 0 to {}",
                      kMaxPriority);
  if (arrival_times_.size() >= kMaxSubmissionCount)
    return make_error(ErrorCause::kNoSpace, "{} submitted files are unsaved, which is the limit",
                      kMaxSubmissionCount);
  if (has_other_submission(submission.path, submission.id))
    end_submission(submission.path, /*is_saved=*/false);
  store_.put_submission(submission);
  arrival_times_[submission.path] = now + kMoveTimeout;
  return {};
}

Expected<> SubmissionTable::finish_move(TimePoint now, const control::MoveResult& result) {
  if (!has_submission(result.id, result.path)) {
    if (!outcomes_.contains(result.id) || outcomes_.at(result.id)) return {};
    return make_error(ErrorCause::kFailed,
                      "the spool has {:?}, but the move took too long to keep its labels",
                      result.path);
  }
  if (result.is_moved) {
    arrival_times_[result.path] = now;
  } else {
    // Without an outcome, since the program may try again with this id.
    arrival_times_.erase(result.path);
    store_.erase_submission(result.path);
  }
  return {};
}

void SubmissionTable::handle_saved_file(const std::string& path, const FileStat& stat) {
  if (find_submission(store_.get_state(), path, stat) != nullptr)
    end_submission(path, /*is_saved=*/true);
}

void SubmissionTable::forget_missing_files(
    TimePoint scan_start_time, const std::function<bool(const control::Submission&)>& is_missing) {
  for (auto entry = arrival_times_.begin(); entry != arrival_times_.end();) {
    const auto& [path, arrival_time] = *entry++;
    if (scan_start_time > arrival_time && is_missing(store_.get_state().submissions.at(path)))
      end_submission(path, /*is_saved=*/false);
  }
}

Expected<bool> SubmissionTable::is_saved(const control::SubmissionQuery& query) const {
  if (has_submission(query.id, query.path)) return false;
  const auto outcome = outcomes_.find(query.id);
  if (outcome == outcomes_.end())
    return make_error(ErrorCause::kUnavailable,
                      "the agent has restarted, and no longer knows its outcome");
  if (outcome->second) return true;
  return make_error(ErrorCause::kFailed, "it was changed or deleted before it was saved");
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): the argument may be a key that is erased.
void SubmissionTable::end_submission(std::string path, bool is_saved) {
  const std::uint64_t id = store_.get_state().submissions.at(path).id;
  if (!is_saved)
    spdlog::warn(
        "dropped the labels and priority of the submitted file {:?}, which was changed, renamed or "
        "deleted",
        path);
  outcomes_[id] = is_saved;
  outcome_ids_.push_back(id);
  if (outcome_ids_.size() > kMaxOutcomeCount) {
    outcomes_.erase(outcome_ids_.front());
    outcome_ids_.pop_front();
  }
  arrival_times_.erase(path);
  store_.erase_submission(path);
}

}  // namespace haul::agent
