
#include <algorithm>

#include "os/runtime/log.h"
#include "os/runtime/socket.h"
#include "transport/io/ip_bypass.h"
#include "transport/io/netlink.h"
#include "transport/io/packet_network.h"
#include "transport/io/packet_ring.h"
#include "transport/io/packet_socket.h"

namespace haul::runtime {
namespace {

bool covers_family(const SocketAddress& address, bool is_v4) {
  return address.ip.is_v4() == is_v4 || address.ip == IpAddress();
}

// An unspecified address stands for the host's current addresses, so that a host that also forwards
// packets does not answer for others.
SocketFilter build_listen_filter(bool is_v4, const std::vector<SocketAddress>& addresses,
                                 const std::vector<Link>& links) {
  std::vector<IpPrefix> destinations;
  std::vector<std::uint16_t> ports;
  for (const SocketAddress& address : addresses) {
    if (!covers_family(address, is_v4)) continue;
    ports.push_back(address.port);
    if (!address.ip.is_unspecified()) {
      destinations.push_back(make_host_prefix(address.ip));
      continue;
    }
    for (const Link& link : links) {
      for (const LinkAddress& local : link.addresses) {
        const bool is_subnet_local = link.type == LinkType::kLoopback && is_v4;
        destinations.push_back(is_subnet_local ? local.prefix : make_host_prefix(local.prefix.ip));
      }
    }
  }
  return build_destination_filter(is_v4, destinations, ports);
}

// The addresses of `link` that a listen address covers, with that address's port.
std::vector<SocketAddress> select_link_addresses(const Link& link,
                                                 const std::vector<SocketAddress>& addresses) {
  std::vector<SocketAddress> selected;
  for (const LinkAddress& local : link.addresses) {
    const IpAddress& ip = local.prefix.ip;
    for (const SocketAddress& address : addresses) {
      const bool is_covered =
          address.ip == ip || (address.ip.is_unspecified() && covers_family(address, ip.is_v4()));
      if (is_covered && selected.size() < kMaxFilterAddressCount) {
        selected.push_back({ip, address.port});
      }
    }
  }
  return selected;
}

// A failure is no error, but connection tracking then sees the requests without their replies. See
// journal/server-packet-io.md.
void update_ip_bypass(IpBypass& bypass, const std::vector<SocketAddress>& addresses,
                      const std::vector<Link>& links) {
  std::map<int, std::vector<SocketAddress>> selections;
  for (const Link& link : links) {
    auto selected = select_link_addresses(link, addresses);
    if (!selected.empty() && link.type != LinkType::kLoopback)
      selections[link.index] = std::move(selected);
  }
  const std::map<int, Error> errors = bypass.update_links(selections);
  for (const Link& link : links) {
    if (!errors.contains(link.index)) continue;
    get_logger()->info(
        "packets on {:?} cross this host's firewall, which must not reject them: if it is "
        "stateful, put `tcp dport {} accept` before its `ct state` rules. The bypass that avoids "
        "this needs CAP_BPF, CAP_NET_ADMIN and Linux 6.6 ({})",
        link.name, selections[link.index].front().port, errors.at(link.index).message);
  }
}

// The sockets of one address family that share its packets, numbered in the order of joining.
class FanoutGroup {
 public:
  Expected<> add_socket(const FileDescriptor& socket, std::uint32_t shard_count) {
    const int flags = id_ ? 0 : PACKET_FANOUT_FLAG_UNIQUEID;
    int value = (PACKET_FANOUT_CBPF | flags) << 16 | id_.value_or(0);
    socklen_t size = sizeof(value);
    if (!set_socket_option(socket, SOL_PACKET, PACKET_FANOUT, value) ||
        ::getsockopt(socket.get(), SOL_PACKET, PACKET_FANOUT, &value, &size) != 0) {
      return make_system_error(ErrorCause::kFailed, "cannot join a packet fanout group");
    }
    if (std::exchange(id_, value & 0xffff)) return {};
    return attach_filter(socket, SOL_PACKET, PACKET_FANOUT_DATA,
                         build_steering_program(shard_count));
  }

 private:
  std::optional<int> id_;
};

class PacketServerNetwork final : public ServerNetwork {
 public:
  PacketServerNetwork(const ShardInput& input, std::vector<SocketAddress> addresses,
                      std::shared_ptr<const std::vector<FileDescriptor>> reservations)
      : input_(input), addresses_(std::move(addresses)), reservations_(std::move(reservations)) {}

  Expected<> open_sockets(std::array<FanoutGroup, 2>& fanout_groups, std::uint32_t shard_index,
                          std::uint32_t shard_count) {
    owns_ip_bypass_ = shard_index == 0;
    auto sender = LinkSender::open();
    HAUL_TRY(sender);
    link_sender_ = std::move(*sender);
    for (const bool is_v4 : {true, false}) {
      const auto is_covered = [&](const auto& address) { return covers_family(address, is_v4); };
      if (std::ranges::none_of(addresses_, is_covered)) continue;
      HAUL_TRY(open_family(is_v4));
      if (shard_count == 1) continue;
      HAUL_TRY(fanout_groups[is_v4].add_socket(families_[is_v4].ring->get_socket(), shard_count));
    }
    return track_local_addresses();
  }

