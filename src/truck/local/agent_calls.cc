#include "truck/local/agent_calls.h"

#include <sys/stat.h>

#include <map>
#include <set>
#include <thread>

#include "base/plural.h"
#include "base/random.h"
#include "truck/local/agent_socket.h"
#include "truck/local/file_move.h"
#include "upload/protocol/protocol.h"

namespace haul::local {
namespace {

using Clock = std::chrono::steady_clock;
using control::LocalReply;

constexpr Duration kPollInterval = 50ms;
// A poll of a drain visits each file.
constexpr Duration kPollIntervalPerFile = 10us;
// An earlier file of the name may be saved, and about to be removed.
constexpr Duration kMinNameWaitTime = 3s;
// For the reply to the last call before a deadline.
constexpr Duration kMinCallTimeout = 3s;
// For an agent that restarts during a wait.
constexpr Duration kAgentTimeout = 60s;

Clock::time_point compute_deadline(std::optional<Duration> timeout) {
  const Clock::time_point now = Clock::now();
  return timeout && *timeout < Clock::time_point::max() - now ? now + *timeout
                                                              : Clock::time_point::max();
}

Duration compute_call_timeout(Clock::time_point deadline) {
  return std::clamp<Duration>(deadline - Clock::now(), kMinCallTimeout, kCallTimeout);
}

// In a container, the agent's path may lead to another directory.
Expected<> check_spool_identity(const LocalReply& reply) {
  struct stat status {};
  if (reply.spool_inode == 0 || ::stat(reply.spool_directory.c_str(), &status) != 0 ||
      (status.st_dev == reply.spool_device && status.st_ino == reply.spool_inode))
    return {};
  return make_error(ErrorCause::kUnavailable,
                    "the agent sees another directory at {:?}; mount its spool at that path",
                    reply.spool_directory);
}

void sleep_before_poll(Duration interval, Clock::time_point deadline) {
  std::this_thread::sleep_until(std::min(Clock::now() + interval, deadline));
}

Expected<LocalReply> send_repeatedly(const std::filesystem::path& state_directory,
                                     const control::LocalRequest& request,
                                     Clock::time_point deadline) {
  deadline = std::min(deadline, Clock::now() + kAgentTimeout);
  while (true) {
    Expected<LocalReply> reply =
        send_request(state_directory, request, compute_call_timeout(deadline));
    if (reply || Clock::now() >= deadline) return reply.and_then(check_reply);
    sleep_before_poll(kPollInterval, deadline);
  }
}

// `is_name_taken` is set if a later attempt may succeed for that reason.
Expected<> attempt_submission(const std::filesystem::path& state_directory,
                              const std::filesystem::path& source_path,
                              control::Submission submission, Clock::time_point deadline,
                              bool& is_name_taken) {
  const Expected<LocalReply> reply = send_request(
      state_directory, control::PathQuery{submission.path}, compute_call_timeout(deadline));
  HAUL_TRY(reply);
  is_name_taken = reply->error_cause == ErrorCause::kUnavailable;
  // An invalid name may lead out of the spool, to the source itself.
  if (!is_name_taken) HAUL_TRY(check_reply(*reply));
  std::error_code error;
  if (std::filesystem::equivalent(
          source_path, std::filesystem::path(reply->spool_directory) / submission.path, error)) {
    is_name_taken = false;
    return make_error(ErrorCause::kInvalidArgument, "{:?} is already in the spool",
                      source_path.native());
  }
  HAUL_TRY(check_reply(*reply));
  HAUL_TRY(check_spool_identity(*reply));
  bool is_moved = false;
  bool has_agent = true;
  const auto announce = [&](const upload::FileStat& source_stat,
                            const upload::FileStat& stat) -> Expected<> {
    submission.birth_time_ns = source_stat.birth_time_ns;
    submission.device = source_stat.device;
    submission.inode = source_stat.inode;
    submission.spool_birth_time_ns = stat.birth_time_ns;
    submission.size = stat.size;
    submission.modification_time_ns = stat.modification_time_ns;
    const Expected<LocalReply> answer = send_request(state_directory, submission);
    has_agent = answer.has_value();
    HAUL_TRY(answer.and_then(check_reply));
    return {};
  };
  Expected<> result = move_file(
      source_path, {reply->spool_directory, submission.path, reply->user_id, reply->group_id},
      announce, is_moved);
  is_name_taken =
      !result && !is_moved && has_agent && result.error().cause == ErrorCause::kUnavailable;
  // An agent that has stopped meanwhile finds the file at its start.
  const Expected<LocalReply> end =
      send_request(state_directory, control::MoveResult{submission.id, submission.path, is_moved});
  if (result && end) HAUL_TRY(check_reply(*end));
  return result;
}

Expected<> wait_until_saved(const std::filesystem::path& state_directory,
                            const control::SubmissionQuery& query, Clock::time_point deadline) {
  while (true) {
    const Expected<LocalReply> reply = send_repeatedly(state_directory, query, deadline);
    if (!reply)
      return make_error(reply.error().cause, "{:?} was submitted, but {}", query.path,
                        reply.error().message);
    if (reply->is_saved) return {};
    if (Clock::now() >= deadline) {
      return make_error(ErrorCause::kTimeout, "{:?} is not saved yet{}{}; the agent keeps it",
                        query.path,
                        reply->blocked_by.empty() ? "" : ", blocked by: ", reply->blocked_by);
    }
    sleep_before_poll(kPollInterval, deadline);
  }
}

bool is_same_content(const control::FileFingerprint& earlier,
                     const control::FileFingerprint& later) {
  const bool is_log = earlier.birth_hash == 0 || later.birth_hash == 0;
  return is_log || (earlier.birth_hash == later.birth_hash &&
                    (!earlier.is_settled || earlier.version_hash == later.version_hash));
}

// A reload or a restart of the agent starts its drain again. A file that `earlier` awaits, and the
// first new scan lacks, may have been saved or deleted meanwhile. Returns false if either status
// has too few fingerprints to find all such files.
bool mark_missing_files(control::DrainStatus& earlier, const control::DrainStatus& status) {
  if (!earlier.is_scanned) return true;
  std::multimap<std::uint64_t, control::FileFingerprint> present_files;
  for (const auto& file : status.fingerprints) present_files.emplace(file.path_hash, file);
  std::set<std::uint64_t> missing_hashes;
  for (const control::FileFingerprint& file : earlier.fingerprints) {
    const auto [begin, end] = present_files.equal_range(file.path_hash);
    const auto is_match = [&](const auto& entry) { return is_same_content(file, entry.second); };
    if (!file.is_required || std::any_of(begin, end, is_match)) continue;
    if (!status.has_all_fingerprints) return false;
    missing_hashes.insert(file.path_hash);
  }
  earlier.deleted_count += missing_hashes.size();
  for (control::UnsavedFile& file : earlier.files) {
    if (missing_hashes.contains(control::hash_unsaved_path(file.path)))
      file.cause = control::kDeletedCause;
  }
  return earlier.has_all_fingerprints;
}

void add_deleted_files(const control::DrainStatus& earlier, control::DrainStatus& status) {
  status.deleted_count += earlier.deleted_count;
  status.blocked_count += earlier.deleted_count;
  std::ranges::copy_if(earlier.files, std::back_inserter(status.files),
                       [](const auto& file) { return file.cause == control::kDeletedCause; });
}

}  // namespace

Expected<> submit_file(const std::filesystem::path& state_directory, const SubmitRequest& request) {
  const Clock::time_point deadline = compute_deadline(request.timeout);
  const Clock::time_point name_deadline =
      request.should_wait ? deadline : compute_deadline(kMinNameWaitTime);
  const control::Submission submission{
      .id = SecureRandom().draw_u64(),
      .path = request.name.empty() ? request.path.filename().native() : request.name,
      .labels = request.labels,
      .priority = request.priority};
  HAUL_TRY(upload::validate_upload_name(submission.path));
  HAUL_TRY(upload::validate_labels(submission.labels));
  while (true) {
    bool is_name_taken = false;
    Expected<> result =
        attempt_submission(state_directory, request.path, submission, deadline, is_name_taken);
    if (result) break;
    if (!is_name_taken) return result;
    if (Clock::now() >= name_deadline)
      return make_error(result.error().cause, "{}, so {:?} was not submitted",
                        result.error().message, request.path.native());
    sleep_before_poll(kPollInterval, name_deadline);
  }
  if (!request.should_wait) return {};
  return wait_until_saved(state_directory, {submission.id, submission.path}, deadline);
}

Expected<control::DrainStatus> wait_for_drain(const std::filesystem::path& state_directory,
                                              std::optional<Duration> timeout) {
  const Clock::time_point deadline = compute_deadline(timeout);
  const control::DrainQuery query{SecureRandom().draw_u64()};
  control::DrainStatus previous_status;
  control::DrainStatus earlier_status;  // The last one before a restart.
  bool has_tracked_all_files = true;
  for (auto reply = send_request(state_directory, query, compute_call_timeout(deadline))
                        .and_then(check_reply);
       ; reply = send_repeatedly(state_directory, query, deadline)) {
    HAUL_TRY(reply);
    control::DrainStatus& status = reply->drain;
    // Each start begins with a reply that lacks the scan.
    if (!status.is_scanned && previous_status.is_scanned) earlier_status = previous_status;
    if (status.is_scanned && !previous_status.is_scanned)
      has_tracked_all_files &= mark_missing_files(earlier_status, status);
    add_deleted_files(earlier_status, status);
    previous_status = status;
    if (!has_tracked_all_files && check_drain_result(status)) {
      return make_error(ErrorCause::kUnavailable,
                        "the present files are saved, but the agent has restarted with too many "
                        "waiting files to tell whether one was deleted meanwhile");
    }
    if ((status.is_scanned && status.pending_count == 0) || Clock::now() >= deadline) return status;
    const std::uint64_t file_count =
        status.pending_count + status.blocked_count + status.on_request_count;
    sleep_before_poll(kPollInterval + kPollIntervalPerFile * static_cast<std::int64_t>(file_count),
                      deadline);
  }
}

Expected<> check_drain_result(const control::DrainStatus& status) {
  if (!status.is_scanned)
    return make_error(ErrorCause::kTimeout,
                      "the agent had not scanned the whole spool at the timeout");
  if (status.pending_count > 0) {
    return make_error(ErrorCause::kTimeout, "{} files were unsaved at the timeout",
                      status.pending_count + status.blocked_count);
  }
  if (status.deleted_count > 0) {
    return make_error(ErrorCause::kUnavailable, "{} left the spool without a known save",
                      format_noun_count(status.deleted_count, "file"));
  }
  if (status.blocked_count == 0) return {};
  return make_error(ErrorCause::kUnavailable, "the agent may not send {} now; all others are saved",
                    format_noun_count(status.blocked_count, "file"));
}

}  // namespace haul::local
