#include "truck/library/stream_opener.h"

namespace haul {

StreamOpener::StreamOpener(runtime::EventLoop& loop, const runtime::HostPort& server,
                           Duration progress_timeout, std::shared_ptr<tls::Context> tls_context)
    : host_name_(server.host),
      progress_timeout_(progress_timeout),
      resolution_deadline_(runtime::read_clock() + progress_timeout),
      tls_context_(std::move(tls_context)),
      resolver_(loop, {server}, std::bind_front(&StreamOpener::set_addresses, this)) {}

Expected<std::unique_ptr<StreamOpener>> StreamOpener::create(
    runtime::EventLoop& loop, const std::string& server, const StreamOptions& options,
    std::shared_ptr<tls::Context> tls_context) {
  const auto name = runtime::parse_host_port(server);
  HAUL_TRY(name);
  const auto network = runtime::parse_network_kind(options.network);
  HAUL_TRY(network);
  std::unique_ptr<StreamOpener> opener(
      new StreamOpener(loop, *name, options.progress_timeout, std::move(tls_context)));
  auto host = runtime::ClientHost::open(
      loop, {*network, options.interfaces, opener->resolver_.get_addresses()});
  HAUL_TRY(host);
  opener->host_ = std::move(*host);
  return opener;
}

void StreamOpener::set_addresses(const std::vector<SocketAddress>& addresses) {
  host_->set_servers(addresses);
  if (session_address_) get_endpoint().set_server_aliases(*session_address_, addresses);
}

Expected<std::unique_ptr<library::StreamSession>> StreamOpener::open_session(TimePoint now) {
  const std::vector<SocketAddress> addresses = resolver_.get_addresses();
  if (addresses.empty()) {
    if (now < resolution_deadline_) return nullptr;
    return make_error(ErrorCause::kTimeout, "cannot resolve {:?} within {} s", host_name_,
                      to_seconds(progress_timeout_));
  }
  session_address_ = addresses.front();
  get_endpoint().set_server_aliases(*session_address_, addresses);
  return library::open_stream(now, get_endpoint(), host_->get_random(), tls_context_,
                              *session_address_, progress_timeout_);
}

}  // namespace haul
