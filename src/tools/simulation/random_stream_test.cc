#include "tools/simulation/random_stream.h"

#include <gmock/gmock.h>

namespace haul::simulation {
namespace {

TEST(RandomStreamTest, SeedsGiveTheExactBytesOrAnErrorAndMostComplete) {
  for (const bool uses_tls : {false, true}) {
    int complete_count = 0;
    for (std::uint64_t seed = 1; seed <= 300; ++seed) {
      const StreamRunResult result = run_random_stream(seed, uses_tls);
      EXPECT_THAT(result.violations, testing::IsEmpty()) << result.log;
      complete_count += result.is_complete ? 1 : 0;
    }
    EXPECT_GT(complete_count, 200) << "uses_tls=" << uses_tls;
  }
}

}  // namespace
}  // namespace haul::simulation
