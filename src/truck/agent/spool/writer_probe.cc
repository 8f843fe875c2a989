#include "truck/agent/spool/writer_probe.h"

#include <algorithm>
#include <utility>

#include "truck/agent/spool/file_monitor.h"

namespace haul::agent {
namespace {

// A file that has been unmodified for longer is no recording, even if it is open.
constexpr Duration kMaxWritePause = kLongSettleTime;
// Applies instead where writers cannot be detected.
constexpr Duration kAssumedWritePause = 1min;
constexpr Duration kRoundTimeout = 10s;

}  // namespace

void WriterProbe::add_file(const std::string& path, const QueuedFile& file) {
  if (!file.is_requested && file.modification_time < context_.now - kMaxWritePause) return;
  const auto result = results_.find(path);
  if (result != results_.end()) kept_results_.insert(*result);
  if (may_have_writer(path, file)) due_files_[path] = {file.stat, false, file.modification_time};
}

void WriterProbe::start_round(TimePoint scan_start_time) {
  results_ = std::exchange(kept_results_, {});
  Results files = std::exchange(due_files_, {});
  if (round_start_time_) return;
  if (files.empty()) {
    covered_scan_time_ = std::max(covered_scan_time_, scan_start_time);
    return;
  }
  round_start_time_ = context_.now;
  jobs_.submit_job(
      [file_system = context_.config.file_system, files = std::move(files), now = context_.now,
       detects_writers = context_.config.spool.detects_writers] {
        Results results = files;
        for (auto& [path, result] : results) {
          const auto file = file_system->open_file(path);
          result.has_writer =
              file && !probe_writers(**file, detects_writers)
                           .value_or(result.modification_time < now - kAssumedWritePause);
          // No notification reports the writes through another link.
          if (file) result.stat = (*file)->read_stat().value_or(result.stat);
        }
        return results;
      },
      [this, scan_start_time](const Results& results) {
        for (const auto& [path, result] : results) {
          const bool had_writer = has_writer(path, result.stat);
          results_[path] = result;
          has_new_writer_ |= !had_writer && has_writer(path, result.stat);
        }
        round_start_time_.reset();
        covered_scan_time_ = std::max(covered_scan_time_, scan_start_time);
      });
}

bool WriterProbe::has_writer(const std::string& path, const FileStat& stat) const {
  const auto result = results_.find(path);
  return result != results_.end() && result->second.has_writer &&
         result->second.stat.inode == stat.inode &&
         result->second.modification_time >= context_.now - kMaxWritePause;
}

bool WriterProbe::may_have_writer(const std::string& path, const QueuedFile& file) const {
  const auto result = results_.find(path);
  return result == results_.end() || result->second.has_writer || result->second.stat != file.stat;
}

bool WriterProbe::has_covered(TimePoint time) const {
  return covered_scan_time_ >= time ||
         (round_start_time_ && context_.now - *round_start_time_ >= kRoundTimeout);
}

}  // namespace haul::agent
