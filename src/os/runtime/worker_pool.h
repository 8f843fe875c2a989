// Threads for blocking or CPU-heavy work that must not delay an event loop.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <type_traits>
#include <vector>

#include "os/runtime/event_loop.h"

namespace haul::runtime {

// Starts jobs in submission order. Thread-safe. The queue is unbounded: callers limit their jobs.
class WorkerPool {
 public:
  WorkerPool(std::size_t thread_count, const std::string& thread_name);
  // Waits for the running jobs and discards those that have not started.
  ~WorkerPool();

  void submit(Callback job);

  // Runs `job` on a worker and then `completion` on `loop`, with the job's result if it has one.
  // `loop` must outlive the pool.
  template <typename Job, typename Completion>
  void submit(EventLoop& loop, Job job, Completion completion) {
    submit([&loop, job = std::move(job), completion = std::move(completion)]() mutable {
      if constexpr (std::is_void_v<std::invoke_result_t<Job&>>) {
        job();
        loop.post(std::move(completion));
      } else {
        loop.post([completion = std::move(completion), result = job()]() mutable {
          completion(std::move(result));
        });
      }
    });
  }

 private:
  // Blocks; returns an empty callback once the pool is stopping.
  Callback take_job(std::condition_variable& condition);

  std::mutex mutex_;
  std::vector<std::condition_variable> conditions_;  // By thread.
  // The thread that ran last goes first, since its stack and its allocator's lists are in the
  // cache.
  std::vector<std::condition_variable*> idle_conditions_;
  std::deque<Callback> jobs_;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace haul::runtime
