// See journal/receive-memory.md.
#include <gtest/gtest.h>

#include "transport/mptcp/receive_buffer.h"

namespace haul::mptcp {
namespace {

// Each has received enough that the smaller window of a new connection no longer applies.
TEST(ReceiveMemoryTest, WindowsOfLongRunningConnectionsFitTheBudget) {
  MemoryBudget budget{.limit = 64 * kMebibyte};
  std::vector<std::unique_ptr<ReceiveBuffer>> buffers(100);
  for (auto& buffer : buffers) buffer = std::make_unique<ReceiveBuffer>(32 * kMebibyte, budget);
  const Buffer segment(32 * kKibibyte);
  std::uint64_t window_sum = 0;
  for (std::uint64_t offset = 0; offset < 512 * kKibibyte; offset += segment.size()) {
    window_sum = 0;
    for (const auto& buffer : buffers) {
      buffer->insert(offset, segment);
      buffer->consume(buffer->get_readable_size() - 1);
      window_sum += buffer->advertise_window();
    }
  }
  EXPECT_LE(window_sum, budget.limit / 2);
  EXPECT_GT(window_sum, budget.limit / 4);
}

TEST(ReceiveMemoryTest, IncompleteRecordsOfManySlowConnectionsFitTheBudget) {
  constexpr std::size_t kRecordSize = 1060;
  MemoryBudget budget{.limit = 11 * kMebibyte};
  std::vector<std::unique_ptr<ReceiveBuffer>> buffers(6000);
  for (auto& buffer : buffers) buffer = std::make_unique<ReceiveBuffer>(32 * kMebibyte, budget);
  const Buffer segment(1400);
  for (std::uint64_t offset = 0; offset < 2 * kChunkSize; offset += segment.size()) {
    for (const auto& buffer : buffers) {
      ASSERT_TRUE(buffer->has_memory(/*is_in_order=*/true)) << offset;
      buffer->insert(offset, segment);
      buffer->consume(buffer->get_readable_size() / kRecordSize * kRecordSize);
    }
  }
  buffers.clear();
  EXPECT_EQ(budget.used, 0U);
}

}  // namespace
}  // namespace haul::mptcp
