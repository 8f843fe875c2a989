// Upload ids of agents beside records that have left the index. See models/reused_id.m.
#include <memory>
#include <vector>

#include <gtest/gtest.h>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

using ingest::IdOrigin;
using upload::Ordinal;

class CatalogedSealTest : public ::testing::Test {
 protected:
  CatalogedSealTest() {
    archive_->cataloged_version = {
        saved_.key,
        {.latest_attempt = attempt_, .seal = saved_.seal, .completions = {{attempt_, 1, true}}}};
    other_.key = saved_.key;
    store_root(1);
    cluster_.run_for(10s);
    archive_->is_down = true;
  }

  void store_root(std::uint64_t number, Ordinal highest_removed_ordinal = {}) {
    storage::CatalogRoot root{.number = number, .highest_removed_ordinal = highest_removed_ordinal};
    root.add_ordinals(attempt_.ordinal, std::vector{attempt_.ordinal});
    merge_everywhere(storage::make_root_key(saved_.key.truck), {.catalog_root = root});
  }

  void merge_everywhere(const VersionKey& key, const UploadState& state) {
    for (std::size_t index = 0; index < cluster_.get_server_count(); ++index)
      EXPECT_TRUE(cluster_.merge_state(index, key, state));
  }

  // As an agent does, which sends the Seal only if Opened has no other one.
  WriterLog upload_prefix(const TestFile& file, std::uint64_t size, IdOrigin origin,
                          Ordinal ordinal = {}) {
    const ingest::WriterId writer = cluster_.send_request(
        0, ingest::OpenRequest{.key = file.key,
                               .ordinal = ordinal.is_assigned() ? ordinal : cluster_.take_ordinal(),
                               .expected_size = file.seal.size,
                               .checks_order = true,
                               .id_origin = origin});
    const WriterLog& log = cluster_.get_log(writer);
    cluster_.run_until([&] { return log.opened || log.failure; });
    if (log.opened && !log.opened->seal) {
      cluster_.append_range(writer, file, log.opened->resume_offset, size);
      cluster_.run_for(1s);
    }
    cluster_.get_node(0).handle_request({writer, ingest::CloseRequest{}});
    return log;
  }
  WriterLog upload_file(const TestFile& file, IdOrigin origin, Ordinal ordinal = {}) {
    return upload_prefix(file, file.seal.size, origin, ordinal);
  }
  static bool has_failed(const WriterLog& log, ErrorCause cause) {
    return !log.opened && log.failure && log.failure->error.cause == cause;
  }

  const std::shared_ptr<TestArchiveContent> archive_ = std::make_shared<TestArchiveContent>();
  TestCluster cluster_{{.archive = archive_}};
  const Ordinal overtaken_ordinal_ = cluster_.take_ordinal();
  const storage::Attempt attempt_{cluster_.take_ordinal()};
  const TestFile saved_ = make_test_file("clip", 1000);
  const TestFile new_ = make_test_file("new", 1000);
  TestFile other_ = make_test_file("other", 900);  // With the key of `saved_`.
};

TEST_F(CatalogedSealTest, AStoredIdShowsItsCatalogedSeal) {
  archive_->is_down = false;
  const WriterLog log = upload_file(other_, IdOrigin::kStored);
  ASSERT_TRUE(log.opened);
  EXPECT_EQ(log.opened->seal, saved_.seal);
  EXPECT_FALSE(cluster_.upload_file(0, other_).is_completed);
}

TEST_F(CatalogedSealTest, WithoutTheArchiveAnUnknownStoredIdIsReplaced) {
  EXPECT_TRUE(has_failed(upload_file(other_, IdOrigin::kStored), ErrorCause::kContentMismatch));
  EXPECT_TRUE(has_failed(upload_file(new_, IdOrigin::kStored, overtaken_ordinal_),
                         ErrorCause::kContentMismatch));
}

TEST_F(CatalogedSealTest, AFileThatMayBeSavedKeepsItsId) {
  EXPECT_TRUE(has_failed(upload_file(saved_, IdOrigin::kStored, attempt_.ordinal),
                         ErrorCause::kUnavailable));
}

TEST_F(CatalogedSealTest, AStaleRecordIsNoProof) {
  store_root(2);
  merge_everywhere(saved_.key,
                   {.latest_attempt = {cluster_.take_ordinal()}, .unsealed_root_number = 1});
  EXPECT_TRUE(has_failed(upload_file(other_, IdOrigin::kStored), ErrorCause::kUnavailable));
}

TEST_F(CatalogedSealTest, ANewIdNeedsNoLookupAndResumesAfterARestart) {
  ASSERT_EQ(upload_prefix(new_, 500, IdOrigin::kNew).committed_offset, 500U);
  const WriterLog log = upload_file(new_, IdOrigin::kStored);
  ASSERT_TRUE(log.is_completed);
  EXPECT_EQ(log.opened->committed_offset, 500U);
}

TEST_F(CatalogedSealTest, AReplicaThatMissedTheCommitReplacesNoId) {
  cluster_.isolate_servers({1});
  ASSERT_EQ(upload_prefix(new_, 500, IdOrigin::kNew).committed_offset, 500U);
  cluster_.isolate_servers({2});
  WriterLog log = upload_file(new_, IdOrigin::kStored);
  if (has_failed(log, ErrorCause::kUnavailable)) log = upload_file(new_, IdOrigin::kStored);
  ASSERT_TRUE(log.is_completed);
  EXPECT_EQ(log.opened->committed_offset, 500U);
}

// See models/cataloged_tombstone.m.
TEST_F(CatalogedSealTest, AnAttemptBelowATombstoneReopensOnlyIfItWasCheckedAgainstTheRoot) {
  store_root(2, attempt_.ordinal);
  archive_->is_down = false;
  ASSERT_EQ(upload_prefix(new_, 300, IdOrigin::kOwn, overtaken_ordinal_).committed_offset, 300U);
  archive_->is_down = true;
  EXPECT_EQ(upload_prefix(new_, 600, IdOrigin::kOwn, overtaken_ordinal_).committed_offset, 600U);
  EXPECT_TRUE(has_failed(upload_file(new_, IdOrigin::kOwn, {overtaken_ordinal_.value - 1}),
                         ErrorCause::kUnavailable));
  store_root(3, attempt_.ordinal);
  EXPECT_TRUE(
      has_failed(upload_file(new_, IdOrigin::kOwn, overtaken_ordinal_), ErrorCause::kUnavailable));
}

TEST_F(CatalogedSealTest, AnOrderCheckAcceptsTheRootsBoundOnlyIfItSupersedesNothing) {
  const auto check_order = [&](Ordinal known_ordinal) {
    return cluster_.reserve_ordinal(0, {.truck = new_.key.truck,
                                        .name = new_.key.name,
                                        .recorded_epoch = 1,
                                        .known_ordinal = known_ordinal});
  };
  EXPECT_TRUE(has_error(check_order({}), ErrorCause::kUnavailable));
  EXPECT_TRUE(has_error(check_order(overtaken_ordinal_), ErrorCause::kUnavailable));
  EXPECT_EQ(check_order(attempt_.ordinal).value(), attempt_.ordinal.get_next_step().value());
  // As `send` does.
  EXPECT_GT(cluster_.reserve_ordinal(0, {new_.key.truck, "sent"}).value(), attempt_.ordinal);
}

}  // namespace
}  // namespace haul::cluster::testing
