// The close and the deadline of a library stream.
#include <gtest/gtest.h>

#include "tools/simulation/stream_host.h"

namespace haul::simulation {
namespace {

TEST(StreamTest, CloseFailsIfOnlyAProxyHasAcknowledgedTheBytes) {
  const emulator::Workload workload{
      .paths = {{.name = "modem", .middleboxes = {{emulator::TerminatingProxyConfig{}}}}}};
  World world(workload);
  StreamHost listener(world, {}, true);
  StreamHost opener(world, Buffer(400'000), true);
  opener.set_write_interval(1s);
  listener.listen();
  opener.connect(workload);
  world.get_scheduler().call_after(500ms, [&] {
    world.attach_server(emulator::get_server_address(), [](std::size_t, Bytes) {});
  });
  ASSERT_TRUE(
      world.get_scheduler().run_until(TimePoint(70s), [&] { return !opener.is_running(); }));
  EXPECT_TRUE(opener.has_read_end());
  EXPECT_FALSE(opener.is_closed());
}

TEST(StreamTest, BothSidesSurviveAnOutageBelowTheTimeoutAndFailSoonAfterIt) {
  for (const Duration outage_end : {Duration(61s), Duration::max()}) {
    const emulator::Workload workload{.paths = {{.name = "modem", .outages = {{1s, outage_end}}}}};
    World world(workload);
    StreamHost listener(world, {}, false);
    StreamHost opener(world, Buffer(5'000'000), false);
    listener.set_write_interval(65s);  // Until then, it only reads.
    listener.listen();
    opener.connect(workload);
    const bool is_permanent = outage_end == Duration::max();
    EXPECT_TRUE(world.get_scheduler().run_until(TimePoint(is_permanent ? 63s : 66s), [&] {
      return !opener.is_running() && !listener.is_running();
    }));
    EXPECT_EQ(listener.is_closed(), !is_permanent);
  }
}

}  // namespace
}  // namespace haul::simulation
