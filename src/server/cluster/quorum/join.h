// Waits for the callbacks of concurrent steps, and for timers.
#pragma once

#include <functional>
#include <memory>

#include "server/cluster/core/context.h"

namespace haul::cluster {

// Each step's callback holds a copy. The continuation runs as an event once all have finished.
class Join {
 public:
  // Calls `start_step(index, finish_step)` for each index below `step_count`.
  template <typename Starter>
  static void run_steps(Context& context, std::size_t step_count, Starter start_step,
                        std::function<void()> continuation) {
    const auto join = std::make_shared<Join>(step_count + 1, std::move(continuation));
    const std::function<void()> finish_step = [&context, join] {
      if (--join->pending_count_ == 0) context.post_event(std::move(join->continuation_));
    };
    for (std::size_t index = 0; index < step_count; ++index) start_step(index, finish_step);
    finish_step();
  }

  Join(std::size_t pending_count, std::function<void()> continuation)
      : pending_count_(pending_count), continuation_(std::move(continuation)) {}

 private:
  std::size_t pending_count_;
  std::function<void()> continuation_;
};

class DelayOperation final : public Operation {
 public:
  DelayOperation(Context& context, Duration delay, Context::Event callback)
      : Operation(context), delay_(delay), callback_(std::move(callback)) {}

  void send_requests() override { start_timer(delay_); }
  void resend_request(ServerId /*peer*/) override {}
  void handle_reply(ServerId /*sender*/, MessageBody& /*body*/) override {}
  void handle_timeout() override {
    finish();
    callback_();
  }

 private:
  Duration delay_;
  Context::Event callback_;
};

inline void call_after(Context& context, Duration delay, Context::Event callback) {
  context.start_operation(std::make_unique<DelayOperation>(context, delay, std::move(callback)));
}

}  // namespace haul::cluster
