#include "tools/emulator/network.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "transport/wire/segment.h"

namespace haul::emulator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr TimePoint kStartTime(1000s);

class NetworkTest : public testing::Test, public PacketReceiver {
 protected:
  struct Arrival {
    Duration time;
    std::size_t path_index;
    Direction direction;
    Buffer packet;
  };

  void start_network(const Workload& workload) {
    network_ = std::make_unique<Network>(workload, *this);
    network_->set_start_time(kStartTime);
    arrivals_.clear();
  }
  void start_path(const PathConfig& path, std::uint64_t seed = 1) {
    start_network({.seed = seed, .paths = {path}});
  }

  void send_packets(Duration time, std::size_t count, std::size_t size = 1500,
                    Direction direction = Direction::kUplink, std::size_t path_index = 0) {
    network_->process(kStartTime + time);
    Buffer packet(size);
    for (std::size_t index = 0; index < count; ++index) {
      store_big_endian(&packet[4], sent_count_++);
      if (direction == Direction::kUplink) {
        network_->send_from_client(kStartTime + time, path_index, packet);
      } else {
        network_->send_from_server(kStartTime + time, path_index, packet);
      }
    }
  }

  std::vector<Duration> collect_arrival_times() {
    network_->process(kStartTime + 1h);
    std::vector<Duration> times(arrivals_.size());
    std::ranges::transform(arrivals_, times.begin(), &Arrival::time);
    return times;
  }

  std::vector<std::uint32_t> collect_packet_numbers() {
    collect_arrival_times();
    std::vector<std::uint32_t> numbers(arrivals_.size());
    std::ranges::transform(arrivals_, numbers.begin(), [](const Arrival& arrival) {
      return load_big_endian<std::uint32_t>(&arrival.packet[4]);
    });
    return numbers;
  }

  void send_paced_packets(int count, Direction direction = Direction::kUplink) {
    sent_count_ = 0;
    for (int index = 0; index < count; ++index) send_packets(index * 1ms, 1, 100, direction);
  }

  DirectionStatistics get_uplink_statistics() { return network_->get_statistics(0).uplink; }

  void deliver_to_client(TimePoint time, std::size_t path_index, Bytes packet) override {
    arrivals_.push_back(
        {time - kStartTime, path_index, Direction::kDownlink, {packet.begin(), packet.end()}});
  }
  void deliver_to_server(TimePoint time, std::size_t path_index, Bytes packet) override {
    arrivals_.push_back(
        {time - kStartTime, path_index, Direction::kUplink, {packet.begin(), packet.end()}});
  }

  std::unique_ptr<Network> network_;
  std::vector<Arrival> arrivals_;
  std::uint32_t sent_count_ = 0;
};

// At 12 Mbit/s, 1500 bytes take 1 ms.
TEST_F(NetworkTest, AddsSerializationAndHalfTheRttWithOrWithoutMiddleboxes) {
  for (const int middlebox_count : {0, 1}) {
    PathConfig path{.uplink = {.rate_mbit = 12}, .down_rate_mbit = 6, .rtt = 40ms};
    path.middleboxes.resize(middlebox_count, {ClampMssConfig{}});
    start_path(path);
    send_packets(0ms, 3);
    EXPECT_LE(network_->get_next_deadline(), kStartTime + 21ms);
    send_packets(100ms, 2, 1500, Direction::kDownlink);
    EXPECT_THAT(collect_arrival_times(), ElementsAre(21ms, 22ms, 23ms, 122ms, 124ms));
    EXPECT_EQ(network_->get_next_deadline(), kNever);
  }
}

TEST_F(NetworkTest, CountsTimeFromTheFirstPacket) {
  network_ = std::make_unique<Network>(
      Workload{.paths = {{.rtt = 0ms, .outages = {{.begin = 1s}}}}}, *this);
  send_packets(50s, 1);
  send_packets(50s + 900ms, 1);
  send_packets(51s, 1);
  EXPECT_EQ(network_->get_start_time(), kStartTime + 50s);
  EXPECT_THAT(collect_packet_numbers(), ElementsAre(0, 1));
}

TEST_F(NetworkTest, DropsAtTheTailAndKeepsTheQueueSizeWhenTheRateChanges) {
  start_path({.uplink = {.rate_mbit = 12, .rate_steps = {{1s, 1.2}}, .max_delay = 10ms}});
  send_packets(0s, 15);
  send_packets(2s, 15);
  EXPECT_EQ(collect_arrival_times().size(), 20U);
  EXPECT_EQ(get_uplink_statistics().queue_drop_count, 10U);
  EXPECT_EQ(arrivals_.back().time, 2s + 100ms + 15ms);
}

