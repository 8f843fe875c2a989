#include "server/fleet/ingest_gate.h"

#include "server/fleet/testing/document_cluster.h"

namespace haul::fleet {
namespace {

class IngestGateTest : public DocumentCluster {
 protected:
  IngestGateTest() {
    start_servers(5);
    gate_.emplace(
        *get_process("0").access,
        [](const std::string&) {
          return std::vector<std::string>{"1", "2"};
        },
        [this](const ingest::IngestRequest& request) {
          append_count_ += std::holds_alternative<ingest::AppendRequest>(request.body) ? 1 : 0;
        },
        [this](const ingest::IngestReply& reply) {
          failure_count_ += std::holds_alternative<ingest::FailedReply>(reply.body) ? 1 : 0;
          if (const auto* released = std::get_if<ingest::ReleasedReply>(&reply.body))
            released_bytes_ += released->byte_count;
        });
    gate_->handle_request(now_, {1, ingest::OpenRequest{}});
    advance_time(200ms);
  }

  void append_bytes() {
    gate_->handle_request(now_, {1, ingest::AppendRequest{0, SharedBytes::take(Buffer(10))}});
  }

  std::optional<IngestGate> gate_;
  std::size_t append_count_ = 0;
  std::size_t failure_count_ = 0;
  std::uint64_t released_bytes_ = 0;
};

TEST_F(IngestGateTest, ABusyWriterNeverWaitsWhileOneOtherReplicaAndAMajorityAnswer) {
  for (const char* server : {"2", "3"}) hosts_[server].is_isolated = true;
  for (std::size_t count = 1; count < 100; ++count) {
    append_bytes();
    ASSERT_EQ(append_count_, count);
    advance_time(50ms);
  }
}

TEST_F(IngestGateTest, AServerWithoutTheOtherReplicasStoresNothing) {
  hosts_["1"].is_isolated = hosts_["2"].is_isolated = true;
  advance_time(500ms);
  append_bytes();
  advance_time(6s);
  EXPECT_EQ(std::tie(append_count_, failure_count_, released_bytes_), std::tuple(0U, 1U, 10U));
}

TEST_F(IngestGateTest, TwoReplicasInAMinorityServeNoTruckAndNoOperator) {
  for (const char* server : {"2", "3", "4"}) hosts_[server].is_isolated = true;
  advance_time(500ms);
  append_bytes();
  bool is_refused = false;
  get_process("0").access->authorize_holder(
      now_, {.serial = "0A"}, [&](const Expected<>& result) { is_refused = !result; });
  advance_time(6s);
  EXPECT_EQ(std::tie(append_count_, failure_count_, released_bytes_), std::tuple(0U, 1U, 10U));
  EXPECT_TRUE(is_refused);
}

TEST_F(IngestGateTest, HalfOfTheServersThatAreNotDrainedSuffice) {
  drained_servers_ = {"4"};
  distribute_map();
  for (const char* server : {"2", "3", "4"}) hosts_[server].is_isolated = true;
  advance_time(1s);
  append_bytes();
  advance_time(100ms);
  EXPECT_EQ(append_count_, 1U);
}

TEST_F(IngestGateTest, AShortPartitionOnlyDelaysAWriter) {
  hosts_["0"].is_isolated = true;
  advance_time(1s);
  append_bytes();
  advance_time(1s);
  hosts_["0"].is_isolated = false;
  advance_time(2s);
  EXPECT_EQ(std::tie(append_count_, failure_count_), std::tuple(1U, 0U));
}

TEST_F(IngestGateTest, RequestsThatWaitedDuringARevocationAreDiscarded) {
  hosts_["0"].is_isolated = true;
  install_list("1", {"0A"});
  advance_time(1s);
  append_bytes();
  std::optional<Expected<>> authorization;
  get_process("0").access->authorize_holder(
      now_, {.serial = "0A"}, [&](const Expected<>& result) { authorization = result; });
  hosts_["0"].is_isolated = false;
  advance_time(3s);
  EXPECT_EQ(std::tie(append_count_, failure_count_, released_bytes_), std::tuple(0U, 1U, 10U));
  ASSERT_TRUE(authorization && !*authorization);
  EXPECT_EQ(authorization->error().cause, ErrorCause::kPermissionDenied);
}

TEST_F(IngestGateTest, AWriterThatEndsWhileItWaitsOnlyReleasesItsBytes) {
  advance_time(1s);
  append_bytes();
  gate_->observe_reply({1, ingest::CompletedReply{}});
  advance_time(1s);
  EXPECT_EQ(std::tie(append_count_, failure_count_, released_bytes_), std::tuple(0U, 0U, 10U));
}

class NineVoterTest : public DocumentCluster, public testing::WithParamInterface<std::size_t> {
 protected:
  NineVoterTest() {
    voters_ = {"0", "1", "2", "3", "4", "5", "6", "7", "8"};
    start_servers(GetParam());
    advance_time(3s);
  }

