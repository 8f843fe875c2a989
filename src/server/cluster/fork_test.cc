// Restored agent state sends two contents under one upload id. No copy and no answer mixes them.
#include <gtest/gtest.h>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

class ForkTest : public ::testing::Test {
 protected:
  static bool is_prefix_of(const Buffer& bytes, const TestFile& file) {
    return is_prefix(bytes, file, bytes.size());
  }
  [[nodiscard]] bool is_unmixed(const Expected<Buffer>& bytes) const {
    return !bytes || is_prefix_of(*bytes, first_) || is_prefix_of(*bytes, second_);
  }
  static bool is_fork_reported(const Expected<Buffer>& bytes) {
    return has_error(bytes, ErrorCause::kDamaged) &&
           bytes.error().message.find("has different bytes on two replicas") != std::string::npos;
  }
  // Server 0 alone stores a prefix of the second content.
  void fork_server(TestCluster& cluster, std::uint64_t size) const {
    cluster.isolate_servers({0});
    cluster.upload_prefix(0, second_, size);
    cluster.run_for(10s);
    ASSERT_TRUE(is_prefix(cluster.read_local_copy(0, second_), second_, size));
  }
  void expect_committed_content_or_failure(TestCluster& cluster, std::size_t index) const {
    const Expected<Buffer> bytes = cluster.read_file(index, first_);
    EXPECT_TRUE(is_prefix(bytes, first_, 60'000) || is_fork_reported(bytes) ||
                has_error(bytes, ErrorCause::kUnavailable))
        << "server " << index;
  }

  const TestFile first_ = make_test_file("name", 100'000, 1);
  const TestFile other_ = make_test_file("name", 100'000, 2);
  const TestFile second_{first_.key, other_.seal, other_.content};
};

TEST_F(ForkTest, ReplicaRefusesAppendsThatExtendAnotherPrefix) {
  TestCluster cluster;
  fork_server(cluster, 30'000);
  const ingest::WriterId writer_id = cluster.open_writer(1, first_);
  cluster.append_range(writer_id, first_, 0, 20'000);
  cluster.run_for(1s);
  cluster.set_filter([](std::size_t, std::size_t, const PeerMessage& message) {
    return !std::holds_alternative<ReadRequest>(message.body);
  });
  cluster.run_for(3s);
  cluster.append_range(writer_id, first_, 20'000, 60'000);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_log(writer_id).committed_offset, 60'000U);
  EXPECT_TRUE(is_prefix(cluster.read_local_copy(0, second_), second_, 30'000));
}

TEST_F(ForkTest, RepairExtendsNoOtherPrefixUntilASealSelectsTheContent) {
  TestCluster cluster;
  fork_server(cluster, 30'000);
  cluster.upload_prefix(1, first_, 60'000);
  cluster.isolate_servers({});
  cluster.run_for(30s);
  EXPECT_TRUE(is_prefix(cluster.read_local_copy(0, second_), second_, 30'000));
  EXPECT_EQ(cluster.get_node(0).get_status().counters.unrepairable_count, 1U);

  ASSERT_TRUE(cluster.upload_file(1, first_).is_completed);
  cluster.run_for(30s);
  EXPECT_TRUE(is_content(cluster.read_local_copy(0, first_), first_));
}

TEST_F(ForkTest, QueryReturnsOnlyTheCommittedContent) {
  for (const std::uint64_t forked_size : {30'000, 60'000, 90'000}) {
    TestCluster cluster({.archive = std::make_shared<TestArchiveContent>()});
    fork_server(cluster, forked_size);
    cluster.upload_prefix(1, first_, 60'000);
    cluster.isolate_servers({});
    cluster.run_for(5s);
    for (std::size_t index = 0; index < 3; ++index) {
      EXPECT_TRUE(is_prefix(cluster.read_file(index, first_), first_, 60'000)) << forked_size;
    }
    cluster.isolate_servers({2});
    EXPECT_TRUE(has_error(cluster.read_file(0, first_), ErrorCause::kUnavailable)) << forked_size;
    cluster.isolate_servers({});
    cluster.export_prefix(first_, 60'000, /*should_evict=*/true, 0);
    EXPECT_TRUE(is_prefix(cluster.read_file(0, first_), first_, 60'000)) << forked_size;
  }
}

// The two remaining disks are the same whichever content the wiped one had.
TEST_F(ForkTest, QueryAfterAWipeNeverReturnsTheUncommittedContent) {
  for (const std::uint64_t forked_size : {30'000, 60'000, 90'000}) {
    for (const bool is_holder_silent : {false, true}) {
      SCOPED_TRACE(
          fmt::format("forked_size={} is_holder_silent={}", forked_size, is_holder_silent));
      TestCluster cluster({.spare_count = 1, .partition_count = 4});
      fork_server(cluster, forked_size);
      cluster.upload_prefix(1, first_, 60'000);
      cluster.set_filter([=](std::size_t, std::size_t to, const PeerMessage& message) {
        return !is_holder_silent || to != 2 || !std::holds_alternative<ReadRequest>(message.body);
      });
      cluster.wipe_server(1);
      cluster.run_for(30s);
      expect_committed_content_or_failure(cluster, 1);
      cluster.isolate_servers({});
      cluster.run_for(60s);
      for (std::size_t index = 0; index < 3; ++index)
        expect_committed_content_or_failure(cluster, index);
      EXPECT_TRUE(is_prefix(cluster.read_local_copy(2, first_), first_, 60'000));
      EXPECT_TRUE(is_prefix(cluster.read_local_copy(0, second_), second_, forked_size));

      const ClusterMap map = add_server(cluster.get_map(), cluster.make_entry(3)).value();
      cluster.publish_map(drain_server(map, "server-2", false).value());
      ASSERT_TRUE(cluster.run_handoff());
      expect_committed_content_or_failure(cluster, 3);
    }
  }
}

TEST_F(ForkTest, CopyThatWasRepairedWithoutOneSourceIsReadable) {
  TestCluster cluster;
  cluster.upload_prefix(0, first_, 60'000);
  cluster.set_filter([](std::size_t, std::size_t to, const PeerMessage& message) {
    return to != 2 || !std::holds_alternative<ReadRequest>(message.body);
  });
  cluster.wipe_server(1);
  cluster.run_for(30s);
  ASSERT_TRUE(is_prefix(cluster.read_local_copy(1, first_), first_, 60'000));
  cluster.isolate_servers({});
  EXPECT_TRUE(is_prefix(cluster.read_file(1, first_), first_, 60'000));
  // The truck's next append confirms it.
  cluster.upload_prefix(0, first_, 70'000);
  cluster.isolate_servers({2});
  EXPECT_TRUE(is_prefix(cluster.read_file(1, first_), first_, 70'000));
}

TEST_F(ForkTest, RepairUsesTheShorterCopyIfTheLongerOneNeverArrives) {
  TestCluster cluster;
  cluster.upload_prefix(0, first_, 30'000);
  cluster.run_for(1s);
  cluster.isolate_servers({0});
  cluster.upload_prefix(1, first_, 60'000);
  cluster.set_filter([](std::size_t, std::size_t to, const PeerMessage& message) {
    return to != 2 || !std::holds_alternative<ReadRequest>(message.body);
  });
  cluster.wipe_server(1);
  cluster.run_for(30s);
  EXPECT_TRUE(is_prefix(cluster.read_local_copy(1, first_), first_, 30'000));
}

TEST_F(ForkTest, RepairExtendsACopyOfTheShorterContent) {
  TestCluster cluster;
  fork_server(cluster, 90'000);
  cluster.upload_prefix(1, first_, 20'000);
  const ingest::WriterId writer_id = cluster.open_writer(2, first_);
  cluster.run_for(1s);
  cluster.isolate_servers({0, 1});
  cluster.append_range(writer_id, first_, 20'000, 60'000);
  cluster.run_for(20s);
  ASSERT_TRUE(is_prefix(cluster.read_local_copy(1, first_), first_, 20'000));
  cluster.cut_power(2);
  cluster.isolate_servers({});
  cluster.run_for(5s);
  cluster.start_server(2);
  cluster.run_for(120s);
  EXPECT_TRUE(is_prefix(cluster.read_local_copy(1, first_), first_, 60'000));
}

TEST_F(ForkTest, HandoffCopiesTheContentOnWhichTwoServersAgree) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    for (const std::uint64_t forked_size : {30'000, 60'000, 90'000}) {
      SCOPED_TRACE(fmt::format("seed={} forked_size={}", seed, forked_size));
      TestCluster cluster({.spare_count = 1, .partition_count = 4, .seed = seed});
      fork_server(cluster, forked_size);
      cluster.upload_prefix(1, first_, 60'000);
      cluster.isolate_servers({});
      cluster.run_for(5s);
      const ClusterMap map = add_server(cluster.get_map(), cluster.make_entry(3)).value();
      cluster.publish_map(drain_server(map, "server-1", false).value());
      ASSERT_TRUE(cluster.run_handoff());
      EXPECT_TRUE(is_prefix(cluster.read_local_copy(3, first_), first_, 60'000));
      // The receiver must treat the longest size as committed, and cannot store it.
      const Expected<Buffer> bytes = cluster.read_file(3, first_);
      EXPECT_TRUE(is_prefix(bytes, first_, 60'000) ||
                  (forked_size > 60'000 && is_fork_reported(bytes)));
    }
  }
}

TEST_F(ForkTest, RepairComparesThePrefixWithAPartialObject) {
  TestCluster cluster({.archive = std::make_shared<TestArchiveContent>()});
  fork_server(cluster, 30'000);
  cluster.upload_prefix(1, first_, 60'000);
  cluster.isolate_servers({});
  cluster.export_prefix(first_, 60'000, /*should_evict=*/true, 0);
  cluster.upload_prefix(1, first_, 0);
  cluster.run_for(30s);
  EXPECT_TRUE(is_prefix(cluster.read_local_copy(0, second_), second_, 30'000));
}

TEST_F(ForkTest, WriterReopensWhenAnotherOnePassesIt) {
  TestCluster cluster({.server_count = 1});
  const ingest::WriterId writer_id = cluster.open_writer(0, first_);
  cluster.run_for(1s);
  cluster.upload_prefix(0, second_, 30'000);
  cluster.append_range(writer_id, first_, 30'000, 60'000);
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.get_log(writer_id).failure.value().should_reopen);
  EXPECT_TRUE(is_prefix(cluster.read_local_copy(0, second_), second_, 30'000));
}

TEST_F(ForkTest, RandomWritersOfTwoContentsMixNoCopy) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    TestCluster cluster({.partition_count = 4, .seed = seed});
    SeededRandom random(seed);
    std::array<std::pair<ingest::WriterId, std::uint64_t>, 2> writers{};
    for (int step = 0; step < 30; ++step) {
      const std::size_t index = random.draw_below(2);
      const TestFile& file = index == 0 ? first_ : second_;
      auto& [writer_id, offset] = writers[index];
      if (writer_id == 0 || cluster.get_log(writer_id).is_ended()) {
        writers[index] = {cluster.open_writer(random.draw_below(3), file), 0};
      }
      if (step == 0 || random.draw_bool(0.3)) cluster.isolate_servers({random.draw_below(5)});
      // As the truck and its session do, it goes beyond a skipped prefix only if that is its own.
      const std::optional<ingest::OpenedReply>& opened = cluster.get_log(writer_id).opened;
      if (opened && opened->resume_state.value().compute_digest() !=
                        compute_sha256(file.content.view.first(opened->resume_offset))) {
        writer_id = 0;
        continue;
      }
      const std::uint64_t begin = std::exchange(offset, offset + 1 + random.draw_below(3000));
      cluster.append_range(writer_id, file, begin, offset);
      cluster.run_for(1ms * random.draw_below(1500));
    }
    cluster.isolate_servers({});
    cluster.run_for(10s);
    for (std::size_t index = 0; index < 3; ++index) {
      ASSERT_TRUE(is_unmixed(cluster.read_local_copy(index, first_))) << "seed " << seed;
      ASSERT_TRUE(is_unmixed(cluster.read_file(index, first_))) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace haul::cluster::testing
