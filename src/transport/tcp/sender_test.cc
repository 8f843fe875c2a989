#include "transport/tcp/sender.h"

#include <gmock/gmock.h>

namespace haul::tcp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint16_t kMss = 1000;

// Paces one segment per millisecond.
class FixedController final : public congestion::Controller {
 public:
  void handle_send(TimePoint /*now*/, std::uint32_t /*size*/, std::uint64_t /*flight*/) override {}
  void handle_ack(const congestion::AckSample& /*sample*/) override {}
  void handle_timeout(TimePoint /*now*/) override {}
  void handle_spurious_loss(TimePoint /*now*/) override {}
  [[nodiscard]] std::uint64_t get_window() const override { return 100 * kMss; }
  [[nodiscard]] double get_pacing_rate() const override { return 1000 * kMss; }
  [[nodiscard]] double get_bandwidth_estimate() const override { return get_pacing_rate(); }
};

// Segments are numbered from 0, and the RTT is 100 ms.
class SenderTest : public testing::Test {
 protected:
  explicit SenderTest(bool has_sack = true, Duration timer_resolution = kDefaultTimerResolution)
      : has_sack_(has_sack), timer_resolution_(timer_resolution) {}

  static std::uint32_t get_offset(std::uint32_t number) { return 1 + number * kMss; }

  void enqueue_segments(int segment_count) {
    for (int index = 0; index < segment_count; ++index) {
      sender_.enqueue_segment({nullptr, payload_}, 0,
                              {DataOffset(sender_.get_enqueued_offset() - 1), kMss});
    }
  }

  // Returns the numbers of the segments that were sent.
  std::vector<std::uint64_t> run_for(Duration duration, Duration turn_interval = 1ms) {
    std::vector<std::uint64_t> numbers;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += turn_interval) {
      sender_.handle_timeout(now_);
      while (const SentSegment* segment = sender_.poll_segment(now_)) {
        numbers.push_back(segment->offset / kMss);
      }
    }
    return numbers;
  }

  void acknowledge(std::uint32_t next_number, TimePoint echo_time,
                   const std::vector<wire::SackBlock>& blocks = {}) {
    sender_.handle_ack(now_, {.offset = get_offset(next_number),
                              .window = 1'000'000,
                              .sack_blocks = blocks,
                              .echo_time = echo_time,
                              .is_pure = true});
  }

  const bool has_sack_;
  const Duration timer_resolution_;
  const Buffer payload_ = Buffer(kMss);
  const TimePoint start_time_{10s};
  TimePoint now_ = start_time_;
  Sender sender_{now_,
                 {.peer = {.window = UINT16_MAX, .has_sack = has_sack_},
                  .handshake_rtt = 100ms,
                  .timer_resolution = timer_resolution_},
                 kMss,
                 std::make_unique<FixedController>()};
};

TEST_F(SenderTest, KeepsItsPacingRateWhenTurnsAreLate) {
  enqueue_segments(100);
  EXPECT_NEAR(run_for(81ms, 8ms).size(), 82, 2);
}

TEST_F(SenderTest, SendsABurstOfTwoTicksAfterAnIdlePeriod) {
  now_ += 50ms;
  enqueue_segments(10);
  EXPECT_THAT(run_for(1ms), ElementsAre(0, 1, 2));
}

TEST_F(SenderTest, DiscardsOnlyUnsentCopiesBelowTheDataAck) {
  for (std::uint64_t index = 0; index < 6; ++index) {
    sender_.enqueue_segment(
        {nullptr, payload_}, 0,
        {.data_offset = DataOffset(index * kMss), .size = kMss, .is_copy = true});
  }
  ASSERT_THAT(run_for(1ms), ElementsAre(0, 1, 2));
  sender_.discard_obsolete_copies(now_, DataOffset(6 * kMss - 1));
  EXPECT_EQ(sender_.get_enqueued_offset(), get_offset(6));
  sender_.discard_obsolete_copies(now_, DataOffset(6 * kMss));
  EXPECT_EQ(sender_.get_enqueued_offset(), get_offset(3));
  enqueue_segments(1);
  EXPECT_THAT(run_for(10ms), ElementsAre(3));
}

