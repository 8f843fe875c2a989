#include "tools/simulation/progress_monitor.h"

#include <fmt/core.h>

#include <algorithm>

namespace haul::simulation {
namespace {

constexpr Duration kMinFailureTime = 60s;
// The deadline of 61 s, its one extension of 5 s, and 1 s of tolerance.
constexpr Duration kMaxFailureTime = 67s;
// An upload must not fail if everything that it needs has worked for this long.
constexpr Duration kRecoveryTime = 10s;
// A tenth of the slowest fast path.
constexpr double kMinBytesPerSecond = 12'500;

}  // namespace

ProgressMonitor::ProgressMonitor(World& world, const Scenario& scenario)
    : world_(world),
      sufficient_time_(kMaxFailureTime +
                       from_seconds(scenario.workload.upload_bytes / kMinBytesPerSecond)),
      gap_checker_(world, scenario),
      upload_bytes_(scenario.workload.upload_bytes) {}

void ProgressMonitor::handle_start() {
  is_active_ = true;
  last_commit_time_ = world_.get_time();
  gap_checker_.handle_start();
  last_delivery_time_.reset();
  known_offsets_.clear();
}

void ProgressMonitor::handle_delivery(const SeededFile& file, std::uint64_t end_offset) {
  // The Open of an empty file is its delivery.
  const bool is_first = !delivered_offsets_.contains(&file);
  std::uint64_t& delivered_offset = delivered_offsets_[&file];
  if (end_offset <= delivered_offset && !is_first) return;
  check_deadlines();
  delivered_offset = end_offset;
  const TimePoint now = world_.get_time();
  longest_gap_ = std::max(longest_gap_, now - last_delivery_time_.value_or(now));
  last_delivery_time_ = now;
  gap_checker_.handle_progress();
}

void ProgressMonitor::handle_event(const SeededFile& file, const upload::UploadEvent& event) {
  check_deadlines();
  if (event.kind == upload::EventKind::kFailed) return check_failure(file, event);
  std::uint64_t& known_offset = known_offsets_[&file];
  if (event.kind == upload::EventKind::kCompleted || event.committed_offset > known_offset) {
    last_commit_time_ = world_.get_time();
    // After a file's last byte, what remains of its upload is the commit.
    if (event.kind == upload::EventKind::kCompleted || get_delivered_bytes() == upload_bytes_) {
      gap_checker_.handle_progress();
    }
  }
  known_offset = std::max(known_offset, event.committed_offset);
  committed_offsets_[&file] = std::max(committed_offsets_[&file], event.committed_offset);
}

void ProgressMonitor::check_failure(const SeededFile& file, const upload::UploadEvent& event) {
  const TimePoint now = world_.get_time();
  std::string cause;
  if (!event.error.is_temporary()) {
    cause = "with an error that is not temporary";
  } else if (now - last_commit_time_ < kMinFailureTime) {
    cause = fmt::format("only {:.3f} s after a commit", to_seconds(now - last_commit_time_));
  } else if (gap_checker_.has_worked_since(now - kRecoveryTime)) {
    cause = "although a path and the server work";
  } else if (event.committed_offset > committed_offsets_[&file]) {
    cause =
        fmt::format("with committed_offset={}, which was never reported", event.committed_offset);
  } else {
    return;
  }
  world_.report_violation(fmt::format("P5: the upload failed {}: {}", cause, event.error.message));
}

void ProgressMonitor::handle_timeout() {
  if (!gap_checker_.has_been_fast_since(world_.get_time() - sufficient_time_)) return;
  world_.report_violation(
      fmt::format("P2: the upload is unfinished although a path worked for {:.0f} s",
                  to_seconds(sufficient_time_)));
}

void ProgressMonitor::check_deadlines() {
  if (!is_active_) return;
  const TimePoint now = world_.get_time();
  if (now - last_commit_time_ > kMaxFailureTime) {
    world_.report_violation(fmt::format("P5: no commit and no failure for {:.3f} s",
                                        to_seconds(now - last_commit_time_)));
  }
  gap_checker_.check_gap();
}

std::uint64_t ProgressMonitor::get_delivered_bytes() const {
  std::uint64_t sum = get_committed_bytes();
  for (const auto& [file, offset] : delivered_offsets_) {
    const auto committed = committed_offsets_.find(file);
    sum +=
        offset - (committed == committed_offsets_.end() ? 0 : std::min(offset, committed->second));
  }
  return sum;
}

std::uint64_t ProgressMonitor::get_committed_bytes() const {
  std::uint64_t sum = 0;
  for (const auto& [file, offset] : committed_offsets_) sum += offset;
  return sum;
}

}  // namespace haul::simulation
