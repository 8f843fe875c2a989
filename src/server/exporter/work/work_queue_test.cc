// A WorkQueue and its BacklogScan, with backlogs beyond their limits.
#include "server/exporter/work/work_queue.h"

#include <gtest/gtest.h>

#include "server/exporter/work/backlog_scan.h"
#include "server/storage/testing/store_harness.h"
#include "server/storage/testing/test_upload.h"

namespace haul::exporter {
namespace {

storage::UploadRecord make_record(const std::string& truck, std::size_t index) {
  return {{truck, std::to_string(index), {1}}};
}

TEST(WorkQueueTest, OneTrucksTimersDelayNoTakeoverForEver) {
  std::map<std::string, TimePoint> start_times;
  TimePoint now{1s};
  WorkQueue queue("work", {4},
                  {[](const auto&) { return Work{.delay = 10s}; },
                   [&](const storage::UploadRecord& record, const auto&) {
                     start_times.try_emplace(record.key.truck, now);
                   }});
  constexpr std::size_t kRecordCount = 105'000;
  for (std::size_t index = 0; index < kRecordCount; ++index)
    queue.handle_record(make_record("large", index), now);
  // The second version of the other truck has a timer of its own.
  queue.handle_record(make_record("other", 0), now);
  for (now += 5s; now < TimePoint{30s}; now += 1s) {
    queue.handle_record(make_record("large", kRecordCount - 1), now);
    queue.handle_record(make_record("other", 1), now);
    queue.process(now);
  }
  EXPECT_EQ(start_times["large"], TimePoint{11s});
  EXPECT_EQ(start_times["other"], TimePoint{16s});
}

class BacklogTest : public ::testing::Test, public Task {
 protected:
  ~BacklogTest() override { harness_.set_extra_tasks({}); }

  void store_records(const std::string& truck, std::size_t count) {
    const storage::UploadState state =
        storage::testing::make_test_file("", 0).make_complete_state();
    for (std::size_t index = 0; index < count; ++index)
      harness_.get_store().merge_state(make_record(truck, index).key, state, [](const auto&) {});
  }

  // The first scan begins once the records are stored.
  void start_queue() {
    harness_.run_for(5s);
    harness_.set_extra_tasks({this, &scan_, &queue_});
  }

  void process(TimePoint now) override {
    while (get_next_deadline() <= now) results_.extract(results_.begin()).mapped()();
  }
  [[nodiscard]] TimePoint get_next_deadline() const override {
    return results_.empty() ? kNever : results_.begin()->first;
  }

  std::optional<Work> find_work(const storage::UploadRecord& record) const {
    return finished_keys_.contains(record.key) ? std::nullopt : std::optional(Work{});
  }

  void run_work(const storage::UploadRecord& record, const storage::Callback<>& callback) {
    const bool fails = failing_keys_.erase(record.key) > 0;
    results_.emplace(harness_.get_time() + durations_[record.key.truck], [=, this] {
      if (fails) return callback(make_error(ErrorCause::kUnavailable, "injected"));
      finished_keys_.insert(record.key);
      callback({});
    });
  }

  storage::testing::StoreHarness harness_;
  std::map<std::string, Duration> durations_;  // By truck.
  std::set<upload::VersionKey> failing_keys_;  // Each fails once.
  std::set<upload::VersionKey> finished_keys_;
  std::multimap<TimePoint, std::function<void()>> results_;
  WorkQueue queue_{"work",
                   {300},
                   {std::bind_front(&BacklogTest::find_work, this),
                    std::bind_front(&BacklogTest::run_work, this)}};
  BacklogScan scan_{harness_.get_store(), queue_, {storage::RecordSet::kUnprocessed}};
};

TEST_F(BacklogTest, ASlowBacklogDelaysNoRetryOfAnotherTruck) {
  durations_["a-slow"] = 1h;
  store_records("a-slow", 3000);
  store_records("b-other", 1);
  const upload::VersionKey key = make_record("b-other", 0).key;
  failing_keys_.insert(key);
  start_queue();
  harness_.run_for(2s);
  EXPECT_TRUE(failing_keys_.empty());
  EXPECT_TRUE(finished_keys_.contains(key));
}

// The successes of one manifest arrive together. One start for each such group needs 40 s.
TEST(WorkQueueTest, ManyTrucksLeaveTheQuarantineQuicklyAfterAnOutage) {
  constexpr std::size_t kTruckCount = 500;
  std::vector<storage::Callback<>> running;
  WorkQueue queue("work", {kTruckCount},
                  {[](const auto&) { return Work{}; },
                   [&](const auto&, const auto& callback) { running.push_back(callback); }});
  const auto add_records = [&](std::size_t index, TimePoint now) {
    for (std::size_t truck = 0; truck < kTruckCount; ++truck)
      queue.handle_record(make_record(std::to_string(truck), index), now);
  };
  TimePoint now{1s};
  add_records(0, now);
  queue.process(now);
  for (const auto& callback : std::exchange(running, {}))
    callback(make_error(ErrorCause::kUnavailable, "injected"));
  queue.process(now);
  add_records(1, now);
  std::size_t success_count = 0;
  for (; now < TimePoint{4s}; now += 100ms) {
    queue.process(now);
    success_count += running.size();
    for (const auto& callback : std::exchange(running, {})) callback({});
  }
  EXPECT_EQ(success_count, kTruckCount);
}

// The 200 slots of the truck need 2 s. Full scans alone need over 20 s.
TEST_F(BacklogTest, ALargeBacklogKeepsItsSlotsBusy) {
  constexpr std::size_t kRecordCount = 30'000;
  durations_["truck"] = 13ms;
  store_records("truck", kRecordCount);
  start_queue();
  EXPECT_TRUE(harness_.run_until([&] { return finished_keys_.size() == kRecordCount; }, 4s));
}

}  // namespace
}  // namespace haul::exporter
