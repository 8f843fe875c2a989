// Concurrent HTTP requests through libcurl, on one thread of their own.
#pragma once

#include <filesystem>

#include "os/runtime/event_loop.h"
#include "server/exporter/core/target.h"

namespace haul::exporter {

// The parameters of AWS Signature Version 4.
struct RequestSigner {
  std::string region;
  std::string access_key_id;
  std::string secret_access_key;
};

struct HttpRequest {
  std::string method;
  std::string url;
  std::vector<std::string> headers;
  std::vector<SharedBytes> body;
  std::optional<RequestSigner> signer;
  std::filesystem::path ca_file;
  std::optional<Duration> timeout;         // For the whole request.
  Duration stall_timeout = 30s;            // For an interval in which it transfers under 1 KiB/s.
  std::size_t expected_response_size = 0;  // The body may be at most 4 MiB longer.
  // The response counts once its status has arrived, whatever happens to its body.
  bool needs_only_status = false;
  bool is_urgent = false;     // Its body does not wait for the UploadWindow.
  ProgressObserver observer;  // Receives the size of the body so far, on the transfer thread.
  std::shared_ptr<Preemption> preemption;  // May be null.

  [[nodiscard]] std::uint64_t get_body_size() const;
};

struct HttpResponse {
  long status = 0;
  std::map<std::string, std::string> headers;  // By lowercase name.
  Buffer body;

  [[nodiscard]] bool is_success() const { return status / 100 == 2; }
  // By RFC 9110, the same request may succeed later.
  [[nodiscard]] bool is_temporary_failure() const {
    return status == 408 || status == 429 || (status >= 500 && status != 501);
  }
  // Empty if absent.
  [[nodiscard]] std::string get_header(const std::string& name) const;
};

// Reuses connections, follows no redirect, and delays large bodies while the uplink is busy.
// Destruction cancels the requests in progress.
class HttpClient {
 public:
  // Use it on the thread of `loop`, which runs the callbacks and must outlive it.
  explicit HttpClient(runtime::EventLoop& loop);
  ~HttpClient();

  // Fails, with a temporary error, only if there is no complete response.
  void send_request(HttpRequest request, Callback<HttpResponse> callback);

 private:
  class TransferThread;

  std::shared_ptr<std::map<std::uint64_t, Callback<HttpResponse>>> callbacks_;  // By request id.
  std::uint64_t last_request_id_ = 0;
  std::unique_ptr<TransferThread> thread_;
};

}  // namespace haul::exporter
