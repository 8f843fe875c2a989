#include "server/fleet/document_replicator.h"

#include <gmock/gmock.h>

#include "base/tagged_codec.h"
#include "server/fleet/testing/document_cluster.h"

namespace haul::fleet {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using DocumentReplicatorTest = DocumentCluster;

// As the releases up to 0.3.0 store it.
struct ReleasedSuspensionList {
  std::vector<std::string> trucks;
  HAUL_FIELDS(trucks)
};

TEST_F(DocumentReplicatorTest, AWriteNeedsTwoSyncs) {
  start_servers(3);
  hosts_["1"].is_isolated = true;
  EXPECT_TRUE(write_document("0", {"a/1"}));
  EXPECT_TRUE(hosts_["0"].disk.find_document("a/1") && hosts_["2"].disk.find_document("a/1"));
  hosts_["2"].is_disk_failing = true;
  const Expected<> result = write_document("0", {"a/2"});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().cause, ErrorCause::kUnavailable);
}

TEST_F(DocumentReplicatorTest, NoPeerExhaustsTheVersionsOfADocument) {
  start_servers(3);
  EXPECT_FALSE(write_document("0", {"a/1", UINT64_MAX, {1}}));
  advance_time(5s);
  EXPECT_FALSE(hosts_["1"].disk.find_document("a/1") || hosts_["2"].disk.find_document("a/1"));
  EXPECT_TRUE(write_document("1", {"a/1", 5, {2}}));

  const std::uint64_t max_version = compute_max_document_version(hosts_["0"].unix_seconds);
  ASSERT_TRUE(write_document("0", {"a/2", max_version, {1}}));
  advance_time(1s);
  for (auto& [name, host] : hosts_) ++host.unix_seconds;
  ASSERT_TRUE(write_document("1", {"a/2", 5, {2}}));
  advance_time(1s);
  for (const auto& [name, host] : hosts_) {
    EXPECT_THAT(host.disk.find_document("a/2")->content, ElementsAre(2)) << name;
  }
}

TEST_F(DocumentReplicatorTest, AServerWithAnUnsetClockAcceptsVersionsFromAnyClock) {
  start_servers(3);
  hosts_["1"].unix_seconds = 0;
  hosts_["2"].unix_seconds = -1;
  constexpr std::uint64_t kYear9999UnixMs = 253'402'300'799'000;
  EXPECT_TRUE(write_document("0", {"a/1", kYear9999UnixMs}));
  advance_time(1s);
  EXPECT_TRUE(are_disks_equal());
}

TEST_F(DocumentReplicatorTest, AStoredExcessiveVersionStaysAndStopsNoCatchUp) {
  for (const std::string name : {"0", "1"}) {
    hosts_[name]
        .disk.merge_document(std::make_shared<Document>(Document{"a/1", UINT64_MAX}))
        .value();
  }
  start_servers(3);
  EXPECT_TRUE(get_process("2").replicator->is_current());
  EXPECT_TRUE(get_process("0").store->get_table().find_document("a/1"));
  const Expected<> write = write_document("0", {"a/1", 5, {2}});
  ASSERT_FALSE(write);
  EXPECT_EQ(write.error().cause, ErrorCause::kLimitExceeded);

  std::optional<Expected<>> read;
  get_process("2").replicator->read_documents("a/",
                                              [&](const Expected<>& result) { read = result; });
  advance_time(5s);
  EXPECT_FALSE(read.value());
}

TEST_F(DocumentReplicatorTest, ASingleServerRepeatsAFailedSave) {
  start_servers(1);
  hosts_["0"].is_disk_failing = true;
  EXPECT_FALSE(write_document("0", {"a/1"}));
  hosts_["0"].is_disk_failing = false;
  advance_time(2s);
  EXPECT_TRUE(hosts_["0"].disk.find_document("a/1"));
  EXPECT_TRUE(write_document("0", {"a/2"}));
}

TEST_F(DocumentReplicatorTest, ALaterWriteSupersedesOneFromAClockThatWasAhead) {
  start_servers(3);
  ASSERT_TRUE(write_document("0", {"a/1", 1'000'000, {1}}));
  advance_time(1s);
  ASSERT_TRUE(write_document("1", {"a/1", 5, {2}}));
  advance_time(1s);
  EXPECT_THAT(hosts_["0"].disk.find_document("a/1")->content, ElementsAre(2));
}

