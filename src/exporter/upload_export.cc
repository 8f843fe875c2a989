#include "exporter/upload_export.h"

#include <spdlog/spdlog.h>

#include "exporter/keys.h"
#include "exporter/object_copy.h"

namespace haul::exporter {
namespace {

constexpr Duration kRetryInterval = 5s;

class UploadExport : public std::enable_shared_from_this<UploadExport> {
 public:
  UploadExport(Context& context, storage::UploadRecord record,
               std::function<void(TimePoint)> callback)
      : context_(context),
        target_(context.destinations.target),
        record_(std::move(record)),
        callback_(std::move(callback)) {}

  void start() {
    const storage::UploadState& state = record_.state;
    const Duration delay = context_.hooks.get_export_delay
                               ? context_.hooks.get_export_delay(record_.identity)
                               : Duration();
    const bool is_partial = state.is_live() && !state.is_complete();
    const Duration wait = delay + (is_partial ? context_.config.partial_idle_time : Duration());
    // A clock that was set back must not postpone the export of a complete upload.
    const std::int64_t age_seconds =
        context_.store.get_unix_seconds() - record_.update_unix_seconds;
    const bool is_due = age_seconds >= wait / 1s || (age_seconds < 0 && !is_partial);
    turn_time_ =
        get_time() + (is_due ? Duration() : wait - std::max<std::int64_t>(age_seconds, 0) * 1s);

    if (!target_) return send_event();
    if (!state.is_live()) return write_manifest();
    if (is_partial && !is_due) return callback_(turn_time_);
    if (state.export_record && state.export_record->size >= record_.stored_size &&
        (is_partial || record_.is_fully_exported())) {
      // A backlog that waits only for the webhook makes no requests to the target.
      const bool needs_eviction = context_.config.evict && record_.stored_size > 0;
      if (!needs_eviction && is_event_pending() && get_event_time() > get_time()) {
        return callback_(get_event_time());
      }
      // The replica that exported the upload has written its manifest.
      return delay > Duration() ? commit_export_record() : write_manifest();
    }
    if (!is_due || record_.is_damaged) return callback_(is_due ? get_time() + 1min : turn_time_);
    copy_object(is_partial);
  }

 private:
  using Step = void (UploadExport::*)();

  [[nodiscard]] TimePoint get_time() const { return context_.jobs.get_time(); }

  // A callback that continues with `step` after a success.
  auto continue_with(Step step) {
    return [this, self = shared_from_this(), step](const auto& result) {
      if (result) return (this->*step)();
      context_.record_export_failure(describe_failure(result.error()));
      callback_(context_.export_backoff.get_retry_time());
    };
  }

  // A quorum is missing only for some trucks, so a failure does not delay the other uploads.
  void commit_state(Step step) {
    context_.commit_state(record_.identity, record_.state,
                          [this, self = shared_from_this(), step](const Expected<>& result) {
                            if (result) return (this->*step)();
                            context_.count_export_failure(describe_failure(result.error()));
                            callback_(get_time() + kRetryInterval);
                          });
  }

  [[nodiscard]] Error describe_failure(const Error& cause) const {
    return {cause.kind,
            fmt::format("{}: {}", storage::describe_upload(record_.identity), cause.message)};
  }

  void copy_object(bool is_partial) {
    const storage::ExportRecord destination{
        record_.stored_size,
        is_partial
            ? make_partial_key(record_.identity, record_.state.generation, record_.stored_size)
            : make_object_key(record_.identity)};
    record_.state.export_record = destination;
    copy_to_target(context_, record_, destination,
                   continue_with(&UploadExport::handle_object_verified));
  }

  void handle_object_verified() {
    is_object_verified_ = true;
    write_manifest();
  }

  void write_manifest() {
    Manifest manifest{.identity = record_.identity, .state = record_.state};
    manifest.state.notified_sequence = 0;
    context_.jobs.submit(
        [target = target_, content = encode(manifest)] {
          return target->write_object(make_manifest_key(content), content);
        },
        continue_with(record_.state.is_live() ? &UploadExport::commit_export_record
                                              : &UploadExport::mark_processed));
  }

