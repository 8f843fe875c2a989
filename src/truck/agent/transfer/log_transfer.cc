#include "truck/agent/transfer/log_transfer.h"

#include <spdlog/spdlog.h>

#include "truck/agent/core/spool_path.h"
#include "truck/agent/spool/scanner.h"

namespace haul::agent {
namespace {

std::uint64_t create_log_record(InstanceTable& instances, const std::string& name,
                                const std::string& path) {
  const std::uint64_t number = instances.create_record(name);
  instances.mark_followed(number);
  instances.set_path(number, path);
  return number;
}

}  // namespace

LogTransfer::LogTransfer(SpoolContext& context, TransferObserver& observer, CaptureTable& captures,
                         Generation& generation, const QueuedFile& file)
    : Transfer(context, observer, generation.get_header().path, file),
      captures_(captures),
      generation_(&generation),
      start_time_(context.now) {
  const CaptureHeader& header = generation.get_header();
  generation.change_handler = [this] { schedule_inspection({}); };
  update_rule();
  if (const auto number =
          generation.record_number ? generation.record_number : find_stored_record()) {
    claim_record(*number);
    return;
  }
  create_record(header.name);
  if (header.has_unknown_order ||
      (generation.state.capture && generation.state.capture->was_superseded()))
    context_.instances.mark_superseded(get_record().number);
}

// Generations get their transfers in their order, and their records must have the same.
std::optional<std::uint64_t> LogTransfer::find_stored_record() const {
  InstanceTable& instances = context_.instances;
  const CaptureHeader& header = generation_->get_header();
  if (const auto number = generation_->state.capture
                              ? instances.find_record_of_capture(header.name, header.id)
                              : std::nullopt)
    return number;
  if (const auto number = instances.find_record_at(make_capture_path(header.id))) {
    if (header.has_unknown_order || instances.get_record(*number).is_superseded) return number;
    // The state may have missed the record of an earlier generation.
    for (auto later = number; (later = instances.find_successor(*later));) {
      if (!instances.is_claimed(*later) || instances.get_record(*later).is_superseded) continue;
      instances.erase_record(*number);
      return std::nullopt;
    }
    return number;
  }
  // Only its hash ties a record of release 0.2, or of a log without a capture, to a generation.
  const std::optional<FileStat> stat = generation_->is_opening ? header.stat : header.source_stat;
  const auto number = stat ? instances.find_record(header.path, *stat) : std::nullopt;
  // It may be the record of an earlier generation of the same file.
  const bool is_usable = number && instances.get_record(*number).is_followed &&
                         (header.has_unknown_order || !instances.find_successor(*number));
  if (!is_usable) return std::nullopt;
  // The record of a retained log is superseded, but a write has made that log the latest again.
  if (generation_->is_opening && generation_->state.source && !header.has_unknown_order &&
      instances.get_record(*number).is_complete) {
    instances.erase_record(*number);
    return std::nullopt;
  }
  return number;
}

LogTransfer::~LogTransfer() {
  if (generation_ == nullptr) return;
  generation_->record_number = get_record_number();
  generation_->change_handler = nullptr;
  generation_->rule = nullptr;
}

void LogTransfer::create_record(const std::string& name) {
  claim_record(create_log_record(context_.instances, name, get_record_path()));
}

std::string LogTransfer::get_record_path() const {
  const CaptureHeader& header = generation_->get_header();
  return generation_->state.capture || !generation_->reader ? make_capture_path(header.id)
                                                            : header.path;
}

void LogTransfer::inspect_file() {
  const Generation& generation = *generation_;
  const GenerationState& state = generation.state;
  Inspection inspection{.version = {generation.published_header.value_or(state.header).stat},
                        .is_closed = state.is_closed || (!state.source && !generation.is_opening),
                        .is_stable = generation.is_finished()};
  if (state.is_in_spool && (state.source || generation.is_opening))
    inspection.path = state.header.path;
  file_.is_original = true;
  if (!generation.reader && generation.parent == nullptr) return discard_file();
  if (generation.is_opening && state.error) {
    // The observation of its new path may be on its way.
    const bool is_missing = state.error->cause == ErrorCause::kNotFound;
    if (is_missing && context_.now - start_time_ < kDefaultSettleTime) return;
    if (is_missing) observer_.request_scan();
    file_.failure_count = generation.failure_count;
    return end_generation(is_missing
                              ? TransferOutcome{}
                              : TransferOutcome{FileState::kFailed, report_failure(*state.error)});
  }
  if (!std::exchange(has_reported_error_, state.error.has_value()) && state.error) {
    spdlog::error("cannot capture {:?}: {}", state.header.name, state.error->message);
    observer_.record_error(*state.error);
  }
  if (generation.pending_poll_count > 0) return;
  // A replaced byte ends the upload id, and only the change time shows that to a later run.
  if (get_record().relies_on_capture &&
      get_record().stat.change_time_ns != state.header.stat.change_time_ns)
    restart_version();
  monitor_.set_inspection(generation.file, std::move(inspection));
  complete_inspection(generation.read_time, {});
}

bool LogTransfer::admit_file() {
  const Generation& generation = *generation_;
  const CaptureHeader& header = generation.get_header();
  context_.instances.set_path(get_record().number, get_record_path());
  update_rule();
  if (generation.parent != nullptr) set_requested(generation.parent->is_requested);
  if (!generation.published_header) return false;
  const CaptureHeader& published = *generation.published_header;
  if (!start_size_ && !generation.state.is_behind) start_size_ = header.stat.size;
  // Its gap record says all that is known of it.
  if (is_finished() && header.has_ended && header.stat.size == 0 &&
      header.gap_cause != GapCause::kNone) {
    forget_file();
    return false;
  }
  const std::uint64_t hashed_size = get_record().hashed_state.value_or(Sha256State{}).byte_count;
  const bool lacks_hashed_bytes =
      published.stat.size < hashed_size && !generation.is_finished() &&
      (published.stat != header.stat || generation.state.is_behind || !generation.state.source);
  const bool is_readable =
      generation.state.source || !generation.reader || published.stat.size == header.captured_size;
  // An empty log shows no truncation, so its first bytes may belong to a later generation.
  if (header.is_updated || published.is_updated || lacks_hashed_bytes || !is_readable ||
      published.stat.change_time_ns != header.stat.change_time_ns ||
      (published.stat.size == 0 && !is_finished()))
    return false;
  const FileRecord& record = get_record();
  if (!has_source() && record.seal &&
      (record.stat.size != published.stat.size ||
       record.stat.modification_time_ns != published.stat.modification_time_ns))
    restart_version();
  if (is_backing_off()) schedule_inspection(retry_time_);
  return !is_backing_off();
}

FileCondition LogTransfer::make_condition() const {
  FileCondition condition = Transfer::make_condition();
  // The Seal needs a second pass, since the stat of a generation lags behind its source.
  condition.has_unknown_writers = true;
  condition.is_stable = condition.is_finished;
  condition.durable_size = generation_->durable_size;
  if (get_record().name == generation_->get_header().name)
    condition.prepare_seal = [this] { return captures_.supersede_predecessors(*generation_); };
  return condition;
}

// A reader of the complete version then finds its gap record.
TimePoint LogTransfer::get_finish_time() const {
  if (generation_ == nullptr || !generation_->is_finished()) return kNever;
  const CaptureHeader& header = *generation_->published_header;
  return header.gap_cause == GapCause::kNone || header.is_gap_saved ? TimePoint{} : kNever;
}

void LogTransfer::update_rule() {
  const CaptureHeader& header =
      (generation_->parent != nullptr ? generation_->parent : generation_)->get_header();
  const Rule& rule = find_log_rule(context_.config.spool.rules, header.get_log_name(), header.path);
  generation_->rule = &rule;
  // An empty log has no deadline yet.
  const std::int64_t time_ns = header.stat.size > 0 ? header.first_modification_time_ns : 0;
  if (std::exchange(dated_time_ns_, time_ns) == time_ns && file_.rule == &rule) return;
  file_.rule = &rule;
  file_.deadline = kNever;
  // It counts from the start of the log, so that a log which keeps growing reaches it.
  QueuedFile first_file = file_;
  first_file.stat.modification_time_ns = time_ns;
  if (time_ns != 0) observer_.apply_age(make_capture_path(header.id), first_file);
  file_.deadline = first_file.deadline;
  file_.discovery_time_ns = first_file.discovery_time_ns;
}

bool LogTransfer::is_held() const {
  return Transfer::is_held() ||
         (generation_ != nullptr && !is_saved() &&
          is_excluded(context_.config.spool.ignore_list,
                      (generation_->parent != nullptr ? generation_->parent : generation_)
                          ->get_header()
                          .get_log_name(),
                      false));
}

void LogTransfer::set_requested(bool is_requested) {
  if (generation_ == nullptr || file_.is_requested == is_requested) return;
  file_.is_requested = generation_->is_requested = is_requested;
  if (generation_->gap_record != nullptr) generation_->gap_record->notify_transfer();
  // It shows what the log had at the request, which a truncation may soon replace.
  if (is_requested) captures_.request_poll(*generation_);
  stop_upload();
  request_update();
}

bool LogTransfer::is_idle() const {
  if (generation_ == nullptr) return false;
  const Generation& generation = *generation_;
  const bool finishes_soon = !is_finished() && is_closed() && generation.is_rotated();
  const bool has_new_bytes =
      generation.state.is_behind || file_.stat.size != generation.get_header().stat.size;
  return Transfer::is_idle() && generation.published_header && !finishes_soon &&
         (!has_new_bytes || generation.get_header().is_updated);
}

// A growing log may never be idle, and one that is reopened for each line may never finish.
bool LogTransfer::is_drained() const {
  if (generation_ == nullptr) return false;
  const Generation& generation = *generation_;
  const bool is_growing =
      generation.modification_time > generation.path_time + kDefaultSettleTime &&
      context_.now < generation.modification_time + kDefaultSettleTime;
  return is_idle() || is_held() ||
         (is_growing && generation.state.source && !generation.state.is_deleted &&
          (generation.get_header().is_updated || get_committed_bytes() >= start_size_.value_or(1)));
}

void LogTransfer::fail(const Error& error) {
  if (generation_ == nullptr) return;
  if (!is_backing_off()) retry_time_ = report_failure(error);
  drop_source();
  request_update();
}

// The log has lost bytes that were not captured. A copy may still have them.
void LogTransfer::handle_read_error(const Error& error) {
  if (error.cause != ErrorCause::kCancelled) return fail(error);
  drop_source();
  captures_.request_poll(*generation_);
}

void LogTransfer::start_removal() {
  const GenerationState& state = generation_->state;
  if (!generation_->is_finished() || !is_proven(state.header.stat)) return;
  state.source&& state.is_in_spool ? remove_file({state.header.path, state.version, state.source})
                                   : forget_file();
}

void LogTransfer::handle_removal(const Expected<bool>& result) {
  captures_.request_poll(*generation_);
  Transfer::handle_removal(result);
}

// No observation leads to a log outside the spool, so it takes another name.
void LogTransfer::replace_superseded_record() {
  if ((generation_->awaits_source() && !captures_.awaits_volume(*generation_)) ||
      generation_->is_opening)
    return;
  const CaptureHeader& header = generation_->get_header();
  const std::uint64_t number = get_record().number;
  std::string name = header.name;
  if (generation_->reader && generation_->is_rotated()) {
    // Under a common name, they would have no order.
    const std::string suffix = fmt::format(".{:016x}{}", header.id, kDeletedLogSuffix);
    name = generation_->state.source && header.path != header.name && header.path != get_name()
               ? header.path
               : get_directory(name) + add_suffix(get_base_name(name), suffix);
  }
  release_record();
  context_.instances.erase_record(number);
  create_record(name);
  context_.requests.replace_log_number(number, get_record().number);
}

// The saved log then waits for its removal as any other file, and needs no capture.
void LogTransfer::retain_file(const Error& error) {
  const GenerationState& state = generation_->state;
  if (!state.source) return end_generation({});
  const TimePoint time = report_retention(error);
  context_.instances.set_path(get_record().number, state.header.path);
  FileRecord& record = context_.store.edit_record(get_record().number);
  record.stat = make_persistent_stat(state.version.stat, state.source->get_traits());
  record.relies_on_capture = false;
  record.capture_id = state.header.id;
  end_generation({FileState::kRetained, time}, /*keeps_record=*/true);
}

void LogTransfer::forget_file() {
  // A writer may have opened the log just before its removal.
  const CaptureHeader& header = generation_->get_header();
  if (!header.is_complete || header.stat != file_.stat) return;
  if (generation_->parent != nullptr) observer_.handle_gap(generation_->parent->get_header().name);
  end_generation({});
}

void LogTransfer::discard_file() { end_generation({}); }

void LogTransfer::end_generation(TransferOutcome outcome, bool keeps_record) {
  const std::uint64_t number = get_record().number;
  Generation& generation = *std::exchange(generation_, nullptr);
  file_.stat = generation.state.version.stat;
  const bool was_saved = generation.is_saved = is_saved();
  const bool is_unused = generation.is_opening && !get_record().upload_id;
  const bool has_capture = generation.state.capture != nullptr;
  finish(outcome);
  if (keeps_record || (generation.is_opening && !is_unused)) {
    return captures_.remove_generation(
        generation, [&instances = context_.instances, has_capture,
                     header = generation.get_header()](bool is_removed) {
          // The next start finds the capture again, also after the end of the log's own record.
          if (has_capture && !is_removed)
            instances.mark_superseded(
                create_log_record(instances, header.name, make_capture_path(header.id)));
        });
  }
  context_.instances.claim_record(number, [] {});
  captures_.remove_generation(generation, [&context = context_, number, was_saved, is_unused,
                                           has_capture](bool is_removed) {
    context.instances.release_record(number);
    if (is_unused || (is_removed && was_saved)) return context.instances.erase_record(number);
    // The next start finds the capture again.
    has_capture && !is_removed ? context.instances.mark_superseded(number)
                               : context.remover.retire_record(number, was_saved);
  });
}

}  // namespace haul::agent
