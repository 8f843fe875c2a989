#include "truck/control/spool_lister.h"

#include <gtest/gtest.h>
#include <zstd.h>

#include "base/tagged_codec.h"
#include "upload/compression/zstd_codec.h"

namespace haul::control {
namespace {

// File N is modified at second N, and only file 0 waits for a request.
class SpoolListerTest : public testing::Test {
 protected:
  std::optional<upload::TruckDocument> poll_listing(Duration delay, bool is_confirmed = true) {
    while (std::ssize(names_) < file_count_)
      names_.push_back(fmt::format("{:06}.mp4", names_.size()));
    const auto walker = [this](const FileVisitor& visit) {
      for (std::int64_t index = 0; index < file_count_; ++index) {
        const std::string& name = names_[static_cast<std::size_t>(index)];
        visit({name, name, 1, Duration(index * 1s).count(), 0,
               index == 0 ? FileStatus::kOnRequest : FileStatus::kQueued});
      }
    };
    auto listing =
        lister_.poll_listing(now_ += delay, walker, summarize_spool(walker).hash, true, 1);
    if (listing && is_confirmed) lister_.handle_receipt(1);
    return listing;
  }

  TimePoint now_{1h};
  std::int64_t file_count_ = 10;
  std::vector<std::string> names_;
  SpoolLister lister_{0};
};

TEST_F(SpoolListerTest, ListsAtTheStartUntilConfirmedAndAfterAnOrder) {
  EXPECT_TRUE(poll_listing(1s, /*is_confirmed=*/false));
  EXPECT_FALSE(poll_listing(1s));
  EXPECT_TRUE(poll_listing(1min));
  EXPECT_FALSE(poll_listing(24h));
  lister_.handle_order(5);
  EXPECT_TRUE(poll_listing(1s));
}

TEST_F(SpoolListerTest, AnswersEachLowerOrderOnce) {
  for (const auto& [version, is_listed] :
       {std::pair(9, true), {5, true}, {5, false}, {9, false}, {6, true}}) {
    lister_.handle_order(version);
    EXPECT_EQ(poll_listing(1s).has_value(), is_listed) << version;
  }
  EXPECT_EQ(lister_.get_order_version(), 9U);
}

TEST_F(SpoolListerTest, GrowingSpoolStaysWithinTheDailyBudget) {
  std::size_t byte_count = 0;
  for (file_count_ = 0; file_count_ < 1440; ++file_count_) {
    byte_count += poll_listing(1min).value_or(upload::TruckDocument{}).content.size();
  }
  EXPECT_GT(byte_count, 30'000U);
  EXPECT_LT(byte_count, 70'000U);
}

TEST_F(SpoolListerTest, LargeSpoolListsTheFilesOnRequestAndTheNewest) {
  file_count_ = 100'000;
  const Buffer frame = poll_listing(1s).value().content;
  const SharedBytes bytes =
      upload::decompress_range(frame, ZSTD_getFrameContentSize(frame.data(), frame.size())).value();
  const auto listing = decode_tagged<upload::SpoolListing>(bytes.view).value();
  ASSERT_EQ(listing.entries.size(), kMaxListedFileCount);
  EXPECT_EQ(listing.omitted_count, 80'000U);
  EXPECT_EQ(listing.entries[0], (upload::SpoolEntry{"000000.mp4", 1, 0, "on_request"}));
  EXPECT_EQ(listing.entries[1].name, "080001.mp4");
}

}  // namespace
}  // namespace haul::control