  void commit_export_record() {
    if (is_object_verified_) {
      ++context_.statistics.exported_object_count;
      context_.statistics.exported_byte_count += record_.stored_size;
    }
    commit_state(&UploadExport::check_eviction);
  }

  // The record may come from another replica or an earlier configuration, so this server checks
  // that its own target has the object.
  void check_eviction() {
    context_.export_backoff.record_success();
    context_.statistics.export_failure.clear();
    if (!context_.config.evict || record_.stored_size == 0) return send_event();
    context_.jobs.submit(
        [target = target_, is_verified = is_object_verified_,
         object =
             record_.state.export_record.value_or(storage::ExportRecord())]() -> Expected<bool> {
          if (!target->is_external()) return false;
          if (is_verified) return true;
          const Expected<Buffer> last_byte = target->read_range(object.key, object.size - 1, 1);
          if (!last_byte && last_byte.error().kind == ErrorKind::kNotFound) return false;
          return last_byte.map([](const Buffer& bytes) { return !bytes.empty(); });
        },
        [this, self = shared_from_this()](const Expected<bool>& can_evict) {
          const bool should_evict = can_evict.value_or(false);
          continue_with(should_evict ? &UploadExport::evict_copy
                                     : &UploadExport::send_event)(can_evict);
        });
  }

  void evict_copy() {
    context_.store.drop_data(
        record_.identity, record_.state.generation, true,
        [this, self = shared_from_this()](const Expected<storage::UploadRecord>& record) {
          if (record && record->stored_size > 0) return callback_(get_time() + kRetryInterval);
          context_.statistics.evicted_upload_count += record ? 1 : 0;
          std::invoke(continue_with(&UploadExport::send_event), record);
        });
  }

  [[nodiscard]] bool is_event_pending() const {
    return context_.destinations.send_event &&
           record_.state.notified_sequence < record_.state.completion_sequence;
  }

  // One event at a time probes a failing receiver, so one that hangs does not stop the export.
  [[nodiscard]] TimePoint get_event_time() const {
    const bool is_probing =
        !context_.statistics.webhook_failure.empty() && context_.running_event_count > 0;
    return std::max({turn_time_, context_.webhook_backoff.get_retry_time(),
                     is_probing ? get_time() + kRetryInterval : TimePoint{}});
  }

  void send_event() {
    if (!is_event_pending()) return mark_processed();
    if (get_event_time() > get_time()) return callback_(get_event_time());
    ++context_.running_event_count;
    context_.jobs.submit(
        [send = context_.destinations.send_event, event = make_completion_event(record_)] {
          return send(event);
        },
        [this, self = shared_from_this()](const Expected<>& result) { handle_event_sent(result); });
  }

  void handle_event_sent(const Expected<>& result) {
    --context_.running_event_count;
    if (!result) {
      ++context_.statistics.webhook_failure_count;
      context_.statistics.webhook_failure = result.error().message;
      if (context_.webhook_backoff.record_failure(get_time())) {
        spdlog::warn("{}; it will be retried", result.error().message);
      }
      return callback_(context_.webhook_backoff.get_retry_time());
    }
    ++context_.statistics.webhook_event_count;
    context_.statistics.webhook_failure.clear();
    context_.webhook_backoff.record_success();
    record_.state.notified_sequence = record_.state.completion_sequence;
    commit_state(&UploadExport::mark_processed);
  }

  // Without a target the upload stays in the queue, so one that is configured later receives it.
  void mark_processed() {
    if (!target_) return finish();
    context_.store.mark_processed(record_, continue_with(&UploadExport::finish));
  }

  void finish() { callback_(kNever); }

  Context& context_;
  std::shared_ptr<Target> target_;
  storage::UploadRecord record_;
  std::function<void(TimePoint)> callback_;
  bool is_object_verified_ = false;
  TimePoint turn_time_;  // Until then the upload is left to another replica, or to its truck.
};

}  // namespace

void export_upload(Context& context, storage::UploadRecord record,
                   std::function<void(TimePoint)> callback) {
  std::make_shared<UploadExport>(context, std::move(record), std::move(callback))->start();
}

}  // namespace haul::exporter
