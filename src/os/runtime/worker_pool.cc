#include "os/runtime/worker_pool.h"

#include "os/runtime/thread_attributes.h"

namespace haul::runtime {

WorkerPool::WorkerPool(std::size_t thread_count, const std::string& thread_name)
    : conditions_(thread_count) {
  for (std::condition_variable& condition : conditions_) {
    threads_.emplace_back([this, thread_name, &condition] {
      set_thread_name(thread_name);
      while (Callback job = take_job(condition)) job();
    });
  }
}

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  for (std::condition_variable& condition : conditions_) condition.notify_one();
  threads_.clear();
}

void WorkerPool::submit(Callback job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  if (idle_conditions_.empty()) return;
  std::condition_variable* condition = idle_conditions_.back();
  idle_conditions_.pop_back();
  lock.unlock();
  condition->notify_one();
}

Callback WorkerPool::take_job(std::condition_variable& condition) {
  std::unique_lock lock(mutex_);
  while (!is_stopping_ && jobs_.empty()) {
    idle_conditions_.push_back(&condition);
    condition.wait(lock);
    std::erase(idle_conditions_, &condition);  // After a spurious wake-up.
  }
  if (is_stopping_) return nullptr;
  Callback job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

}  // namespace haul::runtime
