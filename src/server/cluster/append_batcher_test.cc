#include "server/cluster/append_batcher.h"

#include <gmock/gmock.h>

namespace haul::cluster {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

class AppendBatcherTest : public ::testing::Test {
 protected:
  void add_text(std::uint64_t offset, std::string_view text) {
    batcher_.add_append(TimePoint{}, 1, {offset, SharedBytes::take({text.begin(), text.end()})},
                        /*upload_size=*/8);
  }

  std::vector<std::pair<std::uint64_t, std::string>> appends_;
  AppendBatcher batcher_{10ms, [this](storage::WriterId, const storage::AppendRequest& append) {
                           appends_.emplace_back(
                               append.offset,
                               std::string(append.data.view.begin(), append.data.view.end()));
                         }};
};

TEST_F(AppendBatcherTest, JoinsConsecutiveAppendsUntilTheDeadline) {
  add_text(0, "ab");
  add_text(2, "cd");
  batcher_.flush_due_writers(TimePoint{9ms});
  EXPECT_THAT(appends_, IsEmpty());
  batcher_.flush_due_writers(TimePoint{10ms});
  EXPECT_THAT(appends_, ElementsAre(Pair(0, "abcd")));
}

TEST_F(AppendBatcherTest, FlushesAtAGapAndAtTheLastByte) {
  add_text(0, "ab");
  add_text(4, "ef");
  add_text(6, "gh");
  EXPECT_THAT(appends_, ElementsAre(Pair(0, "ab"), Pair(4, "efgh")));
  EXPECT_EQ(batcher_.get_next_deadline(), kNever);
}

}  // namespace
}  // namespace haul::cluster
