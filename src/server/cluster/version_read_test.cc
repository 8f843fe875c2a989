// The cost of reading one version of a name that has many.
#include <gtest/gtest.h>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

class VersionReadTest : public ::testing::Test {
 protected:
  static constexpr std::size_t kVersionCount = 200;

  VersionReadTest() {
    for (std::size_t index = 0; index < kVersionCount; ++index)
      files_.push_back(save_file(make_test_file("name", 10, index + 1)));
    std::ranges::sort(files_, {}, &TestFile::key);
    cluster_.run_for(5s);
    cluster_.set_filter([this](std::size_t from, std::size_t, const PeerMessage& message) {
      const auto* reply = std::get_if<ListReply>(&message.body);
      if (reply != nullptr && from == 1) listed_count_ += reply->copies.size();
      return true;
    });
  }

  TestFile save_file(TestFile file) {
    EXPECT_TRUE(cluster_.upload_file(0, file).is_completed);
    return file;
  }

  static TestFile make_sibling(TestFile file) {
    file.key.upload_id[0] ^= 1;
    return file;
  }

  // Starts one read for each file, in groups 1 ms apart, and returns the results in that order.
  template <typename Value>
  std::vector<Value> read_concurrently(
      const std::function<void(const TestFile&, storage::Callback<Value>)>& start_read) {
    std::vector<Value> values(files_.size());
    std::size_t finished_count = 0;
    for (std::size_t index = 0; index < files_.size(); ++index) {
      start_read(files_[index], [&, index](Expected<Value> value) {
        values[index] = std::move(value).value();
        ++finished_count;
      });
      if (index % 50 == 49) cluster_.run_for(1ms);
    }
    EXPECT_TRUE(cluster_.run_until([&] { return finished_count == files_.size(); }));
    return values;
  }

  // Reads the files from `begin` to `end` in successive batches, as the exporter's slots do.
  template <typename Value>
  std::vector<Value> read_in_batches(std::size_t begin, std::size_t end) {
    constexpr std::size_t kBatchSize = 10;
    std::vector<Value> values(files_.size());
    std::size_t finished_count = begin;
    for (std::size_t index = begin; index < end; ++index) {
      const auto store_value = [&, index](Expected<Value> value) {
        values[index] = std::move(value).value();
        ++finished_count;
      };
      if constexpr (std::is_same_v<Value, catalog::VersionWithSiblings>) {
        cluster_.get_node(0).read_for_export(files_[index].key, files_[index].seal.sha256,
                                             store_value);
      } else {
        cluster_.get_node(0).read_for_event(files_[index].key, store_value);
      }
      if ((index + 1) % kBatchSize != 0 && index + 1 != end) continue;
      EXPECT_TRUE(cluster_.run_until([&] { return finished_count == index + 1; }));
      cluster_.run_for(50ms);
    }
    return values;
  }

  bool has_sibling_for_export(std::size_t index) {
    const auto versions = read_in_batches<catalog::VersionWithSiblings>(index, index + 1);
    return versions[index].related->has_sibling(files_[index].key.upload_id);
  }

  void store_completion(TestFile file, std::uint64_t ordinal) {
    file.attempt.ordinal = {ordinal};
    for (const std::size_t index : {0, 1, 2})
      ASSERT_TRUE(cluster_.merge_state(index, file.key, file.make_complete_state()));
  }

  TestCluster cluster_{{.archive = std::make_shared<TestArchiveContent>()}};
  std::vector<TestFile> files_;
  std::size_t listed_count_ = 0;  // The records that server 1 has sent.
};

TEST_F(VersionReadTest, AReadByKeyListsOneRecord) {
  const auto versions = read_concurrently<catalog::SizedVersion>(
      [&](const TestFile& file, auto done) { cluster_.get_node(0).read_version(file.key, done); });
  for (std::size_t index = 0; index < kVersionCount; ++index)
    EXPECT_EQ(versions[index].state.seal, files_[index].seal);
  EXPECT_LE(listed_count_, kVersionCount);

  listed_count_ = 0;
  EXPECT_TRUE(cluster_.wait_for_result<catalog::LockReport>(
      [&](auto done) { cluster_.get_node(0).get_catalog().check_locks(files_[7].key, done); }));
  EXPECT_TRUE(is_content(cluster_.read_file(0, files_[7]), files_[7]));
  EXPECT_LE(listed_count_, 2U);
}

