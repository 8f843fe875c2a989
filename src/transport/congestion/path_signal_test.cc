// What the default algorithm infers from RTTs and losses.
#include <gtest/gtest.h>

#include <cmath>

#include "transport/congestion/contention_detector.h"
#include "transport/congestion/delay_signature.h"
#include "transport/congestion/delay_window.h"
#include "transport/congestion/loss_window.h"
#include "transport/congestion/pause_classifier.h"
#include "transport/congestion/route_change_detector.h"
#include "transport/congestion/share_probe.h"
#include "transport/congestion/yield_experiment.h"

namespace haul::congestion {
namespace {

using Evidence = YieldExperiment::Evidence;

constexpr std::uint32_t kMss = 1000;
constexpr Duration kBaseRtt = 50ms;

// A link that acknowledges one segment per `ack_interval_`.
class PathSignalTest : public testing::Test {
 protected:
  AckSample make_sample(Duration rtt) {
    now_ += ack_interval_;
    return {
        .now = now_, .mss = kMss, .acked_bytes = kMss, .acked_send_time = now_ - rtt, .rtt = rtt};
  }

  // A `loss_interval` of 0 loses nothing.
  void acknowledge_segments(int segment_count, Duration rtt, int loss_interval = 0) {
    for (int index = 1; index <= segment_count; ++index) {
      AckSample sample = make_sample(rtt);
      if (loss_interval > 0 && index % loss_interval == 0) {
        sample.lost_bytes = kMss;
        sample.new_hole_count = 1;
      }
      if (const auto round =
              model_.handle_ack(sample, delay_window_.estimate_random_loss(sample))) {
        delay_window_.handle_round(*round);
        if (contention_.handle_round(now_, *round, is_neighbor_contended_))
          contention_.mark_contended(now_);
        has_route_changed_ |= route_change_detector_.handle_round(
            *round, model_, delay_window_.get_target_rtt(), delay_window_.get_rate());
        experiment_.handle_round(now_, *round, delay_window_.get_rate(), Evidence::kNone);
      }
      delay_window_.handle_ack(sample);
    }
  }

  void overflow_queue(Duration queue_delay) {
    acknowledge_segments(300, kBaseRtt);
    acknowledge_segments(300, kBaseRtt + queue_delay, 3);
    acknowledge_segments(500, kBaseRtt + queue_delay / 4);
  }

  // The RTT falls by `rtt_decrease` across a pause of half of the 200 ms queue.
  double measure_share(Duration rtt_decrease) {
    constexpr Duration kRtt = kBaseRtt + 200ms;
    acknowledge_segments(500, kRtt);
    ShareProbe probe;
    probe.pause_until(probe.start_measurement(now_, model_), model_);
    EXPECT_TRUE(probe.is_paused(now_ + 99ms));
    EXPECT_FALSE(probe.is_paused(now_ + 101ms));
    for (int index = 0; index < 250; ++index) EXPECT_FALSE(probe.handle_ack(make_sample(kRtt)));
    now_ += 100ms - rtt_decrease;
    return probe.handle_ack(make_sample(kRtt - rtt_decrease)).value();
  }

  // At 1,000 segments per second, and then at half of that.
  void yield_behind_policer() {
    acknowledge_segments(300, kBaseRtt);
    acknowledge_segments(250, kBaseRtt, 4);
    ASSERT_EQ(experiment_.get_evidence(), Evidence::kSuspected);
    wait_for_reclaim();
  }

