#include "truck/agent/job_queue.h"

#include <utility>

namespace haul::agent {
namespace {

constexpr std::size_t kMaxRunningJobCount = 4;

}  // namespace

upload::BlockingExecutor JobQueue::make_executor(JobPurpose purpose, std::uint64_t device,
                                                 int priority) {
  return [this, &group = groups_[{purpose, device}], priority](Callback work, Callback completion) {
    group.waiting_jobs.emplace(priority, std::pair(std::move(work), std::move(completion)));
    start_jobs(group);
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
  while (group.running_count < kMaxRunningJobCount && !group.waiting_jobs.empty()) {
    auto job = group.waiting_jobs.extract(group.waiting_jobs.begin());
    ++group.running_count;
    group.last_start_time = now_;
    run_job(std::move(job.mapped().first),
            [this, &group, completion = std::move(job.mapped().second)] {
              --group.running_count;
              completion();
              start_jobs(group);
            });
  }
}

}  // namespace haul::agent
