#include "transport/congestion/controller.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace haul::congestion {
namespace {

constexpr std::uint32_t kMss = 1000;

// Drives controllers one round trip at a time, with every window used fully.
class ControllerTest : public testing::Test {
 protected:
  void create_subflows(std::string_view algorithm, const std::vector<Duration>& rtts) {
    subflows_.clear();
    group_ = create_group(algorithm, random_).value();
    rtts_ = rtts;
    for (const Duration rtt : rtts) {
      const auto interface_id = static_cast<InterfaceId>(subflows_.size());
      subflows_.push_back(group_->create_controller(now_, {interface_id, kMss, rtt}));
    }
  }

  // Each subflow has one window acknowledged, in interleaved order.
  void run_round() {
    const TimePoint send_time = now_ + 1ms;
    now_ += 100ms;
    std::vector<std::uint64_t> windows;
    for (const auto& subflow : subflows_) {
      windows.push_back(subflow->get_window());
      subflow->handle_send(send_time, kMss, windows.back() - kMss);
    }
    for (std::uint64_t offset = 0; offset < std::ranges::max(windows); offset += kMss) {
      for (std::size_t index = 0; index < subflows_.size(); ++index) {
        if (offset >= windows[index]) continue;
        subflows_[index]->handle_ack({.now = now_,
                                      .mss = kMss,
                                      .acked_bytes = kMss,
                                      .acked_send_time = send_time,
                                      .smoothed_rtt = rtts_[index]});
      }
    }
  }

  void run_rounds(int round_count) {
    for (int round = 0; round < round_count; ++round) run_round();
  }

  void report_loss(std::size_t index) {
    subflows_[index]->handle_ack(
        {.now = now_, .mss = kMss, .lost_bytes = kMss, .lost_send_time = now_ - 1ms});
  }

  // Leaves every subflow in congestion avoidance; Reno's window is then 40 segments.
  void end_slow_start() {
    run_rounds(3);
    for (std::size_t index = 0; index < subflows_.size(); ++index) report_loss(index);
  }

  [[nodiscard]] double get_segment_count(std::size_t index) const {
    return static_cast<double>(subflows_[index]->get_window()) / kMss;
  }

  double measure_total_increase(int round_count) {
    double increase = 0;
    for (std::size_t index = 0; index < subflows_.size(); ++index) {
      increase -= get_segment_count(index);
    }
    run_rounds(round_count);
    for (std::size_t index = 0; index < subflows_.size(); ++index) {
      increase += get_segment_count(index);
    }
    return increase;
  }

  SeededRandom random_{1};
  TimePoint now_;
  std::shared_ptr<Group> group_;
  std::vector<Duration> rtts_;
  std::vector<std::unique_ptr<Controller>> subflows_;
};

TEST_F(ControllerTest, RejectsUnknownAlgorithmAndListsTheKnownOnes) {
  const auto group = create_group("vegas", random_);
  ASSERT_FALSE(group);
  EXPECT_EQ(group.error().cause, ErrorCause::kInvalidArgument);
  EXPECT_THAT(group.error().message, testing::ContainsRegex("'vegas'.*lia, olia, balia"));
}

TEST_F(ControllerTest, EveryAlgorithmKeepsPositiveRatesWithoutRttOrAfterTimeout) {
  for (const std::string& algorithm : get_algorithm_names()) {
    SCOPED_TRACE(algorithm);
    create_subflows(algorithm, {0ms});
    report_loss(0);
    subflows_[0]->handle_timeout(now_);
    EXPECT_GE(subflows_[0]->get_window(), kMss);
    for (const double rate :
         {subflows_[0]->get_pacing_rate(), subflows_[0]->get_bandwidth_estimate()}) {
      EXPECT_GT(rate, 0);
      EXPECT_LT(rate, 1e15);
    }
  }
}

TEST_F(ControllerTest, RenoDoublesThenHalvesOncePerEpisode) {
  create_subflows("reno", {100ms});
  run_rounds(3);
  EXPECT_EQ(get_segment_count(0), 80);
  report_loss(0);
  report_loss(0);
  EXPECT_EQ(get_segment_count(0), 40);
}

TEST_F(ControllerTest, SpuriousTimeoutRestoresTheWindow) {
  create_subflows("lia", {100ms});
  run_rounds(2);
  subflows_[0]->handle_timeout(now_);
  EXPECT_EQ(get_segment_count(0), 1);
  subflows_[0]->handle_spurious_loss(now_);
  EXPECT_EQ(get_segment_count(0), 40);
}

TEST_F(ControllerTest, UnusedWindowDoesNotGrow) {
  create_subflows("reno", {100ms});
  for (int round = 0; round < 20; ++round) {
    subflows_[0]->handle_send(now_, kMss, 0);
    now_ += 100ms;
    subflows_[0]->handle_ack({.now = now_, .mss = kMss, .acked_bytes = kMss});
  }
  EXPECT_EQ(get_segment_count(0), 10);
}

// With n equal subflows, RFC 6356 equation 2 gives alpha = 1/n: 1/n segments per round trip in all.
TEST_F(ControllerTest, CoupledAlgorithmsDivideTheIncreaseOfEqualSubflows) {
  for (const auto& [algorithm, expected_increase] :
       {std::pair{"reno", 270}, {"lia", 30}, {"olia", 30}, {"balia", 30}}) {
    SCOPED_TRACE(algorithm);
    create_subflows(algorithm, {100ms, 100ms, 100ms});
    end_slow_start();
    EXPECT_NEAR(measure_total_increase(90), expected_increase, 0.1 * expected_increase + 1);
  }
}

TEST_F(ControllerTest, LiaExcludesTimedOutAndClosedSubflows) {
  create_subflows("lia", {100ms, 100ms, 100ms});
  end_slow_start();
  subflows_.pop_back();
  const std::unique_ptr<Controller> failed_subflow = std::move(subflows_.back());
  subflows_.pop_back();
  failed_subflow->handle_timeout(now_);
  EXPECT_NEAR(measure_total_increase(30), 30, 2);
}

TEST_F(ControllerTest, BaliaReducesTheSlowerSubflowToAQuarter) {
  create_subflows("balia", {100ms, 400ms});
  run_rounds(3);
  report_loss(1);
  EXPECT_EQ(get_segment_count(1), 20);
}

// RFC 9438 equation 2: K = cbrt(0.3 * 320 / 0.4) = 6.2 s.
TEST_F(ControllerTest, CubicReturnsToItsMaximumWindowAfterKSeconds) {
  create_subflows("cubic", {100ms});
  run_rounds(5);
  ASSERT_EQ(get_segment_count(0), 320);
  report_loss(0);
  EXPECT_NEAR(get_segment_count(0), 224, 1);
  run_rounds(62);
  EXPECT_NEAR(get_segment_count(0), 320, 3);
  run_rounds(50);
  EXPECT_NEAR(get_segment_count(0), 370, 8);
}

}  // namespace
}  // namespace haul::congestion