TEST_F(SenderTest, KeepsTheRestOfAnObsoleteMappingThatIsPartlySent) {
  MappingLabel label{.data_offset = DataOffset(0), .size = 4 * kMss, .is_copy = true};
  for (; label.offset_in_mapping < label.size; label.offset_in_mapping += kMss) {
    sender_.enqueue_segment({nullptr, payload_}, 0, label);
  }
  ASSERT_THAT(run_for(1ms), ElementsAre(0, 1, 2));
  sender_.discard_obsolete_copies(now_, DataOffset(4 * kMss));
  EXPECT_THAT(run_for(10ms), ElementsAre(3));
}

class HighResolutionSenderTest : public SenderTest {
 protected:
  HighResolutionSenderTest() : SenderTest(/*has_sack=*/true, /*timer_resolution=*/200us) {}
};

TEST_F(HighResolutionSenderTest, SendsAShorterBurstButKeepsItsRateWhenTurnsAreLate) {
  now_ += 50ms;
  enqueue_segments(100);
  EXPECT_THAT(run_for(1ms), ElementsAre(0));
  EXPECT_NEAR(run_for(81ms, 8ms).size(), 81, 1);
}

TEST_F(SenderTest, RetransmitsOnlyTheSegmentBelowASackBlock) {
  enqueue_segments(6);
  run_for(105ms);
  acknowledge(1, start_time_, {{get_offset(2), get_offset(6)}});
  EXPECT_THAT(run_for(50ms), ElementsAre(1));
}

TEST_F(SenderTest, RetransmitsTheBlockingRangeFirst) {
  enqueue_segments(6);
  run_for(110ms);
  sender_.set_blocking_range({DataOffset(2 * kMss), DataOffset(3 * kMss)});
  acknowledge(0, start_time_, {{get_offset(4), get_offset(6)}});
  now_ += 10ms;
  EXPECT_THAT(run_for(50ms), ElementsAre(2, 0, 1, 3));
}

TEST_F(SenderTest, SendsABlockingCopyBeyondTheCongestionWindow) {
  enqueue_segments(100);
  run_for(101ms);
  const DataRange copy{DataOffset(500 * kMss), DataOffset(501 * kMss)};
  sender_.enqueue_segment({nullptr, payload_}, 0,
                          {.data_offset = copy.begin, .size = kMss, .is_copy = true});
  EXPECT_THAT(run_for(10ms), IsEmpty());
  sender_.set_blocking_range(copy);
  EXPECT_THAT(run_for(10ms), ElementsAre(100));
}

TEST_F(SenderTest, RetransmitsNothingWhenTheOriginalsArriveAfterATimeout) {
  enqueue_segments(6);
  run_for(1s);
  ASSERT_TRUE(sender_.is_timed_out());
  acknowledge(1, start_time_);
  EXPECT_THAT(run_for(50ms), IsEmpty());
}

TEST_F(SenderTest, RetransmitsTheWholeFlightWhenOnlyTheProbeArrives) {
  enqueue_segments(6);
  run_for(1s);
  acknowledge(1, sender_.get_scoreboard()[0].send_time);
  EXPECT_THAT(run_for(50ms), ElementsAre(1, 2, 3, 4, 5));
}

TEST_F(SenderTest, RetransmitsAFlightBeforeAnyTimeoutWhenALaterKeepaliveIsEchoed) {
  enqueue_segments(3);
  run_for(120ms);
  acknowledge(0, start_time_ + 20ms);
  EXPECT_THAT(run_for(20ms), ElementsAre(0, 1, 2));
}