  void wait_for_reclaim() {
    ack_interval_ = 2ms;
    for (int count = 0; count < 10'000 && experiment_.is_yielding(); ++count)
      acknowledge_segments(1, kBaseRtt);
    ASSERT_TRUE(experiment_.is_reclaiming());
    ack_interval_ = 1100us;
  }

  // As overflow_queue(), at 5,000 segments per second.
  void overflow_fast_queue(Duration queue_delay) {
    ack_interval_ = 200us;
    acknowledge_segments(1500, kBaseRtt);
    acknowledge_segments(1500, kBaseRtt + queue_delay, 3);
    acknowledge_segments(2500, kBaseRtt + queue_delay / 4);
  }

  [[nodiscard]] bool is_contended() const { return contention_.is_contended(now_); }

  TimePoint now_{100s};
  Duration ack_interval_ = 1ms;
  PathModel model_{now_, kBaseRtt};
  DelayWindow delay_window_{model_, kMss};
  ContentionDetector contention_{model_};
  RouteChangeDetector route_change_detector_;
  YieldExperiment experiment_{model_, kMss};
  bool is_neighbor_contended_ = false;
  bool has_route_changed_ = false;
};

TEST_F(PathSignalTest, DelayWindowProbesOnlyWhileTheQueueIsEmpty) {
  acknowledge_segments(1000, 150ms);
  EXPECT_NEAR(delay_window_.get_window(), 75 * kMss, 2 * kMss);
  acknowledge_segments(300, kBaseRtt);
  EXPECT_GT(delay_window_.get_window(), 120 * kMss);
}

TEST_F(PathSignalTest, DelayWindowFollowsACollapseBeforeItsRoundEnds) {
  acknowledge_segments(1000, 70ms);
  ack_interval_ = 100ms;
  for (int index = 1; index <= 60; ++index) acknowledge_segments(1, 70ms + index * 100ms);
  EXPECT_LT(delay_window_.get_window(), 5 * kMss);
}

TEST_F(PathSignalTest, DelayWindowProbesATinyQueueAtTheDelayOfTheHosts) {
  overflow_fast_queue(4ms);
  acknowledge_segments(5000, kBaseRtt + 800us);
  EXPECT_GT(delay_window_.get_probe_gain(), 0);
  acknowledge_segments(1000, kBaseRtt + 800us, 40);
  EXPECT_EQ(delay_window_.get_probe_gain(), 0);
}

TEST_F(PathSignalTest, AfterAnOverflowTheProbeGainDoublesOnlyWhileTheRateGrows) {
  overflow_fast_queue(20ms);
  acknowledge_segments(2500, kBaseRtt);
  EXPECT_LT(delay_window_.get_probe_gain(), 0.15);
  for (; ack_interval_ > 20us; ack_interval_ = ack_interval_ * 2 / 3)
    acknowledge_segments(static_cast<int>(kBaseRtt / ack_interval_), kBaseRtt);
  EXPECT_GT(delay_window_.get_probe_gain(), 0.7);
}

TEST_F(PathSignalTest, DelayWindowCoversLessAggregationWhileTheQueueOverflows) {
  overflow_fast_queue(8ms);
  const auto measure_aggregation_size = [this](int loss_interval) {
    for (int burst = 0; burst < 300; ++burst) {
      now_ += 5ms;
      acknowledge_segments(25, kBaseRtt + 8ms, burst % 5 == 0 ? loss_interval : 0);
    }
    return delay_window_.get_aggregation_size();
  };
  ack_interval_ = 0s;
  EXPECT_LT(measure_aggregation_size(25), kMss);
  EXPECT_GT(measure_aggregation_size(0), 15 * kMss);
}

TEST_F(PathSignalTest, SevereLossInFewAcksIsAnOverflowOnlyIfItContinues) {
  acknowledge_segments(300, kBaseRtt);
  const auto is_next_round_an_overflow = [this] {
    ack_interval_ = kBaseRtt;
    AckSample sample = make_sample(kBaseRtt);
    sample.acked_bytes = sample.lost_bytes = 300 * kMss;
    sample.new_hole_count = 1;
    return model_.handle_ack(sample, 0).value().is_overflow();
  };
  EXPECT_FALSE(is_next_round_an_overflow());
  EXPECT_TRUE(is_next_round_an_overflow());
}

TEST_F(PathSignalTest, RandomLossCountsTowardTheRateButOverflowDoesNot) {
  acknowledge_segments(1000, 70ms, 20);
  EXPECT_NEAR(model_.get_rate(), 1050 * kMss, 15 * kMss);
  acknowledge_segments(1000, 150ms, 3);
  EXPECT_NEAR(model_.get_rate(), 1000 * kMss, 15 * kMss);
}

TEST_F(PathSignalTest, OwnOverflowIsNoContention) {
  overflow_queue(20ms);
  EXPECT_FALSE(is_contended());
  overflow_queue(20ms);
  EXPECT_FALSE(is_contended());
}

TEST_F(PathSignalTest, LossAtAFullQueueIsContentionUntilARandomLoss) {
  overflow_queue(20ms);
  acknowledge_segments(200, 70ms, 50);
  EXPECT_TRUE(is_contended());
  acknowledge_segments(200, 52ms, 50);
  EXPECT_FALSE(is_contended());
}

TEST_F(PathSignalTest, ContentionLastsWhileTheQueueStands) {
  overflow_queue(20ms);
  acknowledge_segments(200, 70ms, 50);
  acknowledge_segments(30'000, 65ms);
  EXPECT_TRUE(is_contended());
  acknowledge_segments(30'000, kBaseRtt);
  EXPECT_FALSE(is_contended());
}

TEST_F(PathSignalTest, AFullQueueIsContentionIfANeighborHasFoundOtherFlows) {
  overflow_queue(20ms);
  acknowledge_segments(200, 68ms);
  EXPECT_FALSE(is_contended());
  is_neighbor_contended_ = true;
  acknowledge_segments(200, 68ms);
  EXPECT_TRUE(is_contended());
}

TEST_F(PathSignalTest, LinkThatReclaimsItsRateIsAloneAndYieldsLessOften) {
  const auto measure_idle_time = [this] {
    acknowledge_segments(450, kBaseRtt, 50);
    EXPECT_FALSE(experiment_.is_reclaiming());
    const TimePoint start_time = now_;
    while (!experiment_.is_yielding() && now_ < start_time + 60s)
      acknowledge_segments(4, kBaseRtt, 4);
    return to_seconds(now_ - start_time);
  };
  yield_behind_policer();
  EXPECT_NEAR(measure_idle_time(), 1.6, 0.2);
  wait_for_reclaim();
  EXPECT_NEAR(measure_idle_time(), 20, 0.2);
}

TEST_F(PathSignalTest, ScatteredLossInAReclaimConfirmsOtherFlowsUntilTheNextOne) {
  yield_behind_policer();
  const double rate = experiment_.get_reclaimed_rate();
  acknowledge_segments(100, kBaseRtt, 8);
  EXPECT_EQ(experiment_.get_evidence(), Evidence::kConfirmed);
  EXPECT_LT(experiment_.get_reclaimed_rate(), rate);
  wait_for_reclaim();
  acknowledge_segments(450, kBaseRtt);
  EXPECT_EQ(experiment_.get_evidence(), Evidence::kNone);
}

TEST_F(PathSignalTest, CapacityThatFallsBelowTheRateOfAYieldConfirmsNoOtherFlows) {
  yield_behind_policer();
  ack_interval_ = 4ms;
  for (int count = 0; count < 8; ++count) {
    acknowledge_segments(13, kBaseRtt, count == 0 ? 0 : 3);
    ASSERT_NE(experiment_.get_evidence(), Evidence::kConfirmed) << "count=" << count;
  }
}

TEST_F(PathSignalTest, RandomLossEndsAConfirmedYieldAndModerateLossStartsTheNextOne) {
  yield_behind_policer();
  acknowledge_segments(100, kBaseRtt, 8);
  ASSERT_EQ(experiment_.get_evidence(), Evidence::kConfirmed);
  acknowledge_segments(20'000, kBaseRtt, 50);
  for (int count = 0; count < 200; ++count) {
    acknowledge_segments(200, kBaseRtt, 50);
    ASSERT_EQ(experiment_.get_evidence(), Evidence::kNone) << "count=" << count;
  }
  acknowledge_segments(200, kBaseRtt, 8);
  EXPECT_TRUE(experiment_.is_yielding());
}

TEST_F(PathSignalTest, LossInATinyQueueStartsAYieldButNoContention) {
  overflow_queue(4ms);
  acknowledge_segments(250, 54ms, 8);
  EXPECT_EQ(experiment_.get_evidence(), Evidence::kSuspected);
  EXPECT_FALSE(is_contended());
}

TEST_F(PathSignalTest, LossInOneHoleConfirmsNoOtherFlows) {
  yield_behind_policer();
  Round round{.acked_bytes = 30 * kMss, .lost_bytes = 20 * kMss, .loss_count = 8, .hole_count = 1};
  acknowledge_segments(100, kBaseRtt);
  experiment_.handle_round(now_, round, 0, Evidence::kNone);
  EXPECT_TRUE(experiment_.is_reclaiming());
  round.hole_count = 8;
  experiment_.handle_round(now_, round, 0, Evidence::kNone);
  EXPECT_EQ(experiment_.get_evidence(), Evidence::kConfirmed);
}

TEST_F(PathSignalTest, AMinorityShareIsContentionUntilTheQueueDrains) {
  acknowledge_segments(500, 250ms);
  contention_.handle_share(0.6, false);
  EXPECT_FALSE(is_contended());
  contention_.handle_share(0.3, false);
  EXPECT_TRUE(is_contended());
  contention_.handle_drained_queue();
  EXPECT_FALSE(is_contended());
}

TEST_F(PathSignalTest, LossWindowThatHasRegainedLittleDecreasesMore) {
  acknowledge_segments(500, 90ms);
  LossWindow window(kMss);
  window.raise_window(now_, 200 * kMss);
  window.decrease(now_, model_, window.get_window());
  EXPECT_NEAR(window.get_window(), 0.7 * 0.7 * 200 * kMss, kMss);
}

TEST_F(PathSignalTest, OnlyALinkThatDroppedItsFlightMaySendThroughAPause) {
  acknowledge_segments(500, kBaseRtt);
  PauseClassifier classifier;
  const auto measure_allowance = [&](Duration pause, std::uint64_t remaining_segment_count) {
    now_ += pause;
    AckSample sample = make_sample(pause + kBaseRtt);
    sample.prior_bytes_in_flight = 50 * kMss;
    sample.bytes_in_flight = remaining_segment_count * kMss;
    classifier.handle_ack(sample, pause, model_);
    sample.acked_bytes = 4000 * kMss;
    classifier.handle_ack(sample, 1ms, model_);
    return classifier.get_allowance(model_);
  };
  EXPECT_EQ(measure_allowance(300ms, 49), 0);
  EXPECT_NEAR(measure_allowance(300ms, 0), 250 * kMss, 10 * kMss);
}

TEST_F(PathSignalTest, LossWindowDetectsAnOverflowThatOnlyOtherFlowsSuffered) {
  acknowledge_segments(500, 150ms);
  LossWindow window(kMss);
  window.decrease(now_, model_, window.get_window());
  const auto detect_at = [&](double rtt) {
    return window.detect_missed_overflow(
        {.start_time = now_ += 1s, .rtt_sum = rtt, .rtt_count = 1});
  };
  for (const double rtt : {0.12, 0.148, 0.13}) EXPECT_FALSE(detect_at(rtt)) << rtt;
  EXPECT_TRUE(detect_at(0.09));
  window.handle_missed_overflow(now_);
  for (const double rtt : {0.12, 0.06, 0.148, 0.09}) EXPECT_FALSE(detect_at(rtt)) << rtt;
}

TEST_F(PathSignalTest, RouteHasChangedIfHalfTheRateLeavesTheRttConstant) {
  acknowledge_segments(300, kBaseRtt);
  acknowledge_segments(5000, 200ms);
  EXPECT_FALSE(has_route_changed_);
  ack_interval_ = 3ms;
  acknowledge_segments(300, 200ms);
  EXPECT_TRUE(has_route_changed_);
}

TEST_F(PathSignalTest, ARevertedRouteChangeLeavesTheQueueAsDeepAsBefore) {
  overflow_queue(20ms);
  const double full_rtt = model_.get_full_rtt();
  model_.handle_route_change(to_seconds(kBaseRtt + 18ms));
  acknowledge_segments(100, kBaseRtt);
  EXPECT_NEAR(model_.get_full_rtt(), full_rtt, 1e-6);
}

TEST_F(PathSignalTest, PauseShortensTheQueueByTheOwnShare) {
  EXPECT_NEAR(measure_share(100ms), 1, 0.02);
  EXPECT_NEAR(measure_share(25ms), 0.25, 0.02);
}

TEST_F(PathSignalTest, CoupledLossWindowsDivideTheIncreaseOfOneFlow) {
  const auto measure_total_increase = [this](int link_count) {
    LossWindow window(kMss);
    window.set_window(90.0 * kMss / link_count);
    window.reset_growth();
    for (int index = 0; index < 900 / link_count; ++index) {
      ack_interval_ = kBaseRtt * link_count / 90;
      window.increase(make_sample(kBaseRtt), model_, window.get_window(),
                      link_count * window.get_window());
    }
    return link_count * window.get_window() / kMss - 90;
  };
  EXPECT_NEAR(measure_total_increase(1), 5.3, 0.5);
  EXPECT_NEAR(measure_total_increase(3), measure_total_increase(1), 0.1);
}

TEST(DelaySignatureTest, TellsASharedQueueFromSeparateOnes) {
  DelaySignature first;
  DelaySignature shared;
  DelaySignature separate;
  DelaySignature idle;
  for (int step = 0; step < 200; ++step) {
    const TimePoint time{10s + step * 10ms};
    const double queue_delay = 0.02 * (1 + std::sin(step / 10.0));
    first.add_sample(time, 0.05 + queue_delay);
    shared.add_sample(time, 0.09 + queue_delay);
    separate.add_sample(time, 0.05 + 0.02 * (1 + std::sin(step / 17.0)));
    idle.add_sample(time, 0.05);
  }
  EXPECT_TRUE(shared.compare(first).value().shares_queue);
  EXPECT_NEAR(shared.compare(first).value().max_rtt_difference, 0.04, 0.005);
  EXPECT_FALSE(separate.compare(first).value().shares_queue);
  EXPECT_FALSE(idle.compare(idle).has_value());
}

}  // namespace
}  // namespace haul::congestion
