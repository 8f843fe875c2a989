#include "upload/server/pipeline_limit.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "upload/server/pool_table.h"

namespace haul::upload {
namespace {

constexpr Duration kStep = 100ms;
constexpr double kLinkRate = 12e6;

class PipelineLimitTest : public testing::Test {
 protected:
  void run_with_delay(Duration duration, Duration peer_delay, std::size_t pool_count = 100) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kStep) {
      limit_.get_links().record_release(kMebibyte, peer_delay);
      limit_.update_limit(now_, {.bulk_count = pool_count});
    }
  }

  // Returns the number of pools that send at the end.
  std::size_t run_with_input(Duration duration, const mptcp::InputSample& sample,
                             std::size_t pool_count) {
    std::size_t sending_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kStep) {
      sending_count = std::min(limit_.get_link_limits().bulk_count, pool_count);
      limit_.get_links().record_input_sample(sample);
      if (releases_input_) limit_.get_links().record_release(sample.byte_count, 0s);
      limit_.update_limit(
          now_, {.bulk_count = sending_count, .waiting_count = pool_count - sending_count});
    }
    return sending_count;
  }

  // The pools send `used_fraction` of their shares. Those bytes wait 500 ms for their batches, and
  // the rest of their time in the link's queue. Returns the last delay of that queue.
  Duration run_on_link(double used_fraction) {
    run_with_delay(1s, 5s);
    Duration peer_delay{};
    for (const TimePoint end_time = now_ + 20s; now_ < end_time; now_ += kStep) {
      const double size = used_fraction * static_cast<double>(limit_.get_total_size());
      peer_delay = std::max<Duration>(from_seconds(size / kLinkRate) - 500ms, 0s);
      const double rate = std::min(kLinkRate, size / 0.5);
      limit_.get_links().record_release(static_cast<std::uint64_t>(rate * to_seconds(kStep)),
                                        peer_delay);
      limit_.update_limit(now_, {.bulk_count = 100});
    }
    return peer_delay;
  }

  TimePoint now_{1h};
  PipelineLimit limit_;
  bool releases_input_ = true;
};

TEST_F(PipelineLimitTest, AShortDelayOrABriefOneOrFewPoolsCauseNoLimit) {
  run_with_delay(10s, 250ms);
  run_with_delay(400ms, 3s);
  EXPECT_FALSE(limit_.get_pool_share());
  run_with_delay(10s, 3s, /*pool_count=*/7);
  EXPECT_FALSE(limit_.get_pool_share());
  EXPECT_GE(limit_.get_link_limits().bulk_count, 16U);
}

TEST_F(PipelineLimitTest, TheLinkKeepsAShortQueue) {
  EXPECT_NEAR(to_seconds(run_on_link(1)), 0.35, 0.1);
}

TEST_F(PipelineLimitTest, FastPoolsGetWhatSlowOnesDoNotUse) {
  EXPECT_NEAR(to_seconds(run_on_link(0.1)), 0.35, 0.1);
}

TEST_F(PipelineLimitTest, PoolsBeyondTheUsefulSharesWait) {
  run_with_delay(10s, 3s, /*pool_count=*/2000);
  EXPECT_EQ(limit_.get_pool_share(), 16 * kKibibyte);
  EXPECT_GT(limit_.get_link_limits().bulk_count, 2000U / 5);
  EXPECT_LT(limit_.get_link_limits().bulk_count, 2000U / 3);
}

TEST_F(PipelineLimitTest, TheLimitEndsWithTheCongestionOrTheLastPool) {
  run_with_delay(10s, 3s);
  ASSERT_TRUE(limit_.get_pool_share());
  run_with_delay(5s, 10ms);
  EXPECT_FALSE(limit_.get_pool_share());
  run_with_delay(1s, 3s);
  ASSERT_TRUE(limit_.get_pool_share());
  limit_.update_limit(now_, {});
  EXPECT_FALSE(limit_.get_pool_share());
}

TEST_F(PipelineLimitTest, ABurstStartsWithFewPoolsAndIsAdmittedWithinSecondsOnIdleLinks) {
  run_with_input(1min, {}, /*pool_count=*/1);
  EXPECT_LE(run_with_input(kStep, {}, 2000), 2 * PipelineLimit::kInitialPoolLimit);
  EXPECT_EQ(run_with_input(2500ms, {}, 2000), 2000U);
  EXPECT_FALSE(limit_.get_pool_share());
}

