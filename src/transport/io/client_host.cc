#include "transport/io/client_host.h"
#include "os/runtime/log.h"

#include <algorithm>
#include <optional>

#include "transport/io/endpoint_driver.h"
#include "transport/io/interface_selector.h"
#include "transport/io/name_resolver.h"
#include "transport/io/packet_network.h"
#include "transport/io/udp_network.h"
#include "transport/wire/nat64.h"

namespace haul::runtime {

// Stands between the endpoint and the network, to count bytes and to discard packets for interfaces
// that have vanished.
class ClientHost::Implementation final : public Network {
 public:
  Implementation(EventLoop& loop, InterfaceSelector selector, std::vector<SocketAddress> servers)
      : loop_(loop), selector_(std::move(selector)), servers_(std::move(servers)) {}
  ~Implementation() override { driver_.reset(); }

  Expected<> open_network(NetworkKind kind) {
    const PacketHandler handler = std::bind_front(&Implementation::receive_packet, this);
    auto network = kind == NetworkKind::kUdp ? open_udp_client_network(loop_, handler)
                                             : open_packet_client_network(loop_, handler);
    HAUL_TRY(network);
    network_ = std::move(*network);
    endpoint_.emplace(mptcp::EndpointConfig{.local_ports = network_->get_local_ports(),
                                            .timer_resolution = mptcp::kClientTimerResolution},
                      random_);
    driver_.emplace(loop_, *endpoint_, *this);

    auto watch = watch_links(loop_, RouteQuery::kInclude, [this](std::vector<Link> links) {
      links_ = std::move(links);
      update_interfaces();
    });
    HAUL_TRY(watch);
    link_watch_ = std::move(*watch);
    auto links = read_links(RouteQuery::kInclude);
    HAUL_TRY(links);
    links_ = std::move(*links);
    update_interfaces();
    return {};
  }

  MutableBytes reserve_packet(const Route& route, std::size_t size) override {
    const auto meter = meters_.find(route.interface_id);
    is_discarding_ = meter == meters_.end();
    if (is_discarding_) {
      discarded_packet_.resize(size);
      return discarded_packet_;
    }
    meter->second.counts->sent_bytes += size + meter->second.encapsulation_size;
    return network_->reserve_packet(route, size);
  }
  void commit_packet() override {
    if (!is_discarding_) network_->commit_packet();
  }
  void flush() override { network_->flush(); }

 private:
  friend class ClientHost;

  struct Meter {
    WireByteCounts* counts;
    std::size_t encapsulation_size;
  };

  void receive_packet(const Route& route, Bytes packet, wire::ChecksumMode mode) {
    const Meter& meter = meters_.at(route.interface_id);
    meter.counts->received_bytes += packet.size() + meter.encapsulation_size;
    endpoint_->handle_packet(loop_.get_time(), route, packet, mode);
  }

  void update_interfaces() {
    const auto interfaces = network_->set_interfaces(
        selector_.select_interfaces(links_, servers_, find_source_address));
    update_nat64_prefixes(interfaces);
    if (interfaces == endpoint_->get_interfaces()) return;
    meters_.clear();
    for (const NetworkInterface& interface : interfaces) {
      meters_[interface.id] = {&wire_byte_counts_[interface.name],
                               network_->get_encapsulation_size(interface.address.is_v4())};
      get_logger()->debug("using interface {:?} with address={} mtu={}", interface.name,
                          interface.address.to_string(), interface.mtu);
    }
    endpoint_->set_interfaces(interfaces);
    if (nat64_resolver_) nat64_resolver_->request_refresh();
    if (interface_handler_) interface_handler_(loop_.get_time(), interfaces);
  }

