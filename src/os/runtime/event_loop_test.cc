#include "os/runtime/event_loop.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <csignal>
#include <numeric>
#include <thread>

#include "os/runtime/channel.h"
#include "os/runtime/worker_pool.h"

namespace haul::runtime {
namespace {

using testing::ElementsAre;

struct CallbackTask final : Task {
  void process(TimePoint now) override { handler(now); }
  [[nodiscard]] TimePoint get_next_deadline() const override { return deadline; }
  std::function<void(TimePoint)> handler;
  TimePoint deadline = kNever;
};

TEST(EventLoopTest, SleepsUntilTheDeadlineOfATask) {
  EventLoop loop;
  CallbackTask task;
  task.deadline = read_clock() + 5ms;
  std::vector<TimePoint> call_times;
  task.handler = [&](TimePoint now) { call_times.push_back(now); };
  const auto registration = loop.add_task(task);
  ASSERT_TRUE(loop.run_until([&] { return !call_times.empty(); }, read_clock() + 10s));
  EXPECT_GE(call_times[0], task.deadline);
}

TEST(EventLoopTest, RunsDescriptorsThenCallbacksThenTasksByPhase) {
  EventLoop loop;
  std::vector<std::string> calls;
  CallbackTask output, application, input;
  output.handler = [&](TimePoint) { calls.emplace_back("output"); };
  application.handler = [&](TimePoint) { calls.emplace_back("application"); };
  input.handler = [&](TimePoint) { calls.emplace_back("input"); };
  const FileDescriptor readable(eventfd(1, 0));
  const std::array registrations{
      loop.add_task(output, TaskPhase::kOutput), loop.add_task(application),
      loop.add_task(input, TaskPhase::kInput),
      loop.watch_descriptor(readable.get(), EPOLLIN, [&](auto) { calls.emplace_back("read"); })};
  loop.post([&] { calls.emplace_back("posted"); });
  loop.stop();
  loop.run();
  EXPECT_THAT(calls, ElementsAre("read", "posted", "input", "application", "output"));
}

TEST(EventLoopTest, SkipsAWatchThatAnEarlierHandlerOfTheTurnEnded) {
  EventLoop loop;
  const std::array descriptors{FileDescriptor(eventfd(1, 0)), FileDescriptor(eventfd(1, 0))};
  std::vector<EventLoop::Registration> watches;
  watches.reserve(descriptors.size());
  int call_count = 0;
  for (const FileDescriptor& descriptor : descriptors) {
    watches.push_back(loop.watch_descriptor(descriptor.get(), EPOLLIN, [&](auto) {
      watches.clear();
      ++call_count;
    }));
  }
  loop.stop();
  loop.run();
  EXPECT_EQ(call_count, 1);
}

TEST(EventLoopTest, TimerRepeatsUntilItCancelsItself) {
  EventLoop loop;
  int call_count = 0;
  EventLoop::Registration timer;
  timer = loop.add_timer(1ms, [&](TimePoint) {
    if (++call_count == 3) timer.reset();
  });
  ASSERT_TRUE(loop.run_until([&] { return call_count == 3; }, read_clock() + 10s));
  EXPECT_FALSE(loop.run_until([&] { return call_count > 3; }, read_clock() + 10ms));
}

TEST(EventLoopTest, DeliversASignal) {
  EventLoop loop;
  int received_signal = 0;
  const auto watch = loop.watch_signals({SIGUSR1}, [&](int number) { received_signal = number; });
  ASSERT_EQ(std::raise(SIGUSR1), 0);
  EXPECT_TRUE(loop.run_until([&] { return received_signal == SIGUSR1; }, read_clock() + 10s));
}

TEST(ChannelTest, KeepsTheOrderAcrossThreads) {
  constexpr int kMessageCount = 20'000;
  EventLoop source, destination;
  std::vector<int> received;
  Channel<int> channel(source, destination, [&](int value) { received.push_back(value); });
  int next_value = 0;
  CallbackTask producer;
  producer.deadline = {};
  producer.handler = [&](TimePoint) {
    for (int count = 0; count < 10; ++count) channel.send(next_value++);
  };
  const auto registration = source.add_task(producer);
  const std::jthread thread([&] { source.run_until([&] { return next_value == kMessageCount; }); });
  destination.run_until([&] { return received.size() == kMessageCount; }, read_clock() + 30s);
  std::vector<int> expected(kMessageCount);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(received, expected);
}

TEST(WorkerPoolTest, RunsTheJobOnAWorkerAndTheCompletionOnTheLoop) {
  EventLoop loop;
  WorkerPool pool(2, "test-worker");
  std::thread::id job_thread, completion_thread;
  pool.submit(
      loop, [] { return std::this_thread::get_id(); },
      [&](std::thread::id id) {
        job_thread = id;
        completion_thread = std::this_thread::get_id();
        loop.stop();
      });
  loop.run();
  EXPECT_NE(job_thread, std::this_thread::get_id());
  EXPECT_EQ(completion_thread, std::this_thread::get_id());
}

TEST(TurnIntervalTest, LimitsTheRateOfTurns) {
  EventLoop loop;
  int turn_count = 0;
  TimePoint last_time;
  Duration shortest_delay = 1h;
  const auto timer = loop.add_timer(100us, [&](TimePoint now) {
    if (++turn_count > 40) shortest_delay = std::min(shortest_delay, now - last_time);
    last_time = now;
  });
  set_min_turn_interval(20ms);
  const TimePoint start_time = read_clock();
  EXPECT_TRUE(loop.run_until([&] { return turn_count >= 62; }, start_time + 30s));
  set_min_turn_interval(0ms);
  // 30 turns follow the burst. One that takes 15 ms by itself is not delayed.
  EXPECT_GE(read_clock() - start_time, 28 * 15ms);
  EXPECT_LT(shortest_delay, 40ms);
}

TEST(TurnIntervalTest, DoesNotDelayABurstOfTurns) {
  EventLoop loop;
  int turn_count = 0;
  const auto timer = loop.add_timer(1ms, [&](TimePoint) { ++turn_count; });
  set_min_turn_interval(2s);
  EXPECT_TRUE(loop.run_until([&] { return turn_count == 8; }, read_clock() + 10s));
  set_min_turn_interval(0ms);
}

}  // namespace
}  // namespace haul::runtime