TEST_F(VersionReadTest, AnUnknownKeyHasAnEmptyState) {
  for (const int last_byte : {0, 1, 255}) {
    VersionKey key = make_sibling(files_[3]).key;
    key.upload_id.back() = last_byte;
    const auto version = cluster_.wait_for_result<catalog::SizedVersion>(
        [&](auto done) { cluster_.get_node(0).read_version(key, done); });
    EXPECT_EQ(version.value().key, key);
    EXPECT_EQ(version->state, UploadState());
  }
}

TEST_F(VersionReadTest, FindsAKeyWhoseIdEndsInZeros) {
  TestFile file = make_test_file("name", 11);
  std::fill(file.key.upload_id.begin() + 1, file.key.upload_id.end(), 0);
  file.key.upload_id[0] = 0x80;
  EXPECT_TRUE(is_content(cluster_.read_file(1, save_file(file)), file));
}

TEST_F(VersionReadTest, ConcurrentSiblingReadsShareTheirListings) {
  save_file(make_sibling(files_[5]));
  const auto versions =
      read_concurrently<catalog::VersionWithSiblings>([&](const TestFile& file, auto done) {
        cluster_.get_node(0).read_with_siblings(file.key, file.seal.sha256, done);
      });
  for (std::size_t index = 0; index < kVersionCount; ++index) {
    EXPECT_EQ(versions[index].version.state.seal, files_[index].seal);
    EXPECT_EQ(versions[index].related->has_live_sibling(files_[index].key.upload_id), index == 5);
  }
  EXPECT_LE(listed_count_, 20 * kVersionCount);
}

TEST_F(VersionReadTest, ConcurrentEventReadsShareTheirListings) {
  const auto versions =
      read_concurrently<catalog::CompletedVersions>([&](const TestFile& file, auto done) {
        cluster_.get_node(0).read_completed_versions(file.key, 1, done);
      });
  EXPECT_EQ(versions[0].related->size(), kVersionCount);
  EXPECT_EQ(versions[0].related, versions[1].related);
  EXPECT_LE(listed_count_, 20 * kVersionCount);
}

TEST_F(VersionReadTest, ABacklogOfExportsListsItsNameAFixedNumberOfTimes) {
  save_file(make_sibling(files_[105]));
  listed_count_ = 0;
  const auto versions = read_in_batches<catalog::VersionWithSiblings>(0, kVersionCount);
  for (std::size_t index = 0; index < kVersionCount; ++index) {
    EXPECT_EQ(versions[index].version.state.seal, files_[index].seal);
    EXPECT_EQ(versions[index].related->has_sibling(files_[index].key.upload_id), index == 105);
  }
  EXPECT_LE(listed_count_, 6 * kVersionCount);
}

TEST_F(VersionReadTest, ABacklogOfEventsListsItsNameAFixedNumberOfTimes) {
  const auto versions = read_in_batches<catalog::CompletedVersions>(0, kVersionCount);
  for (std::size_t index = 0; index < kVersionCount; ++index) {
    EXPECT_EQ(versions[index].version.state.seal, files_[index].seal);
    EXPECT_TRUE(versions[index].related->empty());
  }
  EXPECT_LE(listed_count_, 6 * kVersionCount);
}

TEST_F(VersionReadTest, ASurveyAppliesOnlyToCompletionsThatPrecedeIt) {
  read_in_batches<catalog::VersionWithSiblings>(0, 10);
  files_.push_back(save_file(make_sibling(files_[50])));
  EXPECT_TRUE(has_sibling_for_export(kVersionCount));
  EXPECT_FALSE(has_sibling_for_export(50));
  store_completion(files_[50], 1000);
  EXPECT_TRUE(has_sibling_for_export(50));

  save_file(make_sibling(files_[60]));
  cluster_.run_for(2min);
  EXPECT_TRUE(has_sibling_for_export(60));
}

