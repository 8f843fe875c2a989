#include "os/config/stderr_queue.h"

#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <thread>

#include "base/bytes.h"
#include "base/error.h"
#include "base/time.h"

namespace haul::config {
namespace {

constexpr std::size_t kMaxQueuedSize = kMebibyte;
constexpr Duration kFlushTimeout = 2s;

void write_text(std::string_view text) {
  while (!text.empty()) {
    const ssize_t size = ::write(STDERR_FILENO, text.data(), text.size());
    if (size >= 0) {
      text.remove_prefix(size);
    } else if (pollfd request{STDERR_FILENO, POLLOUT, 0};
               errno != EAGAIN || ::poll(&request, 1, -1) < 0) {
      return;
    }
  }
}

class StderrQueue {
 public:
  StderrQueue() {
    // The thread must receive none of the signals that an event loop waits for, nor SIGPIPE.
    sigset_t all_signals;
    sigset_t previous_signals;
    sigfillset(&all_signals);
    ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
    std::thread(&StderrQueue::run_writer, this).detach();
    ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
    HAUL_CHECK(std::atexit(flush_stderr) == 0);
  }

  bool push_text(std::string text) {
    const std::lock_guard lock(mutex_);
    if (queued_size_ >= kMaxQueuedSize) return false;
    queued_size_ += text.size();
    texts_.push_back(std::move(text));
    condition_.notify_all();
    return true;
  }

  void wait_until_empty() {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, kFlushTimeout, [&] { return queued_size_ == 0; });
  }

 private:
  [[noreturn]] void run_writer() {
    ::pthread_setname_np(::pthread_self(), "haul-log");
    for (std::unique_lock lock(mutex_);;) {
      condition_.wait(lock, [&] { return !texts_.empty(); });
      const std::string text = std::move(texts_.front());
      texts_.pop_front();
      lock.unlock();
      write_text(text);
      lock.lock();
      queued_size_ -= text.size();
      condition_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::string> texts_;
  std::size_t queued_size_ = 0;  // Includes the text that is being written.
};

StderrQueue& get_queue() {
  // Never destroyed, because its thread may be blocked when the process exits.
  static auto* const kQueue = new StderrQueue;
  return *kQueue;
}

}  // namespace

bool write_stderr(std::string text) { return get_queue().push_text(std::move(text)); }

void flush_stderr() { get_queue().wait_until_empty(); }

}  // namespace haul::config
