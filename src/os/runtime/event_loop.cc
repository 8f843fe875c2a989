#include "os/runtime/event_loop.h"

#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <system_error>
#include <thread>

#include "os/runtime/heap.h"

namespace haul::runtime {
namespace {

constexpr std::uint64_t kWakeupKey = 0;  // No watch has generation 0.
// The default slack of 50 us is a large part of a pacing interval.
constexpr unsigned long kTimerSlackNanoseconds = 10'000;
constexpr Duration kHugePageAdviceInterval = 100ms;
// A small file takes about ten turns of a server's ingest thread.
constexpr int kTurnBurstCount = 32;

std::atomic<Duration> min_turn_interval;

std::uint64_t make_watch_key(int descriptor, std::uint32_t generation) {
  return std::uint64_t{generation} << 32 | static_cast<std::uint32_t>(descriptor);
}

// For calls that fail when the process has reached a resource limit.
int check_system_call(int result, const char* name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), name);
  return result;
}

sigset_t make_signal_set(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  return signals;
}

class PeriodicTask final : public Task {
 public:
  PeriodicTask(Duration interval, std::function<void(TimePoint)> handler)
      : interval_(interval), deadline_(read_clock() + interval), handler_(std::move(handler)) {}

  void process(TimePoint now) override {
    if (now < deadline_) return;
    deadline_ = now + interval_ - (now - deadline_) % interval_;
    const auto handler = handler_;  // The handler may destroy this task.
    handler(now);
  }
  [[nodiscard]] TimePoint get_next_deadline() const override { return deadline_; }

 private:
  Duration interval_;
  TimePoint deadline_;
  std::function<void(TimePoint)> handler_;
};

}  // namespace

TimePoint read_clock() { return TimePoint(std::chrono::steady_clock::now().time_since_epoch()); }

void set_min_turn_interval(Duration interval) { min_turn_interval = interval; }

void block_signals(std::initializer_list<int> signal_numbers) {
  const sigset_t signals = make_signal_set(signal_numbers);
  HAUL_CHECK(pthread_sigmask(SIG_BLOCK, &signals, nullptr) == 0);
}

EventLoop::Registration& EventLoop::Registration::operator=(Registration&& other) noexcept {
  if (this != &other) {
    reset();
    cancel_ = std::exchange(other.cancel_, nullptr);
  }
  return *this;
}

void EventLoop::Registration::reset() {
  if (cancel_) std::exchange(cancel_, nullptr)();
}

EventLoop::EventLoop()
    : epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      wakeup_(check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")),
      now_(read_clock()) {
  // Edge-triggered: every write wakes the loop, so the counter never has to be read.
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = kWakeupKey}};
  check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, wakeup_.get(), &event), "epoll_ctl");
}

// Callbacks that never ran may own registrations, which refer to the other members.
EventLoop::~EventLoop() { posted_callbacks_.clear(); }

EventLoop::Registration EventLoop::add_task(Task& task, TaskPhase phase) {
  auto& tasks = tasks_[static_cast<std::size_t>(phase)];
  tasks.push_back(&task);
  return Registration([&tasks, &task] { *std::ranges::find(tasks, &task) = nullptr; });
}

EventLoop::Registration EventLoop::add_timer(Duration interval,
                                             std::function<void(TimePoint)> handler) {
  auto task = std::make_unique<PeriodicTask>(interval, std::move(handler));
  Registration registration = add_task(*task);
  return Registration([task = std::move(task), registration = std::move(registration)]() mutable {
    registration.reset();
  });
}

EventLoop::Registration EventLoop::watch_descriptor(int descriptor, std::uint32_t events,
                                                    DescriptorHandler handler) {
  watch_generation_ = std::max(watch_generation_ + 1, 1U);
  watches_[descriptor] = {watch_generation_,
                          std::make_shared<DescriptorHandler>(std::move(handler))};
  epoll_event event{.events = events,
                    .data = {.u64 = make_watch_key(descriptor, watch_generation_)}};
  HAUL_CHECK(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0);
  return Registration([this, descriptor] {
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
    const auto node = watches_.extract(descriptor);  // Its handler may own other registrations.
  });
}

void EventLoop::set_watched_events(int descriptor, std::uint32_t events) {
  epoll_event event{
      .events = events,
      .data = {.u64 = make_watch_key(descriptor, watches_.at(descriptor).generation)}};
  HAUL_CHECK(epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, descriptor, &event) == 0);
}

