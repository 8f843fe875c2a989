// What the default algorithm infers from RTTs and losses.
#include <gtest/gtest.h>

#include <cmath>

#include "transport/congestion/delay_signature.h"
#include "transport/congestion/drain_experiment.h"
#include "transport/congestion/loss_classifier.h"
#include "transport/congestion/share_estimator.h"

namespace haul::congestion {
namespace {

constexpr double kMss = 1000;
constexpr double kBaseRtt = 0.05;

// A link that acknowledges one segment per millisecond.
class PathSignalTest : public testing::Test {
 protected:
  LinkSample make_sample(double rtt, double bytes_in_flight = 100 * kMss) {
    now_ += 1ms;
    return {.now = now_,
            .acked_send_time = now_ - from_seconds(rtt),
            .mss = kMss,
            .acked_bytes = kMss,
            .bytes_in_flight = bytes_in_flight,
            .rtt = rtt,
            .delivery_rate = 1000 * kMss};
  }

  // Returns the number of losses that count as overflow. A `loss_interval` of 0 loses nothing.
  int acknowledge_segments(int segment_count, double rtt, int loss_interval = 0) {
    int overflow_count = 0;
    for (int index = 1; index <= segment_count; ++index) {
      LinkSample sample = make_sample(rtt);
      if (loss_interval > 0 && index % loss_interval == 0) sample.lost_bytes = kMss;
      const bool is_round_complete = model_.handle_sample(sample, false);
      overflow_count += classifier_.handle_sample(sample, model_, is_round_complete) ? 1 : 0;
    }
    return overflow_count;
  }

  DrainExperiment::Result run_experiment(double drained_rtt) {
    acknowledge_segments(500, kBaseRtt);
    acknowledge_segments(500, 0.15);
    DrainExperiment experiment(now_, model_);
    for (;;) {
      const LinkSample sample = make_sample(drained_rtt, experiment.get_window());
      model_.handle_sample(sample, true);
      if (const auto result = experiment.handle_sample(sample, false)) return *result;
    }
  }

  TimePoint now_{10s};
  PathModel model_{now_, kBaseRtt, kMss};
  LossClassifier classifier_;
};

TEST_F(PathSignalTest, MeasuresLossWithoutAQueueAsRandom) {
  EXPECT_EQ(acknowledge_segments(3000, kBaseRtt, 50), 0);
  EXPECT_NEAR(classifier_.get_random_loss_rate(), 0.02, 0.003);
}

TEST_F(PathSignalTest, ReportsOverflowOnlyAboveTheRandomLossRate) {
  acknowledge_segments(3000, kBaseRtt, 50);
  EXPECT_EQ(acknowledge_segments(1000, 0.07, 50), 0);
  EXPECT_GT(acknowledge_segments(300, 0.07, 6), 0);
}

TEST_F(PathSignalTest, ReportsTheFirstLossInAQueueOfALosslessLink) {
  acknowledge_segments(1000, kBaseRtt);
  EXPECT_EQ(acknowledge_segments(300, 0.07, 300), 1);
}

TEST_F(PathSignalTest, IsVolatileForAWhileAfterAStall) {
  acknowledge_segments(1000, kBaseRtt);
  EXPECT_FALSE(model_.is_volatile());
  now_ += 1s;
  acknowledge_segments(1, 1 + kBaseRtt);
  EXPECT_TRUE(model_.is_volatile());
  acknowledge_segments(10'000, kBaseRtt);
  EXPECT_FALSE(model_.is_volatile());
}

TEST_F(PathSignalTest, AttributesAQueueThatEmptiesToItself) {
  EXPECT_EQ(run_experiment(kBaseRtt), DrainExperiment::Result::kOwnQueue);
}

TEST_F(PathSignalTest, AttributesAQueueThatShrinksPartlyToOtherFlows) {
  EXPECT_EQ(run_experiment(0.12), DrainExperiment::Result::kSharedQueue);
}

TEST_F(PathSignalTest, AttributesAConstantRttToTheRoute) {
  EXPECT_EQ(run_experiment(0.15), DrainExperiment::Result::kLongerRoute);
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

// Reno flows of 100 segments raise the RTT by 1% per round trip.
TEST(ShareEstimatorTest, MovesTheWindowTowardThatOfTheCompetitors) {
  const auto estimate_factor = [](double window) {
    ShareEstimator estimator;
    for (int round = 0; round < 20; ++round) {
      if (const auto factor = estimator.add_round(0.05 * std::pow(1.01, round), window)) {
        return *factor;
      }
    }
    return 0.0;
  };
  EXPECT_GT(estimate_factor(50), 1.2);
  EXPECT_NEAR(estimate_factor(100), 1, 0.01);
  EXPECT_NEAR(estimate_factor(170), 0.8, 0.05);
}

}  // namespace
}  // namespace haul::congestion
