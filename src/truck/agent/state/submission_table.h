// The files that other programs have submitted, until they are saved. See journal/submissions.md.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "truck/agent/state/state_store.h"

namespace haul::agent {

// Null unless the file at `path` with `stat` was submitted, and is unsaved.
const control::Submission* find_submission(const AgentState& state, const std::string& path,
                                           const FileStat& stat);

// Performs no I/O and reads no clock.
class SubmissionTable {
 public:
  // `store` must outlive the table.
  SubmissionTable(TimePoint now, StateStore& store);

  [[nodiscard]] bool has_other_submission(const std::string& path, std::uint64_t own_id) const {
    return arrival_times_.contains(path) && !has_submission(own_id, path);
  }
  // Another program is moving its file to `path`.
  [[nodiscard]] bool is_moving(TimePoint now, const std::string& path, std::uint64_t own_id) const;
  // Precondition: the spool has no file at its path.
  Expected<> add_submission(TimePoint now, const control::Submission& submission);
  Expected<> finish_move(TimePoint now, const control::MoveResult& result);
  void handle_saved_file(const std::string& path, const FileStat& stat);
  // `is_missing` tells whether a scan that started at `scan_start_time` has not found the file.
  void forget_missing_files(TimePoint scan_start_time,
                            const std::function<bool(const control::Submission&)>& is_missing);
  // False while the file waits.
  [[nodiscard]] Expected<bool> is_saved(const control::SubmissionQuery& query) const;

 private:
  [[nodiscard]] bool has_submission(std::uint64_t id, const std::string& path) const;
  void end_submission(std::string path, bool is_saved);

  StateStore& store_;
  // By path, for each submission: from when on the spool must have its file.
  std::map<std::string, TimePoint> arrival_times_;
  std::map<std::uint64_t, bool> outcomes_;  // By id: whether the file is saved.
  std::deque<std::uint64_t> outcome_ids_;   // The oldest first.
};

}  // namespace haul::agent
