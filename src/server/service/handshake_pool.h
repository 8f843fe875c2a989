// The threads that compute TLS handshakes for all packet threads.
#pragma once

#include <deque>
#include <mutex>

#include "os/runtime/worker_pool.h"
#include "transport/tls/context.h"

namespace haul::server {

// Under overload the threads finish the handshakes that they have begun before they begin others;
// see journal/tls-handshakes.md. Thread-safe.
class HandshakePool {
 public:
  explicit HandshakePool(std::size_t thread_count) : workers_(thread_count, "haul-tls") {}

  // `loop` must outlive the pool.
  tls::Executor make_executor(runtime::EventLoop& loop);

 private:
  void run_next_job();

  std::mutex mutex_;
  std::deque<runtime::Callback> first_steps_;
  std::deque<runtime::Callback> later_steps_;
  runtime::WorkerPool workers_;  // Has one call of run_next_job() queued for each step.
};

}  // namespace haul::server
