// How an endpoint's packet rate changes its ACKs. See journal/receive-fast-path.md.
#include <gtest/gtest.h>

#include "transport/mptcp/testing/transfer.h"

namespace haul::mptcp {
namespace {

constexpr int kBusyPacketRate = 25'000;
constexpr int kSaturatedPacketRate = 110'000;

struct AckStatistics {
  int segment_count = 0;
  int ack_count = 0;
  Duration longest_delay{};

  [[nodiscard]] double get_segments_per_ack() const { return 1.0 * segment_count / ack_count; }
};

// Measures 1 s of a steady transfer without PSH, while the listener also receives
// `other_packet_rate` packets per second that belong to no connection.
AckStatistics measure_acks(double rate_mbit, int other_packet_rate) {
  testing::Transfer transfer(
      fmt::format(R"([{{"name": "a", "rate_mbit": {}, "rtt_ms": 200, "queue_ms": 2000}}])",
                  rate_mbit),
      100'000'000);
  transfer.uplink_filter = [](std::size_t, wire::Segment& segment) {
    segment.flags &= ~wire::kPsh;
    return true;
  };
  const Duration load_start_time = 8s;
  const Duration start_time = load_start_time + 300ms;
  transfer.run_until_time(load_start_time);

  AckStatistics statistics;
  std::optional<Duration> first_unacked_time;
  std::uint64_t read_count = transfer.read_count;
  // Also serves as a predicate that never ends the run.
  const auto record_arrival = [&] {
    if (std::exchange(read_count, transfer.read_count) == transfer.read_count) return false;
    ++statistics.segment_count;
    first_unacked_time = first_unacked_time.value_or(transfer.get_elapsed_time());
    return false;
  };
  transfer.downlink_filter = [&](std::size_t, wire::Segment&) {
    record_arrival();
    const Duration now = transfer.get_elapsed_time();
    statistics.longest_delay = std::max(statistics.longest_delay,
                                        now - std::exchange(first_unacked_time, {}).value_or(now));
    ++statistics.ack_count;
    return true;
  };
  const wire::Segment other_segment{.source = {transfer.interfaces[0].address, 1},
                                    .destination = transfer.connect_options.server,
                                    .flags = wire::kRst};
  for (Duration time = load_start_time; time < start_time + 1s; time += 10ms) {
    if (time == start_time) statistics = {};
    for (int count = 0; count < other_packet_rate / 100; ++count) {
      transfer.inject_to_server(0, other_segment);
    }
    transfer.run_until(record_arrival, time + 10ms);
  }
  return statistics;
}

// A segment arrives every 3 ms.
TEST(AckPolicyTest, ABusierEndpointAcknowledgesMoreSegmentsAtOnce) {
  EXPECT_NEAR(measure_acks(4, 0).get_segments_per_ack(), 2, 0.3);
  EXPECT_NEAR(measure_acks(4, kBusyPacketRate).get_segments_per_ack(), 9, 1.5);
  EXPECT_NEAR(measure_acks(4, kSaturatedPacketRate).get_segments_per_ack(), 14, 1.5);
}

// A segment arrives every 60 ms.
TEST(AckPolicyTest, ABusyEndpointAcknowledgesSlowSegmentsInPairs) {
  EXPECT_NEAR(measure_acks(0.2, 0).get_segments_per_ack(), 1, 0.1);
  EXPECT_NEAR(measure_acks(0.2, kBusyPacketRate).get_segments_per_ack(), 2, 0.3);
}

// A segment arrives every 150 ms, and a sender would take twice that for an outage.
TEST(AckPolicyTest, ABusyEndpointAcknowledgesSparseSegmentsWithoutDelay) {
  for (const int packet_rate : {kBusyPacketRate, kSaturatedPacketRate}) {
    const AckStatistics statistics = measure_acks(0.08, packet_rate);
    EXPECT_GT(statistics.segment_count, 4) << packet_rate;
    EXPECT_EQ(to_seconds(statistics.longest_delay), 0) << packet_rate;
  }
}

}  // namespace
}  // namespace haul::mptcp
