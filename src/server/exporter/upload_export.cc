#include "server/exporter/upload_export.h"

#include <spdlog/spdlog.h>

#include "server/exporter/keys.h"
#include "server/exporter/object_copy.h"
#include "server/exporter/prefix_checksums.h"

namespace haul::exporter {
namespace {

constexpr Duration kRetryInterval = 5s;

enum class ObjectState : std::uint8_t { kExternal, kMissing, kTargetNotExternal };

// Blocking. Reads the last byte, and for a prefix also its checksum list.
Expected<bool> has_object(Target& target, const storage::ExportRecord& object) {
  const Expected<std::size_t> tail_size =
      object.size > 0
          ? read_exported_range(target, object, object.size - 1, 1).map(&SharedBytes::size)
          : target.read_range(object.key, 0, kWholeObject).map(&Buffer::size);
  if (tail_size) return *tail_size == std::min<std::uint64_t>(object.size, 1);
  if (tail_size.error().is_temporary()) return make_unexpected(tail_size.error());
  return false;
}

// True for a prefix that release 0.1.0 exported, while this disk can still supply its checksums.
bool can_add_checksums(const storage::UploadRecord& record) {
  const std::optional<storage::ExportRecord>& object = record.state.export_record;
  return object && !find_checksum_list_key(object->key) && !record.is_fully_exported() &&
         object->size == record.stored_size && !record.is_damaged;
}

// Blocking. `is_verified` means that this server has just read the object back.
Expected<ObjectState> find_object_state(Target& target, const storage::ExportRecord& object,
                                        bool is_verified) {
  const bool is_external = target.check_external().has_value();
  if (is_external && is_verified && target.is_durable_when_visible()) return ObjectState::kExternal;
  const Expected<bool> is_present = has_object(target, object);
  HAUL_TRY(is_present);
  if (!is_external) return ObjectState::kTargetNotExternal;
  return *is_present ? ObjectState::kExternal : ObjectState::kMissing;
}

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
        (is_partial || record_.is_fully_exported()) && !can_add_checksums(record_)) {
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
      delay_all_uploads(result.error());
    };
  }

  void delay_all_uploads(const Error& cause) {
    context_.record_export_failure(describe_failure(cause));
    callback_(context_.export_backoff.get_retry_time());
  }

  // For a cause that other uploads need not share, such as a bad sector or one truck's quorum.
  void delay_this_upload(const Error& cause) {
    context_.count_export_failure(describe_failure(cause));
    callback_(get_time() + kRetryInterval);
  }

  void commit_state(Step step) {
    context_.commit_state(record_.identity, record_.state,
                          [this, self = shared_from_this(), step](const Expected<>& result) {
                            if (result) return (this->*step)();
                            delay_this_upload(result.error());
                          });
  }

  [[nodiscard]] Error describe_failure(const Error& cause) const {
    return {cause.cause,
            fmt::format("{}: {}", storage::describe_upload(record_.identity), cause.message)};
  }

  void copy_object(bool is_partial) {
    if (!is_partial)
      return write_object(make_object_key(record_.identity), record_.identity.sha256);
    compute_prefix_checksums(
        context_, record_,
        [this, self = shared_from_this()](const Expected<PrefixChecksums>& checksums) {
          if (!checksums) return delay_this_upload(checksums.error());
          write_prefix(*checksums);
        });
  }

  void write_prefix(const PrefixChecksums& checksums) {
    context_.jobs.submit(
        [target = target_, checksums] {
          return write_checksum_list(*target, checksums.checksum_list);
        },
        [this, self = shared_from_this(), checksums](const Expected<>& result) {
          if (!result) return delay_all_uploads(result.error());
          write_object(make_partial_key(record_.identity, record_.state.generation,
                                        record_.stored_size, checksums.checksum_list),
                       checksums.sha256);
        });
  }

  void write_object(std::string key, const Sha256Digest& sha256) {
    const storage::ExportRecord destination{record_.stored_size, std::move(key)};
    record_.state.export_record = destination;
    copy_to_target(context_, record_, destination, sha256,
                   [this, self = shared_from_this()](const Expected<void, CopyFailure>& result) {
                     if (result) return handle_object_verified();
                     if (result.error().is_local) return delay_this_upload(result.error().error);
                     delay_all_uploads(result.error().error);
                   });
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

  // The record may come from another replica or an earlier configuration, and a directory may have
  // been mounted since the object was written, so this server checks that its target has it.
  void check_eviction() {
    if (!context_.config.evict || record_.is_evicted()) return finish_export_steps();
    context_.jobs.submit(
        [target = target_, is_verified = is_object_verified_,
         object = record_.state.export_record.value_or(storage::ExportRecord())] {
          return find_object_state(*target, object, is_verified);
        },
        [this, self = shared_from_this()](const Expected<ObjectState>& state) {
          if (!state) return delay_all_uploads(state.error());
          if (*state == ObjectState::kMissing) return handle_missing_object();
          if (*state == ObjectState::kExternal && record_.stored_size > 0) return evict_copy();
          finish_export_steps();
        });
  }

  void handle_missing_object() {
    if (is_object_verified_) {
      return delay_all_uploads({ErrorCause::kUnavailable, "its object is gone after verification"});
    }
    const std::uint64_t exported_size = record_.get_committed_offset();
    if (record_.is_damaged || record_.stored_size < exported_size) return finish_export_steps();
    copy_object(!record_.state.is_complete());
  }

  void finish_export_steps() {
    context_.export_backoff.record_success();
    context_.statistics.export_failure.clear();
    send_event();
  }

  void evict_copy() {
    context_.store.drop_data(
        record_.identity, record_.state.generation, true,
        [this, self = shared_from_this()](const Expected<storage::UploadRecord>& record) {
          if (record && record->stored_size > 0) return callback_(get_time() + kRetryInterval);
          context_.statistics.evicted_upload_count += record ? 1 : 0;
          std::invoke(continue_with(&UploadExport::finish_export_steps), record);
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