TEST_F(PipelineLimitTest, AQueueInFrontOfTheServerStartsTheLimitWithoutARelease) {
  releases_input_ = false;
  EXPECT_LT(run_with_input(5s, {.byte_count = 40'000, .queue_delay = 130ms}, 300), 16U);
  EXPECT_TRUE(limit_.get_pool_share());
  EXPECT_TRUE(limit_.get_link_limits().is_saturated);
}

TEST_F(PipelineLimitTest, ADelayWithLittleInputOrBesideMostBytesCausesNoLimit) {
  EXPECT_EQ(run_with_input(5s, {.byte_count = 1000, .queue_delay = 340ms}, 300), 300U);
  run_with_input(2s, {.byte_count = 1'000'000}, 300);
  run_with_input(5s, {.byte_count = 1'000'000, .undelayed_byte_count = 900'000, .queue_delay = 1s},
                 300);
  EXPECT_FALSE(limit_.get_pool_share());
}

TEST_F(PipelineLimitTest, ALimitThatDoesNotLowerTheDelayEnds) {
  const mptcp::InputSample sample{.byte_count = 1'000'000, .queue_delay = 340ms};
  EXPECT_LT(run_with_input(5s, sample, 100), 100U);
  EXPECT_EQ(run_with_input(20s, sample, 100), 100U);
  EXPECT_FALSE(limit_.get_pool_share());
}

TEST_F(PipelineLimitTest, InputThatDoesNotCommitStartsTheLimitWithoutADelay) {
  releases_input_ = false;
  EXPECT_LT(run_with_input(5s, {.byte_count = 60'000, .undelayed_byte_count = 60'000}, 300), 16U);
}

TEST_F(PipelineLimitTest, OneLongQueueDelayCausesNoLimit) {
  run_with_input(5s, {.queue_delay = 1ms}, 300);
  run_with_input(kStep, {.queue_delay = 2s}, 300);
  EXPECT_EQ(run_with_input(2s, {}, 300), 300U);
  EXPECT_FALSE(limit_.get_pool_share());
}

TEST_F(PipelineLimitTest, LossCountsOnlyOnceMorePoolsBringNoMoreBytes) {
  mptcp::InputSample sample{.loss_fraction = 0.2, .queue_delay = 20ms};
  for (std::size_t count = 0; count < 300;) {
    sample.byte_count = count * 10'000;
    count = run_with_input(kStep, sample, 300);
    ASSERT_FALSE(limit_.get_pool_share()) << count;
  }
  EXPECT_LT(run_with_input(3s, sample, 3000), 1000U);
  EXPECT_TRUE(limit_.get_pool_share());
}

TEST(PoolPipelineTest, SmallAndUrgentFilesFitIntoTheirShares) {
  constexpr SessionId kSmallId = 0;
  constexpr SessionId kUrgentId = 1;
  constexpr SessionId kBulkId = 2;
  constexpr std::uint64_t kSmallSize = 200'000;
  std::array<std::optional<std::uint32_t>, 8> shares;
  std::vector<ingest::WriterId> writer_ids;
  SeededRandom random(1);
  PoolTable pools(
      {}, random,
      [&](const ingest::IngestRequest& request) {
        if (std::holds_alternative<ingest::OpenRequest>(request.body))
          writer_ids.push_back(request.writer_id);
      },
      [&](const SessionOutput& output) { shares.at(output.session_id) = output.pipeline_share; });
  for (SessionId id = 0; id < shares.size(); ++id) {
    Open open{.handle = 1, .name = "file", .upload_id = {1}, .ordinal = {1}};
    open.expected_size = id == kSmallId ? kSmallSize : kGibibyte;
    open.priority = id == kUrgentId ? 1 : 0;
    pools.handle_input({id, SessionStart{fmt::format("truck-{}", id), id, 1}});
    pools.handle_input({id, open});
  }
  TimePoint now{1h};
  pools.process(now);
  for (std::uint64_t offset = 0; offset < 10; ++offset) {
    for (SessionId id = 0; id < shares.size(); ++id) {
      pools.handle_input({id, Payload{1, offset, SharedBytes::take(Buffer(1))}});
      pools.handle_reply({writer_ids.at(id), ingest::ReleasedReply{1, 2s}});
    }
    pools.process(now += kStep);
  }
  EXPECT_EQ(shares[kBulkId], 16 * kKibibyte);
  EXPECT_GT(shares[kSmallId], kSmallSize);
  EXPECT_GT(shares[kUrgentId], kSmallSize);
  EXPECT_GT(pools.get_counters().pipeline_limit_bytes, 0U);
}

}  // namespace
}  // namespace haul::upload
