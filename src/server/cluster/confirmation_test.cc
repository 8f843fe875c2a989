// Open requests that take effect long after their truck has finished elsewhere.
#include <gtest/gtest.h>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

WriterLog send_open(TestCluster& cluster, const TestFile& file,
                    std::optional<storage::Confirmation> confirmation = std::nullopt) {
  const storage::WriterId writer_id =
      cluster.open_writer(0, {.identity = file.identity,
                              .may_be_abandoned = true,
                              .confirmation = std::move(confirmation)});
  cluster.run_for(1s);
  return cluster.get_log(writer_id);
}

std::optional<storage::Confirmation> get_confirmation(const WriterLog& log) {
  return log.failure ? log.failure->confirmation : std::nullopt;
}

TEST(ConfirmationTest, RepeatsACompletionAsOfTheFirstOpen) {
  TestCluster cluster;
  const TestFile first = make_test_file("file", 10, 1);
  const TestFile second = make_test_file("file", 10, 2);
  const storage::VersionQuery latest{first.identity.truck, "file"};
  cluster.upload_file(1, first);
  cluster.upload_file(1, second);
  const auto confirmation = get_confirmation(send_open(cluster, first));
  ASSERT_TRUE(confirmation);
  EXPECT_TRUE(is_content(cluster.read_version(2, latest), second));
  EXPECT_TRUE(send_open(cluster, first, confirmation).is_completed);
  EXPECT_TRUE(is_content(cluster.read_version(2, latest), first));

  cluster.upload_file(1, second);
  EXPECT_TRUE(send_open(cluster, first, confirmation).is_completed);
  EXPECT_TRUE(is_content(cluster.read_version(2, latest), second));
}

TEST(ConfirmationTest, DoesNotUndoALaterRemoval) {
  TestCluster cluster;
  const TestFile file = make_test_file("file", 0);
  cluster.upload_file(1, file);
  const auto old_confirmation = get_confirmation(send_open(cluster, file));
  ASSERT_TRUE(cluster.remove_file(1, file));
  const auto new_confirmation = get_confirmation(send_open(cluster, file, old_confirmation));
  EXPECT_TRUE(has_error(cluster.read_file(2, file), ErrorCause::kNotFound));
  EXPECT_TRUE(send_open(cluster, file, new_confirmation).is_completed);
}

}  // namespace
}  // namespace haul::cluster::testing
