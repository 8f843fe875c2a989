#include "truck/send/file_workers.h"

#include <future>

namespace haul::send {
namespace {

constexpr std::size_t kWorkerCount = 3;
constexpr Duration kJoinTimeout = 1s;

}  // namespace

FileWorkers::FileWorkers(runtime::EventLoop& loop)
    : loop_(loop), pool_(std::make_unique<runtime::WorkerPool>(kWorkerCount, "haul-read")) {
  target_->owner = this;
}

FileWorkers::~FileWorkers() {
  {
    const std::lock_guard lock(target_->mutex);
    target_->owner = nullptr;
  }
  if (completions_.empty()) return;
  std::packaged_task join([pool = std::move(pool_)]() mutable { pool.reset(); });
  const std::future<void> joined = join.get_future();
  std::thread thread(std::move(join));
  joined.wait_for(kJoinTimeout) == std::future_status::ready ? thread.join() : thread.detach();
}

upload::BlockingExecutor FileWorkers::get_executor() {
  return std::bind_front(&FileWorkers::submit_job, this);
}

void FileWorkers::submit_job(std::function<void()> work, std::function<void()> completion) {
  wait_start_time_ = std::min(wait_start_time_, runtime::read_clock());
  completions_[++last_job_id_] = std::move(completion);
  pool_->submit([target = target_, work = std::move(work), job_id = last_job_id_] {
    work();
    const std::lock_guard lock(target->mutex);
    if (FileWorkers* owner = target->owner) {
      owner->loop_.post([target, job_id] {
        if (target->owner != nullptr) target->owner->complete_job(job_id);
      });
    }
  });
}

void FileWorkers::complete_job(std::uint64_t job_id) {
  const auto entry = completions_.extract(job_id);
  wait_start_time_ = completions_.empty() ? kNever : runtime::read_clock();
  entry.mapped()();
}

}  // namespace haul::send
