#include "transport/io/netlink.h"
#include "os/runtime/log.h"

#include <libmnl/libmnl.h>
#include <linux/if.h>
#include <linux/if_arp.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>

#include <cstring>
#include <map>

#include "os/runtime/socket.h"

namespace haul::runtime {
namespace {

using LinkMap = std::map<int, Link>;
using AttributeMap = std::map<int, const nlattr*>;

template <typename Header>
const Header& get_header(const nlmsghdr* message) {
  return *static_cast<const Header*>(mnl_nlmsg_get_payload(message));
}

AttributeMap parse_attributes(const nlmsghdr* message, std::size_t header_size) {
  AttributeMap attributes;
  const auto insert = [](const nlattr* attribute, void* map) {
    (*static_cast<AttributeMap*>(map))[mnl_attr_get_type(attribute)] = attribute;
    return MNL_CB_OK;
  };
  mnl_attr_parse(message, header_size, insert, &attributes);
  return attributes;
}

Bytes get_payload(const nlattr* attribute) {
  return {static_cast<const std::uint8_t*>(mnl_attr_get_payload(attribute)),
          mnl_attr_get_payload_len(attribute)};
}

bool is_ip_family(int family) { return family == AF_INET || family == AF_INET6; }

void add_link(const nlmsghdr* message, LinkMap& links) {
  const auto& header = get_header<ifinfomsg>(message);
  const AttributeMap attributes = parse_attributes(message, sizeof(header));
  if (!attributes.contains(IFLA_IFNAME) || !attributes.contains(IFLA_MTU)) return;
  Link& link = links[header.ifi_index];
  link.index = header.ifi_index;
  link.name = mnl_attr_get_str(attributes.at(IFLA_IFNAME));
  link.mtu = mnl_attr_get_u32(attributes.at(IFLA_MTU));
  link.allows_segmentation = attributes.contains(IFLA_GSO_MAX_SEGS) &&
                             mnl_attr_get_u32(attributes.at(IFLA_GSO_MAX_SEGS)) > 1;
  link.is_up = (header.ifi_flags & IFF_UP) != 0 && (header.ifi_flags & IFF_LOWER_UP) != 0;
  link.type = get_link_type(header.ifi_type);
}

void add_address(const nlmsghdr* message, LinkMap& links) {
  const auto& header = get_header<ifaddrmsg>(message);
  const auto link = links.find(static_cast<int>(header.ifa_index));
  if (link == links.end() || !is_ip_family(header.ifa_family) ||
      (header.ifa_family == AF_INET6 && header.ifa_scope == RT_SCOPE_LINK) ||
      (header.ifa_flags & (IFA_F_TENTATIVE | IFA_F_DADFAILED)) != 0) {
    return;
  }
  const AttributeMap attributes = parse_attributes(message, sizeof(header));
  // On a point-to-point link, IFA_ADDRESS is the peer's address.
  const auto address = attributes.find(attributes.contains(IFA_LOCAL) ? IFA_LOCAL : IFA_ADDRESS);
  if (address == attributes.end()) return;
  link->second.addresses.push_back(
      {.prefix = {IpAddress::from_bytes(get_payload(address->second)), header.ifa_prefixlen},
       .is_deprecated = (header.ifa_flags & IFA_F_DEPRECATED) != 0});
}

std::vector<int> get_output_indexes(const AttributeMap& attributes) {
  if (attributes.contains(RTA_OIF)) {
    return {static_cast<int>(mnl_attr_get_u32(attributes.at(RTA_OIF)))};
  }
  std::vector<int> indexes;
  Bytes hops =
      attributes.contains(RTA_MULTIPATH) ? get_payload(attributes.at(RTA_MULTIPATH)) : Bytes();
  while (hops.size() >= sizeof(rtnexthop)) {
    const auto* hop = reinterpret_cast<const rtnexthop*>(hops.data());
    indexes.push_back(hop->rtnh_ifindex);
    hops = hops.subspan(std::min<std::size_t>(RTNH_ALIGN(hop->rtnh_len), hops.size()));
  }
  return indexes;
}

void add_route(const nlmsghdr* message, LinkMap& links) {
  const auto& header = get_header<rtmsg>(message);
  if (!is_ip_family(header.rtm_family) || header.rtm_type != RTN_UNICAST) return;
  const AttributeMap attributes = parse_attributes(message, sizeof(header));
  const auto find_address = [&](int type) {
    return attributes.contains(type)
               ? std::optional(IpAddress::from_bytes(get_payload(attributes.at(type))))
               : std::nullopt;
  };
  const IpAddress unspecified = header.rtm_family == AF_INET ? IpAddress::from_v4(0) : IpAddress();
  const LinkRoute route{{find_address(RTA_DST).value_or(unspecified), header.rtm_dst_len},
                        find_address(RTA_GATEWAY),
                        find_address(RTA_PREFSRC),
                        header.rtm_table == RT_TABLE_MAIN};
  for (const int index : get_output_indexes(attributes)) {
    if (links.contains(index)) links[index].routes.push_back(route);
  }
}

void add_queue(const nlmsghdr* message, LinkMap& links) {
  const auto& header = get_header<tcmsg>(message);
  const AttributeMap attributes = parse_attributes(message, sizeof(header));
  if (header.tcm_parent != TC_H_ROOT || !links.contains(header.tcm_ifindex) ||
      !attributes.contains(TCA_STATS)) {
    return;
  }
  tc_stats stats{};
  const Bytes payload = get_payload(attributes.at(TCA_STATS));
  std::memcpy(&stats, payload.data(), std::min(sizeof(stats), payload.size()));
  links[header.tcm_ifindex].queue_counts = {stats.bytes + stats.backlog, stats.drops};
}

int handle_message(const nlmsghdr* message, void* context) {
  auto& links = *static_cast<LinkMap*>(context);
  if (message->nlmsg_type == RTM_NEWLINK) add_link(message, links);
  if (message->nlmsg_type == RTM_NEWADDR) add_address(message, links);
  if (message->nlmsg_type == RTM_NEWROUTE) add_route(message, links);
  if (message->nlmsg_type == RTM_NEWQDISC) add_queue(message, links);
  return MNL_CB_OK;
}

// Returns false and sets errno on failure: EINTR if the table changed during the dump.
bool dump_table(std::uint16_t request_type, std::size_t header_size, LinkMap& links) {
  const FileDescriptor socket(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  Buffer buffer(32 * kKibibyte);
  nlmsghdr* request = mnl_nlmsg_put_header(buffer.data());
  request->nlmsg_type = request_type;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  mnl_nlmsg_put_extra_header(request, header_size);
  if (!socket.is_valid() || ::send(socket.get(), request, request->nlmsg_len, 0) < 0) return false;
  int status = MNL_CB_OK;
  while (status == MNL_CB_OK) {
    const ssize_t size = ::recv(socket.get(), buffer.data(), buffer.size(), 0);
    if (size < 0) return false;
    status = mnl_cb_run(buffer.data(), size, 0, 0, handle_message, &links);
  }
  return status == MNL_CB_STOP;
}

}  // namespace

LinkType get_link_type(std::uint16_t hardware_type) {
  if (hardware_type == ARPHRD_LOOPBACK) return LinkType::kLoopback;
  const bool is_raw_ip =
      hardware_type == ARPHRD_NONE || hardware_type == ARPHRD_RAWIP || hardware_type == ARPHRD_PPP;
  return is_raw_ip ? LinkType::kRawIp : LinkType::kEthernet;
}

Expected<std::vector<Link>> read_links(RouteQuery route_query) {
  constexpr int kMaxAttemptCount = 100;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    LinkMap links;
    if (dump_table(RTM_GETLINK, sizeof(ifinfomsg), links) &&
        dump_table(RTM_GETADDR, sizeof(ifaddrmsg), links) &&
        (route_query == RouteQuery::kOmit || dump_table(RTM_GETROUTE, sizeof(rtmsg), links))) {
      std::vector<Link> result;
      for (auto& [index, link] : links) result.push_back(std::move(link));
      return result;
    }
    if (errno != EINTR) break;
  }
  return make_system_error(ErrorCause::kUnavailable, "cannot read the interfaces through netlink");
}

std::map<std::string, QueueCounts> read_queue_counts() {
  LinkMap links;
  std::map<std::string, QueueCounts> counts;
  if (!dump_table(RTM_GETLINK, sizeof(ifinfomsg), links) ||
      !dump_table(RTM_GETQDISC, sizeof(tcmsg), links)) {
    return counts;
  }
  for (const auto& [index, link] : links) {
    if (link.queue_counts) counts[link.name] = *link.queue_counts;
  }
  return counts;
}

std::optional<IpAddress> find_source_address(int link_index, const IpAddress& destination) {
  const auto socket = open_socket(get_address_family(destination), SOCK_DGRAM);
  const NativeAddress address = to_native_address({destination, 1});
  if (!socket || !bind_to_link(*socket, link_index) ||
      ::connect(socket->get(), &address.generic, address.get_size()) != 0) {
    return std::nullopt;
  }
  return get_local_address(*socket).ip;
}

Expected<EventLoop::Registration> watch_links(EventLoop& loop, RouteQuery route_query,
                                              std::function<void(std::vector<Link>)> handler) {
  auto opened = open_socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE);
  HAUL_TRY(opened);
  const auto socket = std::make_shared<FileDescriptor>(std::move(*opened));
  sockaddr_nl address{.nl_family = AF_NETLINK,
                      .nl_groups = RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR};
  if (route_query == RouteQuery::kInclude) {
    address.nl_groups |= RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_ROUTE;
  }
  if (::bind(socket->get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0) {
    return make_system_error(ErrorCause::kFailed, "cannot subscribe to netlink notifications");
  }
  // A notification only triggers a new dump, so lost notifications (ENOBUFS) need no handling.
  return loop.watch_descriptor(
      socket->get(), EPOLLIN, [socket, route_query, handler = std::move(handler)](std::uint32_t) {
        while (::recv(socket->get(), nullptr, 0, 0) >= 0 || errno == ENOBUFS) {
        }
        if (auto links = read_links(route_query)) {
          handler(std::move(*links));
        } else {
          get_logger()->warn("{}", links.error().message);
        }
      });
}

}  // namespace haul::runtime
