#include "truck/agent/core/job_queue.h"

#include <utility>

namespace haul::agent {
namespace {

constexpr std::size_t kMaxRunningJobCount = 4;
// This many waiting jobs are those of small files, which cost less than waking a thread.
constexpr std::size_t kMinBatchedJobCount = 16;
constexpr std::size_t kMaxBatchSize = 32;

}  // namespace

upload::BlockingExecutor JobQueue::make_executor(JobPurpose purpose, std::uint64_t device,
                                                 int priority) {
  return [this, &group = groups_[{purpose, device}], priority](Callback work, Callback completion) {
    group.waiting_jobs.emplace(priority, std::pair(std::move(work), std::move(completion)));
    if (!defers_jobs_ || group.running_count == 0) start_jobs(group);
    may_start_jobs_ |= !group.waiting_jobs.empty() && group.running_count < kMaxRunningJobCount;
  };
}

upload::BlockingExecutor JobQueue::make_unlimited_executor() {
  return std::bind_front(&JobQueue::run_job, this);
}

bool JobQueue::is_stalled(std::uint64_t device) const {
  const auto group = groups_.find({JobPurpose::kRead, device});
  return group != groups_.end() && group->second.running_count == kMaxRunningJobCount &&
         now_ - group->second.last_start_time >= kStallTimeout;
}

void JobQueue::process(TimePoint now) {
  now_ = now;
  for (const Callback& completion : std::exchange(completions_, {})) completion();
}

void JobQueue::start_waiting_jobs() {
  if (!std::exchange(may_start_jobs_, false)) return;
  for (auto& [key, group] : groups_) start_jobs(group);
}

void JobQueue::run_job(Callback work, Callback completion) {
  jobs_.submit_job(
      [work = std::move(work)] {
        work();
        return true;
      },
      [this, completion = std::move(completion)](bool) mutable {
        completions_.push_back(std::move(completion));
      });
}

void JobQueue::start_jobs(Group& group) {
  const std::size_t job_count = group.waiting_jobs.size();
  const std::size_t batch_size =
      job_count < kMinBatchedJobCount
          ? 1
          : std::min((job_count + kMaxRunningJobCount - 1) / kMaxRunningJobCount, kMaxBatchSize);
  while (group.running_count < kMaxRunningJobCount && !group.waiting_jobs.empty()) {
    const auto [first, end] = group.waiting_jobs.equal_range(group.waiting_jobs.begin()->first);
    const auto batch = std::make_shared<std::vector<std::pair<Callback, Callback>>>();
    for (auto job = first; job != end && batch->size() < batch_size;) {
      batch->push_back(std::move(group.waiting_jobs.extract(job++).mapped()));
    }
    ++group.running_count;
    group.last_start_time = now_;
    run_job(
        [batch] {
          for (auto& [work, completion] : *batch) std::exchange(work, nullptr)();
        },
        [this, &group, batch] {
          for (const auto& [work, completion] : *batch) completion();
          --group.running_count;
          if (!defers_jobs_) return start_jobs(group);
          may_start_jobs_ |= !group.waiting_jobs.empty();
        });
  }
}

}  // namespace haul::agent
