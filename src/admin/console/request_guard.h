// Keeps other users of the host, and other pages in the browser, away from the console.
#pragma once

#include "base/address.h"
#include "server/api/http_message.h"

namespace haul::console {

bool is_loopback(const IpAddress& address);

// The token is the first component of every path, and not a cookie, which a browser would also
// send to every other port of the host. Returns the rest of the path, or kPermissionDenied.
Expected<std::string> authorize_request(const server::HttpRequest& request,
                                        const std::string& token);

}  // namespace haul::console
