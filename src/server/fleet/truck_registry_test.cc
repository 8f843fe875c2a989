#include "server/fleet/truck_registry.h"

#include <gtest/gtest.h>

namespace haul::server {
namespace {

using upload::ReportSequence;

// Returns the sequence of the selected report. The first has the later date.
std::optional<ReportSequence> merge_reports(std::optional<ReportSequence> first,
                                            std::optional<ReportSequence> second) {
  const admin::TruckStatus left{"truck", 1600, 1'600'000, 0, {.sequence = first}};
  const admin::TruckStatus right{"truck", 1000, 1'000'000, 0, {.sequence = second}};
  std::array merged{left, right};
  merge_truck_status(merged[0], right, 1000);
  merge_truck_status(merged[1], left, 1000);
  EXPECT_EQ(merged[0].report, merged[1].report);
  return merged[0].report.sequence;
}

TEST(TruckRegistryTest, SequencesOverrideDatesOnlyWhereTheyProveAnOrder) {
  const ReportSequence old_sequence{2, 1, 500};
  for (const ReportSequence later : {ReportSequence{2, 0, 501}, {3, 2, 1}})
    EXPECT_EQ(merge_reports(old_sequence, later), later);
  EXPECT_EQ(merge_reports(old_sequence, ReportSequence{3, 1, 900}), old_sequence);
  EXPECT_EQ(merge_reports(old_sequence, std::nullopt), old_sequence);
  EXPECT_EQ(merge_reports(std::nullopt, old_sequence), std::nullopt);
}

TEST(TruckRegistryTest, IgnoresADelayedReportButNotARewoundSequence) {
  for (const std::uint64_t rewound_ms : {1000, 898'000}) {
    TruckRegistry trucks;
    const auto record_report = [&](std::uint64_t time_ms, std::int64_t session_start_ms) {
      trucks.record_report("truck", {.backlog_bytes = time_ms,
                                     .sequence = {{2, 1, time_ms, 100, session_start_ms, 5000}}});
      return trucks.find_truck("truck").trucks.at(0).report.backlog_bytes;
    };
    EXPECT_EQ(record_report(900'000, 4000), 900'000U);
    EXPECT_EQ(record_report(1000, 3000), 900'000U);
    EXPECT_EQ(record_report(899'000, 5000), 900'000U);
    EXPECT_EQ(record_report(rewound_ms, 5001), rewound_ms);
    EXPECT_EQ(record_report(rewound_ms + 1000, 5001), rewound_ms + 1000);
  }
}

TEST(TruckRegistryTest, DatesDecideIfTheTruckClockAndTheSessionContradictTheSequences) {
  const ReportSequence rewound{2, 1, 1000, 9000, 5001};
  const ReportSequence delayed{2, 1, 1000, 9000, 5000};
  for (const ReportSequence other :
       {ReportSequence{2, 1, 900'000, 100, 0, 5000}, {3, 2, 1000, 5000, 0, 5000}}) {
    EXPECT_EQ(merge_reports(rewound, other), rewound);
    EXPECT_EQ(merge_reports(delayed, other), other);
  }
  const ReportSequence later{3, 2, 1000, 9100};
  EXPECT_EQ(merge_reports(rewound, later), later);
}

TEST(TruckRegistryTest, AcceptsTheReportsOfASnapshotWhoseSystemClockIsRewoundToo) {
  for (const ReportSequence old_sequence :
       {ReportSequence{2, 1, 900'000, 100}, {3, 2, 1000, 5000}}) {
    TruckRegistry trucks;
    trucks.record_report("truck", {.sequence = old_sequence});
    admin::TruckStatus replica_status = trucks.find_truck("truck").trucks.at(0);
    for (const std::uint64_t time_ms : {1000, 2000})
      trucks.record_report("truck",
                           {.backlog_bytes = time_ms, .sequence = {{2, 1, time_ms, 100, 1}}});
    merge_truck_status(replica_status, trucks.find_truck("truck").trucks.at(0),
                       replica_status.last_contact_time);
    EXPECT_EQ(replica_status.report.backlog_bytes, 2000U);
  }
}

}  // namespace
}  // namespace haul::server
