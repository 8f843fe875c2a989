// Decides which interfaces and addresses a client uses. Performs no I/O.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "transport/io/netlink.h"
#include "transport/io/network_kind.h"

namespace haul::runtime {

// Larger packets would only lengthen the bursts on loopback.
inline constexpr std::uint32_t kMaxMtu = 9000;

class InterfaceSelector {
 public:
  static constexpr std::size_t kMaxInterfaceCount = 32;
  // As find_source_address().
  using SourceFinder = std::function<std::optional<IpAddress>(int link_index, const IpAddress&)>;

  // `specifications` has the syntax of ClientHostOptions::interfaces.
  static Expected<InterfaceSelector> parse(NetworkKind network,
                                           const std::vector<std::string>& specifications);

  // At most one entry per name and address family, in the order of the specifications. An entry
  // keeps its id across calls.
  std::vector<LocalInterface> select_interfaces(const std::vector<Link>& links,
                                                const std::vector<SocketAddress>& servers,
                                                const SourceFinder& find_source);

 private:
  struct Specification {
    std::string name;
    std::optional<IpAddress> address;
  };

  void add_link(const Link& link, const std::vector<SocketAddress>& servers,
                const SourceFinder& find_source, std::vector<LocalInterface>& output);
  NetworkInterface make_interface(const std::string& name, const IpAddress& address,
                                  std::uint32_t mtu);

  std::vector<Specification> specifications_;
  std::map<std::pair<std::string, bool>, InterfaceId> ids_;
};

// The link that makes `address` local, or null. All of a loopback link's subnet is local.
const Link* find_link_with_address(const std::vector<Link>& links, const IpAddress& address);

}  // namespace haul::runtime
