// Documents during a handoff that changes the voters. See models/voters.m.
#include <gtest/gtest.h>

#include "server/fleet/testing/document_cluster.h"

namespace haul::fleet {
namespace {

class DocumentHandoffTest : public DocumentCluster {
 protected:
  DocumentHandoffTest() {
    voters_ = {"0", "1", "2"};
    start_servers(4);
    hosts_["2"].is_isolated = hosts_["3"].is_isolated = true;
  }

  void start_handoff() {
    next_voters_ = {"1", "2", "3"};
    distribute_map();
  }
  bool has_merged(const std::string& server) {
    return get_process(server).replicator->get_merged_epoch() != 0;
  }

  const Document document_{.key = "key", .version = 1};
};

TEST_F(DocumentHandoffTest, AWriteNeedsAMajorityOfTheNextVoters) {
  start_handoff();
  EXPECT_FALSE(write_document("0", document_));
  hosts_["3"].is_isolated = false;
  EXPECT_TRUE(write_document("0", document_));
}

TEST_F(DocumentHandoffTest, AnEmptyDiskIsNoWitnessForTheNextVoters) {
  ASSERT_TRUE(write_document("0", document_));
  hosts_["0"].is_isolated = true;
  hosts_["1"].disk = {};
  start_server("1");
  hosts_["2"].is_isolated = hosts_["3"].is_isolated = false;
  start_handoff();
  advance_time(5s);
  for (const std::string& server : next_voters_) EXPECT_FALSE(has_merged(server)) << server;
  hosts_["0"].is_isolated = false;
  for (const std::string& server : next_voters_) {
    for (int step = 0; step < 1000 && !has_merged(server); ++step) advance_time(5ms);
    ASSERT_TRUE(has_merged(server));
    EXPECT_TRUE(hosts_[server].disk.find_document(document_.key)) << server;
  }
}

}  // namespace
}  // namespace haul::fleet
