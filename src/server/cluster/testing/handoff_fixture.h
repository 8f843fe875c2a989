// Four servers and a spare, with one saved file for each of 24 trucks.
#pragma once

#include <gtest/gtest.h>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {

class HandoffTest : public ::testing::Test {
 protected:
  void SetUp() override {
    for (std::size_t index = 0; index < 24; ++index) {
      files_.push_back(make_test_file("file", 20'000, index, fmt::format("truck-{}", index)));
      ASSERT_TRUE(cluster_.upload_file(index % 4, files_.back()).is_completed);
    }
  }

  // Each file is on its three replicas and on no other server in `running`.
  void expect_placed_files(std::initializer_list<std::size_t> running) {
    cluster_.run_for(10s);
    for (const TestFile& file : files_) {
      const std::vector<std::size_t> replicas = cluster_.get_replicas(file.key.truck);
      for (const std::size_t index : running) {
        EXPECT_EQ(cluster_.find_record(index, file).copy.is_verified(),
                  std::ranges::count(replicas, index) == 1)
            << file.key.truck << " on server " << index;
      }
      EXPECT_TRUE(is_content(cluster_.read_file(*running.begin(), file), file));
    }
  }

  ClusterMap add_spare() { return add_server(cluster_.get_map(), cluster_.make_entry(4)).value(); }

  const std::shared_ptr<TestArchiveContent> archive_ = std::make_shared<TestArchiveContent>();
  TestCluster cluster_{{.server_count = 4, .spare_count = 1, .archive = archive_}};
  std::vector<TestFile> files_;
};

}  // namespace haul::cluster::testing
