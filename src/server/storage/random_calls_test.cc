// Overlapping calls of every kind on a failing disk. The store's invariant checks do much of the
// work.
#include <gtest/gtest.h>

#include "server/storage/testing/store_harness.h"

namespace haul::storage::testing {
namespace {

constexpr std::size_t kFileSize = 60'000;

class RandomCaller : public StoreHarness {
 public:
  explicit RandomCaller(std::uint64_t seed)
      : StoreHarness(seed, {.segment_bytes = 64 * kKibibyte, .journal_bytes = 64 * kKibibyte}),
        random_(seed) {}

  void make_call() {
    const std::uint64_t kind = random_.draw_below(100);
    if (kind < 50) {
      use_writer(writers_[random_.draw_below(writers_.size())]);
    } else if (kind < 75) {
      read_range();
    } else if (kind < 90) {
      change_record();
    } else {
      inject_fault();
    }
    for (std::uint64_t count = random_.draw_below(12); count > 0; --count)
      run_step(get_time() + 200ms);
  }

  // Each attempt repairs the damage that the previous one found.
  void finish_and_check() {
    get_disk().get_conditions() = {};
    for (const Source& source : writers_) close_writer(source.id);
    run_for(30s);
    for (const WriterId id : all_ids_) ASSERT_EQ(get_log(id).unreleased_bytes, 0U);
    ++file_.attempt.ordinal.value;
    ASSERT_TRUE(upload_file(file_).is_completed || upload_file(file_).is_completed);
    restart_after_power_loss();
    ASSERT_TRUE(is_content(read_file(file_), file_));
    EXPECT_EQ(get_store().get_statistics().stored_bytes, kFileSize);
    EXPECT_EQ(get_store().get_statistics().damaged_upload_count, 0U);
  }

 private:
  struct Source {
    WriterId id = 0;
    std::uint64_t offset = 0;
  };

  void use_writer(Source& source) {
    if (source.id == 0 || get_log(source.id).failure || random_.draw_bool(0.1)) {
      close_writer(source.id);
      source = {all_ids_.emplace_back(open_writer(file_))};
    }
    const std::uint64_t begin =
        std::max(source.offset, get_log(source.id).append_offset.value_or(0));
    source.offset = std::min<std::uint64_t>(kFileSize, begin + random_.draw_below(9000));
    std::optional<Sha256State> base_state;
    if (random_.draw_bool(0.3)) base_state.emplace().update(file_.content.view.first(begin));
    append_range(source.id, file_, begin, source.offset, base_state);
  }

  void read_range() {
    const std::uint64_t offset = random_.draw_below(kFileSize);
    get_store().read_copy(file_.key, offset, [this, offset](const Expected<SharedBytes>& bytes) {
      EXPECT_TRUE(!bytes || std::ranges::equal(bytes->view,
                                               file_.content.view.subspan(offset, bytes->size())));
    });
  }

  void change_record() {
    const auto check_result = [](const Expected<UploadRecord>& record) {
      EXPECT_TRUE(record ? !record->copy.is_mismatched()
                         : record.error().cause != ErrorCause::kContentMismatch);
    };
    Store& store = get_store();
    switch (random_.draw_below(24)) {
      case 0:
        store.merge_state(file_.key, file_.make_open_state().make_tombstone(false), check_result);
        ++file_.attempt.ordinal.value;
        return;
      case 1:
        return store.erase_record(file_.key, [](const Expected<>&) {});
      case 2:
        for (Source& source : writers_) close_writer(std::exchange(source.id, 0));
        store.begin_eviction(file_.key);
        return store.find_record(file_.key, [=, &store](const Expected<UploadRecord>& record) {
          if (record) store.drop_copy(*record, DropReason::kEvicted, check_result);
        });
      case 3:
        return store.merge_state(file_.key, file_.make_complete_state(), check_result);
      default:
        if (random_.draw_bool(0.5)) return store.check_copy(file_.key, check_result);
        return store.seal_copy(file_.key, file_.make_complete_state(), check_result);
    }
  }

  void inject_fault() {
    DiskConditions& conditions = get_disk().get_conditions();
    conditions = {.operation_latency = random_.draw_bool(0.2) ? 400ms : 50us};
    if (random_.draw_bool(0.1)) {
      writers_ = {};
      all_ids_.clear();
      restart_after_power_loss();
    }
    if (random_.draw_bool(0.2)) get_disk().flip_bit("data-");
    if (random_.draw_bool(0.1)) get_disk().fail_sector("data-");
    if (random_.draw_bool(0.1)) conditions.sync_failure_probability = 0.3;
    if (random_.draw_bool(0.5)) conditions.unreadable_offset = random_.draw_below(kFileSize);
  }

  SeededRandom random_;
  TestFile file_ = make_test_file("file", kFileSize);
  std::array<Source, 2> writers_;
  std::vector<WriterId> all_ids_;  // Since the last restart.
};

// For a long run: --gtest_shuffle --gtest_random_seed=1 --gtest_repeat=200.
TEST(RandomCallsTest, ReturnsNoWrongByteAndAlwaysCompletesTheFile) {
  constexpr std::uint64_t kSeedCount = 200;
  const std::uint64_t round =
      GTEST_FLAG_GET(shuffle) ? ::testing::UnitTest::GetInstance()->random_seed() : 0;
  for (std::uint64_t seed = round * kSeedCount; seed < (round + 1) * kSeedCount; ++seed) {
    RandomCaller caller(seed);
    for (int count = 0; count < 500; ++count) caller.make_call();
    caller.finish_and_check();
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace haul::storage::testing
