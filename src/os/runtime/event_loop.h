// One thread's epoll loop: descriptors, deadlines, signals and calls from other threads.
#pragma once

#include <absl/functional/any_invocable.h>
#include <sys/epoll.h>

#include <array>
#include <functional>
#include <initializer_list>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/file_descriptor.h"
#include "base/task.h"

namespace haul::runtime {

using Callback = absl::AnyInvocable<void()>;

// CLOCK_MONOTONIC.
TimePoint read_clock();

// For every loop of the process: one without a backlog starts its turns at least this far apart, so
// that each wake-up handles more events. A loop that was slower may take a burst of undelayed
// turns. Thread-safe. The default is 0.
void set_min_turn_interval(Duration interval);

// Blocks the signals in the calling thread and in the threads that it starts later. Call it before
// starting any thread, for every signal that EventLoop::watch_signals() will receive.
void block_signals(std::initializer_list<int> signal_numbers);

enum class TaskPhase : std::uint8_t { kInput, kApplication, kOutput };

// One turn is: wait for the earliest deadline or an event; call the descriptor handlers; run the
// posted callbacks; call process() on every task, by phase and then in the order of addition.
//
// Only post() and stop() are thread-safe. Handlers, callbacks and tasks may add and remove watches
// and tasks, their own included.
class EventLoop {
 public:
  // Receives the ready epoll events, such as EPOLLIN.
  using DescriptorHandler = std::function<void(std::uint32_t events)>;

  // Ends a watch or removes a task when destroyed, which must happen before the loop is destroyed
  // and before the watched descriptor is closed.
  class [[nodiscard]] Registration {
   public:
    Registration() = default;
    Registration(Registration&& other) noexcept : cancel_(std::exchange(other.cancel_, nullptr)) {}
    Registration& operator=(Registration&& other) noexcept;
    ~Registration() { reset(); }
    void reset();

   private:
    friend class EventLoop;
    explicit Registration(Callback cancel) : cancel_(std::move(cancel)) {}
    Callback cancel_;
  };

  EventLoop();
  ~EventLoop();

  // Every turn visits every task, so many similar objects belong behind one task.
  Registration add_task(Task& task, TaskPhase phase = TaskPhase::kApplication);
  // Calls `handler` every `interval`, first after one interval.
  Registration add_timer(Duration interval, std::function<void(TimePoint now)> handler);

  // Level-triggered, one watch per descriptor. Precondition: epoll supports `descriptor`, so it is
  // not a regular file.
  Registration watch_descriptor(int descriptor, std::uint32_t events, DescriptorHandler handler);
  void set_watched_events(int descriptor, std::uint32_t events);
  // Calls block_signals().
  Registration watch_signals(std::initializer_list<int> signal_numbers,
                             std::function<void(int signal_number)> handler);

  // Runs `callback` on the loop's thread, in order. Makes a system call only if the loop sleeps.
  void post(Callback callback);

  // Multiplies the interval of set_min_turn_interval() for this loop.
  void set_turn_interval_factor(int factor) { turn_interval_factor_ = factor; }

  // Runs turns until stop(), which may precede it. The loop can then run again.
  void run();
  // Also ends when `is_done`, evaluated before each turn, is true, or at `deadline`. Returns the
  // last value of `is_done`.
  bool run_until(const std::function<bool()>& is_done, TimePoint deadline = kNever);
  void stop();

  // The time at which the current turn began; the `now` of all of its tasks.
  [[nodiscard]] TimePoint get_time() const { return now_; }

 private:
  struct Watch {
    std::uint32_t generation = 0;
    std::shared_ptr<DescriptorHandler> handler;
  };

  void run_turn(TimePoint latest_deadline);
  [[nodiscard]] TimePoint find_next_deadline() const;
  void delay_turn(TimePoint deadline);
  int wait_for_events(TimePoint deadline);
  void run_posted_callbacks();
  void process_tasks();

  FileDescriptor epoll_;
  FileDescriptor wakeup_;
  TimePoint now_;
  std::array<epoll_event, 64> ready_events_{};
  std::map<int, Watch> watches_;
  std::uint32_t watch_generation_ = 0;
  std::array<std::vector<Task*>, 3> tasks_;  // By phase; null after removal, until the turn ends.
  bool has_descriptor_backlog_ = false;      // After the last turn.
  int turn_interval_factor_ = 1;
  TimePoint turn_budget_time_;  // Of a token bucket: each turn advances it by the interval.
  bool is_stop_requested_ = false;

  std::mutex post_mutex_;
  std::vector<Callback> posted_callbacks_;  // Guarded by post_mutex_.
  bool is_sleeping_ = false;                // Guarded by post_mutex_.
  std::vector<Callback> running_callbacks_;
};

}  // namespace haul::runtime