TEST_F(DocumentReplicatorTest, ARevocationReachesLaterServersAndNoListUndoesIt) {
  start_servers(3);
  hosts_["2"].process.reset();
  install_list("0", {"0A", "0B"});
  advance_time(500ms);
  EXPECT_THAT(get_access("1").revoked_serials, ElementsAre("0A", "0B"));
  start_server("0");
  set_local_lists("0", "", {});
  start_server("2");
  install_list("2", {"0A"});
  start_server("new");
  advance_time(5s);
  for (const auto& [name, host] : hosts_) {
    EXPECT_THAT(get_access(name).revoked_serials, ElementsAre("0A", "0B")) << name;
  }
}

TEST_F(DocumentReplicatorTest, AServerIsCurrentOnlyWithAPeersRevocations) {
  start_servers(3);
  install_list("0", {"0A"});
  hosts_["new"] = {.is_disk_failing = true, .is_isolated = true};
  start_server("new");
  advance_time(10s);
  ASSERT_FALSE(get_access("new").is_current);
  hosts_["new"].is_isolated = false;
  const TimePoint deadline = now_ + 500ms;
  while (!get_access("new").is_current && now_ < deadline) advance_time(5ms);
  EXPECT_TRUE(get_access("new").is_current);
  EXPECT_THAT(get_access("new").revoked_serials, ElementsAre("0A"));
}

TEST_F(DocumentReplicatorTest, TwoServersThatMissedARevocationDoNotConfirmEachOther) {
  start_servers(5);
  hosts_["3"].process.reset();
  hosts_["4"].process.reset();
  install_list("0", {"0A"});
  advance_time(1s);
  for (const char* name : {"0", "1", "2"}) hosts_[name].is_isolated = true;
  start_server("3");
  start_server("4");
  advance_time(5s);
  EXPECT_FALSE(get_access("4").is_current);
  hosts_["2"].is_isolated = false;
  advance_time(1s);
  EXPECT_TRUE(get_access("4").is_current);
  EXPECT_THAT(get_access("4").revoked_serials, ElementsAre("0A"));
}

TEST_F(DocumentReplicatorTest, ANewDiskWaitsForTheArchiveOrForAPeerThatDoesNot) {
  for (const char* name : {"0", "1", "2"}) hosts_[name];
  for (const auto& [name, host] : hosts_)
    start_server(name).access->get_revocations().set_awaiting_archive(true);
  advance_time(5s);
  EXPECT_FALSE(get_access("1").is_current);
  RevocationReplicator& revocations = get_process("0").access->get_revocations();
  EXPECT_FALSE(revocations.merge_signed_list(format_list("other", {"0B"})));
  EXPECT_TRUE(revocations.merge_signed_list(format_list("ca", {"0A"})));
  revocations.set_awaiting_archive(false);
  while (!get_access("1").is_current && now_ < TimePoint(1min)) advance_time(5ms);
  EXPECT_EQ(get_access("1"), (AccessState{{"0A"}, {}, /*is_current=*/true}));
}

TEST_F(DocumentReplicatorTest, AFullTableStillReceivesEveryRevocation) {
  constexpr std::size_t kContentSize = 600 * kKibibyte;
  start_servers(3);
  hosts_["2"].process.reset();
  std::set<std::string> serials;
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(write_document("0", {fmt::format("a/{}", index), 1, Buffer(kContentSize)}));
    serials.insert(fmt::format("{:02X}", index));
  }
  install_list("0", serials);
  advance_time(1s);
  hosts_["2"].disk = DocumentTable(Document{"a/10", 1, Buffer(kContentSize)}.get_size());
  start_server("2");
  const TimePoint deadline = now_ + 5s;
  while (!get_access("2").is_current && now_ < deadline) advance_time(5ms);
  EXPECT_TRUE(get_access("2").is_current);
  EXPECT_EQ(get_access("2").revoked_serials, serials);
}

TEST_F(DocumentReplicatorTest, DrainedServersCountForNoMajority) {
  start_servers(5);
  drained_servers_ = {"3", "4"};
  hosts_["3"].is_isolated = hosts_["4"].is_isolated = true;
  start_server("0");
  advance_time(1s);
  EXPECT_TRUE(get_process("0").replicator->is_current());
  hosts_["2"].is_isolated = true;
  EXPECT_TRUE(write_document("0", {"a/1"}));
  hosts_["1"].is_isolated = true;
  hosts_["3"].is_isolated = hosts_["4"].is_isolated = false;
  EXPECT_FALSE(write_document("3", {"a/2"}));
}