TEST_F(NetworkTest, QueuesAtLeast3000Bytes) {
  start_path({.uplink = {.rate_mbit = 1, .max_delay = 1ms}});
  send_packets(0s, 5);
  EXPECT_THAT(collect_packet_numbers(), ElementsAre(0, 1));
}

TEST_F(NetworkTest, SerializesOnePacketAcrossRateSteps) {
  start_path(
      {.uplink = {.rate_mbit = 12, .rate_steps = {{500us, 0}, {10ms, 6}, {20ms, 0}}}, .rtt = 0ms});
  send_packets(0s, 2);
  send_packets(30ms, 1);
  EXPECT_THAT(collect_arrival_times(), ElementsAre(11ms, 13ms));
}

TEST_F(NetworkTest, FollowsAndRepeatsATrace) {
  const auto trace = std::make_shared<Trace>(Trace{{2ms, 2ms, 7ms, 10ms}});
  start_path({.uplink = {.trace = trace}, .rtt = 0ms});
  send_packets(0ms, 6);
  send_packets(31ms, 4, 1000);  // Three packets fill two opportunities.
  send_packets(50ms, 1);
  EXPECT_THAT(collect_arrival_times(),
              ElementsAre(2ms, 2ms, 7ms, 10ms, 12ms, 12ms, 32ms, 32ms, 32ms, 37ms, 50ms));
}

TEST_F(NetworkTest, SizesATraceQueueAtTheMeanRate) {
  start_path({.uplink = {.trace = std::make_shared<Trace>(Trace{{1ms, 4ms}}), .max_delay = 20ms}});
  send_packets(0ms, 30);
  EXPECT_EQ(collect_arrival_times().size(), 10U);
}

TEST_F(NetworkTest, SharesABottleneckQueue) {
  const PathConfig path{.bottleneck_index = 0, .rtt = 0ms};
  start_network(
      {.bottlenecks = {{"cell", {.rate_mbit = 12, .max_delay = 3ms}}}, .paths = {path, path}});
  send_packets(0s, 2, 1500, Direction::kUplink, 0);
  send_packets(0s, 2, 1500, Direction::kUplink, 1);
  EXPECT_THAT(collect_arrival_times(), ElementsAre(1ms, 2ms, 3ms));
  EXPECT_EQ(network_->get_statistics(1).uplink.queue_drop_count, 1U);
}

TEST_F(NetworkTest, PolicesInFrontOfTheQueue) {
  start_path({.uplink = {.policer = PolicerConfig{1.2, 3000}}});
  send_packets(0ms, 3);
  send_packets(11ms, 3);
  EXPECT_THAT(collect_packet_numbers(), ElementsAre(0, 1, 3));
}

TEST_F(NetworkTest, DropsPacketsAboveTheMtuInBothDirections) {
  start_path({.mtu = 1280});
  for (const Direction direction : {Direction::kUplink, Direction::kDownlink}) {
    send_packets(0s, 1, 1281, direction);
    send_packets(0s, 1, 1280, direction);
  }
  EXPECT_THAT(collect_packet_numbers(), testing::UnorderedElementsAre(1, 3));
  EXPECT_EQ(get_uplink_statistics().mtu_drop_count, 1U);
}

TEST_F(NetworkTest, DropsPacketsInFlightInAnOutage) {
  start_path({.rtt = 200ms, .outages = {{1s, 1010ms}}});
  for (const Duration time : {890ms, 950ms, 1005ms, 1010ms}) {
    send_packets(time, 1, 100, Direction::kDownlink);
    send_packets(time, 1, 100, Direction::kUplink);
  }
  EXPECT_THAT(collect_packet_numbers(), ElementsAre(0, 1, 6, 7));
  EXPECT_EQ(get_uplink_statistics().outage_drop_count, 2U);
}

TEST_F(NetworkTest, AppliesAOneWayOutageThatIsAddedLater) {
  start_path({});
  send_packets(0s, 1, 100, Direction::kUplink);
  send_packets(0s, 1, 100, Direction::kDownlink);
  network_->add_outage(0, {.begin = 1ms, .directions = Directions::kDownlink});
  EXPECT_THAT(collect_packet_numbers(), ElementsAre(0));
}

