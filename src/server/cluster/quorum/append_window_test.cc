#include "server/cluster/quorum/append_window.h"

#include <gtest/gtest.h>

#include "server/storage/testing/test_upload.h"

namespace haul::cluster {
namespace {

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
