#include "server/storage/proven_age.h"

#include <gtest/gtest.h>

#include "server/storage/testing/store_harness.h"

namespace haul::storage::testing {
namespace {

class ProvenAgeTest : public ::testing::Test {
 protected:
  double measure_age_seconds() {
    const UploadRecord record = harness_.find_record(file_.key);
    return to_seconds(compute_age(record, harness_.get_store().get_uptime()));
  }
  void merge_age(const AgeMarker& marker, Duration age) {
    ASSERT_TRUE(harness_.wait_for_result<UploadRecord>(
        [&](auto done) { harness_.get_store().merge_age(file_.key, marker, age, done); }));
  }
  AgeMarker get_marker() { return get_age_marker(harness_.find_record(file_.key).state); }

  StoreHarness harness_;
  const TestFile file_ = make_test_file("file", 3000);
};

TEST_F(ProvenAgeTest, EachAppendAndCompletionRestartsItButNoRemoval) {
  harness_.run_for(100s);
  for (const std::uint64_t size : {1000U, 2000U}) {
    harness_.upload_prefix(file_, size);
    harness_.run_for(1000s);
    EXPECT_NEAR(measure_age_seconds(), 999, 0.1);
  }
  ASSERT_TRUE(harness_.upload_file(file_).is_completed);
  harness_.run_for(1000s);
  ASSERT_TRUE(harness_.remove_file(file_));
  EXPECT_NEAR(measure_age_seconds(), 999, 0.1);
}

TEST_F(ProvenAgeTest, APowerLossCostsAtMostAMinuteAndAStopNothing) {
  ASSERT_TRUE(harness_.upload_file(file_).is_completed);
  harness_.run_for(1000s);
  harness_.restart_after_power_loss();
  const double age_seconds = measure_age_seconds();
  EXPECT_NEAR(age_seconds, 969, 30);
  harness_.run_for(50s);
  harness_.get_store().save_uptime();
  ASSERT_TRUE(harness_.run_until([&] { return harness_.get_store().is_idle(); }));
  harness_.restart_after_power_loss();
  EXPECT_NEAR(measure_age_seconds(), age_seconds + 49.95, 0.1);
}

TEST_F(ProvenAgeTest, AdoptsOnlyAClearlyHigherAgeOfTheSameSave) {
  harness_.upload_prefix(file_, 1000);
  const AgeMarker prefix_marker = get_marker();
  ASSERT_TRUE(harness_.upload_file(file_).is_completed);
  merge_age(prefix_marker, 24h);
  EXPECT_LT(measure_age_seconds(), 1);
  for (const Duration age : {Duration(24h), Duration(24h + 59s), Duration(1h), Duration::min()}) {
    merge_age(get_marker(), age);
    EXPECT_NEAR(measure_age_seconds(), to_seconds(24h), 1);
  }
  harness_.restart_after_power_loss();
  EXPECT_NEAR(measure_age_seconds(), to_seconds(24h), 1);
  merge_age(get_marker(), 24h + 62s);
  EXPECT_NEAR(measure_age_seconds(), to_seconds(24h + 62s), 1);
  merge_age(get_marker(), Duration::max());
  EXPECT_NEAR(measure_age_seconds(), to_seconds(kMaxProvenAge), 1);
}

TEST(UptimeTest, AJumpOfTheRawClockCountsForAtMostTenSeconds) {
  SimulatedDisk disk(1);
  SeededRandom random(1);
  Duration raw_time = 5h;
  const auto store = Store::open(
                         {}, disk, random, TimePoint(1s), [](TimePoint) { return std::int64_t{0}; },
                         [&](TimePoint) { return raw_time; })
                         .value();
  for (const Duration reading : {500h, 1h}) {
    raw_time = reading;
    store->process(TimePoint(2s));
    EXPECT_EQ(store->get_uptime(), 9990ms);
  }
}

}  // namespace
}  // namespace haul::storage::testing
