// The network interfaces and the host name of one opened stream.
#pragma once

#include "haul/stream.h"
#include "transport/io/client_host.h"
#include "transport/io/name_resolver.h"
#include "truck/stream/opened_stream.h"

namespace haul {

// Resolves the name off the loop's thread, and again while the stream is not established. All its
// addresses must belong to one listener.
class StreamOpener {
 public:
  // `tls_context` is null for plaintext. `loop` must outlive the result.
  static Expected<std::unique_ptr<StreamOpener>> create(runtime::EventLoop& loop,
                                                        const std::string& server,
                                                        const StreamOptions& options,
                                                        std::shared_ptr<tls::Context> tls_context);

  // Null until the name has an address; an error if it has none at get_resolution_deadline(). The
  // session must not outlive this object.
  Expected<std::unique_ptr<library::StreamSession>> open_session(TimePoint now);
  [[nodiscard]] TimePoint get_resolution_deadline() const { return resolution_deadline_; }
  // For when the addresses do not answer.
  void request_resolution() { resolver_.request_refresh(); }
  [[nodiscard]] mptcp::Endpoint& get_endpoint() { return host_->get_endpoint(); }

 private:
  StreamOpener(runtime::EventLoop& loop, const runtime::HostPort& server, Duration progress_timeout,
               std::shared_ptr<tls::Context> tls_context);
  void set_addresses(const std::vector<SocketAddress>& addresses);

  std::string host_name_;
  Duration progress_timeout_;
  TimePoint resolution_deadline_;
  std::shared_ptr<tls::Context> tls_context_;
  std::unique_ptr<runtime::ClientHost> host_;
  runtime::NameResolver resolver_;
  std::optional<SocketAddress> session_address_;  // The other addresses are its aliases.
};

}  // namespace haul
