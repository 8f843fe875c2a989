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

}  // namespace
}  // namespace haul::cluster::testing
