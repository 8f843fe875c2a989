// Orders the callbacks of a sans-I/O component, so that none runs inside another.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "base/disk.h"
#include "base/time.h"

namespace haul::storage {

// Destroying the queue cancels its callbacks. A job may outlive it, so a job owns what it uses.
class JobQueue {
 public:
  JobQueue(Executor& executor, TimePoint now) : executor_(executor), now_(now) {}

  void post(std::function<void()> callback) { callbacks_->push_back(std::move(callback)); }

  template <typename Callback, typename Result>
  void post_result(Callback callback, Result result) {
    post([callback = std::move(callback), result = std::move(result)]() mutable {
      callback(std::move(result));
    });
  }

  // Runs `job` on the executor, then posts `completion` with its result.
  template <typename Job, typename Completion>
  void submit(Job job, Completion completion) {
    auto result = std::make_shared<std::optional<std::invoke_result_t<Job&>>>();
    executor_.submit([result, job = std::move(job)]() mutable { result->emplace(job()); },
                     [weak_callbacks = std::weak_ptr(callbacks_), result,
                      completion = std::move(completion)]() mutable {
                       const auto callbacks = weak_callbacks.lock();
                       if (!callbacks) return;
                       callbacks->push_back([result, completion = std::move(completion)]() mutable {
                         completion(std::move(**result));
                       });
                     });
  }

  void run_callbacks(TimePoint now) {
    now_ = now;
    while (!callbacks_->empty()) {
      const std::function<void()> callback = std::move(callbacks_->front());
      callbacks_->pop_front();
      callback();
    }
  }

  [[nodiscard]] bool has_callbacks() const { return !callbacks_->empty(); }
  // The time of the last run_callbacks(): current inside a callback, and possibly old elsewhere.
  [[nodiscard]] TimePoint get_time() const { return now_; }

 private:
  using Callbacks = std::deque<std::function<void()>>;

  Executor& executor_;
  TimePoint now_;
  std::shared_ptr<Callbacks> callbacks_ = std::make_shared<Callbacks>();
};

}  // namespace haul::storage