TEST_F(DocumentReplicatorTest, ASuspensionLastsUntilAServerDropsTheTruckFromItsList) {
  start_servers(4);
  for (const char* name : {"0", "1", "2"}) set_local_lists(name, "", {name});
  advance_time(500ms);
  EXPECT_THAT(get_access("3").suspended_trucks, ElementsAre("0", "1", "2"));
  set_local_lists("0", "", {});
  hosts_["1"].disk = DocumentTable();
  start_server("1");
  advance_time(1s);
  EXPECT_THAT(get_access("3").suspended_trucks, ElementsAre("2"));
  hosts_["2"].process.reset();
  get_process("3").access->set_peers({"0", "1"});
  advance_time(500ms);
  EXPECT_THAT(get_access("3").suspended_trucks, ElementsAre("2"));
  EXPECT_THAT(get_access("3").inherited_trucks, ElementsAre("2"));
  set_local_lists("3", "", {"2"});
  advance_time(500ms);
  EXPECT_THAT(get_access("3").inherited_trucks, IsEmpty());
  set_local_lists("3", "", {});
  advance_time(500ms);
  for (const char* name : {"0", "3"}) EXPECT_THAT(get_access(name).suspended_trucks, IsEmpty());
}

TEST_F(DocumentReplicatorTest, AReleasedSuspensionLastsWhileItsServerIsInTheMap) {
  start_servers(4);
  hosts_["2"].process.reset();
  ASSERT_TRUE(
      write_document("0", {"suspension/2", 1, encode_tagged(ReleasedSuspensionList{{"stolen"}})}));
  advance_time(1s);
  EXPECT_THAT(get_access("3").suspended_trucks, ElementsAre("stolen"));
  get_process("3").access->set_peers({"0", "1"});
  advance_time(500ms);
  EXPECT_THAT(get_access("3").suspended_trucks, IsEmpty());
  EXPECT_THAT(get_access("3").inherited_trucks, IsEmpty());
}

TEST_F(DocumentReplicatorTest, ANewServerReceivesTheDocumentsOfAFleetOnce) {
  constexpr std::size_t kDocumentCount = 36'000;
  constexpr std::size_t kContentSize = 700;
  DocumentTable table;
  for (std::size_t index = 0; index < kDocumentCount; ++index) {
    ASSERT_TRUE(table.merge_document(std::make_shared<Document>(
        Document{fmt::format("kind/truck-{}", index), 1, Buffer(kContentSize)})));
  }
  for (int index = 0; index < 10; ++index) hosts_[std::to_string(index)].disk = table;
  start_servers(10);
  sent_byte_count_ = 0;
  advance_time(10s);
  EXPECT_LT(sent_byte_count_, 10 * 10 * 20U);
  sent_byte_count_ = 0;
  start_server("new");
  advance_time(3s);
  EXPECT_TRUE(are_disks_equal());
  EXPECT_LT(sent_byte_count_, 1.25 * kDocumentCount * kContentSize);
  RecordProperty("sent_byte_count", static_cast<int>(sent_byte_count_));
}

TEST_F(DocumentReplicatorTest, ConfirmedWritesSurviveLossesCrashesAndOneWipedDisk) {
  constexpr std::size_t kServerCount = 5;
  std::size_t confirmed_count = 0;
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    random_ = SeededRandom(seed);
    events_.clear();
    hosts_.clear();
    start_servers(kServerCount);
    loss_probability_ = 0.5;
    std::map<std::string, std::uint64_t> confirmed_versions;
    const std::uint64_t wipe_step = 1 + random_.draw_below(60);
    for (std::uint64_t step = 1; step <= 60; ++step) {
      const std::string name = std::to_string(random_.draw_below(kServerCount));
      const Document document{fmt::format("a/{}", random_.draw_below(30)), 1000 * step};
      get_process(name).replicator->write_documents(
          {document}, [&, document](const Expected<>& result) {
            if (!result) return;
            ++confirmed_count;
            confirmed_versions[document.key] =
                std::max(confirmed_versions[document.key], document.version);
          });
      advance_time(4 * draw_delay());
      hosts_[name].is_isolated = random_.draw_bool(0.3);
      hosts_[name].is_disk_failing = random_.draw_bool(0.1);
      if (step == wipe_step) hosts_[name].disk = DocumentTable();
      if (step == wipe_step || random_.draw_bool(0.3)) start_server(name);
    }
    loss_probability_ = 0;
    for (auto& [name, host] : hosts_) host.is_isolated = host.is_disk_failing = false;
    advance_time(8s);
    ASSERT_TRUE(are_disks_equal()) << "seed=" << seed;
    for (const auto& [key, version] : confirmed_versions) {
      const DocumentPtr document = hosts_["0"].disk.find_document(key);
      ASSERT_TRUE(document && document->version >= version) << "seed=" << seed << " key=" << key;
    }
  }
  EXPECT_GT(confirmed_count, 1300U);
}

}  // namespace
}  // namespace haul::fleet
