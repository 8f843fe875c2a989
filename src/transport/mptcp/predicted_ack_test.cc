// An opener that defers the ACKs of a steady path. See journal/predicted-acks.md.
#include <gtest/gtest.h>

#include "transport/mptcp/testing/transfer.h"

namespace haul::mptcp {
namespace {

constexpr std::uint64_t kByteCount = 3'000'000;

// A segment takes 17 ms on this link. `fields` are further members of its JSON object.
std::string make_path(std::string_view name, std::string_view fields = "") {
  return fmt::format(R"({{"name": "{}", "rate_mbit": 0.7, "rtt_ms": 60, "queue_ms": 500{}}})", name,
                     fields);
}

class BusyTransfer {
 public:
  BusyTransfer(const std::string& paths, bool defers_acks)
      : transfer("[" + paths + "]", kByteCount, 1, {.is_always_busy = true}) {
    transfer.run_until_time(1s);
    transfer.client_stream->allow_deferred_acks(defers_acks);
  }

  // From 10 to 14 s.
  double measure_segments_per_ack() {
    transfer.run_until_time(10s);
    const auto received_count = transfer.get_server_count(Counter::kPacketsReceived);
    const auto sent_count = transfer.get_server_count(Counter::kPacketsSent);
    transfer.run_until_time(14s);
    return static_cast<double>(transfer.get_server_count(Counter::kPacketsReceived) -
                               received_count) /
           static_cast<double>(transfer.get_server_count(Counter::kPacketsSent) - sent_count);
  }
  double measure_total_seconds() {
    EXPECT_TRUE(transfer.run_to_completion());
    return to_seconds(transfer.get_elapsed_time());
  }

  testing::Transfer transfer;
};

double measure_slowdown(const std::string& paths) {
  return BusyTransfer(paths, true).measure_total_seconds() /
         BusyTransfer(paths, false).measure_total_seconds();
}

TEST(PredictedAckTest, ASteadyPathNeedsFewAcksAndKeepsItsRate) {
  EXPECT_LT(BusyTransfer(make_path("a"), false).measure_segments_per_ack(), 4);
  EXPECT_GT(BusyTransfer(make_path("a"), true).measure_segments_per_ack(), 12);
  EXPECT_LT(measure_slowdown(make_path("a")), 1.01);
}

TEST(PredictedAckTest, DeferredAcksCauseNoProbeRetransmissionOrCopy) {
  BusyTransfer busy(make_path("a") + "," + make_path("b"), true);
  busy.transfer.run_until_time(10s);
  const Counters prior_counters = busy.transfer.client.get_counters();
  int empty_segment_count = 0;
  busy.transfer.uplink_filter = [&](std::size_t, wire::Segment& segment) {
    empty_segment_count += segment.payload.empty() ? 1 : 0;
    return true;
  };
  busy.transfer.run_until_time(14s);
  EXPECT_EQ(empty_segment_count, 0);
  for (const Counter counter : {Counter::kRetransmittedBytes, Counter::kReinjectedBytes}) {
    EXPECT_EQ(busy.transfer.get_client_count(counter), prior_counters[counter]);
  }
}

TEST(PredictedAckTest, FollowsChangesOfTheRate) {
  EXPECT_LT(measure_slowdown(make_path("a", R"(, "rate_steps": [{"at_s": 7, "rate_mbit": 0.15},
      {"at_s": 14, "rate_mbit": 1.5}])")),
            1.03);
}

TEST(PredictedAckTest, RepairsLossesOfSegmentsAndOfAcks) {
  EXPECT_LT(measure_slowdown(make_path("a", R"(, "loss": 0.01)")), 1.03);
}

TEST(PredictedAckTest, AFailoverCopiesTheSegmentsWhoseDeliveryWasAssumed) {
  BusyTransfer busy(make_path("a") + "," + make_path("b"), true);
  ASSERT_GT(busy.measure_segments_per_ack(), 12);
  busy.transfer.uplink_filter = [](std::size_t path_index, wire::Segment&) {
    return path_index != 0;
  };
  busy.transfer.longest_gap = {};
  EXPECT_TRUE(busy.transfer.run_to_completion());
  EXPECT_LT(to_seconds(busy.transfer.longest_gap), 0.8);
}

TEST(PredictedAckTest, AMiddleboxThatClearsTheMarkRestoresTheUsualAcks) {
  BusyTransfer busy(make_path("a"), true);
  busy.transfer.uplink_filter = [](std::size_t, wire::Segment& segment) {
    segment.urgent_pointer = 0;
    return true;
  };
  EXPECT_LT(busy.measure_segments_per_ack(), 4);
  EXPECT_LT(busy.measure_total_seconds(),
            1.01 * BusyTransfer(make_path("a"), false).measure_total_seconds());
}

TEST(PredictedAckTest, AMiddleboxThatDropsMarkedSegmentsCostsLittle) {
  BusyTransfer busy(make_path("a"), true);
  busy.transfer.uplink_filter = [](std::size_t, wire::Segment& segment) {
    return segment.urgent_pointer == 0;
  };
  EXPECT_LT(busy.measure_total_seconds(),
            1.05 * BusyTransfer(make_path("a"), false).measure_total_seconds());
}

}  // namespace
}  // namespace haul::mptcp