  // A link without IPv4 tries the well-known prefix, and those that the system's DNS server
  // reveals.
  void update_nat64_prefixes(const std::vector<NetworkInterface>& interfaces) {
    constexpr std::size_t kMaxPrefixCount = 3;
    const bool has_ipv4_server = std::ranges::any_of(
        servers_, [](const SocketAddress& server) { return server.ip.is_v4(); });
    for (const NetworkInterface& interface : interfaces) {
      std::vector<IpPrefix> prefixes;
      if (has_ipv4_server && std::ranges::none_of(interfaces, [&](const NetworkInterface& other) {
            return other.name == interface.name && other.address.is_v4();
          })) {
        prefixes.push_back(*parse_ip_prefix("64:ff9b::/96"));
        for (const SocketAddress& address : get_nat64_resolver().get_addresses()) {
          const auto prefix =
              address.ip.is_v4() ? std::nullopt : wire::find_nat64_prefix(address.ip);
          if (prefix && prefixes.size() < kMaxPrefixCount &&
              std::ranges::count(prefixes, *prefix) == 0) {
            prefixes.push_back(*prefix);
          }
        }
      }
      endpoint_->set_nat64_prefixes(interface.id, std::move(prefixes));
    }
  }

  // RFC 7050.
  NameResolver& get_nat64_resolver() {
    if (nat64_resolver_) return *nat64_resolver_;
    return nat64_resolver_.emplace(loop_, std::vector{HostPort{"ipv4only.arpa."}},
                                   [this](const auto&) { update_interfaces(); });
  }

  void warn_about_missing_interfaces(const std::vector<std::string>& specifications) const {
    for (const std::string& text : specifications) {
      if (!wire_byte_counts_.contains(text.substr(0, text.find('=')))) {
        get_logger()->warn("interface {:?} is absent, down or without an address; waiting for it",
                           text);
      }
    }
    if (specifications.empty() && meters_.empty()) {
      get_logger()->warn("no interface has a route to a server; waiting for one");
    }
  }

  EventLoop& loop_;
  InterfaceSelector selector_;
  std::vector<SocketAddress> servers_;
  std::vector<Link> links_;
  InterfaceHandler interface_handler_;
  std::map<std::string, WireByteCounts> wire_byte_counts_;
  std::map<InterfaceId, Meter> meters_;  // Of the current interfaces.
  bool is_discarding_ = false;
  Buffer discarded_packet_;
  SecureRandom random_;
  std::unique_ptr<ClientNetwork> network_;
  std::optional<mptcp::Endpoint> endpoint_;
  std::optional<EndpointDriver> driver_;
  EventLoop::Registration link_watch_;
  std::optional<NameResolver> nat64_resolver_;  // Once a link has needed NAT64.
};

Expected<std::unique_ptr<ClientHost>> ClientHost::open(EventLoop& loop, ClientHostOptions options) {
  auto selector = InterfaceSelector::parse(options.network, options.interfaces);
  HAUL_TRY(selector);
  auto implementation =
      std::make_unique<Implementation>(loop, std::move(*selector), std::move(options.servers));
  HAUL_TRY(implementation->open_network(options.network));
  implementation->warn_about_missing_interfaces(options.interfaces);
  return std::unique_ptr<ClientHost>(new ClientHost(std::move(implementation)));
}

ClientHost::ClientHost(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}

ClientHost::~ClientHost() = default;

mptcp::Endpoint& ClientHost::get_endpoint() { return *implementation_->endpoint_; }

RandomSource& ClientHost::get_random() { return implementation_->random_; }

void ClientHost::set_interface_handler(InterfaceHandler handler) {
  implementation_->interface_handler_ = std::move(handler);
}

void ClientHost::set_servers(std::vector<SocketAddress> servers) {
  implementation_->servers_ = std::move(servers);
  implementation_->update_interfaces();
}

std::map<std::string, WireByteCounts> ClientHost::get_wire_byte_counts() const {
  auto counts = implementation_->wire_byte_counts_;
  for (auto& [name, link] : counts) {
    link.sent_bytes += implementation_->network_->get_added_byte_count(name);
    link.send_errors = implementation_->network_->get_send_errors(name);
  }
  return counts;
}

}  // namespace haul::runtime
