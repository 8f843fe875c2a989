#include "admin/console/request_guard.h"

#include <absl/strings/ascii.h>
#include <openssl/crypto.h>

#include <algorithm>

#include "base/text.h"
#include "server/api/requests.h"

namespace haul::console {
namespace {

constexpr std::size_t kMinTokenSize = 32;

std::string get_header(const server::HttpRequest& request, const std::string& name) {
  const auto header = request.headers.find(name);
  return header == request.headers.end() ? "" : header->second;
}

bool is_loopback(const IpAddress& address) {
  const std::string text = address.to_string();
  return text.starts_with("127.") || text == "::1";
}

// With any port, since an SSH tunnel may change it.
bool is_loopback_host(const std::string& host) {
  if (host == "localhost" || host.starts_with("localhost:")) return true;
  Expected<SocketAddress> address = parse_socket_address(host);
  if (!address) address = parse_socket_address(host + ":80");
  return address && is_loopback(address->ip);
}

Expected<> check_local_request(const server::HttpRequest& request) {
  // A page can make its own host name resolve to the loopback address (DNS rebinding).
  const std::string host = get_header(request, "host");
  if (!is_loopback_host(host)) {
    return make_error(ErrorCause::kPermissionDenied, "Host {:?} is not a loopback address", host);
  }
  const std::string origin = get_header(request, "origin");
  if (origin != "http://" + host && !(origin.empty() && request.method == "GET")) {
    return make_error(ErrorCause::kPermissionDenied, "Origin {:?} is not the console", origin);
  }
  return {};
}

// The proxy logs in a browser by its cookie, so another site's page must not cause a change.
Expected<> check_proxied_request(const server::HttpRequest& request) {
  const std::string origin = get_header(request, "origin");
  const std::string host = get_header(request, "host");
  if (origin == "https://" + host || origin == "http://" + host ||
      (origin.empty() && request.method == "GET") ||
      get_header(request, "sec-fetch-site") == "same-origin")
    return {};
  return make_error(ErrorCause::kPermissionDenied,
                    "Origin {:?} is not the console; the proxy must pass on Host", origin);
}

// HttpServer joins repeated headers with ", ", as when a proxy appends to one from the browser.
Expected<std::string> read_user(const server::HttpRequest& request, const std::string& header) {
  std::string user = get_header(request, absl::AsciiStrToLower(header));
  if (!user.empty() && user.size() <= admin::kMaxUserSize && escape_unprintable(user) == user &&
      user.find(", ") == std::string::npos)
    return user;
  return make_error(ErrorCause::kPermissionDenied,
                    "the proxy must set the header {} once, to a user of 1 to {} printable bytes",
                    header, admin::kMaxUserSize);
}

bool has_only_word_characters(std::string_view text) {
  return std::ranges::all_of(text, [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_';
  });
}

}  // namespace

Expected<> validate_policy(const AccessPolicy& policy, const SocketAddress& address) {
  if (policy.token.size() < kMinTokenSize || !has_only_word_characters(policy.token)) {
    return make_error(ErrorCause::kInvalidArgument,
                      "the token must have at least {} letters, digits, '-' or '_', as from "
                      "`openssl rand -hex 16`",
                      kMinTokenSize);
  }
  if (!has_only_word_characters(policy.user_header))
    return make_error(ErrorCause::kInvalidArgument, "{:?} is not the name of a header",
                      policy.user_header);
  if (is_loopback(address.ip) || !policy.user_header.empty()) return {};
  return make_error(ErrorCause::kInvalidArgument,
                    "{} is not a loopback address; reach the console from another host through an "
                    "SSH tunnel, or a login proxy and --user-header",
                    address.to_string());
}

Expected<Authorization> authorize_request(const server::HttpRequest& request,
                                          const AccessPolicy& policy) {
  const bool has_proxy = !policy.user_header.empty();
  HAUL_TRY(has_proxy ? check_proxied_request(request) : check_local_request(request));
  const std::string prefix = "/" + policy.token + "/";
  if (request.path.size() < prefix.size() ||
      CRYPTO_memcmp(request.path.data(), prefix.data(), prefix.size()) != 0) {
    return make_error(ErrorCause::kPermissionDenied,
                      "the token is wrong; open the URL that the running `haul console` printed");
  }
  const Expected<std::string> user = has_proxy ? read_user(request, policy.user_header) : "";
  HAUL_TRY(user);
  return Authorization{request.path.substr(prefix.size()), *user};
}

}  // namespace haul::console