TEST_F(VersionReadTest, EveryEventReadsARepeatedSaveAgain) {
  const TestFile repeated = save_file(make_sibling(files_[5]));
  store_completion(repeated, 1000);
  const auto versions = read_in_batches<catalog::CompletedVersions>(0, 30);
  ASSERT_EQ(versions[29].related->size(), 1U);
  EXPECT_EQ(versions[29].related->front().key, repeated.key);
}

TEST_F(VersionReadTest, ConcurrentSearchesForTheLatestVersionShareTheirListings) {
  const auto entries = read_concurrently<catalog::CatalogEntry>([&](const TestFile&, auto done) {
    cluster_.get_node(0).get_catalog().find_version({{"truck", "name"}}, done);
  });
  for (const catalog::CatalogEntry& entry : entries)
    EXPECT_EQ(entry.key, make_test_file("name", 10, kVersionCount).key);
  EXPECT_LE(listed_count_, 8 * kVersionCount);
}

TEST_F(VersionReadTest, ARequestDoesNotJoinAListingThatBeganBeforeIt) {
  const TestFile& file = files_[5];
  const auto start_read = [&](storage::Callback<catalog::VersionWithSiblings> done) {
    cluster_.get_node(0).read_with_siblings(file.key, file.seal.sha256, std::move(done));
  };
  // The replies to the shared listing, which lack the sibling, arrive after the second request.
  bool is_listing = false;
  cluster_.set_filter([&](std::size_t, std::size_t, const PeerMessage& message) {
    const auto* request = std::get_if<ListRequest>(&message.body);
    if (request != nullptr && request->limit > 8 && !std::exchange(is_listing, true)) {
      for (const std::size_t index : {1, 2}) cluster_.set_send_delay(index, 100ms);
    }
    return true;
  });
  std::optional<catalog::VersionWithSiblings> first;
  start_read([&](auto version) { first = version.value(); });
  ASSERT_TRUE(cluster_.run_until([&] { return is_listing; }));
  cluster_.run_for(5ms);
  const TestFile sibling = make_sibling(file);
  for (const std::size_t index : {0, 1, 2})
    ASSERT_TRUE(cluster_.merge_state(index, sibling.key, sibling.make_complete_state()));
  ASSERT_FALSE(first);
  const auto second = cluster_.wait_for_result<catalog::VersionWithSiblings>(start_read);
  EXPECT_FALSE(first.value().related->has_sibling(file.key.upload_id));
  EXPECT_TRUE(second.value().related->has_sibling(file.key.upload_id));
}

TEST_F(VersionReadTest, ARemovalOfFewVersionsSkipsTheOthers) {
  const std::vector removed{save_file(make_test_file("a", 10)), files_[100],
                            save_file(make_test_file("z", 10))};
  std::vector<catalog::RemoveQuery> queries;
  queries.reserve(removed.size());
  for (const TestFile& file : removed)
    queries.push_back({{.truck = "truck", .name = file.key.name, .upload_id = file.key.upload_id}});
  for (std::size_t index = 0; index < 4 * kVersionCount; ++index)
    save_file(make_test_file("name", 12, index + 1));
  listed_count_ = 0;
  const auto results = cluster_.wait_for_result<std::vector<Expected<catalog::RemoveResult>>>(
      [&](auto done) { cluster_.get_node(0).get_catalog().remove_batch(queries, done); });
  for (const auto& result : results.value()) EXPECT_TRUE(result);
  EXPECT_LE(listed_count_, 2 * kVersionCount);
  for (const TestFile& file : removed)
    EXPECT_TRUE(cluster_.find_record(1, file).state.is_removed());
  EXPECT_TRUE(cluster_.find_record(1, files_[101]).state.is_live());
}

}  // namespace
}  // namespace haul::cluster::testing
