// One generation of a followed log, as the agent's own thread sees it.
#pragma once

#include <functional>
#include <set>

#include "truck/agent/capture/log_reader.h"
#include "truck/agent/capture/scan_budget.h"
#include "truck/agent/spool/backlog.h"

namespace haul::agent {

// CaptureTable maintains it, and its LogTransfer writes the last group of fields.
struct Generation {
  // Null for the gap record of `parent`, which has no capture and no source.
  std::shared_ptr<LogReader> reader;
  std::shared_ptr<GenerationFile> file;
  GenerationState state;  // After the last job.
  // What may be uploaded: the header as of the last sync. Empty until the first one.
  std::optional<CaptureHeader> published_header;
  std::uint64_t durable_size = 0;  // Of the capture.
  bool is_durable = false;         // The last sync has succeeded.
  bool is_opening = false;         // Its source has never been open.
  bool is_busy = false;            // A job uses `reader`.
  bool is_removed = false;
  bool is_superseded = false;     // CaptureFile::mark_superseded() has returned.
  bool is_superseding = false;    // A job calls it for earlier generations.
  std::function<void()> removal;  // Starts the job that removes the capture.
  bool was_written = false;
  // Positive from a request for a poll until the end of a poll that started after it.
  unsigned pending_poll_count = 0;
  std::uint64_t requested_reread_count = 0;
  std::uint64_t started_reread_count = 0;  // As of the start of the last job that has ended.
  std::string other_path;
  std::set<std::string> link_paths;  // Hard links to the source, which are files of their own.
  std::uint8_t failure_count = 0;    // Of earlier attempts to open the source.
  // Of the files at its name, itself included, until a later generation has opened its source.
  std::uint64_t rename_count = 0;
  bool counts_renames = true;
  std::optional<bool> has_bytes_at_name;  // Its source is the log, is not empty, and is not
                                          // finished. Set by each read.
  Generation* parent = nullptr;
  Generation* gap_record = nullptr;

  TimePoint read_time;  // The start of the last job that has ended.
  TimePoint poll_time;  // The start of the last poll.
  TimePoint next_poll_time;
  Duration intact_system_time{};  // The source had its bytes until then, or later.
  // When the table learned of the last change of the source's version, content and path.
  TimePoint version_time;
  TimePoint modification_time;
  TimePoint path_time;
  TimePoint link_time = kNever;   // Since when two paths lead to the source.
  TimePoint error_time = kNever;  // Since when its reads fail.
  // Its size at `sample_time`, and at the sample before.
  TimePoint sample_time;
  std::uint64_t sampled_size = 0;
  std::uint64_t written_back_size = 0;
  ScanBudget growing_log_budget{4 * kMebibyte, /*time_divisor=*/50};
  ScanBudget updated_log_budget{128 * kMebibyte, /*time_divisor=*/10};

  const Rule* rule = nullptr;                  // Null without a LogTransfer.
  std::optional<std::uint64_t> record_number;  // For the transfer after a reload.
  bool is_requested = false;
  bool is_saved = false;  // Set just before its removal.
  bool is_gap_saved = false;
  std::function<void()> change_handler;

  void notify_transfer() const {
    if (change_handler) change_handler();
  }
  [[nodiscard]] const CaptureHeader& get_header() const { return state.header; }
  ScanBudget& get_scan_budget() {
    return state.suspects_update ? updated_log_budget : growing_log_budget;
  }
  [[nodiscard]] bool is_rotated() const {
    return (!state.source && !is_opening) || !state.is_in_spool ||
           state.header.path != state.header.name;
  }
  // It has every byte that its source had at the last CaptureTable::request_reread().
  [[nodiscard]] bool is_reread() const {
    return !is_opening && !state.is_behind &&
           (!state.source ||
            (started_reread_count == requested_reread_count && !state.is_rereading));
  }
  // A file that has not been seen yet may still continue it.
  [[nodiscard]] bool awaits_source() const {
    return !state.source && !is_opening && !state.header.has_ended && !is_removed;
  }
  // Its bytes are final, unless a writer opens the source again.
  [[nodiscard]] bool is_finished() const {
    return published_header && published_header->is_complete && state.header.is_complete &&
           published_header->stat == state.header.stat &&
           (state.header.has_ended || state.is_verified);
  }
};

}  // namespace haul::agent
