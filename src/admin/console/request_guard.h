// Keeps other users of the host, and other pages in the browser, away from the console.
#pragma once

#include "base/address.h"
#include "server/api/http_message.h"

namespace haul::console {

struct AccessPolicy {
  // The first component of every path, and not a cookie, which a browser would also send to every
  // other port of the host.
  std::string token;
  // If set, a login proxy adds the token to each path, and names the user in this header.
  std::string user_header;
};

struct Authorization {
  std::string path;  // After the token.
  std::string user;  // Empty without a proxy.
};

// Fails with kInvalidArgument, also if `address` needs a proxy.
Expected<> validate_policy(const AccessPolicy& policy, const SocketAddress& address);
// Fails with kPermissionDenied.
Expected<Authorization> authorize_request(const server::HttpRequest& request,
                                          const AccessPolicy& policy);

}  // namespace haul::console
