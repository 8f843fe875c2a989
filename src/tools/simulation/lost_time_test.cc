#include <gtest/gtest.h>

#include "tools/emulator/ideal_time.h"
#include "tools/simulation/scenario_runner.h"

namespace haul::simulation {
namespace {

// The fraction of the time over the ideal that is charged to `cause`.
double measure_lost_share(const emulator::PathConfig& path, const char* algorithm,
                          const char* cause) {
  const Scenario scenario{.workload = {.upload_bytes = 5'000'000, .paths = {path}},
                          .congestion_control = algorithm};
  UploadResult result = run_scenario(scenario, {}).value();
  return result.lost_seconds[cause] /
         to_seconds(result.elapsed_time - emulator::compute_ideal_time(scenario.workload).value());
}

TEST(LostTimeTest, NamesTheLimitOfEachWorkload) {
  EXPECT_GT(measure_lost_share({.name = "lossy", .loss = 0.01}, "reno", "congestion_window"), 0.5);
  EXPECT_GT(measure_lost_share(
                {.name = "clamped", .middleboxes = {{emulator::ClampWindowConfig{16'000}}}},
                "cubic", "receive_window"),
            0.7);
  EXPECT_GT(measure_lost_share({.name = "long", .uplink = {.max_delay = 3s}, .rtt = 300ms}, "bbr",
                               "startup"),
            0.7);
}

}  // namespace
}  // namespace haul::simulation
