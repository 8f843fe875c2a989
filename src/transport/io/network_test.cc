// Both networks on loopback, without a transport.
#include <gmock/gmock.h>

#include <thread>

#include "transport/io/interface_selector.h"
#include "transport/io/packet_network.h"
#include "transport/io/packet_socket.h"
#include "transport/io/udp_network.h"

namespace haul::runtime {
namespace {

constexpr std::uint32_t kShardCount = 3;

struct ReceivedPacket {
  std::uint32_t shard_index;
  Route route;
  Buffer data;
};

class NetworkTest : public testing::TestWithParam<std::tuple<NetworkKind, std::string>> {
 protected:
  void SetUp() override {
    const auto [kind, address_text] = GetParam();
    addresses_ = {parse_socket_address(address_text).value()};
    const auto links = read_links(RouteQuery::kInclude).value();
    if (find_link_with_address(links, addresses_[0].ip) == nullptr) {
      GTEST_SKIP() << "loopback has no address " << address_text;
    }
    if (kind == NetworkKind::kPacket && !open_packet_socket()) {
      GTEST_SKIP() << "the packet network needs CAP_NET_RAW";
    }
    auto servers = open_servers(addresses_);
    ASSERT_TRUE(servers) << servers.error().message;
    servers_ = std::move(*servers);

    const PacketHandler handler = [this](const Route& route, Bytes packet, auto) {
      replies_.push_back({0, route, {packet.begin(), packet.end()}});
    };
    client_ = kind == NetworkKind::kUdp ? open_udp_client_network(loop_, handler)
                                        : open_packet_client_network(loop_, handler).value();
    interface_ = client_
                     ->set_interfaces(InterfaceSelector().select_interfaces(links, addresses_,
                                                                            find_source_address))
                     .at(0);
  }

  Expected<ShardNetworks> open_servers(std::vector<SocketAddress>& addresses) {
    std::vector<ShardInput> inputs;
    for (std::uint32_t index = 0; index < kShardCount; ++index) {
      inputs.push_back({loop_, [this, index](const Route& route, Bytes packet, auto) {
                          requests_.push_back({index, route, {packet.begin(), packet.end()}});
                        }});
    }
    return std::get<0>(GetParam()) == NetworkKind::kUdp
               ? open_udp_server_networks(addresses, inputs)
               : open_packet_server_networks(addresses, inputs);
  }

  wire::Segment make_segment(std::uint8_t flags) {
    const auto ports = client_->get_local_ports();
    return {.source = {interface_.address, ports.empty() ? std::uint16_t{5000} : ports[0]},
            .destination = addresses_[0],
            .flags = flags};
  }

  static void queue_packet(Network& network, const Route& route, const wire::Segment& segment) {
    const Buffer packet = wire::build_packet(segment);
    std::ranges::copy(packet, network.reserve_packet(route, packet.size()).begin());
    network.commit_packet();
  }

  bool wait_for_packets(const std::vector<ReceivedPacket>& packets, std::size_t count) {
    return loop_.run_until([&] { return packets.size() >= count; }, read_clock() + 10s);
  }

  std::uint32_t find_receiving_shard(const wire::Segment& segment) {
    requests_.clear();
    queue_packet(*client_, {.interface_id = interface_.id}, segment);
    client_->flush();
    return wait_for_packets(requests_, 1) ? requests_[0].shard_index : kShardCount;
  }

  static wire::Segment parse_segment(const ReceivedPacket& packet) {
    wire::Segment segment;
    EXPECT_EQ(wire::parse_packet(packet.data, wire::ChecksumMode::kVerify, segment),
              wire::ParseStatus::kOk);
    return segment;
  }

