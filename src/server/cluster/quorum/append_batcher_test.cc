#include "server/cluster/quorum/append_batcher.h"

#include <gtest/gtest.h>

#include "base/disk.h"
#include "server/storage/testing/test_upload.h"

namespace haul::cluster {
namespace {

class AppendBatcherTest : public ::testing::Test {
 protected:
  void append_range(std::uint64_t begin, std::uint64_t end) {
    for (std::uint64_t offset = begin; offset < end; offset += 1000) {
      batcher_.handle_request(now_,
                              {1, ingest::AppendRequest{offset, content_.slice(offset, 1000)}});
    }
    batcher_.process(now_);
  }
  void open_writer(std::uint8_t priority = 0) {
    batcher_.handle_request(
        now_, {1, ingest::OpenRequest{.priority = priority, .expected_size = content_.size()}});
  }
  void open_other_writers() {
    for (ingest::WriterId id = 2; id <= AppendBatcher::kMinSharingWriterCount; ++id) {
      batcher_.handle_request(now_, {id, ingest::OpenRequest{}});
    }
  }
  void record_request(const ingest::IngestRequest& request) {
    const auto* append = std::get_if<ingest::AppendRequest>(&request.body);
    if (append == nullptr) return;
    EXPECT_TRUE(std::ranges::equal(append->data.view,
                                   content_.view.subspan(append->offset, append->data.size())));
    appends_.push_back(*append);
    byte_count_ += append->data.size();
  }

  const SharedBytes content_ = storage::testing::make_test_file("", 300'000).content;
  const TimePoint now_{1s};
  std::vector<ingest::AppendRequest> appends_;
  std::uint64_t byte_count_ = 0;
  AppendBatcher batcher_{100'000, 1, std::bind_front(&AppendBatcherTest::record_request, this)};
};

TEST_F(AppendBatcherTest, JoinsAppendsUntilTheDelayEnds) {
  open_writer();
  append_range(0, 20'000);
  EXPECT_TRUE(appends_.empty());
  EXPECT_LE(batcher_.get_next_deadline(), now_ + AppendBatcher::kMinDelay);
  batcher_.process(batcher_.get_next_deadline());
  ASSERT_EQ(appends_.size(), 1U);
  EXPECT_EQ(byte_count_, 20'000U);
  EXPECT_TRUE(appends_[0].should_flush);
  EXPECT_EQ(content_.owner.use_count(), 1);
}

TEST_F(AppendBatcherTest, SendsTheRestOfADiskBlockWithinTheLongestDelay) {
  open_writer();
  open_other_writers();
  append_range(0, 20'000);
  const TimePoint first_time = batcher_.get_next_deadline();
  batcher_.process(first_time);
  batcher_.process(first_time + AppendBatcher::kMinDelay);
  EXPECT_EQ(byte_count_, 4 * kDiskBlockSize);
  batcher_.process(first_time + AppendBatcher::kMaxDelay);
  EXPECT_EQ(byte_count_, 20'000U);
  EXPECT_TRUE(appends_.back().should_flush);
}

TEST_F(AppendBatcherTest, DelaysAFewSlowWritersOnlyByTheShortestDelay) {
  open_writer();
  for (const std::uint64_t offset : {0, 1000}) {
    append_range(offset, offset + 1000);
    batcher_.process(now_ + AppendBatcher::kMinDelay);
    EXPECT_EQ(byte_count_, offset + 1000);
  }
}

TEST_F(AppendBatcherTest, HoldsNoMoreThanItsMemoryLimitAndNotTheLastBytes) {
  open_writer();
  append_range(0, 250'000);
  EXPECT_EQ(byte_count_, 200'000U);
  append_range(250'000, 300'000);
  EXPECT_EQ(byte_count_, 300'000U);
}

TEST_F(AppendBatcherTest, DelaysNoUrgentByte) {
  open_writer(1);
  append_range(0, 2000);
  EXPECT_EQ(byte_count_, 2000U);
  EXPECT_TRUE(appends_.at(0).should_flush);
}

TEST_F(AppendBatcherTest, EndsABatchAtASkippedRangeACloseAndAFailure) {
  open_writer();
  append_range(0, 2000);
  append_range(5000, 6000);
  EXPECT_EQ(byte_count_, 2000U);
  batcher_.handle_request(now_, {1, ingest::CloseRequest{}});
  EXPECT_EQ(byte_count_, 3000U);
  open_writer();
  append_range(0, 1000);
  batcher_.observe_reply({1, ingest::FailedReply{}});
  EXPECT_EQ(byte_count_, 4000U);
}

}  // namespace
}  // namespace haul::cluster
