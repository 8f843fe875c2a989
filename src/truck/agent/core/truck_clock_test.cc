#include "truck/agent/core/truck_clock.h"

#include <gtest/gtest.h>

namespace haul::agent {
namespace {

constexpr TimePoint kBootTime{1min};
constexpr tls::UnixTime kIssueTime = 1'800'000'000;
constexpr tls::UnixTime kYear = 365 * 86'400;

TruckClock make_clock(tls::UnixTime lower_bound) {
  TruckClock clock(kBootTime, lower_bound);
  clock.set_identity({.not_before = kIssueTime, .not_after = kIssueTime + 3 * kYear});
  return clock;
}

TEST(TruckClockTest, ImplausibleSystemTimeGivesAnAdvancingLowerBound) {
  const TruckClock clock = make_clock(kIssueTime + kYear);
  for (const tls::UnixTime system_time : {tls::UnixTime{0}, kIssueTime, kIssueTime + 60 * kYear}) {
    EXPECT_EQ(clock.find_time(kBootTime + 1h, system_time), std::nullopt);
  }
  EXPECT_EQ(clock.get_lower_bound(kBootTime + 1h), kIssueTime + kYear + 3600);
  EXPECT_EQ(clock.find_time(kBootTime, kIssueTime + 2 * kYear), kIssueTime + 2 * kYear);
}

TEST(TruckClockTest, CertificatesExpireByAPlausibleSystemTime) {
  const TruckClock clock = make_clock(0);
  EXPECT_EQ(clock.get_certificate_time(kBootTime, kIssueTime + kYear), kIssueTime + kYear);
  EXPECT_EQ(clock.get_certificate_time(kBootTime, 0), kIssueTime);
  EXPECT_EQ(clock.get_certificate_time(kBootTime, kIssueTime + 60 * kYear), kIssueTime);
}

TEST(TruckClockTest, CertificatesExpireByACorrectedClockAfterAServerHasAgreedWithTheSlowOne) {
  for (const bool is_agreed : {false, true}) {
    TruckClock clock = make_clock(0);
    clock.set_server_time(kBootTime, kIssueTime, kIssueTime + (is_agreed ? 0 : 1000));
    EXPECT_EQ(clock.get_certificate_time(kBootTime + 1h, kIssueTime + kYear), kIssueTime + kYear)
        << "is_agreed=" << is_agreed;
  }
}

TEST(TruckClockTest, CertificatesExpireByTheClockOfATruckWhoseOwnHasExpired) {
  EXPECT_EQ(make_clock(0).get_certificate_time(kBootTime, kIssueTime + 4 * kYear),
            kIssueTime + 4 * kYear);
}

TEST(TruckClockTest, ServerTimeOverridesAJumpForADay) {
  TruckClock clock = make_clock(0);
  clock.set_server_time(kBootTime, kIssueTime + kYear, 0);
  EXPECT_EQ(clock.get_lower_bound(kBootTime), kIssueTime + kYear);
  EXPECT_EQ(clock.find_time(kBootTime + 1h, kIssueTime + 2 * kYear), kIssueTime + kYear + 3600);
  EXPECT_EQ(clock.find_time(kBootTime + 25h, kIssueTime + 2 * kYear), kIssueTime + 2 * kYear);
}

TEST(TruckClockTest, OneClockThatIsAheadDoesNotRaiseTheStoredBound) {
  for (const bool is_server_ahead : {false, true}) {
    TruckClock clock = make_clock(0);
    clock.set_server_time(kBootTime, kIssueTime + (is_server_ahead ? kYear : 10),
                          kIssueTime + (is_server_ahead ? 10 : kYear));
    EXPECT_EQ(clock.get_lower_bound(kBootTime), kIssueTime + 10);
  }
}

TEST(TruckClockTest, SuspendIsNoStepAndOutdatesAnOpenConnection) {
  TruckClock clock = make_clock(0);
  const Duration system_time = std::chrono::seconds(kIssueTime);
  clock.update(kBootTime, {}, system_time);
  clock.set_server_time(kBootTime, kIssueTime, kIssueTime);
  EXPECT_EQ(clock.update(kBootTime + 1s, 1h, system_time + 1h + 1s), std::nullopt);
  clock.set_server_time(kBootTime + 1s, kIssueTime + 1, kIssueTime + 3601);
  EXPECT_EQ(clock.find_confirmed_time(kBootTime + 1s), kIssueTime + 3601);
  EXPECT_NE(clock.update(kBootTime + 2s, 1h, system_time + 2h), std::nullopt);
}

}  // namespace
}  // namespace haul::agent
