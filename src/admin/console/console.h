// A web page on loopback that calls one server's admin API with the operator's credentials.
#pragma once

#include "admin/client/client.h"
#include "base/address.h"

namespace haul::console {

// Serves on its own threads until it is destroyed.
class Console {
 public:
  // Fails with kInvalidArgument unless `address` is a free loopback address.
  static Expected<std::unique_ptr<Console>> start(const admin::Client& client,
                                                  const SocketAddress& address);
  virtual ~Console() = default;

  // Contains the token, which is new at each start.
  [[nodiscard]] virtual std::string get_url() const = 0;
};

}  // namespace haul::console
