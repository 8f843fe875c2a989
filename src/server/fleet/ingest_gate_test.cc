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

}  // namespace
}  // namespace haul::fleet
