// Blocking jobs whose results are delivered only while their owner exists.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <type_traits>

namespace haul::upload {

// Runs `work` on a worker thread, and afterwards `completion` on the calling thread.
using BlockingExecutor =
    std::function<void(std::function<void()> work, std::function<void()> completion)>;

// After its destruction no job starts and no handler runs. A running job continues, so a job must
// own everything that it uses.
class JobScope {
 public:
  explicit JobScope(BlockingExecutor executor) : executor_(std::move(executor)) {}
  JobScope(const JobScope&) = delete;
  JobScope& operator=(const JobScope&) = delete;

  // `handler` receives the result of `job`.
  template <typename Job, typename Handler>
  void submit_job(Job job, Handler handler) {
    const auto result = std::make_shared<std::optional<std::invoke_result_t<Job&>>>();
    const std::weak_ptr lifetime = lifetime_;
    executor_(
        [lifetime, result, job = std::move(job)]() mutable {
          if (!lifetime.expired()) result->emplace(job());
        },
        [lifetime, result, handler = std::move(handler)]() mutable {
          if (!lifetime.expired()) handler(std::move(**result));
        });
  }

  [[nodiscard]] const BlockingExecutor& get_executor() const { return executor_; }

 private:
  BlockingExecutor executor_;
  std::shared_ptr<void> lifetime_ = std::make_shared<bool>();
};

}  // namespace haul::upload
