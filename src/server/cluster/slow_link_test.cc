// Transfers that outlast the operation timeout, but make progress.
#include <gtest/gtest.h>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

TEST(SlowLinkTest, ASlowTruckRepairsADamagedExtent) {
  constexpr std::uint64_t kBytesPerSecond = 10'000;
  TestCluster cluster({.server_count = 1});
  const TestFile file = make_test_file("file", 500'000);
  ASSERT_TRUE(cluster.upload_file(0, file).is_completed);
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.get_disk(0).flip_bit("data-"));
  ASSERT_FALSE(cluster.read_local_copy(0, file));
  cluster.run_for(1s);
  ASSERT_EQ(cluster.find_record(0, file).copy.get_intact_size(), 0U);

  const ingest::WriterId writer_id = cluster.open_writer(0, file);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_log(writer_id).opened.has_value(); }));
  for (std::uint64_t offset = 0; offset < file.seal.size; offset += kBytesPerSecond) {
    cluster.append_range(writer_id, file, offset, offset + kBytesPerSecond);
    cluster.run_for(1s);
    ASSERT_FALSE(cluster.get_log(writer_id).failure) << offset;
  }
  EXPECT_TRUE(cluster.get_log(writer_id).is_completed);
  EXPECT_TRUE(is_content(cluster.read_local_copy(0, file), file));
}

TEST(SlowLinkTest, AThirdCopyYieldsOnASlowLinkAndIsCompletedLater) {
  TestCluster cluster;
  cluster.set_send_delay(2, 1600ms);
  ASSERT_TRUE(cluster.upload_file(0, make_test_file("first", kMebibyte)).is_completed);
  cluster.run_for(2s);
  std::uint64_t sent_bytes = 0;
  cluster.set_filter([&](std::size_t, std::size_t to, const PeerMessage& message) {
    if (const auto* request = std::get_if<WriteRequest>(&message.body); request && to == 2) {
      for (const SharedBytes& chunk : request->chunks) sent_bytes += chunk.size();
    }
    return true;
  });
  const TestFile file = make_test_file("second", 4 * kMebibyte);
  const ingest::WriterId writer_id = cluster.open_writer(0, file);
  for (std::uint64_t offset = 0; offset < file.seal.size; offset += 64 * kKibibyte)
    cluster.append_range(writer_id, file, offset, offset + 64 * kKibibyte);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_log(writer_id).is_completed; }));
  EXPECT_LT(sent_bytes, 2 * kMebibyte);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.find_record(2, file).copy.is_verified(); }));
}

TEST(SlowLinkTest, SlowRepairHasFewBytesInFlightWhileTrucksWait) {
  TestCluster cluster;
  for (int index = 0; index < 24; ++index) {
    const TestFile file = make_test_file(std::to_string(index), kMebibyte);
    ASSERT_TRUE(cluster.upload_file(1, file).is_completed);
  }
  cluster.set_send_delay(0, 350ms);
  cluster.wipe_server(0);
  std::uint64_t repaired_bytes = 0;
  std::uint64_t max_increase = 0;
  for (int count = 0; count < 120; ++count) {
    std::ignore = cluster.get_node(1).find_route("other", ingest::SessionActivity::kBacklogged);
    cluster.run_for(250ms);
    const std::uint64_t byte_count = cluster.get_node(0).get_status().counters.repaired_byte_count;
    max_increase = std::max(max_increase, byte_count - std::exchange(repaired_bytes, byte_count));
  }
  EXPECT_GE(repaired_bytes, 24 * kMebibyte);
  EXPECT_LE(max_increase, 4 * kMebibyte);
}

}  // namespace
}  // namespace haul::cluster::testing