EventLoop::Registration EventLoop::watch_signals(std::initializer_list<int> signal_numbers,
                                                 std::function<void(int)> handler) {
  block_signals(signal_numbers);
  const sigset_t signals = make_signal_set(signal_numbers);
  const auto descriptor =
      std::make_shared<FileDescriptor>(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
  return watch_descriptor(
      descriptor->get(), EPOLLIN, [descriptor, handler = std::move(handler)](std::uint32_t) {
        signalfd_siginfo signal{};
        if (::read(descriptor->get(), &signal, sizeof(signal)) == sizeof(signal)) {
          handler(static_cast<int>(signal.ssi_signo));
        }
      });
}

void EventLoop::post(Callback callback) {
  // The write stays under the lock: once the callback can run, the loop may be destroyed.
  const std::lock_guard lock(post_mutex_);
  posted_callbacks_.push_back(std::move(callback));
  if (std::exchange(is_sleeping_, false)) eventfd_write(wakeup_.get(), 1);
}

void EventLoop::run() {
  run_until([] { return false; });
}

bool EventLoop::run_until(const std::function<bool()>& is_done, TimePoint deadline) {
  prctl(PR_SET_TIMERSLACK, kTimerSlackNanoseconds);
  for (TimePoint advice_time; !is_done();) {
    if (std::exchange(is_stop_requested_, false) || now_ >= deadline) return false;
    run_turn(deadline);
    if (now_ < advice_time) continue;
    advice_time = now_ + kHugePageAdviceInterval;
    advise_huge_pages(/*is_busy=*/min_turn_interval.load(std::memory_order_relaxed) > 0ns);
  }
  return true;
}

void EventLoop::stop() {
  post([this] { is_stop_requested_ = true; });
}

void EventLoop::run_turn(TimePoint latest_deadline) {
  const TimePoint deadline = std::min(find_next_deadline(), latest_deadline);
  delay_turn(deadline);
  const int event_count = wait_for_events(deadline);
  has_descriptor_backlog_ = event_count == static_cast<int>(ready_events_.size());
  now_ = read_clock();
  for (int index = 0; index < event_count; ++index) {
    const epoll_event event = ready_events_[index];
    has_descriptor_backlog_ |= (event.events & EPOLLOUT) != 0;
    const auto watch = watches_.find(static_cast<int>(event.data.u64 & 0xffff'ffff));
    if (watch == watches_.end() || watch->second.generation != event.data.u64 >> 32) continue;
    const auto handler = watch->second.handler;  // The handler may end its own watch.
    (*handler)(event.events);
  }
  run_posted_callbacks();
  process_tasks();
}

TimePoint EventLoop::find_next_deadline() const {
  TimePoint deadline = kNever;
  for (const auto& tasks : tasks_) {
    for (const Task* task : tasks) {
      if (task != nullptr) deadline = std::min(deadline, task->get_next_deadline());
    }
  }
  return deadline;
}

// A post or a packet during this sleep wakes nothing.
void EventLoop::delay_turn(TimePoint deadline) {
  const Duration interval =
      turn_interval_factor_ * min_turn_interval.load(std::memory_order_relaxed);
  if (interval == 0ns || deadline <= now_ || has_descriptor_backlog_) return;
  const TimePoint time = read_clock();
  turn_budget_time_ = std::max(turn_budget_time_, time - kTurnBurstCount * interval);
  turn_budget_time_ = std::min(turn_budget_time_ + interval, time + interval);
  if (turn_budget_time_ <= time) return;
  const Duration turn_duration = time - now_;
  // A long turn may have stopped at a limit on its input.
  if (turn_duration < interval * 3 / 4) std::this_thread::sleep_for(interval - turn_duration);
}

int EventLoop::wait_for_events(TimePoint deadline) {
  const TimePoint now = read_clock();
  Duration timeout = std::clamp(deadline, now, now + 1h) - now;
  if (timeout > 0ns) {
    const std::lock_guard lock(post_mutex_);
    is_sleeping_ = posted_callbacks_.empty();
    if (!is_sleeping_) timeout = 0ns;
  }
  const int capacity = static_cast<int>(ready_events_.size());
  const timespec precise_timeout{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  int event_count =
      epoll_pwait2(epoll_.get(), ready_events_.data(), capacity, &precise_timeout, nullptr);
  if (event_count < 0 && errno == ENOSYS) {  // Linux before 5.11, and qemu-user.
    const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
    event_count =
        epoll_wait(epoll_.get(), ready_events_.data(), capacity, static_cast<int>(milliseconds));
  }
  HAUL_CHECK(event_count >= 0 || errno == EINTR);
  return event_count;
}

void EventLoop::run_posted_callbacks() {
  {
    const std::lock_guard lock(post_mutex_);
    is_sleeping_ = false;
    running_callbacks_.swap(posted_callbacks_);
  }
  for (Callback& callback : running_callbacks_) callback();
  running_callbacks_.clear();
}

void EventLoop::process_tasks() {
  for (auto& tasks : tasks_) {
    // By index: a task may add tasks.
    for (std::size_t index = 0; index < tasks.size(); ++index) {
      if (tasks[index] != nullptr) tasks[index]->process(now_);
    }
    std::erase(tasks, nullptr);
  }
}

}  // namespace haul::runtime
