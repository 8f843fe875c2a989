// Streams across links, outages and middleboxes.
#include "transport/mptcp/testing/transfer.h"

#include <gtest/gtest.h>

namespace haul::mptcp {
namespace {

using testing::Transfer;

// Two paths of 20 and 10 Mbit/s. Each argument adds fields to one of them.
std::string make_paths(const std::string& first = "", const std::string& second = "") {
  return fmt::format(
      R"([{{{} "name": "a", "rate_mbit": 20, "rtt_ms": 50}}, {{{} "name": "b", "rate_mbit": 10, "rtt_ms": 70}}])",
      first.empty() ? "" : first + ",", second.empty() ? "" : second + ",");
}

std::string make_middlebox(const std::string& fields) {
  return fmt::format(R"("middleboxes": [{{{}}}])", fields);
}

TEST(TransferTest, DeliversStreamsOfEverySmallSize) {
  for (const std::uint64_t size : {0, 1, 1423, 1424, 1425, 1428, 2852, 65535, 65536, 300'000}) {
    Transfer transfer(make_paths(), size);
    ASSERT_TRUE(transfer.run_to_completion(2s)) << size;
    EXPECT_TRUE(transfer.client_stream->get_status().is_multipath);
    transfer.client_stream.reset();
    transfer.server_stream.reset();
    transfer.run_until_time(4s);
    EXPECT_EQ(transfer.client.get_connection_count() + transfer.server.get_connection_count(), 0U);
    EXPECT_EQ(transfer.server.get_buffered_bytes(), 0U);
  }
}

TEST(TransferTest, AggregatesPaths) {
  Transfer transfer(make_paths(), 20'000'000);
  ASSERT_TRUE(transfer.run_to_completion());
  EXPECT_LT(transfer.get_elapsed_time(), 7s);  // The first path alone needs 8.4 s.
  EXPECT_GT(transfer.get_path(1).delivered_bytes, 4'000'000U);
  EXPECT_LT(transfer.get_client_count(Counter::kReinjectedBytes), 600'000U);
}

struct MultipathCase {
  std::string name;
  std::string first;
  std::string second;
  Duration time_limit = 5s;

  friend std::ostream& operator<<(std::ostream& output, const MultipathCase& value) {
    return output << value.name;
  }
};

class StaysMultipathTest : public ::testing::TestWithParam<MultipathCase> {};

TEST_P(StaysMultipathTest, DeliversOnBothPathsWithoutPause) {
  for (const std::uint64_t seed : {1, 2}) {
    Transfer transfer(make_paths(GetParam().first, GetParam().second), 8'000'000, seed);
    ASSERT_TRUE(transfer.run_to_completion()) << transfer.read_count;
    EXPECT_TRUE(transfer.client_stream->get_status().is_multipath);
    EXPECT_LT(to_seconds(transfer.longest_gap), 2);
    EXPECT_LT(to_seconds(transfer.get_elapsed_time()), to_seconds(GetParam().time_limit));
    EXPECT_GT(std::min(transfer.get_path(0).delivered_bytes, transfer.get_path(1).delivered_bytes),
              500'000U);
  }
}

MultipathCase make_case(const std::string& name, const std::string& middlebox,
                        Duration time_limit = 5s) {
  return {name, make_middlebox(middlebox), make_middlebox(middlebox), time_limit};
}

INSTANTIATE_TEST_SUITE_P(
    Middleboxes, StaysMultipathTest,
    ::testing::Values(
        make_case("nat_rebind", R"("type": "nat", "rebind_at_s": [0.7, 1.5])", 7s),
        make_case("sequence_rewrite", R"("type": "rewrite_sequence")"),
        make_case("sequence_rewrite_without_sack",
                  R"("type": "rewrite_sequence", "fix_sack": false)"),
        make_case("split_copy", R"("type": "split", "options": "copy")"),
        make_case("split_first", R"("type": "split", "size": 301, "options": "first")"),
        make_case("merge_first", R"("type": "merge", "options": "first")"),
        make_case("merge_last", R"("type": "merge", "options": "last")"),
        make_case("drop_unseen_ack", R"("type": "drop_unseen_ack")"),
        make_case("proactive_ack", R"("type": "proactive_ack")"),
        make_case("reset", R"("type": "inject_reset", "at_s": 1)"),
        make_case("duplicate", R"("type": "duplicate")"),
        make_case("reorder", R"("type": "reorder")", 8s),
        make_case("block_after_hole", R"("type": "block_after_hole")", 8s),
        MultipathCase{"clamp_window", make_middlebox(R"("type": "clamp_window")"), "", 8s},
        make_case("clamp_mss", R"("type": "clamp_mss")"),
        MultipathCase{"loss", R"("loss": 0.01)", R"("loss": 0.02)", 40s},
        MultipathCase{"mtu_black_hole", R"("mtu": 1400)", R"("mtu": 1280)", 9s},
        MultipathCase{"tunnel", R"("outages": [{"at_s": 1, "for_s": 2}])", "", 7s},
        MultipathCase{"dead_path", R"("outages": [{"at_s": 1, "for_s": null}])", "", 8s}),
    [](const auto& parameter) { return parameter.param.name; });

TEST(TransferTest, LearnsTheOffsetOfUnadjustedSackBlocks) {
  const auto count_retransmitted_bytes = [](const std::string& fix_sack) {
    const std::string path =
        make_middlebox(R"("type": "rewrite_sequence", "fix_sack": )" + fix_sack) +
        R"(, "loss": 0.02)";
    Transfer transfer(make_paths(path, path), 3'000'000);
    EXPECT_TRUE(transfer.run_to_completion());
    return transfer.get_client_count(Counter::kRetransmittedBytes);
  };
  EXPECT_LT(count_retransmitted_bytes("false"), 2 * count_retransmitted_bytes("true"));
}

TEST(TransferTest, FindsThePathMtuWithoutEnteringABlackHole) {
  Transfer transfer(R"([{"name": "a", "mtu": 1400}])", 8'000'000);
  std::size_t last_payload_size = 0;
  transfer.uplink_filter = [&](std::size_t, wire::Segment& segment) {
    if (transfer.read_count < 7'000'000 && segment.payload.size() <= 1328) {
      last_payload_size = std::max(last_payload_size, segment.payload.size());
    }
    return true;
  };
  ASSERT_TRUE(transfer.run_to_completion());
  EXPECT_LT(to_seconds(transfer.longest_gap), 0.5);
  EXPECT_GE(last_payload_size, 1320U);
  EXPECT_EQ(transfer.get_client_count(Counter::kMtuReductions), 0U);
}

TEST(TransferTest, CrossesTheSmallestIpv4Mtu) {
  Transfer transfer(R"([{"name": "a", "mtu": 576}])", 1'000'000);
  ASSERT_TRUE(transfer.run_to_completion());
  EXPECT_LT(to_seconds(transfer.longest_gap), 2);
}

TEST(TransferTest, AvoidsAPathAfterAChecksumFailure) {
  Transfer transfer(
      make_paths("", make_middlebox(R"("type": "rewrite_payload", "probability": 0.05)")),
      4'000'000);
  ASSERT_TRUE(transfer.run_to_completion());
  EXPECT_EQ(transfer.get_server_count(Counter::kResetChecksumFailure), 1U);
  EXPECT_EQ(transfer.get_path(1).state, PathState::kRewrites);
}

TEST(TransferTest, LeavesAPathThatStartsToStripOptions) {
  for (const std::string direction : {"uplink", "downlink", "both"}) {
    Transfer transfer(
        make_paths(make_middlebox(
            R"("type": "strip_options", "scope": "data", "from_s": 1, "direction": ")" + direction +
            '"')),
        6'000'000);
    ASSERT_TRUE(transfer.run_to_completion()) << direction;
    EXPECT_LT(to_seconds(transfer.longest_gap), 1) << direction;
    EXPECT_EQ(transfer.get_path(0).state, PathState::kStripsOptions) << direction;
  }
}

TEST(TransferTest, KeepsItsSubflowsThroughATotalOutage) {
  const std::string outage = R"("outages": [{"at_s": 1, "for_s": 59}])";
  Transfer transfer(make_paths(outage, outage), 5'000'000);
  ASSERT_TRUE(transfer.run_to_completion());
  EXPECT_LT(to_seconds(transfer.longest_gap), 59.5);
}

TEST(TransferTest, KeepsASubflowWithAThreeSecondQueue) {
  Transfer transfer(
      make_paths("", R"("queue_ms": 300, "rate_steps": [{"at_s": 2, "rate_mbit": 0.5}])"),
      30'000'000);
  ASSERT_TRUE(transfer.run_to_completion());
  EXPECT_LT(to_seconds(transfer.longest_gap), 2);
  EXPECT_EQ(transfer.get_client_count(Counter::kJoinsCompleted), 1U);
}

TEST(TransferTest, ResumesAfterAZeroWindowWhoseUpdateIsLost) {
  Transfer transfer(make_paths(R"("outages": [{"at_s": 4.9, "for_s": 0.2}])",
                               R"("outages": [{"at_s": 4.9, "for_s": 0.2}])"),
                    1'000'000);
  transfer.listen_options.stream.receive_buffer_size = 100'000;
  transfer.is_reading = false;
  transfer.run_until_time(5s);
  EXPECT_GT(transfer.server_stream->get_readable_size(), 98'000U);
  EXPECT_LE(transfer.server_stream->get_readable_size(), 100'000U);
  transfer.is_reading = true;
  EXPECT_TRUE(transfer.run_to_completion(8s));
}

TEST(TransferTest, FollowsInterfacesThatChangeAndVanish) {
  Transfer transfer(make_paths(), 12'000'000);
  transfer.run_until_time(1s);
  transfer.client.set_interfaces({});
  transfer.run_until_time(2s);
  EXPECT_EQ(transfer.client.get_subflow_count(), 0U);
  transfer.interfaces[1].address = emulator::get_client_address(77);
  transfer.client.set_interfaces({transfer.interfaces[1]});
  transfer.run_until_time(3s);
  EXPECT_EQ(transfer.get_path(1).local_address.ip, emulator::get_client_address(77));
  EXPECT_EQ(transfer.server.get_subflow_count(), 1U);
  EXPECT_TRUE(transfer.run_to_completion());
}

TEST(TransferTest, JoinsOverIpv6AfterAnAddressAnnouncement) {
  Transfer transfer(make_paths(), 5'000'000);
  transfer.interfaces[1].address = emulator::get_client_address(1, emulator::IpVersion::kV6);
  transfer.listen_options.addresses.push_back(
      {emulator::get_server_address(0, emulator::IpVersion::kV6), 9000});
  ASSERT_TRUE(transfer.run_to_completion());
  EXPECT_EQ(transfer.get_path(1).remote_address, transfer.listen_options.addresses[1]);
  EXPECT_GT(transfer.get_path(1).delivered_bytes, 500'000U);
}

TEST(TransferTest, UsesABackupPathOnlyWhileNoOtherWorks) {
  Transfer transfer(make_paths(R"("outages": [{"at_s": 2, "for_s": 2}])"), 20'000'000);
  transfer.connect_options.interface_policy.overrides[1] = InterfaceUse::kBackup;
  transfer.run_until_time(2s);
  EXPECT_EQ(transfer.get_path(1).state, PathState::kActive);
  EXPECT_EQ(transfer.get_path(1).sent_bytes, 0U);
  transfer.run_until_time(5s);
  const std::uint64_t sent_bytes = transfer.get_path(1).sent_bytes;
  EXPECT_GT(sent_bytes, 500'000U);
  ASSERT_TRUE(transfer.run_to_completion());
  EXPECT_EQ(transfer.get_path(1).sent_bytes, sent_bytes);
}

}  // namespace
}  // namespace haul::mptcp
