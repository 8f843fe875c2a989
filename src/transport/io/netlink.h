// The kernel's links, addresses and routes, read through rtnetlink.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "os/runtime/event_loop.h"
#include "transport/io/network.h"

namespace haul::runtime {

struct LinkAddress {
  IpPrefix prefix;  // The local address and the length of its subnet.
  bool is_deprecated = false;
};

struct LinkRoute {
  IpPrefix destination;
  std::optional<IpAddress> gateway;
  std::optional<IpAddress> source;  // The preferred one.
  bool is_in_main_table = true;
};

// Totals of a link's root queueing discipline, for all programs.
struct QueueCounts {
  std::uint64_t accepted_bytes = 0;  // Sent or still waiting, with their link-layer headers.
  std::uint32_t drop_count = 0;
};

struct Link {
  int index = 0;
  std::string name;
  LinkType type = LinkType::kEthernet;
  bool is_up = false;  // Administratively up, with a carrier.
  std::uint32_t mtu = 0;
  bool allows_segmentation = false;  // Its gso_max_segs exceeds 1.
  // Without link-local IPv6 addresses and those whose duplicate detection has not succeeded.
  std::vector<LinkAddress> addresses;
  std::vector<LinkRoute> routes;            // Unicast, from every routing table.
  std::optional<QueueCounts> queue_counts;  // read_links() omits them.
};

enum class RouteQuery : std::uint8_t { kOmit, kInclude };

// `hardware_type` is an ARPHRD_ constant. Every type that may need a next hop counts as Ethernet.
LinkType get_link_type(std::uint16_t hardware_type);

// Ordered by index.
Expected<std::vector<Link>> read_links(RouteQuery route_query);

// By link name; empty after a failure. Blocks while the kernel reconfigures any link.
std::map<std::string, QueueCounts> read_queue_counts();

// The source address that the kernel gives a socket on the link. Sends no packet.
std::optional<IpAddress> find_source_address(int link_index, const IpAddress& destination);

// Calls `handler` with the result of read_links() after each change.
Expected<EventLoop::Registration> watch_links(EventLoop& loop, RouteQuery route_query,
                                              std::function<void(std::vector<Link>)> handler);

}  // namespace haul::runtime
