// The queues between the threads that use a public Stream and the thread that runs its session.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "os/runtime/event_loop.h"
#include "truck/stream/stream_session.h"

namespace haul {

class StreamChannel {
 public:
  explicit StreamChannel(runtime::EventLoop& loop) : loop_(loop) {}

  // On the loop's thread: runs a turn if one is due. Returns false once the session has ended.
  bool run_session(TimePoint now, library::StreamSession& session);

  // The rest runs on the caller's threads, and blocks.
  Expected<> wait_until_established();
  Expected<std::size_t> read(MutableBytes buffer);
  Expected<> write(Bytes data);
  void close_write();
  Expected<> close();
  void abort();
  // Keeps the first error. May also run on the background thread.
  void fail(const Error& error);

 private:
  struct SharedState {
    Buffer outgoing;
    Buffer incoming;
    bool is_accepted = false;
    bool is_established = false;
    bool is_close_requested = false;
    bool is_discarding_input = false;
    bool has_peer_finished = false;
    bool is_finished = false;
    std::optional<Error> error;
  };

  void wake_thread();
  void write_output(library::StreamSession& session);

  runtime::EventLoop& loop_;
  std::atomic<bool> has_request_ = false;
  Buffer sending_;  // Taken from `outgoing`; the bytes from sending_offset_ are not written yet.
  std::size_t sending_offset_ = 0;

  std::mutex mutex_;
  std::condition_variable condition_;
  SharedState shared_;

  Buffer reading_;  // Taken from `incoming` by the reading thread.
  std::size_t reading_offset_ = 0;
};

}  // namespace haul
