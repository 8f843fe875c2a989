#include "truck/agent/state/state_store.h"

#include <gmock/gmock.h>

#include "tools/simulated_disk/simulated_disk.h"
#include "truck/agent/state/file_ages.h"
#include "truck/agent/state/instance_table.h"
#include "truck/agent/state/state_journal.h"

namespace haul::agent {
namespace {

// Its process is killed during a write, of which only the first block then takes effect.
class InterruptedFileSystem final : public FileSystem {
 public:
  InterruptedFileSystem(FileSystem& base, int complete_write_count)
      : base_(base), remaining_write_count_(complete_write_count) {}

  Expected<std::shared_ptr<File>> create_file(const std::string& name) override {
    HAUL_TRY(require_process());
    return wrap_file(base_.create_file(name));
  }
  Expected<std::shared_ptr<File>> open_file(const std::string& name) override {
    return wrap_file(base_.open_file(name));
  }
  Expected<> rename_file(const std::string& old_name, const std::string& new_name) override {
    return require_process().and_then([&] { return base_.rename_file(old_name, new_name); });
  }
  Expected<> remove_file(const std::string& name) override {
    return require_process().and_then([&] { return base_.remove_file(name); });
  }
  Expected<std::vector<std::string>> list_files() override { return base_.list_files(); }
  Expected<> sync_directory() override { return base_.sync_directory(); }
  Expected<DiskSpace> get_space() override { return base_.get_space(); }

 private:
  struct InterruptedFile final : File {
    InterruptedFile(InterruptedFileSystem& owner, std::shared_ptr<File> file)
        : file_system(owner), base(std::move(file)) {}

    Expected<> read(std::uint64_t offset, MutableBytes output) override {
      return base->read(offset, output);
    }
    Expected<> write(std::uint64_t offset, Bytes data) override {
      HAUL_TRY(file_system.require_process());
      if (--file_system.remaining_write_count_ < 0) data = data.first(kDiskBlockSize);
      HAUL_TRY(base->write(offset, data));
      return file_system.require_process();
    }
    Expected<> sync() override { return base->sync(); }
    Expected<> punch_hole(std::uint64_t, std::uint64_t) override { return {}; }
    Expected<std::uint64_t> get_size() override { return base->get_size(); }

    InterruptedFileSystem& file_system;
    std::shared_ptr<File> base;
  };

  Expected<std::shared_ptr<File>> wrap_file(const Expected<std::shared_ptr<File>>& file) {
    HAUL_TRY(file);
    return std::make_shared<InterruptedFile>(*this, *file);
  }
  [[nodiscard]] Expected<> require_process() const {
    if (remaining_write_count_ < 0) return make_error(ErrorCause::kIo, "the process has died");
    return {};
  }

