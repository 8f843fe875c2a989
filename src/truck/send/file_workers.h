// Threads for the file reads of one uploader. A read on an unresponsive mount may never return.
#pragma once

#include <map>

#include "os/runtime/worker_pool.h"
#include "truck/source/job_scope.h"

namespace haul::send {

// Not thread-safe: all calls and completions run on the thread of `loop`.
class FileWorkers {
 public:
  // `loop` must outlive this object.
  explicit FileWorkers(runtime::EventLoop& loop);
  FileWorkers(const FileWorkers&) = delete;
  FileWorkers& operator=(const FileWorkers&) = delete;
  // Waits briefly for the running jobs, and then leaves them to end by themselves.
  ~FileWorkers();

  [[nodiscard]] upload::BlockingExecutor get_executor();
  // Since when jobs have been waiting without any of them completing; kNever if there are none.
  [[nodiscard]] TimePoint get_wait_start_time() const { return wait_start_time_; }

 private:
  // Shared with the jobs.
  struct CompletionTarget {
    std::mutex mutex;
    FileWorkers* owner = nullptr;  // Null once it is destroyed.
  };

  void submit_job(std::function<void()> work, std::function<void()> completion);
  void complete_job(std::uint64_t job_id);

  runtime::EventLoop& loop_;
  std::shared_ptr<CompletionTarget> target_ = std::make_shared<CompletionTarget>();
  std::unique_ptr<runtime::WorkerPool> pool_;
  std::map<std::uint64_t, std::function<void()>> completions_;  // By job id.
  std::uint64_t last_job_id_ = 0;
  TimePoint wait_start_time_ = kNever;
};

}  // namespace haul::send
