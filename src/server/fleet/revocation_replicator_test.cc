#include "server/fleet/revocation_replicator.h"

#include <gmock/gmock.h>

#include "server/fleet/revocations.h"
#include "server/fleet/testing/document_cluster.h"

namespace haul::fleet {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RevocationReplicatorTest : public DocumentCluster {
 protected:
  // As an earlier release stored them.
  void store_unsigned_serials(const std::string& server, const std::set<std::string>& serials) {
    for (const Document& document : make_revocation_documents(serials)) {
      ASSERT_TRUE(hosts_[server].disk.merge_document(std::make_shared<Document>(document)));
    }
  }

  void wipe_server(const std::string& server) {
    hosts_[server].disk = DocumentTable();
    start_server(server);
  }

  const std::vector<std::string>& get_unsigned_serials(const std::string& server) {
    return get_process(server).access->get_revocations().get_unsigned_serials();
  }

  Expected<> authorize_holder(const std::string& server, const std::string& serial) {
    std::optional<Expected<>> result;
    get_process(server).access->authorize_holder(now_, {.serial = serial},
                                                 [&](const Expected<>& value) { result = value; });
    while (!result) advance_time(5ms);
    return *result;
  }
};

TEST_F(RevocationReplicatorTest, OneServerCannotRevokeWithoutTheAuthority) {
  store_unsigned_serials("2", {"0A"});
  hosts_["2"].authorities = {"ca", "other"};
  start_servers(3);
  install_list("2", {"0B"}, "other");
  const std::vector<Document> documents = make_revocation_documents({"0C"});
  get_process("0").replicator->handle_request(StoreRequest{documents}, [](const auto&) {});
  wipe_server("1");
  advance_time(5s);
  EXPECT_THAT(get_access("2").revoked_serials, ElementsAre("0A", "0B"));
  for (const char* server : {"0", "1"}) {
    start_server(server);
    advance_time(1s);
    EXPECT_THAT(get_access(server).revoked_serials, IsEmpty()) << server;
    EXPECT_TRUE(authorize_holder(server, "0A")) << server;
  }
}

TEST_F(RevocationReplicatorTest, UnsignedSerialsSurviveTheReplacementOfEveryDisk) {
  for (const char* server : {"0", "1"}) store_unsigned_serials(server, {"0A"});
  start_servers(3);
  for (const char* server : {"0", "1", "2"}) {
    wipe_server(server);
    EXPECT_EQ(authorize_holder(server, "0A").error().cause, ErrorCause::kPermissionDenied);
    advance_time(2s);
    EXPECT_THAT(get_unsigned_serials(server), ElementsAre("0A"));
  }
  install_list("1", {"0A"});
  advance_time(1s);
  for (const char* server : {"0", "1", "2"}) EXPECT_THAT(get_unsigned_serials(server), IsEmpty());
}

TEST_F(RevocationReplicatorTest, RestoredDisksAuthorizeNoHolderBeforeOneHasReadTheArchive) {
  for (const char* name : {"0", "1", "2"}) hosts_[name];
  for (const char* name : {"0", "1"})
    start_server(name).access->get_revocations().set_may_lack_lists(true);
  advance_time(5s);
  EXPECT_TRUE(get_access("1").is_current);
  const Expected<> early_result = authorize_holder("1", "0A");
  ASSERT_FALSE(early_result);
  EXPECT_TRUE(early_result.error().is_temporary());
  RevocationReplicator& revocations = get_process("0").access->get_revocations();
  EXPECT_TRUE(revocations.merge_signed_list(format_list("ca", {"0A"})));
  revocations.set_may_lack_lists(false);
  EXPECT_EQ(authorize_holder("1", "0A").error().cause, ErrorCause::kPermissionDenied);
  EXPECT_TRUE(authorize_holder("1", "0B"));
}

TEST_F(RevocationReplicatorTest, AnUpgradedDiskTrustsOneWitnessUntilEveryPeerHasAnswered) {
  store_unsigned_serials("1", {"0A"});
  hosts_["1"].is_isolated = hosts_["1"].is_disk_upgraded = hosts_["2"].is_disk_upgraded = true;
  start_servers(3);
  start_server("2");
  advance_time(1s);
  hosts_["1"].is_isolated = false;
  advance_time(5s);
  for (const char* server : {"0", "2"}) {
    EXPECT_THAT(get_access(server).revoked_serials, ElementsAre("0A")) << server;
  }
  store_unsigned_serials("1", {"0B"});
  for (const char* server : {"1", "2"}) start_server(server);
  advance_time(5s);
  for (const char* server : {"0", "2"}) {
    EXPECT_THAT(get_access(server).revoked_serials, ElementsAre("0A")) << server;
  }
}

TEST_F(RevocationReplicatorTest, AnEmptyDiskWaitsForTheSecondWitnessOfAnUnsignedSerial) {
  for (const char* server : {"0", "1", "2"}) store_unsigned_serials(server, {"0A"});
  start_servers(3);
  hosts_["2"].is_isolated = true;
  wipe_server("0");
  EXPECT_EQ(authorize_holder("0", "0A").error().cause, ErrorCause::kUnavailable);
  EXPECT_FALSE(get_access("0").is_current);
  hosts_["2"].is_isolated = false;
  EXPECT_EQ(authorize_holder("0", "0A").error().cause, ErrorCause::kPermissionDenied);
}

TEST_F(RevocationReplicatorTest, AStoredListNeedsNoSecondWitness) {
  start_servers(3);
  install_list("1", {"0A"});
  advance_time(1s);
  hosts_["2"].is_isolated = true;
  start_server("1");
  wipe_server("0");
  EXPECT_EQ(authorize_holder("0", "0A").error().cause, ErrorCause::kPermissionDenied);
}

TEST_F(RevocationReplicatorTest, EveryServerServesDuringARotationAndKeepsEarlierRevocations) {
  start_servers(3);
  install_list("0", {"0A", "0B"});
  hosts_["0"].authorities = {"ca", "successor"};
  install_list("0", {"0A", "0C"}, "successor");
  advance_time(3s);
  for (const char* server : {"0", "1", "2"}) EXPECT_TRUE(authorize_holder(server, "0D"));
  EXPECT_THAT(get_access("1").revoked_serials, ElementsAre("0A", "0B"));
  for (const char* server : {"0", "1", "2"}) {
    hosts_[server].authorities = {"successor"};
    install_list(server, {});
  }
  advance_time(3s);
  wipe_server("2");
  advance_time(3s);
  for (const char* server : {"0", "1", "2"}) {
    EXPECT_THAT(get_access(server).revoked_serials, ElementsAre("0A", "0B", "0C")) << server;
    EXPECT_THAT(get_unsigned_serials(server), ElementsAre("0B")) << server;
  }
}

TEST_F(RevocationReplicatorTest, ALargeListTravelsInPagesAndReplacesItsSubsets) {
  start_servers(3);
  std::set<std::string> serials;
  for (int round = 0; round < 3; ++round) {
    while (serials.size() < 40'000U + round) serials.insert(fmt::format("{:032X}", serials.size()));
    install_list(std::to_string(round), serials);
    advance_time(2s);
  }
  for (const auto& [name, host] : hosts_) {
    EXPECT_EQ(get_access(name).revoked_serials, serials) << name;
    EXPECT_EQ(read_stored_lists(host.disk), format_list("ca", serials)) << name;
  }
  sent_byte_count_ = 0;
  advance_time(10s);
  EXPECT_LT(sent_byte_count_, 3 * 10 * 40U);
}

}  // namespace
}  // namespace haul::fleet