  // Server 9 receives bytes every 10 ms. Returns how many of them had to wait.
  std::size_t count_unconfirmed_requests(Duration duration) {
    AccessControl& access = *get_process("9").access;
    std::size_t count = 0;
    for (const TimePoint end = now_ + duration; now_ < end; advance_time(10ms)) {
      const std::string replica = std::to_string(random_.draw_below(9) + GetParam() - 10);
      count += access.confirm_revocations(now_, {replica}) ? 0 : 1;
    }
    return count;
  }

  void flow_frames() {
    get_process("9").access->set_digest_reader([this](const std::string& server) {
      return AccessControl::PeerDigest{
          get_process(server).access->get_revocations().get_access_digest(), now_};
    });
  }
};

TEST_P(NineVoterTest, ABusyServerThatIsNoVoterHandlesFewMessages) {
  flow_frames();
  count_unconfirmed_requests(1s);
  hosts_["9"].request_count = 0;
  EXPECT_EQ(count_unconfirmed_requests(10s), 0U);
  // Each request has a reply.
  EXPECT_LE(2 * hosts_["9"].request_count / 10, 70U);
}

TEST_P(NineVoterTest, FiveVotersSufficeAndFourDoNot) {
  flow_frames();
  count_unconfirmed_requests(1s);
  for (const char* server : {"0", "2", "4", "6"}) hosts_[server].is_isolated = true;
  count_unconfirmed_requests(1s);
  EXPECT_EQ(count_unconfirmed_requests(3s), 0U);
  hosts_["8"].is_isolated = true;
  count_unconfirmed_requests(510ms);
  EXPECT_EQ(count_unconfirmed_requests(1s), 100U);
}

TEST_P(NineVoterTest, ARevocationOnAServerThatIsNoVoterReachesEveryServer) {
  install_list("9", {"0A"});
  advance_time(500ms);
  for (const auto& [name, host] : hosts_) {
    EXPECT_TRUE(get_access(name).revoked_serials.contains("0A")) << name;
  }
}

TEST_P(NineVoterTest, AFrameWithAnotherDigestConfirmsNothing) {
  flow_frames();
  hosts_["0"].is_isolated = true;
  install_list("0", {"0A"});
  AccessControl& access = *get_process("9").access;
  for (int count = 0; count < 100; ++count, advance_time(10ms)) {
    ASSERT_FALSE(access.confirm_revocations(now_, {"0"}));
  }
  EXPECT_TRUE(access.confirm_revocations(now_, {"1"}));
}

TEST_P(NineVoterTest, ANewVoterCountsOnlyAfterItHasFetchedFromTheOthers) {
  hosts_["9"].is_isolated = true;
  ASSERT_TRUE(write_document("0", {.key = "order", .version = 1}));
  voters_->erase("0");
  voters_->insert("9");
  distribute_map();
  advance_time(1s);
  EXPECT_FALSE(get_process("9").replicator->is_current());
  hosts_["9"].is_isolated = false;
  advance_time(4s);
  EXPECT_TRUE(get_process("9").replicator->is_current());
  EXPECT_TRUE(hosts_["9"].disk.find_document("order"));
}

INSTANTIATE_TEST_SUITE_P(ServerCount, NineVoterTest, testing::Values(10, 100));

}  // namespace
}  // namespace haul::fleet
