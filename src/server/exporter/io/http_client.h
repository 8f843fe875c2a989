// Blocking HTTP requests through libcurl. Each thread reuses its connections.
#pragma once

#include <string>
#include <vector>

#include "server/exporter/target.h"

namespace haul::exporter {

struct HttpRequest {
  std::string method;
  std::string url;
  std::vector<std::string> headers;
  Bytes body;
  // Receives the body of a 2xx response, instead of HttpResponse::body.
  std::function<void(Bytes)> consumer;
  const S3Config* signer = nullptr;  // Signs the request with AWS Signature Version 4.
  std::filesystem::path ca_file;
  CancelFlag cancel_flag;
};

struct HttpResponse {
  long status = 0;
  std::string body;
  std::string etag;

  [[nodiscard]] bool is_success() const { return status / 100 == 2; }
};

// Fails, with ErrorCause::kUnavailable, only if there is no complete response. Follows no redirect.
Expected<HttpResponse> send_http_request(const HttpRequest& request);

}  // namespace haul::exporter
