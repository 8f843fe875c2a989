#include "server/exporter/target_monitor.h"

#include <spdlog/spdlog.h>

namespace haul::exporter {
namespace {

constexpr Duration kCheckInterval = 2s;
constexpr const char* kProbeKey = ".haul/probe";  // Never written.
// In the store's metadata from when the target is found not to be external until the requeueing.
constexpr const char* kRequeueKey = "export_requeue";

}  // namespace

TargetMonitor::TargetMonitor(Context& context) : context_(context) {
  if (!context.destinations.target) return;
  probe_time_ = TimePoint{};
  if (context.config.evict) check_time_ = TimePoint{};
}

void TargetMonitor::process(TimePoint now) {
  if (now >= probe_time_) probe_target();
  if (now >= check_time_) check_target();
}

void TargetMonitor::probe_target() {
  probe_time_ = kNever;
  context_.jobs.submit(
      [target = context_.destinations.target] { return target->read_range(kProbeKey, 0, 1); },
      [this](const Expected<Buffer>& result) {
        if (!result && result.error().cause != ErrorCause::kNotFound) {
          probe_failure_ = result.error().message;
          context_.count_export_failure(result.error());
          spdlog::warn("the export target fails: {}", probe_failure_);
          probe_backoff_.record_failure(context_.jobs.get_time());
          probe_time_ = probe_backoff_.get_retry_time();
          return;
        }
        std::string& failure = context_.statistics.export_failure;
        if (failure == probe_failure_) failure.clear();
        spdlog::info("the export target answers");
      });
}

void TargetMonitor::check_target() {
  check_time_ = kNever;
  context_.jobs.submit([target = context_.destinations.target] { return target->check_external(); },
                       [this](const Expected<>& result) { handle_check(result); });
}

void TargetMonitor::schedule_check() { check_time_ = context_.jobs.get_time() + kCheckInterval; }

// A target that has been external refuses requests while it is not, so the checks end there.
void TargetMonitor::handle_check(const Expected<>& result) {
  std::string& warning = context_.statistics.eviction_warning;
  const bool needs_requeue = !context_.store.get_metadata(kRequeueKey).empty();
  if (result) {
    warning.clear();
    if (needs_requeue) requeue_records(std::nullopt);
    return;
  }
  const std::string message = "local copies are not evicted: " + result.error().message;
  if (std::exchange(warning, message) != message) spdlog::warn("{}", message);
  if (needs_requeue) return schedule_check();
  context_.store.put_metadata(kRequeueKey, {1}, [this](const Expected<>&) { schedule_check(); });
}

void TargetMonitor::requeue_records(std::optional<storage::UploadIdentity> after) {
  context_.store.scan_records(
      {.after = std::move(after)}, [this](const Expected<storage::ScanPage>& page) {
        if (!page) return schedule_check();
        struct Progress {
          std::size_t pending_count = 0;
          bool has_failed = false;
        };
        const auto progress = std::make_shared<Progress>(Progress{page->records.size() + 1});
        const auto finish_record = [this, progress, next = page->next](const Expected<>& result) {
          progress->has_failed |= !result;
          if (--progress->pending_count > 0) return;
          if (progress->has_failed) return schedule_check();
          if (next) return requeue_records(next);
          context_.store.put_metadata(kRequeueKey, {}, [](const Expected<>&) {});
        };
        for (const storage::UploadRecord& record : page->records) {
          if (record.state.is_live() && record.is_evicted()) {
            finish_record({});
          } else {
            context_.store.mark_unprocessed(record.identity, finish_record);
          }
        }
        finish_record({});
      });
}

}  // namespace haul::exporter
