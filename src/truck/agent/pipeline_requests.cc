// The part of Pipeline that serves the truck's other programs: submissions and drains.
#include <absl/strings/str_split.h>

#include "truck/agent/core/spool_path.h"
#include "truck/agent/pipeline.h"

namespace haul::agent {
namespace {

using control::LocalReply;

// The agent's own files start so.
constexpr std::string_view kReservedPrefix = ".haul-";

Expected<> validate_submitted_path(const std::string& path) {
  HAUL_TRY(upload::validate_upload_name(path));
  const auto refuse = [&](const std::string& cause) {
    return make_error(
        ErrorCause::kInvalidArgument,
        R"(the name {:?} {}; expected a path inside the spool, such as "trips/a.bin")", path,
        cause);
  };
  if (path.starts_with('/')) return refuse("is absolute");
  if (path.find('\0') != std::string::npos) return refuse("contains a null byte");
  if (path.size() >= PATH_MAX) return refuse(fmt::format("has over {} bytes", PATH_MAX - 1));
  for (const std::string& component : std::vector<std::string>(absl::StrSplit(path, '/'))) {
    if (component.empty()) return refuse("has an empty component");
    if (component == "." || component == "..")
      return refuse(fmt::format("contains {:?}", component));
    if (component.size() > NAME_MAX)
      return refuse(fmt::format("has a component of over {} bytes", NAME_MAX));
    if (component.starts_with(kReservedPrefix))
      return refuse(fmt::format("uses the agent's own prefix {:?}", kReservedPrefix));
  }
  return {};
}

}  // namespace

const QueuedFile* Pipeline::find_file(const std::string& path) const {
  if (const Backlog::Entry* entry = backlog_.find_entry(path)) return &entry->file;
  const Transfer* transfer = dispatcher_.find_transfer(path);
  return transfer != nullptr ? &transfer->get_file() : nullptr;
}

Expected<> Pipeline::check_submitted_path(const std::string& path, std::uint64_t id) const {
  HAUL_TRY(validate_submitted_path(path));
  if (is_excluded(context_.config.spool.ignore_list, path, /*is_directory=*/false))
    return make_error(ErrorCause::kInvalidArgument, "the agent ignores the name {:?}", path);
  // An earlier submitted file may not have been observed yet.
  if (find_file(path) != nullptr || submissions_.is_moving(context_.now, path, id) ||
      (submissions_.has_other_submission(path, id) && !(last_scan_ && is_settled())))
    return make_error(ErrorCause::kUnavailable, "the spool still has a file {:?}", path);
  return {};
}

// A submitted file is finished, and only a rule's own priority may use a reserve.
const Rule& Pipeline::get_submitted_rule(const control::Submission& submission) {
  const Rule& base = context_.config.spool.rules.find_rule(submission.path);
  const std::uint8_t priority = submission.priority.value_or(base.upload_class.priority);
  Rule& rule = submitted_rules_.try_emplace({&base, priority}, base).first->second;
  rule.upload_class.priority = priority;
  rule.upload_class.is_raised =
      priority == kMaxPriority && base.upload_class.priority < kMaxPriority;
  rule.follows = false;
  rule.settle_time = {};
  return rule;
}

void Pipeline::forget_missing_submissions(const ScanResult& scan) {
  if (context_.store.get_state().submissions.empty() || !is_settled()) return;
  submissions_.forget_missing_files(scan.start_time, [&](const control::Submission& submission) {
    const QueuedFile* file = find_file(submission.path);
    if (file != nullptr)
      return find_submission(context_.store.get_state(), submission.path, file->stat) == nullptr;
    return scan.has_covered(submission.path) &&
           !context_.volumes.may_be_on_absent_volume(submission.path) &&
           !is_excluded(context_.config.spool.ignore_list, submission.path, /*is_directory=*/false);
  });
}

Expected<LocalReply> Pipeline::answer_request(const control::PathQuery& query) {
  HAUL_TRY(check_submitted_path(query.path, 0));
  if (get_space().inode == 0)
    return make_error(ErrorCause::kUnavailable, "the agent has not read its spool directory yet");
  return LocalReply{.spool_device = get_space().device, .spool_inode = get_space().inode};
}

Expected<LocalReply> Pipeline::answer_request(const control::Submission& submission) {
  HAUL_TRY(check_submitted_path(submission.path, submission.id));
  // The move would pass for a rotation, after which a log keeps its name.
  const FileStat source{.device = submission.device,
                        .inode = submission.inode,
                        .birth_time_ns = submission.birth_time_ns};
  for (const Transfer* transfer : dispatcher_.list_transfers()) {
    const Generation* log = transfer->get_generation();
    if (log != nullptr && (log->state.source || log->is_opening) &&
        is_same_file(log->state.version.stat, source)) {
      return make_error(ErrorCause::kInvalidArgument,
                        "the agent follows this file as the log {:?}; submit a copy of it",
                        transfer->get_name());
    }
  }
  return submissions_.add_submission(context_.now, submission).map([] { return LocalReply{}; });
}

Expected<LocalReply> Pipeline::answer_request(const control::MoveResult& result) {
  HAUL_TRY(validate_submitted_path(result.path));
  if (result.is_moved) scanner_.handle_change(result.path, /*is_directory=*/false);
  return submissions_.finish_move(context_.now, result).map([] { return LocalReply{}; });
}

Expected<LocalReply> Pipeline::answer_request(const control::SubmissionQuery& query) {
  const QueuedFile* file = find_file(query.path);
  return submissions_.is_saved(query).map([&](bool is_saved) {
    return LocalReply{.is_saved = is_saved,
                      .blocked_by = file != nullptr && file->is_held() ? "on_request" : ""};
  });
}

Expected<LocalReply> Pipeline::answer_request(const control::DrainQuery& query) {
  if (drains_.start_drain(query.id)) {
    request_scan();
    captures_.request_reread();
  }
  const bool is_complete = last_scan_ && !is_full_ && is_settled();
  LocalReply reply{
      .drain = drains_.update_drain(
          query.id, is_complete ? std::optional(last_scan_->start_time) : std::nullopt)};
  if (const std::optional<Error> error = find_scan_error(); error && reply.drain.is_scanned) {
    ++reply.drain.blocked_count;
    reply.drain.files.push_back({error->message, "unreadable"});
  }
  return reply;
}

}  // namespace haul::agent
