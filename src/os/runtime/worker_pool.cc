#include "os/runtime/worker_pool.h"

#include "os/runtime/thread_attributes.h"

namespace haul::runtime {

WorkerPool::WorkerPool(std::size_t thread_count, const std::string& thread_name) {
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this, thread_name] {
      set_thread_name(thread_name);
      while (Callback job = take_job()) job();
    });
  }
}

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_all();
  threads_.clear();
}

void WorkerPool::submit(Callback job) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
  }
  condition_.notify_one();
}

Callback WorkerPool::take_job() {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
  if (is_stopping_) return nullptr;
  Callback job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

}  // namespace haul::runtime
