// The log of downloads and of every admin request that can change something.
#pragma once

#include <filesystem>
#include <future>

#include "os/runtime/worker_pool.h"
#include "server/api/http_message.h"

namespace haul::server {

// One JSON object per line, in files that rotate. It is independent of the log level and of a
// blocked stderr. Thread-safe.
class AccessLog {
 public:
  explicit AccessLog(std::filesystem::path path) : path_(std::move(path)) {}

  // Writes and syncs an entry for `request`, and then calls `handle` on a thread of the log, so
  // that no crash hides an action. `handle` receives a responder that also logs a failure. An entry
  // that cannot be written goes to the process's log, since a full disk must not stop a removal.
  // While the disk is blocked, the request fails with kUnavailable.
  // Precondition: `request` has a client.
  void record_request(const HttpRequest& request, HttpResponder respond,
                      std::function<void(HttpResponder)> handle);

 private:
  struct PendingLine {
    std::string text;
    std::promise<void> completion;
  };

  std::future<void> submit_line(std::string text);
  // Calls `callback` once the line is durable or has failed, or with false after a timeout.
  void wait_for_line(std::string text, std::function<void(bool is_finished)> callback);
  void write_pending_lines();
  [[nodiscard]] Expected<> write_lines(const std::vector<PendingLine>& lines) const;

  std::filesystem::path path_;
  std::mutex mutex_;
  std::vector<PendingLine> pending_lines_;  // They share one sync.
  runtime::WorkerPool writer_{1, "haul-access"};
  runtime::WorkerPool waiter_{1, "haul-log-wait"};
};

}  // namespace haul::server
