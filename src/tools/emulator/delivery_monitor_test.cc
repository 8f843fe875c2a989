#include "tools/emulator/delivery_monitor.h"

#include <gtest/gtest.h>

namespace haul::emulator {
namespace {

constexpr std::uint64_t kServerKey = 0xfedcba9876543210;
constexpr std::uint32_t kServerToken = 0x18f9781b;

class DeliveryMonitorTest : public testing::Test {
 protected:
  void record_segment(Duration time, Direction direction, std::uint16_t client_port,
                      std::uint8_t flags, std::uint32_t ack, const wire::Options& options = {}) {
    wire::Segment segment = make_segment(
        {{IpAddress::from_v4(1), client_port}, {IpAddress::from_v4(2), server_port_}}, direction);
    segment.flags = flags;
    segment.ack = ack;
    segment.options = options;
    monitor_.record_packet(time, direction, wire::build_packet(segment));
  }
  void record_data_ack(Duration time, std::uint16_t port, std::uint32_t ack,
                       std::uint32_t data_ack) {
    record_segment(time, Direction::kDownlink, port, wire::kAck, ack,
                   {.dss = wire::Dss{.data_ack = wire::WireDataSequence{data_ack}}});
  }

  std::uint16_t server_port_ = 443;
  DeliveryMonitor monitor_{443};
};

TEST_F(DeliveryMonitorTest, FollowsTheDataAckAcrossSubflows) {
  constexpr auto kSynAck = wire::kSyn | wire::kAck;
  record_segment(0s, Direction::kDownlink, 1, kSynAck, 100,
                 {.mp_capable = wire::MpCapable{.sender_key = kServerKey}});
  record_data_ack(1s, 1, 2100, 52'000);
  record_segment(1s, Direction::kUplink, 2, wire::kSyn, 0,
                 {.mp_join_syn = wire::MpJoinSyn{.token = kServerToken}});
  record_segment(1s, Direction::kDownlink, 2, kSynAck, 7,
                 {.mp_join_syn_ack = wire::MpJoinSynAck{}});
  record_data_ack(2s, 2, 90'007, 52'000);  // Only the subflow advances.
  record_data_ack(3s, 2, 90'017, 52'010);  // A keepalive.
  record_data_ack(4s, 1, 5100, 145'000);
  record_data_ack(9s, 2, 90'017, 145'000);
  EXPECT_EQ(monitor_.get_statistics().byte_count, 95'000U);
  EXPECT_EQ(monitor_.get_statistics().longest_gap, 3s);
  EXPECT_EQ(monitor_.get_statistics().last_delivery_time, 4s);
}

TEST_F(DeliveryMonitorTest, FollowsPlainTcpOnTheMeasuredPortOnly) {
  for (const std::uint16_t port : {443, 80}) {
    server_port_ = port;
    record_segment(0s, Direction::kDownlink, 1, wire::kSyn | wire::kAck, 0xffff'ff00);
    record_segment(1s, Direction::kDownlink, 1, wire::kAck, 0x1000);
  }
  EXPECT_EQ(monitor_.get_statistics().byte_count, 0x1100U);
}

TEST_F(DeliveryMonitorTest, CountsAGapThatNoDeliveryEnds) {
  record_segment(0s, Direction::kDownlink, 1, wire::kSyn | wire::kAck, 0);
  record_segment(1s, Direction::kDownlink, 1, wire::kAck, 5000);
  wire::Segment segment =
      make_segment({{IpAddress::from_v4(1), 1}, {IpAddress::from_v4(2), 443}}, Direction::kUplink);
  const Buffer payload(1000);
  segment.payload = payload;
  monitor_.record_client_packet(8s, wire::build_packet(segment));
  EXPECT_EQ(monitor_.get_statistics().longest_gap, 7s);
}

}  // namespace
}  // namespace haul::emulator
