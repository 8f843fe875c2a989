// The log of downloads and of every admin request that can change something.
#pragma once

#include <filesystem>

#include "os/runtime/worker_pool.h"
#include "server/api/http_message.h"

namespace spdlog::sinks {
class sink;
}

namespace haul::server {

// One JSON object per line, in files that rotate. It is independent of the log level and of a
// blocked stderr. Thread-safe.
class AccessLog {
 public:
  explicit AccessLog(std::filesystem::path path) : path_(std::move(path)) {}

  // Writes an entry for `request`, and then calls `handle` on the log's thread, so that a crash of
  // the process hides no action. `handle` receives a responder that also logs a failure. An entry
  // that cannot be written goes to the process's log, since a full disk must not stop a removal.
  // Precondition: `request` has a client.
  void record_request(const HttpRequest& request, HttpResponder respond,
                      std::function<void(HttpResponder)> handle);

 private:
  void write_line(const std::string& line);

  std::filesystem::path path_;
  std::shared_ptr<spdlog::sinks::sink> sink_;
  runtime::WorkerPool writer_{1, "haul-access"};
};

}  // namespace haul::server
