// The store's promises under power loss, failing disks and flipped bits.
#include <gmock/gmock.h>

#include "server/storage/file_names.h"
#include "server/storage/testing/store_harness.h"

namespace haul::storage::testing {
namespace {

using ::testing::HasSubstr;

// Small files, so that a short run rotates segments, writes tables and merges them.
constexpr StoreConfig kSmallConfig{
    .scrub_bytes_per_second = 0, .segment_bytes = 64 * kKibibyte, .journal_bytes = 16 * kKibibyte};

// Trucks that upload, resume and remember what they were told.
class Fleet {
 public:
  Fleet(StoreHarness& harness, std::size_t file_count) : harness_(harness) {
    for (std::size_t index = 0; index < file_count; ++index) {
      trucks_.push_back({make_test_file(std::to_string(index), index * 7001 % 40'000, index)});
    }
  }

  void send_more(std::size_t truck_index, std::uint64_t byte_count) {
    Truck& truck = trucks_[truck_index];
    collect_reports(truck);
    if (truck.is_completed) return;
    if (truck.writer_id == 0 || harness_.get_log(truck.writer_id).is_ended()) {
      truck.writer_id = harness_.open_writer(truck.file);
      truck.sent_size = truck.committed_offset;
    }
    const std::uint64_t end = std::min(truck.file.seal.size, truck.sent_size + byte_count);
    harness_.append_range(truck.writer_id, truck.file, std::exchange(truck.sent_size, end), end);
    if (end == truck.file.seal.size) harness_.seal_file(truck.writer_id, truck.file);
  }

  void send_more(std::uint64_t byte_count) {
    for (std::size_t index = 0; index < trucks_.size(); ++index) send_more(index, byte_count);
  }

  // Call after a restart, which has ended every writer.
  void check_reported_bytes() {
    for (Truck& truck : trucks_) {
      collect_reports(truck);
      truck.writer_id = 0;
      const UploadRecord record = harness_.find_record(truck.file.key);
      ASSERT_GE(record.copy.get_intact_size(), truck.committed_offset) << truck.file.key.name;
      ASSERT_GE(record.state.is_complete(), truck.is_completed) << truck.file.key.name;
      if (record.copy.is_absent()) continue;
      ASSERT_EQ(record.state.get_known_size(), record.copy.get_stored_size());
      ASSERT_TRUE(
          is_prefix(harness_.read_file(truck.file), truck.file, record.copy.get_intact_size()));
      truck.committed_offset = record.copy.get_intact_size();
      truck.is_completed = record.state.is_complete();
    }
  }

  void finish_and_check() {
    send_more(UINT32_MAX);
    harness_.run_for(1s);
    std::uint64_t total_size = 0;
    for (const Truck& truck : trucks_) {
      ASSERT_TRUE(is_content(harness_.read_file(truck.file), truck.file));
      total_size += truck.file.seal.size;
    }
    EXPECT_EQ(harness_.get_store().get_statistics().stored_bytes, total_size);
  }

 private:
  struct Truck {
    TestFile file;
    StoreHarness::WriterId writer_id = 0;
    std::uint64_t sent_size = 0;
    std::uint64_t committed_offset = 0;
    bool is_completed = false;
  };

  void collect_reports(Truck& truck) {
    const WriteLog& log = harness_.get_log(truck.writer_id);
    truck.committed_offset = std::max(truck.committed_offset, log.committed_offset);
    truck.is_completed |= log.is_completed;
  }

  StoreHarness& harness_;
  std::vector<Truck> trucks_;
};

// Returns false if the workload ended before `crash_step`.
bool crash_at_step(int crash_step, std::uint64_t seed) {
  StoreHarness harness(seed, kSmallConfig);
  Fleet fleet(harness, 6);
  int step = 0;
  for (int round = 0; round < 12 && step < crash_step; ++round) {
    fleet.send_more(3001);
    const TimePoint limit = harness.get_time() + 600ms;
    while (step < crash_step && harness.run_step(limit)) ++step;
  }
  harness.restart_after_power_loss();
  fleet.check_reported_bytes();
  fleet.finish_and_check();
  return step == crash_step;
}

TEST(StoreFaultTest, LosesNoReportedByteToAPowerLossAtAnyStep) {
  int step = 0;
  for (bool has_more_steps = true; has_more_steps; ++step) {
    for (int variant = 0; variant < 3; ++variant) {
      has_more_steps = crash_at_step(step, step * 3 + variant);
      ASSERT_FALSE(HasFailure()) << "step " << step << ", variant " << variant;
    }
  }
  EXPECT_GT(step, 150);
}

void run_random_faults(std::uint64_t seed) {
  StoreHarness harness(seed, kSmallConfig);
  SeededRandom random(seed);
  Fleet fleet(harness, 16);
  DiskConditions& conditions = harness.get_disk().get_conditions();
  for (int round = 0; round < 12; ++round) {
    conditions.sync_failure_probability = random.draw_bool(0.5) ? 0.3 : 0;
    conditions.write_failure_probability = random.draw_bool(0.2) ? 0.3 : 0;
    conditions.sync_latency = random.draw_bool(0.5) ? 300us : 20ms;
    if (random.draw_bool(0.2))
      conditions.capacity_bytes = harness.get_disk().get_used_bytes() + 50'000;
    for (std::uint64_t count = random.draw_below(150); count > 0; --count) {
      if (random.draw_bool(0.3)) fleet.send_more(random.draw_below(16), random.draw_below(9000));
      harness.run_step(harness.get_time() + 300ms);
    }
    harness.close_store();
    conditions = {};
    if (random.draw_bool(0.5)) {
      harness.get_disk().kill_process();
    } else {
      harness.get_disk().lose_power();
    }
    ASSERT_TRUE(harness.open_store());
    fleet.check_reported_bytes();
  }
  fleet.finish_and_check();
}

// For a long run: --gtest_shuffle --gtest_random_seed=1 --gtest_repeat=2000.
TEST(StoreFaultTest, LosesNoReportedByteToFailedSyncsKillsAndPowerLosses) {
  constexpr std::uint64_t kSeedCount = 50;
  const std::uint64_t round =
      GTEST_FLAG_GET(shuffle) ? ::testing::UnitTest::GetInstance()->random_seed() : 0;
  for (std::uint64_t seed = round * kSeedCount; seed < (round + 1) * kSeedCount; ++seed) {
    run_random_faults(seed);
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
  }
}

// A power loss restored a removed journal with a failed record, but not the one that overrode it.
TEST(StoreFaultTest, DoesNotRecoverARecordThatAnEarlierStartDiscarded) {
  run_random_faults(15'150);
}

TEST(StoreFaultTest, ReportsAFailedSyncAndNeverItsBytes) {
  StoreHarness harness;
  const TestFile file = make_test_file("file", 5000);
  harness.upload_prefix(file, 1000);
  harness.get_disk().get_conditions().sync_failure_probability = 1;
  const WriteLog log = harness.upload_file(file);
  EXPECT_EQ(harness.find_record(file.key).copy.get_stored_size(), 1000U);
  EXPECT_EQ(log.unreleased_bytes, 0U);
  EXPECT_THAT(log.failure.value_or(Error()).message, HasSubstr("cannot sync"));
  harness.get_disk().get_conditions().sync_failure_probability = 0;
  EXPECT_TRUE(harness.upload_file(file).is_completed);
  harness.restart_after_power_loss();
  EXPECT_TRUE(is_content(harness.read_file(file), file));
}

TEST(StoreFaultTest, ReportsNothingWhileTheDiskIsBlocked) {
  StoreHarness harness;
  harness.get_disk().get_conditions().is_blocked = true;
  const TestFile file = make_test_file("file", 5000);
  const auto writer_id = harness.open_writer(file);
  harness.append_range(writer_id, file, 0, 5000);
  harness.seal_file(writer_id, file);
  harness.run_for(70s);
  EXPECT_EQ(harness.get_log(writer_id).committed_offset, 0U);
  EXPECT_FALSE(harness.get_store().is_idle());
  harness.get_disk().get_conditions().is_blocked = false;
  harness.run_for(1s);
  EXPECT_TRUE(harness.get_log(writer_id).is_completed);
  EXPECT_TRUE(harness.get_store().is_idle());
}

TEST(StoreFaultTest, HidesAnyFlippedBitInTheIndex) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    StoreHarness harness(seed, kSmallConfig);
    Fleet fleet(harness, 8);
    for (std::uint64_t round = 0; round <= seed % 8; ++round) {
      fleet.send_more(3001);
      harness.run_for(1s);
    }
    ASSERT_TRUE(harness.get_disk().flip_bit("index-"));
    harness.restart_after_power_loss();
    fleet.check_reported_bytes();
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
  }
}

// Without the scrub, the flips add up until both copies of some block are damaged.
TEST(StoreFaultTest, ScrubRepairsTheIndexOfARunningStore) {
  StoreHarness harness;
  Fleet fleet(harness, 8);
  for (int round = 0; round < 60; ++round) {
    fleet.send_more(601);
    harness.run_for(1s);
    ASSERT_TRUE(harness.get_disk().flip_bit("index-"));
    harness.run_for(11min);
  }
  EXPECT_GT(harness.get_store().get_statistics().checksum_failure_count, 20U);
  EXPECT_EQ(harness.get_store().get_statistics().disk_failure, "");
  harness.restart_after_power_loss();
  fleet.check_reported_bytes();
}

TEST(StoreFaultTest, ReportsIndexDamageThatCannotBeRepaired) {
  StoreHarness harness;
  harness.upload_file(make_test_file("file", 1000));
  harness.run_for(2min);
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(harness.get_disk().flip_bit(kTablePrefix));
  harness.run_for(11min);
  EXPECT_THAT(harness.get_store().get_statistics().disk_failure, HasSubstr("the index is damaged"));
}

TEST(StoreFaultTest, ScrubFindsDamageAtItsRate) {
  StoreHarness harness(1, {.scrub_bytes_per_second = 100'000});
  for (const char* name : {"a", "b", "c", "d"}) harness.upload_file(make_test_file(name, 500'000));
  harness.run_for(1min);
  EXPECT_TRUE(harness.scan_records({.set = RecordSet::kDamaged}).empty());
  for (int count = 0; count < 60; ++count) harness.get_disk().flip_bit("data-");
  const auto count_damaged = [&] {
    return harness.get_store().get_statistics().damaged_upload_count;
  };
  ASSERT_TRUE(harness.run_until([&] { return count_damaged() == 1; }, 20min));
  const TimePoint first_time = harness.get_time();
  ASSERT_TRUE(harness.run_until([&] { return count_damaged() == 4; }));
  EXPECT_GT(harness.get_time() - first_time, 1s);
  harness.run_for(1s);
  EXPECT_EQ(harness.scan_records({.set = RecordSet::kDamaged}).size(), 4U);
}

TEST(StoreFaultTest, FreesRemovedDataDespiteAPowerLossAtAnyStep) {
  for (int step_count = 0; step_count < 30; ++step_count) {
    StoreHarness harness(step_count, {.segment_bytes = kMebibyte});
    const TestFile kept = make_test_file("kept", 10'000);
    const TestFile removed = make_test_file("removed", 600'000);
    for (const TestFile& file : {kept, removed}) harness.upload_file(file);
    ASSERT_TRUE(harness.remove_file(removed));
    for (int step = 0; step < step_count; ++step) harness.run_step(harness.get_time() + 1s);
    harness.restart_after_power_loss();
    harness.run_for(1s);
    EXPECT_LT(harness.get_disk().get_used_bytes(), 150'000U) << step_count;
    EXPECT_TRUE(is_content(harness.read_file(kept), kept));
  }
}

}  // namespace
}  // namespace haul::storage::testing
