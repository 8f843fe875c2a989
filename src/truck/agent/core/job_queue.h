// Orders the blocking jobs of the spool, and limits them per device.
#pragma once

#include <map>
#include <vector>

#include "base/disk.h"
#include "base/task.h"
#include "truck/source/job_scope.h"

namespace haul::agent {

// A file system that has not answered for this long counts as unresponsive.
inline constexpr Duration kStallTimeout = 10s;

// Each purpose has its own limit, so that slow directory syncs delay no read.
enum class JobPurpose : std::uint8_t { kRead, kRemove, kPrune, kCompare };

// An unresponsive device blocks a bounded number of threads and no job of another device.
// Completions run inside process().
class JobQueue final : public Task {
 public:
  // `executor` must outlive the queue, and the queue the executors that it makes.
  // With `defers_jobs`, only the first job of an idle group starts at once. The owner then calls
  // start_waiting_jobs() at the end of each turn, so that the jobs of that turn form batches.
  explicit JobQueue(Executor& executor, bool defers_jobs = false)
      : defers_jobs_(defers_jobs), jobs_(std::bind_front(&Executor::submit, &executor)) {}

  // Jobs of a higher `priority` start first.
  upload::BlockingExecutor make_executor(JobPurpose purpose, std::uint64_t device, int priority);
  // For a caller that limits its own jobs.
  upload::BlockingExecutor make_unlimited_executor();
  [[nodiscard]] bool is_stalled(std::uint64_t device) const;

  void process(TimePoint now) override;
  void start_waiting_jobs();
  [[nodiscard]] TimePoint get_next_deadline() const override {
    return completions_.empty() && !may_start_jobs_ ? kNever : TimePoint{};
  }

 private:
  using Callback = std::function<void()>;

  struct Group {
    std::multimap<int, std::pair<Callback, Callback>, std::greater<>> waiting_jobs;
    std::size_t running_count = 0;
    TimePoint last_start_time;
  };

  void run_job(Callback work, Callback completion);
  void start_jobs(Group& group);

  std::map<std::pair<JobPurpose, std::uint64_t>, Group> groups_;
  std::vector<Callback> completions_;
  bool defers_jobs_;
  bool may_start_jobs_ = false;
  TimePoint now_;
  upload::JobScope jobs_;
};

}  // namespace haul::agent
