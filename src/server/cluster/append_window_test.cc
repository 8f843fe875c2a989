#include "server/cluster/append_window.h"

#include <gtest/gtest.h>

#include "server/storage/testing/test_upload.h"

namespace haul::cluster {
namespace {

TEST(AppendWindowTest, CoalescesSmallChunksUpToALargeChunk) {
  const SharedBytes content = storage::testing::make_test_file("", 30'000).content;
  std::uint64_t retained_bytes = 0;
  AppendWindow window(retained_bytes);
  for (const std::size_t size : {1000, 1000, 1000, 1000, 1000, 20'000, 1000, 4000}) {
    const std::uint64_t offset = window.get_end();
    window.add_append({offset, content.slice(offset, size)});
  }
  window.release_chunks(1000);
  window.coalesce_chunks(0);
  std::uint64_t offset = 0;
  for (const std::size_t size : {1000, 4000, 20'000, 5000}) {
    const SharedBytes chunk = window.get_chunk(offset);
    EXPECT_TRUE(std::ranges::equal(chunk.view, content.view.subspan(offset, size))) << offset;
    offset += size;
  }
  window.release_chunks(offset);
  EXPECT_EQ(window.take_released_bytes(), 30'000U);
}

TEST(AppendWindowTest, KeepsTheBytesAfterItsLastHashState) {
  const SharedBytes content = storage::testing::make_test_file("", 3000).content;
  std::uint64_t retained_bytes = 0;
  AppendWindow window(retained_bytes);
  window.add_append({0, content});
  Sha256State state;
  state.update(content.view.first(1001));
  window.add_hash_state(state);
  window.release_chunks(2500);
  window.forget_chunks(2500);
  EXPECT_EQ(window.get_start(), 1001U);
  EXPECT_EQ(retained_bytes, 1499U);
  state.update(content.view.subspan(1001, 999));
  EXPECT_EQ(window.compute_hash_state(2000), state);
  window.forget_chunks(2500);
  EXPECT_EQ(window.get_start(), 2000U);
}

}  // namespace
}  // namespace haul::cluster
