// Runs the turn of an mptcp::Endpoint around the application tasks of an event loop.
#pragma once

#include "os/runtime/event_loop.h"
#include "transport/io/network.h"
#include "transport/mptcp/endpoint.h"

namespace haul::runtime {

// All three arguments must outlive the driver.
class EndpointDriver {
 public:
  EndpointDriver(EventLoop& loop, mptcp::Endpoint& endpoint, Network& network)
      : loop_(loop),
        input_(endpoint),
        output_(endpoint, network),
        input_registration_(loop.add_task(input_, TaskPhase::kInput)),
        output_registration_(loop.add_task(output_, TaskPhase::kOutput)) {}
  EndpointDriver(const EndpointDriver&) = delete;
  EndpointDriver& operator=(const EndpointDriver&) = delete;
  // Transmits what is pending, such as the resets of released streams.
  ~EndpointDriver() { output_.process(loop_.get_time()); }

 private:
  struct InputTask final : Task {
    explicit InputTask(mptcp::Endpoint& driven_endpoint) : endpoint(driven_endpoint) {}
    void process(TimePoint now) override { endpoint.dispatch_events(now); }
    [[nodiscard]] TimePoint get_next_deadline() const override {
      return endpoint.get_next_deadline();
    }
    mptcp::Endpoint& endpoint;
  };

  struct OutputTask final : Task {
    OutputTask(mptcp::Endpoint& driven_endpoint, Network& output_network)
        : endpoint(driven_endpoint), network(output_network) {}
    void process(TimePoint now) override {
      endpoint.transmit(now, network);
      network.flush();
    }
    [[nodiscard]] TimePoint get_next_deadline() const override { return kNever; }
    mptcp::Endpoint& endpoint;
    Network& network;
  };

  EventLoop& loop_;
  InputTask input_;
  OutputTask output_;
  EventLoop::Registration input_registration_;
  EventLoop::Registration output_registration_;
};

}  // namespace haul::runtime
