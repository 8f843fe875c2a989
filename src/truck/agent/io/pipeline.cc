#include "truck/agent/io/pipeline.h"

#include <spdlog/spdlog.h>

namespace haul::agent {
namespace {

// Beyond the settle time: how long --once waits for files that are still being written.
constexpr Duration kWriterWaitTime = 2s;
constexpr Duration kRefillInterval = 1s;

Duration find_longest_settle_time(const RuleSet& rules) {
  Duration longest = rules.default_rule.settle_time;
  for (const Rule& rule : rules.rules) longest = std::max(longest, rule.settle_time);
  return longest;
}

}  // namespace

Pipeline::Pipeline(runtime::EventLoop& loop, runtime::WorkerPool& readers,
                   upload::ClientDriver& driver, const LinkBudget& budget, const Settings& settings,
                   const upload::ClientConfig& config)
    : backlog_(settings.rules, driver.get_random(), settings.spool.max_file_count),
      spool_(loop, readers, settings.spool,
             [this, &loop](const ScanReport& report) { handle_report(loop.get_time(), report); }),
      dispatcher_(driver, config, backlog_, spool_, budget),
      max_file_count_(settings.spool.max_file_count),
      writer_timeout_(find_longest_settle_time(settings.rules) + kWriterWaitTime),
      registration_(loop.add_task(dispatcher_)),
      loop_(loop) {}

void Pipeline::handle_report(TimePoint now, const ScanReport& report) {
  for (const Observation& observation : report.observations)
    backlog_.observe_file(now, observation);
  dispatcher_.request_update();
  if (!report.finishes_scan) return;
  const bool was_full = std::exchange(is_full_, backlog_.finish_scan());
  if (is_full_ && !was_full) {
    spdlog::warn("the spool has more than max_files={} files; the others wait for a later scan",
                 max_file_count_);
    refill_timer_ = loop_.add_timer(kRefillInterval, [this](TimePoint) { refill_backlog(); });
  }
  if (!is_full_) refill_timer_.reset();
  if (report.error && (!scan_error_ || scan_error_->message != report.error->message)) {
    spdlog::error("{}", report.error->message);
  }
  if (!finished_scan_number_) {
    const BacklogTotals totals = backlog_.get_totals();
    spdlog::info("scanned the spool: file_count={} byte_count={}", totals.file_count,
                 totals.byte_count);
  }
  scan_error_ = report.error;
  finished_scan_number_ = report.request_number;
}

// The periodic scan alone would save at most `max_file_count_` of the skipped files per interval.
void Pipeline::refill_backlog() {
  if (finished_scan_number_ == scan_number_ && backlog_.is_half_empty()) request_scan();
}

AgentStatus Pipeline::get_status() const {
  AgentStatus status = dispatcher_.get_status();
  if (scan_error_) {
    status.last_error = scan_error_->message;
    status.last_error_age_seconds = 0;
  }
  return status;
}

bool Pipeline::poll_drained(TimePoint now) {
  if (finished_scan_number_ != scan_number_ || !dispatcher_.is_drained()) return false;
  if (is_full_ && backlog_.has_room()) {
    request_scan();
    return false;
  }
  if (backlog_.get_totals().settling_count == 0) return true;
  // Each saved file restarts the wait.
  const std::uint64_t count = dispatcher_.get_status().saved_file_count;
  if (std::exchange(saved_file_count_, count) != count || writer_deadline_ == kNever) {
    writer_deadline_ = now + writer_timeout_;
  }
  return now >= writer_deadline_;
}

Expected<> Pipeline::report_outcome() const {
  if (const std::uint64_t count = backlog_.get_totals().settling_count; count > 0) {
    spdlog::warn("skipped {} files that are still being written", count);
  }
  if (const std::optional<Error> failure = dispatcher_.find_failure()) {
    return make_unexpected(*failure);
  }
  if (scan_error_) return make_unexpected(*scan_error_);
  if (is_full_) {
    return make_error(ErrorCause::kUnavailable, "files beyond max_files={} are left in the spool",
                      max_file_count_);
  }
  return {};
}

}  // namespace haul::agent
