#include "server/cluster/append_window.h"

#include <gtest/gtest.h>

#include "server/storage/testing/test_upload.h"

namespace haul::cluster {
namespace {

TEST(AppendWindowTest, CoalescesSmallChunksUpToABaseStateOrALargeChunk) {
  const SharedBytes content = storage::testing::make_test_file("", 30'000).content;
  std::uint64_t retained_bytes = 0;
  AppendWindow window(retained_bytes);
  for (const std::size_t size : {1000, 1000, 1000, 1000, 1000, 20'000, 1000, 4000}) {
    const std::uint64_t offset = window.get_end();
    window.add_append({offset, content.slice(offset, size),
                       offset == 3000 ? std::optional(Sha256State()) : std::nullopt});
  }
  window.release_chunks(1000);
  window.coalesce_chunks(0);
  std::uint64_t offset = 0;
  for (const std::size_t size : {1000, 2000, 2000, 20'000, 5000}) {
    const ingest::AppendRequest chunk = window.get_chunk(offset);
    EXPECT_TRUE(std::ranges::equal(chunk.data.view, content.view.subspan(offset, size))) << offset;
    EXPECT_EQ(chunk.base_state.has_value(), offset == 3000);
    offset += size;
  }
  window.release_chunks(offset);
  EXPECT_EQ(window.take_released_bytes(), 30'000U);
}

}  // namespace
}  // namespace haul::cluster
