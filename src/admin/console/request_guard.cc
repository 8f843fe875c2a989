#include "admin/console/request_guard.h"

#include <openssl/crypto.h>

namespace haul::console {
namespace {

std::string get_header(const server::HttpRequest& request, const std::string& name) {
  const auto header = request.headers.find(name);
  return header == request.headers.end() ? "" : header->second;
}

// With any port, since an SSH tunnel may change it.
bool is_loopback_host(const std::string& host) {
  if (host == "localhost" || host.starts_with("localhost:")) return true;
  Expected<SocketAddress> address = parse_socket_address(host);
  if (!address) address = parse_socket_address(host + ":80");
  return address && is_loopback(address->ip);
}

}  // namespace

bool is_loopback(const IpAddress& address) {
  const std::string text = address.to_string();
  return text.starts_with("127.") || text == "::1";
}

Expected<std::string> authorize_request(const server::HttpRequest& request,
                                        const std::string& token) {
  // A page can make its own host name resolve to the loopback address (DNS rebinding).
  const std::string host = get_header(request, "host");
  if (!is_loopback_host(host)) {
    return make_error(ErrorCause::kPermissionDenied, "Host {:?} is not a loopback address", host);
  }
  const std::string origin = get_header(request, "origin");
  if (origin != "http://" + host && !(origin.empty() && request.method == "GET")) {
    return make_error(ErrorCause::kPermissionDenied, "Origin {:?} is not the console", origin);
  }
  const std::string prefix = "/" + token + "/";
  if (request.path.size() < prefix.size() ||
      CRYPTO_memcmp(request.path.data(), prefix.data(), prefix.size()) != 0) {
    return make_error(ErrorCause::kPermissionDenied,
                      "the token is wrong; open the URL that the running `haul console` printed");
  }
  return request.path.substr(prefix.size());
}

}  // namespace haul::console
