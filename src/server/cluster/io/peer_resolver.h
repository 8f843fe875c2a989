// The addresses of peers that the cluster map lists by host name.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "server/cluster/io/peer_connection.h"
#include "transport/io/name_resolver.h"

namespace haul::cluster_runtime {

// Lookups run on threads of their own, so no function blocks. Use it on the thread of `loop`.
class PeerResolver {
 public:
  explicit PeerResolver(runtime::EventLoop& loop) : loop_(loop) {}

  // The address for the next frame to `peer`, or none until its name has resolved. `connection` is
  // the channel's latest one, or null. Its address stays while it works and the name has it. If it
  // has failed, the name is resolved again and the result is the name's next address.
  std::optional<SocketAddress> select_address(const runtime::HostPort& peer,
                                              const PeerConnection* connection);
  // Ends the lookups of names that have left the map.
  void remove_unused_names();

 private:
  struct Entry {
    std::unique_ptr<runtime::NameResolver> resolver;
    std::vector<SocketAddress> addresses;
    TimePoint last_use_time;
  };

  runtime::EventLoop& loop_;
  std::map<std::pair<std::string, std::uint16_t>, Entry> entries_;
};

}  // namespace haul::cluster_runtime
