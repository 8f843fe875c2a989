#include <memory>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster {
namespace {

// As an agent with restored state does: the upload id of a cataloged version, with other bytes.
bool completes_other_content(bool is_archive_down) {
  const auto archive = std::make_shared<testing::TestArchiveContent>();
  testing::TestCluster cluster({.archive = archive});
  const testing::TestFile saved = testing::make_test_file("clip", 1000);
  const storage::Attempt attempt{cluster.take_ordinal()};
  archive->cataloged_version = {
      saved.key,
      {.latest_attempt = attempt, .seal = saved.seal, .completions = {{attempt, 1, true}}}};
  for (std::size_t index = 0; index < cluster.get_server_count(); ++index) {
    EXPECT_TRUE(cluster.merge_state(index, storage::make_root_key(saved.key.truck),
                                    {.catalog_root = storage::CatalogRoot{1, attempt.ordinal}}));
  }
  cluster.run_for(10s);
  archive->is_down = is_archive_down;
  EXPECT_TRUE(cluster.upload_file(0, testing::make_test_file("new", 1000)).is_completed);
  testing::TestFile other = testing::make_test_file("other", 900);
  other.key = saved.key;
  return cluster.upload_file(0, other).is_completed;
}

TEST(CatalogedSealTest, AnUploadIdKeepsItsSeal) {
  EXPECT_FALSE(completes_other_content(/*is_archive_down=*/false));
}

// See journal/bugs/reused_id_replaces_cataloged_seal.md.
TEST(CatalogedSealTest, KnownToFailWhileTheArchiveIsDown) {
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(completes_other_content(/*is_archive_down=*/true)),
                          "completes_other_content");
}

}  // namespace

}  // namespace haul::cluster
