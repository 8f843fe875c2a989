#include "admin/console/truck_table.h"

#include <gmock/gmock.h>

namespace haul::console {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// `changes` replaces fields of a healthy truck.
std::vector<std::string> list_problems(const char* changes) {
  Json truck = Json::parse(R"({
      "last_contact": "2027-01-08T12:00:00Z", "backlog_file_count": 1, "spool_used_bytes": 0,
      "spool_capacity_bytes": 0, "last_drop_time": null, "links": [], "oldest_file": null,
      "certificate": null, "revoked": false, "documents": {}})");
  truck.update(Json::parse(changes));
  std::vector<std::string> texts;
  for (const Json& problem : find_problems(truck, admin::parse_time("2027-01-09").value())) {
    texts.push_back(problem.at("text"));
  }
  return texts;
}

TEST(TruckTableTest, OnlyARefusedDocumentNeedsAttention) {
  EXPECT_THAT(list_problems(R"({"documents": {"fleet_configuration": {"state": "rolled_back"},
                                              "truck_configuration": {"state": "pending"},
                                              "certificate": {"state": "rejected"}}})"),
              ElementsAre("fleet configuration rolled back", "certificate rejected"));
}

TEST(TruckTableTest, AFileDatedByAnUnsetClockIsNoOldBacklog) {
  EXPECT_THAT(list_problems(R"({"oldest_file": {"modification_time": "2027-01-01T00:00:00Z"}})"),
              ElementsAre("old backlog"));
  EXPECT_THAT(list_problems(R"({"oldest_file": {"modification_time": "1970-01-01T00:05:00Z"}})"),
              IsEmpty());
}

TEST(TruckTableTest, OnlyARecentDropNeedsAttention) {
  EXPECT_THAT(list_problems(R"({"last_drop_time": "2027-01-07T00:00:00Z"})"),
              ElementsAre("files dropped"));
  EXPECT_THAT(list_problems(R"({"last_drop_time": "2027-01-05T00:00:00Z"})"), IsEmpty());
}

TEST(TruckTableTest, AnOfflineTruckWithABacklogShowsItsCause) {
  EXPECT_THAT(list_problems(R"({"blocked_by": "offline"})"), ElementsAre("blocked: offline"));
  EXPECT_THAT(list_problems(R"({"blocked_by": "offline", "last_contact": "2026-12-01T00:00:00Z"})"),
              ElementsAre("silent with a backlog"));
}

TEST(TruckTableTest, ARevokedTruckMayBeSilent) {
  EXPECT_THAT(list_problems(R"({"last_contact": "2026-12-01T00:00:00Z", "revoked": true})"),
              ElementsAre("revoked"));
}

}  // namespace
}  // namespace haul::console
