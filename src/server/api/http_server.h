// HTTP/1.1 listeners on their own thread, with or without mutual TLS.
#pragma once

#include <memory>

#include "base/address.h"
#include "server/api/http_message.h"
#include "transport/tls/credentials.h"

namespace haul::server {

// Runs on the HTTP thread.
using HttpHandler = std::function<void(HttpRequest, HttpResponder)>;

// A request has at most 64 KiB of headers and 64 KiB of body. A connection is closed after 10 s
// without a handshake or 60 s without progress, and one with TLS as soon as its client has closed
// it. Each listener serves 256 connections; a further one replaces the oldest that is
// unauthenticated, or else the oldest that is idle.
class HttpServer {
 public:
  HttpServer(tls::CredentialsPtr credentials, HttpHandler handler);
  // Every responder must be destroyed first.
  ~HttpServer();

  // Call before start(). Returns the bound address. TLS needs credentials, and admits operators and
  // viewers.
  Expected<SocketAddress> listen(const SocketAddress& address, bool uses_tls);
  void start();
  // The handler is not called afterwards.
  void stop();
  // Also applies to the next request or streamed block of each open connection. Thread-safe.
  void set_credentials(tls::CredentialsPtr credentials);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace haul::server
