#include "server/storage/parallel_sha256.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace haul::storage {
namespace {

TEST(ParallelSha256Test, MatchesOpenSslForAnyStreamCountLengthAndAlignment) {
  SeededRandom random(1);
  Buffer content(200'000);
  random.fill_bytes(content);
  for (std::size_t stream_count = 0; stream_count <= 40; ++stream_count) {
    std::vector<Sha256State> actual(stream_count);
    std::vector<Sha256State> expected(stream_count);
    for (const std::uint64_t max_size : {20'000, 3, 200, 150'000, 70, 5000}) {
      std::vector<HashUpdate> updates;
      for (std::size_t index = 0; index < stream_count; ++index) {
        const Bytes data =
            Bytes(content).subspan(random.draw_below(20'000)).first(random.draw_below(max_size));
        updates.push_back({&actual[index], data});
        expected[index].update(data);
      }
      update_hashes(updates);
      ASSERT_EQ(actual, expected) << stream_count << " streams below " << max_size << " bytes";
    }
  }
}

}  // namespace
}  // namespace haul::storage
