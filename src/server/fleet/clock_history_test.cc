#include "server/fleet/clock_history.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "server/api/protocol.h"

namespace haul::fleet {
namespace {

class ClockHistoryTest : public testing::Test {
 protected:
  // Returns the date that a clock with `offset` gives half an hour after it was set.
  Duration run_with_offset(Duration offset, bool has_majority = true) {
    for (int minute = 0; minute < 60; ++minute) {
      uptime_ += 1min;
      time_ += 1min;
      if (const auto document =
              history_.record_reading(table_, time_ + offset, uptime_, has_majority)) {
        EXPECT_EQ(table_.merge_document(std::make_shared<Document>(*document)), true);
      }
    }
    return time_ + offset - 30min;
  }

  void reboot_host(const std::string& boot_id) {
    uptime_ = {};
    history_ = {"server-1", boot_id, uptime_};
  }

  [[nodiscard]] Duration get_correction(Duration date) const {
    return admin::ClockStatus{time_ / 1s, list_clock_steps(table_)}.correct_date(date / 1s) * 1s -
           date;
  }

  Duration time_ = 500'000h;
  Duration uptime_ = 1000h;
  DocumentTable table_;
  ClockHistory history_{"server-1", "first", uptime_};
};

TEST_F(ClockHistoryTest, CorrectsOnlyTheDatesOfSlowSettings) {
  const std::array offsets{0h, -100h, -25h, 50h, 0h};
  std::map<Duration, Duration> offsets_by_date;
  for (const Duration offset : offsets) offsets_by_date[run_with_offset(offset)] = offset;
  for (const auto& [date, offset] : offsets_by_date)
    EXPECT_EQ(get_correction(date), std::max(-offset, Duration{}));
}

TEST_F(ClockHistoryTest, RebootsKeepTheStepsAndAddNone) {
  for (const std::string boot_id : {"second", "", "", "third"}) {
    const Duration slow_date = run_with_offset(-25h);
    const Duration correct_date = run_with_offset(0h);
    reboot_host(boot_id);
    run_with_offset(0h);
    EXPECT_EQ(get_correction(slow_date), 25h);
    EXPECT_EQ(get_correction(correct_date), 0h);
  }
}

TEST_F(ClockHistoryTest, CorrectsTheDatesOfEarlierBoots) {
  const Duration first_date = run_with_offset(0h);
  reboot_host("second");
  const Duration second_date = run_with_offset(0h);
  run_with_offset(25h);
  reboot_host("third");
  const Duration third_date = run_with_offset(25h);
  run_with_offset(15h);
  reboot_host("fourth");
  run_with_offset(15h);
  const Duration last_date = run_with_offset(45h);
  EXPECT_EQ(get_correction(first_date), 45h);
  EXPECT_EQ(get_correction(second_date), 45h);
  EXPECT_GE(get_correction(third_date), 20h);
  EXPECT_EQ(get_correction(last_date), 0h);
}

TEST_F(ClockHistoryTest, SettingTheClockAtEachBootCorrectsNoLaterDate) {
  const Duration date = run_with_offset(0h);
  for (const std::string boot_id : {"second", "third"}) {
    reboot_host(boot_id);
    run_with_offset(-400'000h);
    run_with_offset(0h);
    EXPECT_EQ(get_correction(date), 0h);
  }
  run_with_offset(25h);
  EXPECT_EQ(get_correction(date), 25h);
}

TEST_F(ClockHistoryTest, OutvotedSettingCorrectsOnlyItsOwnDates) {
  const Duration date = run_with_offset(0h);
  time_ += 300h;
  reboot_host("second");
  const Duration slow_date = run_with_offset(-240h, /*has_majority=*/false);
  run_with_offset(0h);
  EXPECT_EQ(get_correction(date), 0h);
  EXPECT_EQ(get_correction(slow_date), 240h);
  run_with_offset(25h);
  EXPECT_EQ(get_correction(date), 25h);
  EXPECT_EQ(get_correction(slow_date), 265h);
}

TEST_F(ClockHistoryTest, SettingThatAMajorityHasGivenOnceCorrectsEarlierBoots) {
  const Duration date = run_with_offset(0h);
  reboot_host("second");
  for (const bool has_majority : {false, true, false}) run_with_offset(0h, has_majority);
  run_with_offset(25h, /*has_majority=*/false);
  EXPECT_EQ(get_correction(date), 25h);
}

TEST_F(ClockHistoryTest, CorrectionOfAFastBootCancelsNoLaterStep) {
  const Duration date = run_with_offset(0h);
  reboot_host("second");
  for (const Duration offset : {72h, 0h, 25h}) run_with_offset(offset);
  EXPECT_EQ(get_correction(date), 25h);
}

TEST_F(ClockHistoryTest, RevertedBackwardStepCorrectsNoEarlierBoot) {
  const Duration date = run_with_offset(0h);
  time_ += 300h;
  reboot_host("second");
  for (const Duration offset : {0h, -72h, -1h, 0h}) run_with_offset(offset);
  EXPECT_EQ(get_correction(date), 0h);
  run_with_offset(25h);
  EXPECT_EQ(get_correction(date), 25h);
}

// An expected failure: journal/bugs/fast_boot_cancels_step_correction.md.
TEST_F(ClockHistoryTest, CorrectsAStepThatRepeatsTheErrorOfAFastBoot) {
  const Duration date = run_with_offset(0h);
  reboot_host("second");
  for (const Duration offset : {25h, 0h, 25h}) run_with_offset(offset);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_correction(date), 25h), "get_correction");
}

TEST_F(ClockHistoryTest, CorrectsAStepThatIsCloseToTheErrorOfAFastBoot) {
  const Duration date = run_with_offset(0h);
  reboot_host("second");
  for (const Duration offset : {25h + 40s, 0s, 25h + 0s}) run_with_offset(offset);
  EXPECT_EQ(get_correction(date), 25h);
}

TEST_F(ClockHistoryTest, AddsTheStepOfABootThatStartsBeforeAnEarlierStepsDate) {
  const Duration date = run_with_offset(0h);
  run_with_offset(48h);
  reboot_host("second");
  for (int hour = 0; hour < 30; ++hour) run_with_offset(24h);
  run_with_offset(72h);
  EXPECT_GE(get_correction(date), 72h);
}

TEST_F(ClockHistoryTest, CountsOnceAStepThatSeveralServersRecord) {
  const Duration date = run_with_offset(0h);
  ClockHistory peer_history("server-2", "first", uptime_);
  for (const Duration offset : {0min, 1min}) {
    for (ClockHistory* history : {&peer_history, &history_}) {
      if (const auto document = history->record_reading(table_, time_ + offset, uptime_, true))
        table_.merge_document(std::make_shared<Document>(*document));
    }
  }
  EXPECT_EQ(get_correction(date), 1min);
}

// An expected failure: journal/bugs/reverted_clock_step_blocks_erasure.md.
TEST_F(ClockHistoryTest, IgnoresAStepThatARebootHasReverted) {
  const Duration date = run_with_offset(0h);
  run_with_offset(4800h);
  reboot_host("second");
  run_with_offset(0h);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_correction(date), 0h), "get_correction");
}

TEST_F(ClockHistoryTest, ManyStepsTakeBoundedSpaceAndLoseNoCorrection) {
  const Duration date = run_with_offset(-25h);
  for (int index = 0; index <= 200; ++index) run_with_offset(index % 2 * 1h);
  EXPECT_EQ(get_correction(date), 25h);
  EXPECT_LT(table_.get_size(), 3 * kKibibyte);
}

}  // namespace
}  // namespace haul::fleet