  MutableBytes reserve_packet(const Route& route, std::size_t size) override {
    is_reserved_on_loopback_ = get_reply_link_type(route) == LinkType::kLoopback;
    if (!is_reserved_on_loopback_) return link_sender_->reserve_packet(route, size);
    loopback_packet_.resize(size);
    return loopback_packet_;
  }

  void commit_packet() override {
    if (!is_reserved_on_loopback_) return link_sender_->commit_packet();
    // The kernel discards a local source address that AF_PACKET injects into loopback.
    const auto& sender = families_[is_v4_packet(loopback_packet_)].loopback_sender;
    std::copy(loopback_packet_.begin(), loopback_packet_.end(),
              sender->reserve_packet({}, loopback_packet_.size()).begin());
    sender->commit_packet();
  }

  void flush() override {
    link_sender_->flush();
    link_sender_->report_errors(drop_counts_.send_errors, "a packet socket");
    for (const Family& family : families_) {
      if (family.loopback_sender) {
        family.loopback_sender->flush();
        family.loopback_sender->report_errors(drop_counts_.send_errors, "loopback");
      }
    }
  }

  DropCounts read_drop_counts() override {
    for (const Family& family : families_) {
      if (family.ring)
        drop_counts_.receive_drop_count += take_packet_drop_count(family.ring->get_socket());
    }
    return drop_counts_;
  }

 private:
  struct Family {
    std::unique_ptr<RoutedSender> loopback_sender;
    std::unique_ptr<PacketRing> ring;
    EventLoop::Registration watch;
  };

  Expected<> open_family(bool is_v4) {
    auto sender = RoutedSender::open(is_v4 ? IpAddress::from_v4(0) : IpAddress(), 0);
    HAUL_TRY(sender);
    auto ring = open_packet_socket().and_then(PacketRing::open);
    HAUL_TRY(ring);
    Family& family = families_[is_v4];
    family.loopback_sender = std::move(*sender);
    family.ring = std::move(*ring);
    const FileDescriptor& socket = family.ring->get_socket();
    HAUL_TRY(attach_filter(socket, SOL_SOCKET, SO_ATTACH_FILTER, build_drop_filter()));
    HAUL_TRY(start_receiving(socket, is_v4));
    family.watch = input_.loop.watch_descriptor(
        socket.get(), EPOLLIN, [this, &family](auto) { family.ring->receive_packets(input_); });
    return {};
  }

  Expected<> track_local_addresses() {
    const auto is_wildcard = [](const auto& address) { return address.ip.is_unspecified(); };
    if (std::ranges::any_of(addresses_, is_wildcard)) {
      auto watch = watch_links(input_.loop, RouteQuery::kOmit, [this](const auto& links) {
        if (const auto result = update_filters(links); !result) {
          get_logger()->warn("{}", result.error().message);
        }
      });
      HAUL_TRY(watch);
      link_watch_ = std::move(*watch);
    }
    const auto links = read_links(RouteQuery::kOmit);
    HAUL_TRY(links);
    return update_filters(*links);
  }

  Expected<> update_filters(const std::vector<Link>& links) {
    for (const bool is_v4 : {true, false}) {
      if (!families_[is_v4].ring) continue;
      HAUL_TRY(attach_filter(families_[is_v4].ring->get_socket(), SOL_SOCKET, SO_ATTACH_FILTER,
                             build_listen_filter(is_v4, addresses_, links)));
    }
    if (owns_ip_bypass_) update_ip_bypass(ip_bypass_, addresses_, links);
    return {};
  }

  ShardInput input_;
  std::vector<SocketAddress> addresses_;
  std::shared_ptr<const std::vector<FileDescriptor>> reservations_;
  std::unique_ptr<LinkSender> link_sender_;
  std::array<Family, 2> families_;  // Indexed by is_v4.
  EventLoop::Registration link_watch_;
  bool owns_ip_bypass_ = false;
  IpBypass ip_bypass_;
  bool is_reserved_on_loopback_ = false;
  Buffer loopback_packet_;
  DropCounts drop_counts_;
};

}  // namespace

Expected<ShardNetworks> open_packet_server_networks(std::vector<SocketAddress>& addresses,
                                                    const std::vector<ShardInput>& shards) {
  const auto reservations = std::make_shared<std::vector<FileDescriptor>>();
  for (SocketAddress& address : addresses) {
    auto reservation = reserve_port(address);
    HAUL_TRY(reservation);
    reservations->push_back(std::move(*reservation));
  }
  std::array<FanoutGroup, 2> fanout_groups;
  ShardNetworks networks;
  for (const ShardInput& shard : shards) {
    auto network = std::make_unique<PacketServerNetwork>(shard, addresses, reservations);
    HAUL_TRY(network->open_sockets(fanout_groups, networks.size(), shards.size()));
    networks.push_back(std::move(network));
  }
  return networks;
}

}  // namespace haul::runtime