  EventLoop loop_;
  std::vector<SocketAddress> addresses_;
  ShardNetworks servers_;
  std::unique_ptr<ClientNetwork> client_;
  NetworkInterface interface_;
  std::vector<ReceivedPacket> requests_;
  std::vector<ReceivedPacket> replies_;
};

TEST_P(NetworkTest, CountsThePacketsThatOverflowAServersBuffer) {
  const Buffer payload(1300);
  wire::Segment segment = make_segment(wire::kAck);  // For shard 0.
  segment.payload = payload;
  EXPECT_EQ(servers_[0]->read_drop_counts().receive_drop_count, 0U);
  for (int count = 0; count < 60'000; ++count) {
    queue_packet(*client_, {.interface_id = interface_.id}, segment);
  }
  client_->flush();
  EXPECT_GT(servers_[0]->read_drop_counts().receive_drop_count, 0U);
}

TEST_P(NetworkTest, DeliversABatchOfMixedSizesInOrder) {
  const Buffer payload(interface_.mtu - wire::get_base_header_size(interface_.address.is_v4()), 7);
  std::vector<std::size_t> sizes(40, 1000);
  sizes[5] = 10;
  sizes[6] = 0;
  sizes[20] = payload.size();
  for (std::uint32_t index = 0; index < sizes.size(); ++index) {
    wire::Segment segment = make_segment(wire::kAck);
    segment.sequence = index;
    segment.payload = Bytes(payload).first(sizes[index]);
    queue_packet(*client_, {.interface_id = interface_.id}, segment);
  }
  client_->flush();
  ASSERT_TRUE(wait_for_packets(requests_, sizes.size()));
  for (std::uint32_t index = 0; index < sizes.size(); ++index) {
    EXPECT_EQ(parse_segment(requests_[index]).sequence, index);
    EXPECT_EQ(parse_segment(requests_[index]).payload.size(), sizes[index]);
  }
}

// An overloaded shard then sends one ACK per subflow for its backlog. See
// journal/receive-fast-path.md.
TEST_P(NetworkTest, PacketRingDeliversAnOldBacklogInOneTurn) {
  if (std::get<0>(GetParam()) != NetworkKind::kPacket) GTEST_SKIP() << "udp has no ring";
  constexpr std::size_t kPacketCount = 3000;  // Twice the 16 blocks of an ordinary turn.
  const Buffer payload(1200);
  wire::Segment segment = make_segment(wire::kAck);
  segment.payload = payload;
  for (std::size_t count = 0; count < kPacketCount; ++count) {
    queue_packet(*client_, {.interface_id = interface_.id}, segment);
  }
  client_->flush();
  std::this_thread::sleep_for(200ms);
  ASSERT_TRUE(wait_for_packets(requests_, 1));
  EXPECT_EQ(requests_.size(), kPacketCount);
}

// On the packet network, a RST from the kernel would arrive before the reply.
TEST_P(NetworkTest, ReplyFollowsTheRouteOfTheRequest) {
  const wire::Segment request = make_segment(wire::kSyn);
  const std::uint32_t shard_index = find_receiving_shard(request);
  ASSERT_LT(shard_index, kShardCount);
  queue_packet(*servers_[shard_index], requests_[0].route,
               {.source = request.destination, .destination = request.source, .flags = wire::kAck});
  servers_[shard_index]->flush();
  ASSERT_TRUE(wait_for_packets(replies_, 1));
  EXPECT_EQ(replies_[0].route, Route{.interface_id = interface_.id});
  EXPECT_EQ(parse_segment(replies_[0]).flags, wire::kAck);
}

TEST_P(NetworkTest, KernelSteersByAcknowledgmentNumberAndByToken) {
  for (std::uint32_t value = 0; value < 2 * kShardCount; ++value) {
    wire::Segment ack = make_segment(wire::kAck);
    ack.ack = value << 26 | 12345;
    EXPECT_EQ(find_receiving_shard(ack), value % kShardCount);

    wire::Segment syn = make_segment(wire::kSyn);
    syn.sequence = value + 1;
    syn.options = {.mss = 1400, .window_scale = 7, .timestamps = wire::Timestamps{1, 0}};
    EXPECT_EQ(find_receiving_shard(syn), (value + 1) % kShardCount);
    syn.options.mp_join_syn = wire::MpJoinSyn{.token = 0xf000'0000 + value};
    EXPECT_EQ(find_receiving_shard(syn), (0xf000'0000 + value) % kShardCount);
  }
}

TEST_P(NetworkTest, SecondServerOnTheSameAddressIsAUsageError) {
  const auto second = open_servers(addresses_);
  ASSERT_FALSE(second);
  EXPECT_EQ(second.error().cause, ErrorCause::kInvalidArgument);
  EXPECT_THAT(second.error().message, testing::HasSubstr("Address already in use"));
}

INSTANTIATE_TEST_SUITE_P(Loopback, NetworkTest,
                         testing::Combine(testing::Values(NetworkKind::kUdp, NetworkKind::kPacket),
                                          testing::Values("127.0.0.1:0", "[::1]:0")));

}  // namespace
}  // namespace haul::runtime