TEST_F(NetworkTest, ChangesTheRttWithoutReordering) {
  start_path({.uplink = {.rate_mbit = 12}, .rtt = 20ms, .rtt_steps = {{1s, 400ms}, {2s, 20ms}}});
  for (const Duration time : {0ms, 1000ms, 1898ms, 2000ms, 3000ms}) send_packets(time, 1);
  EXPECT_THAT(collect_arrival_times(), ElementsAre(11ms, 1201ms, 2099ms, 2099ms, 3011ms));
  EXPECT_TRUE(std::ranges::is_sorted(collect_packet_numbers()));
}

TEST_F(NetworkTest, AddsUpToHalfTheJitterWithoutReordering) {
  start_path({.uplink = {.rate_mbit = 12}, .rtt = 0ms, .jitter = 20ms});
  for (int index = 0; index < 1000; ++index) send_packets(index * 1s, 1);
  std::vector<Duration> delays = collect_arrival_times();
  for (Duration& delay : delays) delay = delay % 1s - 1ms;
  EXPECT_THAT(std::ranges::min(delays), testing::AllOf(testing::Ge(0ms), testing::Lt(1ms)));
  EXPECT_THAT(std::ranges::max(delays), testing::AllOf(testing::Gt(9ms), testing::Le(10ms)));

  start_path({.jitter = 20ms});
  send_paced_packets(1000);
  EXPECT_TRUE(std::ranges::is_sorted(collect_packet_numbers()));
}

TEST_F(NetworkTest, ReleasesAggregatedPacketsTogetherAtTheLinkRate) {
  start_path({.uplink = {.rate_mbit = 12}, .rtt = 0ms, .aggregation = 2500us});
  send_packets(0s, 4);
  EXPECT_THAT(collect_arrival_times(), ElementsAre(2500us, 2500us, 5ms, 5ms));
}

TEST_F(NetworkTest, LosesTheMeanFractionInBurstsOfTheMeanLength) {
  constexpr int kPacketCount = 100'000;
  for (const auto& [burst_length, direction] :
       {std::pair(1.0, Direction::kUplink), {4.0, Direction::kDownlink}}) {
    start_path({.loss = 0.05, .loss_burst_packets = burst_length});
    send_paced_packets(kPacketCount, direction);
    const std::vector<std::uint32_t> numbers = collect_packet_numbers();
    double burst_count = 0;
    for (std::size_t index = 1; index < numbers.size(); ++index) {
      burst_count += numbers[index] != numbers[index - 1] + 1 ? 1 : 0;
    }
    const auto lost_count = static_cast<double>(kPacketCount - numbers.size());
    EXPECT_NEAR(lost_count / kPacketCount, 0.05, 0.005);
    EXPECT_NEAR(lost_count / burst_count, burst_length, 0.1 * burst_length);
  }
}

TEST_F(NetworkTest, DependsOnlyOnTheSeed) {
  const auto run = [this](std::uint64_t seed) {
    start_path({.jitter = 5ms, .loss = 0.1}, seed);
    send_paced_packets(100);
    return collect_arrival_times();
  };
  EXPECT_EQ(run(7), run(7));
  EXPECT_NE(run(7), run(8));
}

TEST_F(NetworkTest, RoutesRepliesByPlannedAndLearnedAddresses) {
  start_network({.paths = {{}, {}, {}}});
  const SocketAddress server{get_server_address(), 1};
  const SocketAddress unplanned{*parse_ip_address("192.0.2.7"), 2};
  const Buffer reply = wire::build_packet({.source = server, .destination = unplanned});
  network_->send_from_server(kStartTime, reply);
  EXPECT_THAT(collect_arrival_times(), IsEmpty());

  network_->send_from_client(kStartTime + 1h, 2,
                             wire::build_packet({.source = unplanned, .destination = server}));
  network_->process(kStartTime + 2h);
  network_->send_from_server(kStartTime + 2h, reply);
  network_->send_from_server(
      kStartTime + 3h,
      wire::build_packet({.source = {get_server_address(0, IpVersion::kV6)},
                          .destination = {get_client_address(1, IpVersion::kV6)}}));
  network_->process(kStartTime + 4h);
  ASSERT_EQ(arrivals_.size(), 3U);
  EXPECT_EQ(arrivals_[1].path_index, 2U);
  EXPECT_EQ(arrivals_[2].path_index, 1U);
}

}  // namespace
}  // namespace haul::emulator
