// HTTP/1.1 listeners on their own thread, with or without mutual TLS.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/address.h"
#include "transport/tls/credentials.h"

namespace haul::server {

struct HttpRequest {
  bool is_post = false;
  std::string path;
  std::string body;
  std::string operator_name;  // Empty on a listener without TLS.
};

struct HttpResponse {
  unsigned status = 200;
  SharedBytes body;
  std::string_view content_type = "text/plain; charset=utf-8";
};

// Call it at most once, from any thread. Dropping it closes the connection.
using HttpResponder = std::function<void(HttpResponse)>;
// Runs on the HTTP thread.
using HttpHandler = std::function<void(HttpRequest, HttpResponder)>;

// Each listener serves at most 256 connections, with 8 KiB of headers and 64 KiB of body per
// request. It closes one after 10 s without a handshake or 60 s without a request.
class HttpServer {
 public:
  HttpServer(tls::CredentialsPtr credentials, HttpHandler handler);
  // Every responder must be destroyed first.
  ~HttpServer();

  // Call before start(). Returns the bound address. With TLS, clients need the operator role.
  Expected<SocketAddress> listen(const SocketAddress& address, bool uses_tls);
  void start();
  // The handler is not called afterwards.
  void stop();
  // Also applies to the next request of each open connection. Thread-safe.
  void set_credentials(tls::CredentialsPtr credentials);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace haul::server
