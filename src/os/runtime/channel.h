// An ordered one-way message queue between two event loops.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "os/runtime/event_loop.h"

namespace haul::runtime {

// Collects the messages of one turn of `source` and posts them to `destination` as one batch, so a
// message costs no lock. Unbounded: the protocol that uses it supplies the flow control. Create,
// use and destroy it on the thread of `source`, or while `source` is not running.
template <typename Message>
class Channel final : private Task {
 public:
  using Handler = std::function<void(Message)>;

  // `handler` runs on the thread of `destination`, also for batches posted before this is
  // destroyed.
  Channel(EventLoop& source, EventLoop& destination, Handler handler)
      : destination_(destination),
        handler_(std::make_shared<Handler>(std::move(handler))),
        registration_(source.add_task(*this, TaskPhase::kOutput)) {}

  void send(Message message) { batch_.push_back(std::move(message)); }

  // Posts the collected messages now instead of at the end of the turn.
  void flush() {
    if (batch_.empty()) return;
    destination_.post([handler = handler_, batch = std::exchange(batch_, {})]() mutable {
      for (Message& message : batch) (*handler)(std::move(message));
    });
  }

 private:
  void process(TimePoint) override { flush(); }
  [[nodiscard]] TimePoint get_next_deadline() const override {
    return batch_.empty() ? kNever : TimePoint{};
  }

  EventLoop& destination_;
  std::shared_ptr<Handler> handler_;
  std::vector<Message> batch_;
  EventLoop::Registration registration_;
};

}  // namespace haul::runtime
