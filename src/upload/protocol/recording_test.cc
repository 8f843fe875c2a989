#include "upload/protocol/recording.h"

#include <gtest/gtest.h>

namespace haul::upload {
namespace {

constexpr Duration kEnd = std::chrono::seconds(1'800'000'000);

// How long before kEnd the recording of a file with `birth_time` is taken to start.
Duration compute_duration(Duration birth_time, std::optional<Duration> segment_duration = {},
                          bool is_growing = false) {
  const std::int64_t start_ns =
      find_recording_start({birth_time.count(), kEnd.count(), segment_duration, is_growing});
  return kEnd - Duration(estimate_recording_start(start_ns, kEnd.count()));
}

TEST(RecordingTest, StartsAtAPlausibleBirthTime) {
  EXPECT_EQ(compute_duration(kEnd - 60s), 60s);
  EXPECT_EQ(compute_duration(kEnd - 48h), 48h);
  EXPECT_EQ(compute_duration(kEnd, {}, /*is_growing=*/true), 0s);
}

TEST(RecordingTest, AssumesADurationForACopyOrAnUnsetClock) {
  for (const Duration birth_time :
       {Duration(0s), Duration(30s), kEnd - 40s, kEnd - 200ms, kEnd, kEnd + 1h})
    EXPECT_EQ(compute_duration(birth_time), kAssumedRecordingDuration) << birth_time.count();
}

TEST(RecordingTest, SegmentDurationAppliesUnlessTheBirthTimeShowsALongerSegment) {
  for (const Duration birth_time : {Duration(0s), kEnd + 1h, kEnd - 5s, kEnd - 48h})
    EXPECT_EQ(compute_duration(birth_time, 60s), 60s) << birth_time.count();
  EXPECT_EQ(compute_duration(kEnd - 62s, 60s), 62s);
}

TEST(RecordingTest, EstimateHandlesUnknownAndExtremeTimes) {
  EXPECT_EQ(estimate_recording_start(0, 0), 0);
  EXPECT_EQ(estimate_recording_start(5, 0), 5);
  EXPECT_EQ(estimate_recording_start(INT64_MAX, INT64_MIN + 1), INT64_MIN);
}

TEST(RecordingTest, ShortSegmentIsNoCopy) {
  for (const Duration duration : {Duration(9'970ms), Duration(10'030ms)}) {
    const std::int64_t birth_time_ns = (kEnd - duration).count();
    const std::int64_t start_ns = find_recording_start({birth_time_ns, kEnd.count(), 10s});
    EXPECT_LE(start_ns, birth_time_ns);
    EXPECT_FALSE(may_be_copy(start_ns, kEnd.count()));
    EXPECT_TRUE(may_be_copy(birth_time_ns, kEnd.count()));
  }
}

}  // namespace
}  // namespace haul::upload
