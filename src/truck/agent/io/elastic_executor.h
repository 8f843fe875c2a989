// Worker threads for system calls that may block for ever, as on an unresponsive mount.
#pragma once

#include "base/disk.h"
#include "os/runtime/event_loop.h"

namespace haul::agent {

// Starts a thread whenever all of them are busy, up to a limit.
class ElasticExecutor final : public Executor {
 public:
  // Completions run on `loop`, which must outlive the executor.
  explicit ElasticExecutor(runtime::EventLoop& loop);
  // Calls stop() with a brief timeout.
  ~ElasticExecutor() override;
  // Starts no further job. Returns false if it abandons the thread of one that exceeds `timeout`.
  bool stop(Duration timeout);

  void submit(std::function<void()> job, std::function<void()> completion) override;
  // The last close() of a deleted file frees its blocks, which can take seconds. The result is
  // thread-safe, and may outlive the executor.
  [[nodiscard]] std::function<void(FileDescriptor)> make_descriptor_closer() const;

 private:
  class Pool;
  std::shared_ptr<Pool> pool_;
};

}  // namespace haul::agent
