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

TEST(StreamTest, UsesEveryLinkThatStripsOptionsInEachDirectionAndOutlivesOne) {
  emulator::Workload workload;
  for (const char* name : {"a", "b", "c"}) {
    workload.paths.push_back({.name = name,
                              .uplink = {.rate_mbit = 8},
                              .down_rate_mbit = 8,
                              .middleboxes = {{emulator::StripOptionsConfig{}}}});
  }
  workload.paths[0].outages = {{4s}};
  for (const bool is_download : {false, true}) {
    World world(workload);
    StreamHost listener(world, Buffer(is_download ? 20'000'000 : 0), true);
    StreamHost opener(world, Buffer(is_download ? 0 : 20'000'000), true);
    listener.listen();
    opener.connect(workload);
    const StreamHost& reader = is_download ? opener : listener;
    world.get_scheduler().run_until(TimePoint(60s), [&] { return reader.has_read_end(); });
    // The links need 8.4 s.
    EXPECT_LT(to_seconds(world.get_time().time_since_epoch()), 9.2)
        << "is_download=" << is_download;
    EXPECT_LT(to_seconds(reader.measure_longest_read_gap()), 0.5) << "is_download=" << is_download;
  }
}

TEST(StreamTest, BothSidesSurviveAnOutageBelowTheTimeoutAndFailSoonAfterIt) {
  for (const auto& [uses_tls, outage_end] : {std::pair(false, Duration(61s)),
                                             {true, 61s},
                                             {false, Duration::max()},
                                             {true, Duration::max()}}) {
    const emulator::Workload workload{.paths = {{.name = "modem", .outages = {{1s, outage_end}}}}};
    World world(workload);
    StreamHost listener(world, {}, uses_tls);
    StreamHost opener(world, Buffer(5'000'000), uses_tls);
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
