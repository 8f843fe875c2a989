#include "truck/agent/transfer/transfer.h"

#include <spdlog/spdlog.h>

#include "truck/agent/core/backoff.h"
#include "truck/agent/core/spool_path.h"
#include "truck/agent/state/submission_table.h"

namespace haul::agent {
namespace {

// A close is normally reported at once; this covers a missing notification.
constexpr Duration kWriterPollInterval = 2s;
constexpr std::uint8_t kMaxFailureCount = 16;
constexpr Duration kMaxExtendedSettleTime = 1min;
constexpr unsigned kMaxForeignVersionCount = 3;
constexpr unsigned kMaxRemovalAttemptCount = 8;

}  // namespace

Transfer::Transfer(SpoolContext& context, TransferObserver& observer, const std::string& path,
                   const QueuedFile& file)
    : context_(context),
      observer_(observer),
      file_(file),
      monitor_(context,
               context.jobs.make_executor(JobPurpose::kRead, file.stat.device,
                                          file.rule->upload_class.priority),
               path, file),
      directory_sync_request_(context.remover.wait_for_sync(
          get_directory(path), file.observation_time, [this](const Expected<bool>&) {
            directory_sync_request_.reset();
            schedule_inspection({});
          })) {}

Transfer::~Transfer() { release_record(); }

void Transfer::update(PolicyClient* policy_client) {
  if (final_event_) handle_final_event(*std::exchange(final_event_, std::nullopt));
  if (source_ && phase_ != Phase::kRemoving) {
    source_->advance();
    if (source_->get_failure()) handle_source_failure();
  }
  if (has_record()) check_order();
  // An earlier instance has taken a new ordinal, so this one must complete again.
  if (phase_ == Phase::kSaved && !is_saved()) phase_ = Phase::kUploading;
  if (phase_ == Phase::kSaved && source_->is_proven() && !monitor_.is_inspecting() &&
      context_.may_save_files)
    start_removal();
  if (outcome_) return;
  // A held file that has left the spool cannot wait in the backlog.
  if (source_ && phase_ == Phase::kUploading) update_upload(is_held() ? nullptr : policy_client);

  const TimePoint now = context_.now;
  const bool may_inspect = !monitor_.is_inspecting() && phase_ != Phase::kRemoving;
  if (may_inspect && (now >= inspection_time_ || (source_ && source_->needs_condition()))) {
    inspection_time_ = kNever;
    inspect_file();
    if (outcome_) return;
  }
  deadline_ = may_inspect ? inspection_time_ : kNever;
  for (const TimePoint time : {retry_time_, file_.deadline}) {
    if (time > now) deadline_ = std::min(deadline_, time);
  }
}

void Transfer::check_order() {
  const FileRecord& record = get_record();
  if (source_ && source_->is_ready() && monitor_.get_inspection().path == record.name) {
    context_.instances.confirm_order(record.number);
  } else if (record.is_superseded && !record.ordinal.is_assigned()) {
    replace_superseded_record();
  }
}

// The next observation makes the file a new instance, named after its present path.
void Transfer::replace_superseded_record() {
  const std::uint64_t number = get_record().number;
  finish({});
  context_.instances.erase_record(number);
}

bool Transfer::waits_for_predecessor() const {
  return source_ && is_finished() && committed_offset_ >= file_.stat.size &&
         get_record().ordinal.is_assigned() && !context_.instances.may_seal(get_record().number);
}

void Transfer::request_update() {
  deadline_ = {};
  observer_.request_update();
}

void Transfer::schedule_inspection(TimePoint time) {
  inspection_time_ = std::min(inspection_time_, time);
  request_update();
}

void Transfer::handle_observation(const std::string& path, const std::optional<FileStat>& stat) {
  if (path == monitor_.get_inspection().path && stat == monitor_.get_stat()) return;
  if (source_) source_->invalidate_condition();
  schedule_inspection({});
}

void Transfer::set_requested(bool is_requested) {
  if (std::exchange(file_.is_requested, is_requested) == is_requested || outcome_) return;
  if (is_held() && is_in_spool()) return finish({FileState::kHeld, kNever});
  stop_upload();
  request_update();
}

void Transfer::reopen_idle_log() {
  if (confirmed_offset_ == 0 || confirmed_offset_ < file_.stat.size || !is_idle()) return;
  stop_upload();
  request_update();
}

bool Transfer::is_held() const {
  if (!file_.is_held() || was_removed_) return false;
  return has_record() ? !is_saved() : !context_.instances.is_saved(get_path(), file_.stat);
}

bool Transfer::is_idle() const {
  if (!monitor_.get_file() || outcome_) return false;
  return source_ ? source_->is_idle() : !is_finished();
}

bool Transfer::is_finished() const {
  return monitor_.get_inspection().is_closed && last_inspection_time_ >= get_finish_time();
}

std::uint64_t Transfer::get_unsent_bytes() const {
  return file_.stat.size - std::min(file_.stat.size, source_ ? source_->get_read_offset() : 0);
}

void Transfer::inspect_file() {
  const std::optional<std::uint64_t> number = has_record() ? std::nullopt : find_record();
  monitor_.inspect_file(number && context_.instances.get_record(*number).is_complete,
                        std::bind_front(&Transfer::complete_inspection, this, context_.now));
}

// Each change after the settle time wastes a pass over the file or an upload, so the time doubles.
TimePoint Transfer::get_finish_time() const {
  const ExponentialBackoff backoff{file_.settle_time,
                                   std::max(file_.settle_time, kMaxExtendedSettleTime)};
  return monitor_.get_modification_time() + backoff.get_delay(std::max(late_change_count_, 1U) - 1);
}

upload::Rank Transfer::get_rank() const {
  return file_.is_bulk() ? upload::Rank::kBulk : upload::Rank::kNormal;
}

bool Transfer::admit_file() {
  if (was_removed_) {
    schedule_inspection(context_.now + kWriterPollInterval);
  } else if (!monitor_.get_inspection().path) {
    forget_file();
  } else if (!monitor_.get_inspection().is_closed) {
    finish({FileState::kSettling, context_.now + kWriterPollInterval});
  } else if (!has_record() && !is_finished()) {
    finish({FileState::kSettling, get_finish_time()});
  } else if (!has_record()) {
    const std::optional<std::uint64_t> number = find_record();
    number ? resume_record(*number) : start_record();
    // It has returned from quarantine, and another file had its name.
    if (number && !get_record().is_followed && get_record().name != get_path())
      context_.instances.mark_superseded(*number);
  }
  return !outcome_ && (source_ || is_finished());
}

void Transfer::complete_inspection(TimePoint start_time, const Expected<>& result) {
  if (outcome_) return;
  last_inspection_time_ = start_time;
  request_update();
  if (!result) {
    const bool is_gone = was_removed_ || result.error().cause == ErrorCause::kNotFound;
    return is_gone ? forget_file() : fail(result.error());
  }
  const Inspection& inspection = monitor_.get_inspection();
  if (was_removed_ && phase_ == Phase::kSaved && inspection.is_closed &&
      is_unmodified(inspection.version.stat, file_.stat)) {
    return forget_file();
  }
  if (source_ && committed_offset_ >= file_.stat.size &&
      !is_unmodified(inspection.version.stat, file_.stat)) {
    ++late_change_count_;
  }
  if (file_.stat != inspection.version.stat) removal_attempt_count_ = 0;
  file_.stat = inspection.version.stat;
  file_.observation_time = monitor_.get_version_time();
  file_.modification_time = monitor_.get_modification_time();
  if (directory_sync_request_) return;
  // If this file were saved and deleted first, the earlier one would return as the latest version.
  if (!has_record() && context_.remover.is_unrestored(get_path())) {
    return fail(
        {ErrorCause::kUnavailable,
         fmt::format("an earlier file of that name cannot leave {}", kQuarantineDirectoryName)});
  }
  const bool may_read = admit_file();
  if (outcome_) return;
  if (inspection.is_closed && !(is_finished() && inspection.is_stable)) {
    schedule_inspection(is_finished()
                            ? file_.observation_time + get_timestamp_granularity(file_.stat)
                            : get_finish_time());
  }
  if (!may_read) return;
  if (source_) return source_->set_condition(make_condition());
  // Spares the server the question whether it still has a file that would stay anyway.
  if (is_saved() && (inspection.lease_error || inspection.removal_error)) {
    return retain_file(inspection.lease_error ? *inspection.lease_error
                                              : *inspection.removal_error);
  }
  source_ = std::make_shared<SpoolSource>(context_, record_number_.value(), monitor_.get_file(),
                                          make_condition(), monitor_.get_executor(),
                                          [this] { request_update(); });
}

FileCondition Transfer::make_condition() const {
  const Inspection& inspection = monitor_.get_inspection();
  return {.version = inspection.version,
          .may_read = true,
          .is_stable = inspection.is_stable,
          .is_finished = is_finished(),
          .has_unknown_writers = inspection.lease_error.has_value()};
}

std::optional<std::uint64_t> Transfer::find_record() const {
  return context_.instances.find_record(get_path(), file_.stat);
}

void Transfer::start_record() {
  InstanceTable& instances = context_.instances;
  const std::uint64_t number = instances.create_record(get_path());
  context_.store.edit_record(number).stat =
      make_persistent_stat(file_.stat, monitor_.get_file()->get_traits());
  resume_record(number);
  for (const std::uint64_t earlier : instances.list_unclaimed_predecessors(number)) {
    // The file has replaced that one. Only a scan can tell whether a followed file has moved.
    const FileRecord& record = instances.get_record(earlier);
    if (!record.is_followed && record.path == get_path()) retire_record(earlier);
  }
}

void Transfer::claim_record(std::uint64_t number) {
  context_.instances.claim_record(number, [this] { request_update(); });
  record_number_ = number;
}

void Transfer::resume_record(std::uint64_t number) {
  InstanceTable& instances = context_.instances;
  claim_record(number);
  instances.set_path(number, get_path());
  const FileRecord& record = get_record();
  const FileStat stat = make_persistent_stat(file_.stat, monitor_.get_file()->get_traits());
  if (record.seal && record.stat == stat) return;
  // Equal content may belong to a later file, which must not take the position of this one. Only
  // the rename that follows a completion explains a new change time.
  if (record.seal && !is_unmodified(record.stat, stat)) {
    instances.reset_record(number);
  } else if (!record.is_complete) {
    instances.discard_ordinal(number);
  }
}

void Transfer::release_record() {
  drop_source();
  if (record_number_) context_.instances.release_record(*std::exchange(record_number_, {}));
}

void Transfer::drop_source() {
  stop_upload();
  if (source_) std::exchange(source_, nullptr)->detach();
  phase_ = Phase::kUploading;
  committed_offset_ = 0;
  final_event_.reset();
  sync_request_.reset();
  removal_request_.reset();
  inspection_time_ = {};
}

void Transfer::restart_version() {
  drop_source();
  context_.instances.reset_record(record_number_.value());
}

void Transfer::handle_source_failure() {
  const auto [kind, error] = source_->get_failure().value();
  spdlog::debug("{}", error.message);
  switch (kind) {
    case SourceFailure::Kind::kUnreadable:
      return handle_read_error(error);
    case SourceFailure::Kind::kRewritten:
      ++late_change_count_;
      return restart_version();
    case SourceFailure::Kind::kForeignPrefix:
      return handle_foreign_version(error);
    case SourceFailure::Kind::kUnrecorded:
      return restart_version();
    case SourceFailure::Kind::kNeedsFullPass:
      return drop_source();
  }
}

void Transfer::update_upload(PolicyClient* policy_client) {
  const upload::Ordinal ordinal = source_->get_ordinal();
  if (policy_client != policy_client_ || (ordinal.is_assigned() && ordinal != get_record().ordinal))
    stop_upload();
  if (policy_client_ != nullptr || policy_client == nullptr || !source_->is_ready() ||
      is_backing_off())
    return;
  policy_client_ = policy_client;
  const control::Submission* submission =
      find_submission(context_.store.get_state(), get_path(), file_.stat);
  source_->prepare_upload(get_rank(), file_.find_recording_start_ns(),
                          submission != nullptr ? submission->labels : upload::Labels());
  policy_client->start_upload(source_, file_.get_class(context_.now).priority,
                              std::bind_front(&Transfer::handle_event, this));
}

void Transfer::stop_upload() {
  confirmed_offset_ = 0;
  if (policy_client_ != nullptr) std::exchange(policy_client_, nullptr)->cancel_upload(*source_);
}

void Transfer::handle_event(const upload::UploadEvent& event, bool is_outage) {
  committed_offset_ = std::max(committed_offset_, event.committed_offset);
  confirmed_offset_ = event.kind == upload::EventKind::kFailed ? 0 : event.confirmed_offset;
  source_->set_committed_offset(committed_offset_, event.kind == upload::EventKind::kFailed
                                                       ? upload::Ordinal{}
                                                       : event.ordinal);
  if (event.kind == upload::EventKind::kCommitted && !is_saved()) file_.failure_count = 0;
  if (event.kind != upload::EventKind::kCompleted && event.kind != upload::EventKind::kFailed)
    return;
  policy_client_ = nullptr;
  if (!is_outage) final_event_ = event;
  request_update();
}

void Transfer::handle_final_event(const upload::UploadEvent& event) {
  if (event.kind == upload::EventKind::kFailed) {
    const ErrorCause cause = event.error.cause;
    // A server's outage is not the fault of the file, which must continue soon after its end.
    if (cause == ErrorCause::kUnavailable || cause == ErrorCause::kTimeout) {
      file_.failure_count = std::min<std::uint8_t>(file_.failure_count, 1);
    }
    const bool needs_new_id =
        cause == ErrorCause::kContentMismatch || cause == ErrorCause::kRemoved;
    return needs_new_id ? handle_foreign_version(event.error) : fail(event.error);
  }
  HAUL_CHECK(event.seal && event.seal == get_record().seal);
  if (event.ordinal != get_record().ordinal) return;
  if (!std::exchange(context_.store.edit_record(get_record().number).is_complete, true)) {
    file_.failure_count = 0;
    observer_.handle_saved_file(*this, *event.seal);
  }
  phase_ = Phase::kSyncingCompletion;
  // If the state is unwritable, the removal may be what frees the space for it.
  sync_request_ = context_.store.request_sync([this](const Expected<>&) {
    phase_ = Phase::kSaved;
    request_update();
  });
}

void Transfer::handle_foreign_version(const Error& error) {
  restart_version();
  if (++foreign_version_count_ >= kMaxForeignVersionCount) return fail(error);
  spdlog::info("uploading {:?} as a new version: {}", get_record().name, error.message);
}

void Transfer::start_removal() {
  const Inspection& inspection = monitor_.get_inspection();
  // The source has not been told of an inspection that did not admit the file.
  const FileVersion& version = source_->get_proven_version();
  if (inspection.version != version) return;
  inspection.path ? remove_file({*inspection.path, version, monitor_.get_file()}) : forget_file();
}

void Transfer::remove_file(Removal removal) {
  if (++removal_attempt_count_ > kMaxRemovalAttemptCount) {
    return retain_file(
        {ErrorCause::kFailed, fmt::format("it cannot be checked in {}", kQuarantineDirectoryName)});
  }
  phase_ = Phase::kRemoving;
  removal_request_ = context_.remover.remove_file(std::move(removal),
                                                  std::bind_front(&Transfer::handle_removal, this));
}

void Transfer::handle_removal(const Expected<bool>& result) {
  if (!result) return retain_file(result.error());
  // Even a removed file is inspected again: a writer that had resolved its name before the rename
  // may have opened it since. Its content then becomes a new version.
  was_removed_ = *result;
  phase_ = Phase::kSaved;
  source_->invalidate_condition();
  schedule_inspection({});
}

void Transfer::retain_file(const Error& error) {
  finish({FileState::kRetained, report_retention(error)});
}

TimePoint Transfer::report_retention(const Error& error) {
  const Error failure{ErrorCause::kFailed, fmt::format("{:?} is saved but stays in the spool: {}",
                                                       get_path(), error.message)};
  if (file_.failure_count == 0) spdlog::error("{}", failure.message);
  observer_.record_error(failure);
  if (is_saved()) context_.instances.mark_superseded(get_record().number);
  return draw_retry_time();
}

void Transfer::forget_file() {
  const std::optional<std::uint64_t> number = record_number_;
  finish({});
  if (!number) return;
  was_removed_ ? context_.instances.erase_record(*number) : retire_record(*number);
}

void Transfer::discard_file() {
  const std::optional<std::uint64_t> number = record_number_;
  finish({});
  if (number && !is_in_spool()) context_.remover.retire_record(*number);
}

// A saved file may return from quarantine under another path, so its record is left to a scan.
void Transfer::retire_record(std::uint64_t number) {
  context_.instances.get_record(number).is_complete ? context_.instances.mark_superseded(number)
                                                    : context_.remover.retire_record(number);
}

void Transfer::fail(const Error& error) {
  const TimePoint time = report_failure(error);
  // A deleted file could not be opened again.
  const bool keeps_descriptor = !is_in_spool() && file_.failure_count < kMaxFailureCount;
  if (!keeps_descriptor || time == kNever) return finish({FileState::kFailed, time});
  drop_source();
  retry_time_ = inspection_time_ = time;
  request_update();
}

TimePoint Transfer::report_failure(const Error& error) {
  const TimePoint time = draw_retry_time();
  const Error failure{error.cause, fmt::format("cannot save {:?}: {}", get_path(), error.message)};
  observer_.record_error(failure);
  spdlog::error("{}{}", failure.message,
                time == kNever
                    ? ""
                    : fmt::format("; next attempt in {:.0f} s", to_seconds(time - context_.now)));
  return time;
}

TimePoint Transfer::draw_retry_time() {
  if (file_.failure_count < kMaxFailureCount) ++file_.failure_count;
  if (context_.config.runs_once) return kNever;
  return context_.now + draw_backoff(file_.failure_count, context_.random);
}

void Transfer::finish(TransferOutcome outcome) {
  release_record();
  outcome_ = outcome;
  request_update();
}

}  // namespace haul::agent
