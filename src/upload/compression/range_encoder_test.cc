#include "upload/compression/range_encoder.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "upload/compression/cpu_budget.h"
#include "upload/compression/zstd_codec.h"

namespace haul::upload {
namespace {

constexpr std::size_t kPayloadSize = 4000;

class RangeEncoderTest : public testing::Test {
 protected:
  // Sends `content` as the scheduler would, and returns its link bytes.
  std::size_t send_content(Bytes content) {
    std::size_t link_bytes = 0;
    while (!content.empty()) {
      attempt_count_ += encoder_.is_attempt_due() ? 1 : 0;
      const auto offered_size = static_cast<std::size_t>(kPayloadSize * encoder_.get_expansion());
      const EncodedRange range =
          encoder_.encode_range(content.first(std::min(content.size(), offered_size)), true);
      const SharedBytes decoded = range.codec == Codec::kNone
                                      ? SharedBytes{nullptr, range.payload}
                                      : decompress_range(range.payload, range.size).value();
      EXPECT_TRUE(std::ranges::equal(decoded.view, content.first(range.size)));
      EXPECT_LE(range.payload.size(), 2 * kPayloadSize);
      link_bytes += range.payload.size();
      content = content.subspan(range.size);
    }
    return link_bytes;
  }
  static Buffer make_content(std::size_t size, std::uint8_t mask) {
    Buffer content(size);
    SeededRandom(1).fill_bytes(content);
    for (std::uint8_t& byte : content) byte &= mask;
    return content;
  }

  RangeEncoder encoder_;
  std::size_t attempt_count_ = 0;
};

TEST_F(RangeEncoderTest, SendsRandomContentUnchangedAfterFewAttempts) {
  EXPECT_EQ(send_content(make_content(20'000'000, 0xff)), 20'000'000U);
  EXPECT_LT(attempt_count_, 20U);
}

TEST_F(RangeEncoderTest, FollowsContentThatChangesItsCompressibility) {
  EXPECT_LT(send_content(make_content(1'000'000, 0)), 2000U);
  EXPECT_LE(send_content(make_content(100'000, 0xff)), 100'000U);
  EXPECT_LT(send_content(make_content(2'000'000, 0x03)), 800'000U);
}

TEST(ZstdCodecTest, RefusesAFrameThatDoesNotFillExactlyItsRange) {
  const Bytes view = compress_range(Buffer(100'000), 1000).value();
  Buffer frame(view.begin(), view.end());
  EXPECT_TRUE(decompress_range(frame, 100'000));
  EXPECT_FALSE(decompress_range(frame, 99'999));
  EXPECT_FALSE(decompress_range(frame, 100'001));
  EXPECT_FALSE(decompress_range(Bytes(frame).first(frame.size() - 1), 100'000));
  frame.insert(frame.end(), view.begin(), view.end());
  EXPECT_FALSE(decompress_range(frame, 200'000));
}

TEST(CpuBudgetTest, AllowsHalfOfTheTime) {
  CpuBudget budget;
  Duration used_time{};
  for (TimePoint now; now < TimePoint(10s); now += 1ms) {
    if (budget.is_exhausted(now)) continue;
    budget.charge_time(now, 1ms);
    used_time += 1ms;
  }
  EXPECT_NEAR(to_seconds(used_time), 5, 0.02);
}

}  // namespace
}  // namespace haul::upload
