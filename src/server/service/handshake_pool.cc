#include "server/service/handshake_pool.h"

#include <utility>

namespace haul::server {

tls::Executor HandshakePool::make_executor(runtime::EventLoop& loop) {
  return [this, &loop](tls::HandshakeJob job) {
    {
      const std::lock_guard lock(mutex_);
      auto& queue = job.is_first_step ? first_steps_ : later_steps_;
      queue.emplace_back([&loop, job = std::move(job)]() mutable {
        job.work();
        loop.post([&loop, completion = std::move(job.completion)] { completion(loop.get_time()); });
      });
    }
    workers_.submit([this] { run_next_job(); });
  };
}

void HandshakePool::run_next_job() {
  std::unique_lock lock(mutex_);
  auto& queue = later_steps_.empty() ? first_steps_ : later_steps_;
  runtime::Callback job = std::move(queue.front());
  queue.pop_front();
  lock.unlock();
  job();
}

}  // namespace haul::server