  FileSystem& base_;
  int remaining_write_count_;
};

// Returns false if the kill has interrupted the snapshot.
bool write_snapshot_until_kill(FileSystem& base, std::uint64_t epoch, int complete_write_count) {
  InterruptedFileSystem file_system(base, complete_write_count);
  StateJournal journal(file_system);
  EXPECT_TRUE(journal.load_state());
  StateUpdate update{.records = {{1, std::string(20'000, static_cast<char>('a' + epoch))}}};
  update.truck.epoch = epoch;
  return journal.write_snapshot(update, epoch).has_value();
}

TEST(StateJournalTest, SurvivesTheLossOfOneFileAfterKillsDuringSnapshots) {
  constexpr int kMaxWriteCount = 5;
  for (const std::string name : {"journal.0", "journal.1", "journal.2"}) {
    for (int first_count = 0; first_count <= kMaxWriteCount; ++first_count) {
      for (int second_count = 0; second_count <= kMaxWriteCount; ++second_count) {
        storage::SimulatedDisk disk(1);
        FileSystem& file_system = disk.get_file_system();
        std::uint64_t synced_epoch = 1;
        ASSERT_TRUE(write_snapshot_until_kill(file_system, 1, kMaxWriteCount));
        if (write_snapshot_until_kill(file_system, 2, first_count)) synced_epoch = 2;
        if (write_snapshot_until_kill(file_system, 3, second_count)) synced_epoch = 3;
        ASSERT_TRUE(file_system.create_file(name));
        ASSERT_GE(StateJournal(file_system).load_state().value().truck.epoch, synced_epoch)
            << name << " first_count=" << first_count << " second_count=" << second_count;
      }
    }
  }
}

class StateStoreTest : public testing::Test {
 protected:
  StateStoreTest() { restart_store(); }

  void restart_store() {
    store_.reset();
    disk_.lose_power();
    store_ = std::make_unique<StateStore>(disk_, random_);
    ASSERT_TRUE(store_->load_state());
  }

  void run_step() {
    now_ = std::max(now_, std::min(store_->get_next_deadline(), disk_.get_next_deadline()));
    disk_.process(now_);
    store_->process(now_);
  }

  // Returns nullopt if the sync needs more than `max_step_count` steps.
  std::optional<bool> sync_store(std::uint64_t max_step_count = 1000) {
    std::optional<bool> has_succeeded;
    const auto request =
        store_->request_sync([&](const Expected<>& result) { has_succeeded = result.has_value(); });
    for (; !has_succeeded && max_step_count > 0; --max_step_count) run_step();
    return has_succeeded;
  }

  TimePoint now_{1h};
  SeededRandom random_{1};
  storage::SimulatedDisk disk_{1};
  std::unique_ptr<StateStore> store_;
};

TEST_F(StateStoreTest, PowerLossLeavesTheLastSyncedStateOrTheNextOne) {
  AgentState synced_state;
  for (std::uint64_t round = 1; round < 3000; ++round) {
    store_->edit_truck_state().epoch = round;
    const std::uint64_t number = random_.draw_below(50);
    store_->edit_record(number) = {number, std::string(random_.draw_below(9000), 'n')};
    store_->erase_record(random_.draw_below(50));
    const AgentState next_state = store_->get_state();
    const bool loses_power = random_.draw_bool(round < 1000 ? 0.5 : 0.02);
    if (sync_store(loses_power ? random_.draw_below(12) : 1000)) synced_state = next_state;
    if (!loses_power) continue;
    restart_store();
    ASSERT_TRUE(store_->get_state() == synced_state || store_->get_state() == next_state) << round;
    synced_state = store_->get_state();
  }
}

TEST_F(StateStoreTest, SurvivesTheLossOfEitherCopy) {
  for (const std::string name : {"journal.0", "journal.1"}) {
    for (int count = 0; count < 3; ++count) {
      ++store_->edit_truck_state().epoch;
      ASSERT_EQ(sync_store(), true);
    }
    ASSERT_TRUE(disk_.get_file_system().create_file(name));
    EXPECT_EQ(StateJournal(disk_.get_file_system()).load_state(), store_->get_state());
    restart_store();
  }
}

TEST_F(StateStoreTest, BecomesUnwritableAfterRepeatedFailuresAndRecovers) {
  ASSERT_EQ(sync_store(), true);
  disk_.get_conditions().sync_failure_probability = 1;
  store_->edit_record(1) = {1, "recorded"};
  const TimePoint start_time = now_;
  EXPECT_EQ(sync_store(), false);
  EXPECT_GE(now_ - start_time, 5s);
  store_->edit_record(2) = {2, "volatile"};
  store_->set_volatile(2, true);
  disk_.get_conditions().sync_failure_probability = 0;
  while (!store_->is_writable()) run_step();
  restart_store();
  EXPECT_THAT(store_->get_state().records, testing::ElementsAre(testing::Key(1)));
}

TEST_F(StateStoreTest, InstancesOfANameKeepTheirOrderWhenOneLosesItsOrdinal) {
  InstanceTable instances(*store_);
  const std::uint64_t first = instances.create_record("log");
  const std::uint64_t second = instances.create_record("log");
  EXPECT_FALSE(instances.get_ordinal(second).is_assigned());
  instances.set_epoch(1);
  const upload::Ordinal old_ordinal = instances.get_ordinal(second);
  EXPECT_LT(instances.get_ordinal(first), old_ordinal);
  instances.discard_ordinal(first);
  EXPECT_GT(instances.get_ordinal(first), old_ordinal);
  EXPECT_GT(instances.get_ordinal(second), instances.get_ordinal(first));
  EXPECT_FALSE(instances.may_seal(second));
  instances.erase_record(first);
  EXPECT_TRUE(instances.may_seal(second));
}

TEST_F(StateStoreTest, SupersededInstanceDelaysNoSealAndTakesNoFurtherOrdinal) {
  InstanceTable instances(*store_);
  const std::uint64_t first = instances.create_record("log");
  const std::uint64_t second = instances.create_record("log");
  instances.set_epoch(1);
  const upload::Ordinal blocked_ordinal = instances.get_ordinal(second);
  instances.mark_superseded(first);
  const upload::Ordinal ordinal = instances.get_ordinal(second);
  EXPECT_GT(ordinal, blocked_ordinal);
  EXPECT_TRUE(instances.may_seal(second));
  instances.reset_record(first);
  EXPECT_FALSE(instances.get_ordinal(first).is_assigned());
  EXPECT_EQ(instances.get_ordinal(second), ordinal);
}

TEST_F(StateStoreTest, SavedFileIsRecognizedUnderTheSuffixOfItsRestoration) {
  InstanceTable instances(*store_);
  const std::uint64_t number = instances.create_record("clip.mp4");
  const FileStat stat{.inode = 7, .size = 10};
  store_->edit_record(number).stat = stat;
  EXPECT_EQ(instances.find_record("clip.mp4.1", stat), std::nullopt);
  store_->edit_record(number).is_complete = true;
  EXPECT_EQ(instances.find_record("clip.mp4.1", stat), number);
  EXPECT_EQ(instances.find_record("clip.mp4.1", {.inode = 8, .size = 10}), std::nullopt);
}

TEST_F(StateStoreTest, LogWithoutAnInodeIsRecognizedOnlyAtItsPath) {
  InstanceTable instances(*store_);
  const std::uint64_t number = instances.create_record("engine.log.1");
  instances.mark_followed(number);
  EXPECT_EQ(instances.find_record("engine.log.1", {.size = 10}), number);
  EXPECT_EQ(instances.find_record("engine.log.2", {.size = 10}), std::nullopt);
}

TEST_F(StateStoreTest, AnotherEpochIsRequestedBeforeTheCounterOverflows) {
  InstanceTable instances(*store_);
  const std::uint64_t number = instances.create_record("log");
  instances.set_epoch(1);
  for (std::uint64_t count = 0; count < upload::Ordinal::kMaxCounter; ++count) {
    ASSERT_EQ(instances.should_reserve_epoch(), count > upload::Ordinal::kMaxCounter / 2);
    ASSERT_EQ(instances.get_ordinal(number).get_epoch(), 1);
    instances.discard_ordinal(number);
  }
  EXPECT_FALSE(instances.get_ordinal(number).is_assigned());
  instances.set_epoch(2);
  EXPECT_EQ(instances.get_ordinal(number), upload::Ordinal::create(2, 1));
}

TEST_F(StateStoreTest, AgeOfAFileDated1970CountsRunTimeAndKnownDowntime) {
  constexpr std::int64_t kToday = 1'800'000'000;
  const auto compute_age = [&](std::optional<std::int64_t> unix_seconds, Duration run_time) {
    return compute_persistent_age(*store_, "clip", {.modification_time_ns = 120'000'000'000},
                                  {10s, unix_seconds, run_time});
  };
  EXPECT_EQ(compute_age(std::nullopt, 5h), 0s);
  ASSERT_EQ(sync_store(), true);
  restart_store();
  EXPECT_EQ(compute_age(std::nullopt, 6h), 1h);
  EXPECT_EQ(compute_age(kToday, 7h), 2h);
  EXPECT_EQ(compute_age(kToday + 86'401, 8h), 26h);
}

TEST_F(StateStoreTest, IdleTimeCountsOnlyTheDowntimeThatServersHaveConfirmed) {
  constexpr std::int64_t kToday = 1'800'000'000;
  const auto compute_time = [&](std::int64_t unix_seconds, Duration run_time, bool is_confirmed) {
    return compute_idle_time(*store_, "clip.part", {}, {10s, unix_seconds, run_time, is_confirmed});
  };
  EXPECT_EQ(compute_time(kToday - 86'400, 1h, /*is_confirmed=*/false), 0s);
  EXPECT_LT(compute_time(kToday, 1h + 1min, /*is_confirmed=*/true), 1min);
  ASSERT_EQ(sync_store(), true);
  restart_store();
  EXPECT_LT(compute_time(kToday + 7200, 1h + 2min, /*is_confirmed=*/false), 2min);
  EXPECT_GT(compute_time(kToday + 7200, 1h + 2min, /*is_confirmed=*/true), 2h);
}

}  // namespace
}  // namespace haul::agent
