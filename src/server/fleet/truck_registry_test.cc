#include "server/fleet/truck_registry.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace haul::server {
namespace {

using upload::ReportStamp;

constexpr tls::UnixTime kNow = 1'800'000'000;
constexpr std::int64_t kDaySeconds = 86'400;

struct Report {
  std::int64_t age_seconds = 0;
  std::optional<ReportStamp> stamp;
  std::string agent_version = "1";
};

// Returns the index of the report that is shown, which every order of the merges must select.
std::uint64_t select_report(const std::vector<Report>& reports) {
  std::vector<admin::TruckStatus> trucks;
  trucks.reserve(reports.size());
  for (const auto& [age_seconds, stamp, agent_version] : reports) {
    trucks.push_back(
        {"truck",
         kNow - age_seconds,
         1000 * (kNow - age_seconds),
         0,
         {.backlog_bytes = trucks.size(), .agent_version = agent_version, .stamp = stamp}});
  }
  const auto get_index = [](const admin::TruckStatus& truck) { return truck.report.backlog_bytes; };
  std::optional<std::uint64_t> index;
  do {
    admin::TruckStatus merged;
    for (const admin::TruckStatus& truck : trucks) merge_truck_status(merged, truck, kNow);
    EXPECT_EQ(get_index(merged), index.value_or(get_index(merged)));
    index = get_index(merged);
  } while (std::ranges::next_permutation(trucks, {}, get_index).found);
  return *index;
}

TEST(TruckRegistryTest, TheHighestStampWinsWhateverTheDates) {
  for (const std::int64_t age_seconds : {-kDaySeconds, -600L, 0L, 600L, 2 * kDaySeconds}) {
    EXPECT_EQ(select_report({{0, {{1, 900}}}, {-10, {{2, 4}}}, {age_seconds, {{2, 5}}}}), 2U);
  }
}

TEST(TruckRegistryTest, DatesOrderTheReportsOfAnAgentWithoutStamps) {
  EXPECT_EQ(select_report({{20}, {10}, {-kDaySeconds}}), 1U);
  EXPECT_EQ(select_report({{20, {{1, 1}}}, {10}}), 1U);  // After a downgrade.
  EXPECT_EQ(select_report({{10, {{1, 1}}}, {20}, {-kDaySeconds}}), 0U);
}

TEST(TruckRegistryTest, SendAndAStartingAgentHideOnlyANumberedReportThatIsADayOlder) {
  for (const Report& report : {Report{0, std::nullopt, ""}, Report{0, {{0, 900, true}}}}) {
    EXPECT_EQ(select_report({{kDaySeconds - 1, {{1, 1}}}, report}), 0U);
    EXPECT_EQ(select_report({{kDaySeconds + 1, {{1, 1}}}, report}), 1U);
  }
}

TEST(TruckRegistryTest, StampsWithoutANumberDecideWithinADay) {
  EXPECT_EQ(select_report({{-600, {{0, 1, true}}}, {0, {{0, 2, true}}}}), 1U);
  EXPECT_EQ(select_report({{0, {{0, 1, true}}}, {kDaySeconds + 1, {{0, 2, true}}}}), 0U);
}

TEST(TruckRegistryTest, AnUnnumberedReportAdmitsNoDelayedNumberedOne) {
  TruckRegistry trucks;
  const auto record_report = [&](std::uint64_t backlog_bytes, std::optional<ReportStamp> stamp) {
    trucks.record_report("truck",
                         {.backlog_bytes = backlog_bytes, .agent_version = "1", .stamp = stamp});
    return trucks.find_truck("truck").trucks.at(0).report.backlog_bytes;
  };
  EXPECT_EQ(record_report(1, {{2, 10}}), 1U);
  trucks.set_clock_offset(10min);
  EXPECT_EQ(record_report(2, std::nullopt), 2U);
  trucks.set_clock_offset(0s);
  EXPECT_EQ(record_report(3, {{2, 9}}), 2U);
  EXPECT_EQ(trucks.find_highest_stamp("truck"), (ReportStamp{2, 10}));
  EXPECT_EQ(record_report(4, {{3, 0}}), 4U);
}

TEST(TruckRegistryTest, AForgedStampHidesNoLaterReport) {
  TruckRegistry trucks;
  const ReportStamp stamp{UINT64_MAX, ReportStamp::kMaxTimeMs, true};
  for (const std::uint64_t backlog_bytes : {1, 2, 3}) {
    trucks.record_report("truck", {.backlog_bytes = backlog_bytes, .stamp = stamp});
    EXPECT_EQ(trucks.find_truck("truck").trucks.at(0).report.backlog_bytes, backlog_bytes);
  }
}

TEST(TruckRegistryTest, ReportOfASilentTruckLosesItsFileNames) {
  TruckRegistry trucks;
  for (const char* name : {"silent", "active"})
    trucks.record_report(name, {.oldest_file_name = "a.log", .last_error = "cannot read a.log"});
  trucks.set_clock_offset(std::chrono::days(30));
  trucks.record_heartbeat("active");
  trucks.expire_names();
  EXPECT_EQ(trucks.find_truck("active").trucks.at(0).report.oldest_file_name, "a.log");
  const upload::TruckReport report = trucks.find_truck("silent").trucks.at(0).report;
  EXPECT_EQ(report.oldest_file_name, "(expired)");
  EXPECT_EQ(report.last_error, "(expired)");
}

}  // namespace
}  // namespace haul::server