TEST_F(SenderTest, AppliesShiftedSackBlocksOnceTheShiftIsKnown) {
  constexpr std::uint32_t kShift = 0x7654'3210;
  const auto make_block = [&](std::uint32_t begin, std::uint32_t end) {
    return wire::SackBlock{get_offset(begin) + kShift, get_offset(end) + kShift};
  };
  enqueue_segments(12);
  run_for(110ms);
  for (const std::uint32_t end : {2, 3, 4, 5}) acknowledge(0, start_time_, {make_block(1, end)});
  for (const std::uint32_t end : {7, 8, 12}) acknowledge(0, start_time_, {make_block(6, end)});
  const TimePoint retransmission_time = now_;
  EXPECT_THAT(run_for(100ms), ElementsAre(0));
  acknowledge(5, retransmission_time, {make_block(6, 12)});
  EXPECT_THAT(run_for(50ms), ElementsAre(5));
}

TEST_F(SenderTest, DetectsLossFromAProbeWhoseRttIsBelowTheMinimum) {
  enqueue_segments(4);
  // The probe leaves after 210 ms, and the timeout would follow 300 ms later.
  ASSERT_THAT(run_for(480ms), ElementsAre(0, 1, 2, 3, 3));
  sender_.request_retransmission(sender_.get_scoreboard()[3]);
  ASSERT_THAT(run_for(10ms), ElementsAre(3));
  acknowledge(0, start_time_ - 1s, {{get_offset(3), get_offset(4)}});
  EXPECT_THAT(run_for(10ms), ElementsAre(0, 1, 2));
}

TEST_F(SenderTest, RetransmitsASmallSegmentBelowAShiftedSackBlock) {
  constexpr std::uint32_t kShift = 0x7654'3210;
  for (int index = 0; index < 3; ++index) {
    sender_.enqueue_segment({nullptr, Bytes(payload_).first(40)}, 0, {});
  }
  run_for(110ms);
  for (const std::uint32_t end : {81, 121})
    acknowledge(0, start_time_, {{kShift + 41, kShift + end}});
  EXPECT_THAT(run_for(10ms), ElementsAre(0));
}

// Segments 0 to 4 of 10 are lost, and the first of them has been retransmitted.
class SenderWithoutSackTest : public SenderTest {
 protected:
  SenderWithoutSackTest() : SenderTest(false) {
    acknowledge(0, start_time_);  // Opens the window, so that later ACKs are duplicates.
    enqueue_segments(10);
    run_for(110ms);
    for (int index = 0; index < 5; ++index) acknowledge(0, start_time_);
    EXPECT_THAT(run_for(100ms), ElementsAre(0));
  }
};

TEST_F(SenderWithoutSackTest, SendsNewDataDuringRecovery) {  // RFC 6582 section 3.2, step 3.
  EXPECT_TRUE(sender_.can_accept_data());
  enqueue_segments(1);
  EXPECT_THAT(run_for(5ms), ElementsAre(10));
}

TEST_F(SenderWithoutSackTest, RetransmitsTheRestOfABurstAfterOnePartialAck) {
  acknowledge(1, start_time_ + 110ms);
  EXPECT_THAT(run_for(50ms), ElementsAre(1, 2, 3, 4));
}

TEST_F(SenderWithoutSackTest, RetransmitsTheNextHoleAfterASplitPartialAck) {
  for (int index = 0; index < 3; ++index) acknowledge(0, start_time_);
  acknowledge(1, start_time_ + 110ms);  // Declares segment 1 lost.
  acknowledge(4, start_time_ + 110ms);
  EXPECT_THAT(run_for(50ms), testing::Contains(4));
}

TEST_F(SenderWithoutSackTest, BacksOffWhileDuplicateAcksOutlastItsRetransmissions) {
  std::size_t retransmission_count = 0;
  for (int index = 0; index < 1000; ++index) {
    acknowledge(0, start_time_);
    retransmission_count += std::ranges::count(run_for(10ms), 0);
  }
  EXPECT_LE(retransmission_count, 30U);  // One per 1.5 RTT would be over 60.
}

TEST(RttEstimatorTest, FirstSampleReplacesAHandshakeThatIncludedAPause) {
  RttEstimator estimator(7s);
  estimator.add_sample(20ms);
  EXPECT_EQ(estimator.get_smoothed(), 20ms);
  EXPECT_EQ(estimator.get_timeout(), 220ms);
}

}  // namespace
}  // namespace haul::tcp
