#include "transport/wire/checksum.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace haul::wire {
namespace {

std::uint16_t compute_reference_sum(Bytes data) {
  std::uint16_t sum = 0;
  for (std::size_t index = 0; index < data.size(); ++index) {
    sum = add_sums(sum, index % 2 == 0 ? data[index] << 8 : data[index]);
  }
  return sum;
}

TEST(ChecksumTest, MatchesTheExampleOfRfc1071) {
  EXPECT_EQ(compute_sum(Buffer{0x00, 0x01, 0xf2, 0x03, 0xf4, 0xf5, 0xf6, 0xf7}), 0xddf2);
}

TEST(ChecksumTest, MatchesTheReferenceForEverySizeAndAlignment) {
  Buffer data(1700);
  SeededRandom(1).fill_bytes(data);
  for (std::size_t size = 0; size < 1600; ++size) {
    const Bytes range = Bytes(data).subspan(size % 37, size);
    ASSERT_EQ(compute_sum(range), compute_reference_sum(range)) << "size=" << size;
  }
}

TEST(ChecksumTest, DoesNotOverflowOnLargeInput) {
  Buffer data(5 * kMebibyte + 1, 0xff);
  data[1000] = 0x12;
  EXPECT_EQ(compute_sum(data), compute_reference_sum(data));
}

// Computed independently in Python, by a function whose results Linux accepts.
TEST(ChecksumTest, MatchesDssVectors) {
  const std::uint16_t odd_sum = compute_sum(to_bytes("hello"));
  EXPECT_EQ(compute_dss_checksum(0x570762cd38be9819, 1, 5, odd_sum), 0x317b);
  EXPECT_EQ(compute_dss_checksum(0x570762cd38be9819, 1, 6, odd_sum), 0x317a);
  EXPECT_EQ(compute_dss_checksum(0x570762cd38be9819 + 5, 0, 1, 0), 0x754d);
  const std::uint16_t even_sum = compute_sum(to_bytes("truck-log!"));
  EXPECT_EQ(compute_dss_checksum(0x19ec509083d00a51, 1, 10, even_sum), 0xdec2);
  EXPECT_EQ(compute_dss_checksum(0x19ec509083d00a51, 1, 11, even_sum), 0xdec1);
  EXPECT_EQ(compute_dss_checksum(0x19ec509083d00a51 + 10, 0, 1, 0), 0x0757);
}

}  // namespace
}  // namespace haul::wire
