#include "transport/io/interface_selector.h"

#include <algorithm>

namespace haul::runtime {
namespace {

bool has_route_to_server(const Link& link, const std::vector<Link>& links,
                         const SocketAddress& server) {
  if (find_link_with_address(links, server.ip) != nullptr) return link.type == LinkType::kLoopback;
  // A default route of the other family can reach an address that the server announces.
  return link.type != LinkType::kLoopback &&
         std::ranges::any_of(link.routes, [&](const IpPrefix& route) {
           return route.bit_count == 0 || route.contains(server.ip);
         });
}

// Prefers an address in a server's subnet, then one that is not deprecated, then the kernel's
// order.
const LinkAddress* select_address(const Link& link, bool is_v4,
                                  const std::vector<SocketAddress>& servers) {
  const LinkAddress* best_address = nullptr;
  int best_rank = -1;
  for (const LinkAddress& address : link.addresses) {
    const bool is_in_server_subnet = std::ranges::any_of(
        servers, [&](const SocketAddress& server) { return address.prefix.contains(server.ip); });
    const int rank = (is_in_server_subnet ? 2 : 0) + (address.is_deprecated ? 0 : 1);
    if (address.prefix.ip.is_v4() == is_v4 && rank > best_rank) {
      best_address = &address;
      best_rank = rank;
    }
  }
  return best_address;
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
    const std::vector<Link>& links, const std::vector<SocketAddress>& servers) {
  std::vector<LocalInterface> selected;
  for (const auto& [name, address] : specifications_) {
    if (!address) {
      const auto link = std::ranges::find(links, name, &Link::name);
      if (link != links.end()) add_link(*link, servers, selected);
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
      add_link(link, servers, selected);
    }
  }
  return selected;
}

void InterfaceSelector::add_link(const Link& link, const std::vector<SocketAddress>& servers,
                                 std::vector<LocalInterface>& output) {
  if (!link.is_up) return;
  for (const bool is_v4 : {true, false}) {
    // A second subflow on loopback adds nothing, so it offers only the servers' families.
    if (link.type == LinkType::kLoopback && std::ranges::none_of(servers, [&](const auto& server) {
          return server.ip.is_v4() == is_v4;
        })) {
      continue;
    }
    if (const LinkAddress* address = select_address(link, is_v4, servers)) {
      output.push_back(
          {make_interface(link.name, address->prefix.ip, link.mtu), link.index, link.type});
    }
  }
}

NetworkInterface InterfaceSelector::make_interface(const std::string& name,
                                                   const IpAddress& address, std::uint32_t mtu) {
  const auto entry = ids_.try_emplace({name, address.is_v4()}, ids_.size() + 1).first;
  return {entry->second, name, address, static_cast<std::uint16_t>(std::min(mtu, kMaxMtu))};
}

}  // namespace haul::runtime
