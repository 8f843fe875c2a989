// A web page that calls one server's admin API with the operator's credentials.
#pragma once

#include "admin/client/client.h"
#include "admin/console/request_guard.h"
#include "base/address.h"

namespace haul::console {

// Serves on its own threads until it is destroyed.
class Console {
 public:
  // Draws a token unless `policy` has one. Fails with kInvalidArgument, as validate_policy() does.
  static Expected<std::unique_ptr<Console>> start(const admin::Client& client,
                                                  const SocketAddress& address,
                                                  AccessPolicy policy);
  virtual ~Console() = default;

  // Contains the token.
  [[nodiscard]] virtual std::string get_url() const = 0;
};

}  // namespace haul::console
