// The kernel's links, addresses and routes, read through rtnetlink.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "os/runtime/event_loop.h"
#include "transport/io/network.h"

namespace haul::runtime {

struct LinkAddress {
  IpPrefix prefix;  // The local address and the length of its subnet.
  bool is_deprecated = false;
};

struct Link {
  int index = 0;
  std::string name;
  LinkType type = LinkType::kEthernet;
  bool is_up = false;  // Administratively up, with a carrier.
  std::uint32_t mtu = 0;
  // Without link-local IPv6 addresses and those whose duplicate detection has not succeeded.
  std::vector<LinkAddress> addresses;
  // The destinations of its unicast routes, in every routing table.
  std::vector<IpPrefix> routes;
};

enum class RouteQuery : std::uint8_t { kOmit, kInclude };

// `hardware_type` is an ARPHRD_ constant. Every type that may need a next hop counts as Ethernet.
LinkType get_link_type(std::uint16_t hardware_type);

// Ordered by index.
Expected<std::vector<Link>> read_links(RouteQuery route_query);

// Calls `handler` with the result of read_links() after each change.
Expected<EventLoop::Registration> watch_links(EventLoop& loop, RouteQuery route_query,
                                              std::function<void(std::vector<Link>)> handler);

}  // namespace haul::runtime
