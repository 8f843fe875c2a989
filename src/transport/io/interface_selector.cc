#include "transport/io/interface_selector.h"

#include <algorithm>

namespace haul::runtime {
namespace {

bool has_route_to_server(const Link& link, const std::vector<Link>& links,
                         const SocketAddress& server) {
  if (find_link_with_address(links, server.ip) != nullptr) return link.type == LinkType::kLoopback;
  // A default route of the other family can reach an address that the server announces.
  return link.type != LinkType::kLoopback &&
         std::ranges::any_of(link.routes, [&](const LinkRoute& route) {
           return route.destination.bit_count == 0 || route.destination.contains(server.ip);
         });
}

// The most specific one, preferably of the main table.
const LinkRoute* find_route(const Link& link, const IpAddress& destination) {
  const LinkRoute* best = nullptr;
  for (const LinkRoute& route : link.routes) {
    if (route.destination.contains(destination) &&
        (best == nullptr || std::pair(route.is_in_main_table, route.destination.bit_count) >
                                std::pair(best->is_in_main_table, best->destination.bit_count))) {
      best = &route;
    }
  }
  return best;
}

// Without a server that the link reaches, a documentation address stands for any public one.
IpAddress select_destination(const Link& link, bool is_v4,
                             const std::vector<SocketAddress>& servers) {
  for (const SocketAddress& server : servers) {
    if (server.ip.is_v4() == is_v4 &&
        (link.type == LinkType::kLoopback || find_route(link, server.ip) != nullptr)) {
      return server.ip;
    }
  }
  return *parse_ip_address(is_v4 ? "203.0.113.1" : "2001:db8::1");
}

// The kernel cannot be asked about another table than the main one, since a rule often selects
// that table by the source address. The ranking then imitates its choice.
const LinkAddress* select_address(const Link& link, const IpAddress& destination,
                                  const InterfaceSelector::SourceFinder& find_source) {
  const LinkRoute* route = find_route(link, destination);
  std::optional<IpAddress> source = route != nullptr ? route->source : std::nullopt;
  if (route != nullptr && route->is_in_main_table && !source)
    source = find_source(link.index, destination);
  const IpAddress next_hop = route != nullptr ? route->gateway.value_or(destination) : destination;
  const IpPrefix local_scope =
      *parse_ip_prefix(destination.is_v4() ? "169.254.0.0/16" : "fc00::/7");
  const auto get_rank = [&](const LinkAddress& address) {
    const IpAddress& ip = address.prefix.ip;
    return std::tuple(ip.is_v4() == destination.is_v4(), ip == source,
                      local_scope.contains(ip) == local_scope.contains(destination),
                      address.prefix.contains(next_hop), !address.is_deprecated);
  };
  const auto best = std::ranges::max_element(link.addresses, {}, get_rank);
  return best != link.addresses.end() && std::get<0>(get_rank(*best)) ? &*best : nullptr;
}

}  // namespace

const Link* find_link_with_address(const std::vector<Link>& links, const IpAddress& address) {
  for (const Link& link : links) {
    for (const LinkAddress& candidate : link.addresses) {
      const bool is_subnet_local = link.type == LinkType::kLoopback && address.is_v4();
      if (is_subnet_local ? candidate.prefix.contains(address) : candidate.prefix.ip == address) {
        return &link;
      }
    }
  }
  return nullptr;
}

Expected<InterfaceSelector> InterfaceSelector::parse(
    NetworkKind network, const std::vector<std::string>& specifications) {
  if (specifications.size() > kMaxInterfaceCount) {
    return make_error(ErrorCause::kInvalidArgument, "{} interfaces were given; the limit is {}",
                      specifications.size(), kMaxInterfaceCount);
  }
  InterfaceSelector selector;
  for (const std::string& text : specifications) {
    const std::size_t separator = text.find('=');
    Specification specification{.name = text.substr(0, separator)};
    if (specification.name.empty()) {
      return make_error(ErrorCause::kInvalidArgument, "interface {:?} has an empty name", text);
    }
    if (std::ranges::count(selector.specifications_, specification.name, &Specification::name)) {
      return make_error(ErrorCause::kInvalidArgument, "interface {:?} is given twice",
                        specification.name);
    }
    if (separator != std::string::npos) {
      if (network != NetworkKind::kUdp) {
        return make_error(ErrorCause::kInvalidArgument,
                          "interface {:?}: NAME=ADDRESS needs the udp network", text);
      }
      const auto address = parse_ip_address(text.substr(separator + 1));
      HAUL_TRY(address);
      specification.address = *address;
    }
    selector.specifications_.push_back(std::move(specification));
  }
  return selector;
}

std::vector<LocalInterface> InterfaceSelector::select_interfaces(
    const std::vector<Link>& links, const std::vector<SocketAddress>& servers,
    const SourceFinder& find_source) {
  std::vector<LocalInterface> selected;
  for (const auto& [name, address] : specifications_) {
    if (!address) {
      const auto link = std::ranges::find(links, name, &Link::name);
      if (link != links.end()) add_link(*link, servers, find_source, selected);
    } else if (const Link* link = find_link_with_address(links, *address); link && link->is_up) {
      selected.push_back({make_interface(name, *address, link->mtu), 0, link->type});
    }
  }
  if (!specifications_.empty()) return selected;
  for (const Link& link : links) {
    const auto is_reachable = [&](const SocketAddress& server) {
      return has_route_to_server(link, links, server);
    };
    if (selected.size() < kMaxInterfaceCount && std::ranges::any_of(servers, is_reachable)) {
      add_link(link, servers, find_source, selected);
    }
  }
  return selected;
}

void InterfaceSelector::add_link(const Link& link, const std::vector<SocketAddress>& servers,
                                 const SourceFinder& find_source,
                                 std::vector<LocalInterface>& output) {
  if (!link.is_up) return;
  for (const bool is_v4 : {true, false}) {
    // A second subflow on loopback adds nothing, so it offers only the servers' families.
    if (link.type == LinkType::kLoopback && std::ranges::none_of(servers, [&](const auto& server) {
          return server.ip.is_v4() == is_v4;
        })) {
      continue;
    }
    const IpAddress destination = select_destination(link, is_v4, servers);
    if (const LinkAddress* address = select_address(link, destination, find_source)) {
      // For IPv4, the kernel treats a destination without a route as a neighbor on the socket's
      // link.
      const bool has_route = is_v4 || find_route(link, destination) != nullptr;
      output.push_back({make_interface(link.name, address->prefix.ip, link.mtu), link.index,
                        link.type, has_route, link.allows_segmentation});
    }
  }
}

NetworkInterface InterfaceSelector::make_interface(const std::string& name,
                                                   const IpAddress& address, std::uint32_t mtu) {
  const auto entry = ids_.try_emplace({name, address.is_v4()}, ids_.size() + 1).first;
  return {entry->second, name, address, static_cast<std::uint16_t>(std::min(mtu, kMaxMtu))};
}

}  // namespace haul::runtime
