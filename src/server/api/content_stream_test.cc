#include "server/api/content_stream.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"
#include "base/time.h"

namespace haul::server {
namespace {

class ContentStreamTest : public testing::Test {
 protected:
  static constexpr std::size_t kBlockSize = 200'000;

  ContentStreamTest() { SeededRandom(1).fill_bytes(content_); }

  void open_stream(catalog::CatalogEntry entry) {
    stream_ = std::make_shared<ContentStream>(
        HttpRequest{.is_connection_closed = is_closed_}, std::move(entry),
        ByteRange{0, content_.size()},
        BlockSource{[this](const auto& version, std::uint64_t offset, bool is_client_slow,
                           auto is_needed, auto callback) {
                      slow_flags_.push_back(is_client_slow);
                      reads_.push_back({version.read_state, offset, is_needed, callback});
                    },
                    [this] { return is_memory_scarce_; }});
  }
  void open_complete_version() {
    open_stream({.size = content_.size(), .sha256 = compute_sha256(content_)});
  }

  void answer_reads() {
    while (!reads_.empty()) {
      const Read read = std::move(reads_.front());
      reads_.pop_front();
      const auto end = content_.begin() + std::min(read.offset + kBlockSize, content_.size());
      const SharedBytes block = SharedBytes::take(Buffer(content_.begin() + read.offset, end));
      if (read.state) {
        EXPECT_EQ(read.state->compute_digest(), compute_sha256(Bytes(content_).first(read.offset)));
        read.state->update(block.view);
      }
      blocks_.push_back(block.owner);
      read.callback(block);
    }
  }

  void request_piece() {
    stream_->take_piece([this](const Expected<SharedBytes>& piece) {
      if (piece) received_.insert(received_.end(), piece->view.begin(), piece->view.end());
      if (!piece) failure_ = piece.error();
    });
  }

  void stall_client() { stream_->free_stalled_blocks(ContentStream::Clock::now() + 1h); }

  [[nodiscard]] std::size_t count_held_blocks() const {
    return std::ranges::count_if(blocks_, [](const auto& block) { return !block.expired(); });
  }

  // The client stalls after each piece.
  void receive_slowly() {
    is_memory_scarce_ = true;
    while (received_.size() < content_.size() && !failure_) {
      request_piece();
      answer_reads();
      stall_client();
      ASSERT_EQ(count_held_blocks(), 0U);
    }
  }

  struct Read {
    std::shared_ptr<Sha256State> state;
    std::uint64_t offset = 0;
    std::function<bool()> is_needed;
    BlockCallback callback;
  };

  Buffer content_ = Buffer(1'000'000);
  Buffer received_;
  std::optional<Error> failure_;
  bool is_memory_scarce_ = false;
  std::shared_ptr<std::atomic<bool>> is_closed_ = std::make_shared<std::atomic<bool>>();
  std::deque<Read> reads_;
  std::vector<bool> slow_flags_;  // Of every read.
  std::vector<std::weak_ptr<const void>> blocks_;
  std::shared_ptr<ContentStream> stream_;
};

TEST_F(ContentStreamTest, ReadsEachBlockOnceAndOneAheadWhileMemoryIsFree) {
  open_complete_version();
  while (received_.size() < content_.size() && !failure_) {
    request_piece();
    answer_reads();
    stall_client();
    EXPECT_LE(count_held_blocks(), 2U);
  }
  EXPECT_EQ(received_, content_);
  EXPECT_EQ(blocks_.size(), content_.size() / kBlockSize);
}

TEST_F(ContentStreamTest, AStalledClientHoldsNoBlockWhileMemoryIsScarce) {
  open_complete_version();
  receive_slowly();
  EXPECT_EQ(received_, content_);
}

TEST_F(ContentStreamTest, AStalledClientIsSlowUntilItHasTakenTwoBlocksInTime) {
  open_complete_version();
  is_memory_scarce_ = true;
  request_piece();
  answer_reads();
  stream_->free_stalled_blocks(ContentStream::Clock::now() + 100ms);
  EXPECT_EQ(count_held_blocks(), 0U);
  while (received_.size() < content_.size() && !failure_) {
    request_piece();
    answer_reads();
  }
  EXPECT_EQ(received_, content_);
  EXPECT_EQ(slow_flags_, (std::vector{false, true, true, false, false, false}));
}

TEST_F(ContentStreamTest, ARepeatedReadOfAPrefixContinuesItsHash) {
  open_stream({.read_state = std::make_shared<Sha256State>()});
  receive_slowly();
  EXPECT_EQ(received_, content_);
}

TEST_F(ContentStreamTest, AWrongByteInAFreedBlockStillFailsTheResponse) {
  open_complete_version();
  content_[5] ^= 1;
  request_piece();
  answer_reads();
  content_[5] ^= 1;
  receive_slowly();
  EXPECT_EQ(failure_.value().cause, ErrorCause::kDamaged);
  EXPECT_LT(received_.size(), content_.size());
}

TEST_F(ContentStreamTest, IgnoresTheReadAheadOfFreedBlocks) {
  open_complete_version();
  request_piece();
  const Read first = std::move(reads_.front());
  reads_.clear();
  first.callback(SharedBytes::take(content_).slice(0, kBlockSize));
  ASSERT_TRUE(reads_.at(0).is_needed());
  is_memory_scarce_ = true;
  stall_client();
  EXPECT_FALSE(reads_.at(0).is_needed());
  receive_slowly();
  EXPECT_EQ(received_, content_);
}

TEST_F(ContentStreamTest, AClosedConnectionNeedsNoRead) {
  open_complete_version();
  request_piece();
  EXPECT_TRUE(reads_.at(0).is_needed());
  *is_closed_ = true;
  EXPECT_FALSE(reads_.at(0).is_needed());
}

}  // namespace
}  // namespace haul::server
