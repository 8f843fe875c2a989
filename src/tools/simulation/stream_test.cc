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

// At equal loss rates, coupled connections together are as fast as one.
TEST(StreamTest, TheConnectionsOfAListenerTakeOneShare) {
  const auto measure_download_size = [](std::size_t link_count) {
    const emulator::PathConfig path{
        .name = "modem", .loss = 0.01, .middleboxes = {{emulator::StripOptionsConfig{}}}};
    const emulator::Workload workload{.paths = std::vector(link_count, path)};
    World world(workload);
    StreamHost listener(world, Buffer(60'000'000), true);
    StreamHost opener(world, {}, true);
    listener.listen();
    opener.connect(workload);
    world.get_scheduler().run_until(TimePoint(40s), [&] { return opener.has_read_end(); });
    return static_cast<double>(opener.get_input().size());
  };
  EXPECT_NEAR(measure_download_size(3) / measure_download_size(1), 1, 0.2);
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

// A stream whose hosts pause for `write_interval` before each write and before their close.
struct IdleStream {
  IdleStream(const emulator::Workload& workload, bool uses_tls, Duration write_interval)
      : world(workload),
        listener(world, Buffer(50), uses_tls),
        opener(world, Buffer(50), uses_tls) {
    listener.set_write_interval(write_interval);
    opener.set_write_interval(write_interval);
    listener.listen();
  }

  bool run_until_ended(TimePoint deadline) {
    return world.get_scheduler().run_until(
        deadline, [&] { return !opener.is_running() && !listener.is_running(); });
  }

  World world;
  StreamHost listener;
  StreamHost opener;
};

TEST(StreamTest, PlaintextDeliversEqualSegmentsWhereDssIsStripped) {
  const emulator::StripOptionsConfig stripper{.option = emulator::OptionFilter::kDss};
  const emulator::Workload workload{.paths = {{.name = "modem", .middleboxes = {{stripper}}}}};
  for (const bool is_download : {false, true}) {
    World world(workload);
    StreamHost listener(world, Buffer(is_download ? 50'000 : 0), false);
    StreamHost opener(world, Buffer(is_download ? 0 : 50'000), false);
    listener.set_write_interval(is_download ? 500ms : 5s);
    opener.set_write_interval(is_download ? 5s : 500ms);
    listener.listen();
    opener.connect(workload);
    world.get_scheduler().run_until(TimePoint(10s), [] { return false; });
    EXPECT_TRUE(opener.is_closed()) << opener.describe_result();
    EXPECT_EQ((is_download ? opener : listener).get_input().size(), 50'000U);
  }
}

emulator::Workload make_proxied_workload() {
  return {.paths = {{.name = "modem", .middleboxes = {{emulator::TerminatingProxyConfig{}}}}}};
}

TEST(StreamTest, AnIdleStreamSurvivesBehindAProxy) {
  for (const bool uses_tls : {false, true}) {
    const emulator::Workload workload = make_proxied_workload();
    IdleStream stream(workload, uses_tls, 200s);
    stream.opener.connect(workload);
    EXPECT_TRUE(stream.run_until_ended(TimePoint(420s)));
    EXPECT_TRUE(stream.opener.is_closed()) << stream.opener.describe_result();
    EXPECT_TRUE(stream.listener.is_closed()) << stream.listener.describe_result();
  }
}

TEST(StreamTest, AnIdleReaderBehindAProxyNoticesThatItsPeerIsGone) {
  const emulator::Workload workload = make_proxied_workload();
  IdleStream stream(workload, /*uses_tls=*/true, 1000s);
  stream.opener.connect(workload);
  stream.world.get_scheduler().call_after(5s, [&] {
    stream.world.attach_server(emulator::get_server_address(), [](std::size_t, Bytes) {});
  });
  // One idle interval, the stall timeout and the progress timeout.
  EXPECT_TRUE(stream.run_until_ended(TimePoint(80s)));
  EXPECT_FALSE(stream.opener.is_closed());
}

TEST(StreamTest, AnIdleStreamConnectsOverANewLinkBeforeTheOldOneFails) {
  const emulator::Workload workload{
      .paths = {{.name = "old", .outages = {{28s}}},
                {.name = "new", .middleboxes = {{emulator::StripOptionsConfig{}}}}}};
  IdleStream stream(workload, /*uses_tls=*/true, 29s);
  stream.opener.set_write_interval(1000s);
  stream.opener.delay_interface(1, TimePoint(22s));
  stream.opener.connect(workload);
  EXPECT_TRUE(stream.world.get_scheduler().run_until(
      TimePoint(31s), [&] { return !stream.opener.get_input().empty(); }));
}

TEST(StreamTest, DataKeepsAStreamAliveWhileItsReportsAreQueued) {
  const emulator::Workload workload{
      .paths = {{.name = "modem",
                 .uplink = {.rate_mbit = 50, .rate_steps = {{2s, 0.05}}, .max_delay = 20ms},
                 .rtt = 60ms}}};
  World world(workload);
  StreamHost listener(world, {}, true);
  StreamHost opener(world, Buffer(40'000'000), true);
  listener.listen();
  opener.connect(workload);
  world.get_scheduler().run_until(TimePoint(120s), [&] { return !opener.is_running(); });
  EXPECT_TRUE(listener.is_running()) << listener.describe_result();
}

TEST(StreamTest, ASlowReaderIsNoTimeoutWhileItsHostAnswers) {
  // Below and above what the reader's host buffers.
  for (const std::size_t size : {1'000, 1'000'000}) {
    const emulator::Workload workload{.paths = {{.name = "modem"}}};
    World world(workload);
    StreamHost listener(world, {}, true);
    StreamHost opener(world, Buffer(size), true);
    listener.set_write_interval(200s);
    listener.set_read_start_time(TimePoint(200s));
    listener.listen();
    opener.connect(workload);
    world.get_scheduler().run_until(TimePoint(220s), [&] { return !opener.is_running(); });
    EXPECT_TRUE(opener.is_closed()) << opener.describe_result();
    EXPECT_EQ(listener.get_input().size(), size);
  }
}

}  // namespace
}  // namespace haul::simulation
