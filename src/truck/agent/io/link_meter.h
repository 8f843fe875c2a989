// Tells the agent what its interfaces are, and how many bytes they have carried.
#pragma once

#include <map>

#include "transport/io/client_host.h"
#include "truck/agent/agent.h"
#include "truck/agent/io/drop_meter.h"

namespace haul::agent {

// Packets and the agent's reports cause turns, so it needs no timer of its own.
class LinkMeter final : public Task {
 public:
  // The arguments must outlive the meter.
  LinkMeter(runtime::ClientHost& host, Agent& agent, Executor& executor);

  void read_meters();
  // Call it after each change of the interfaces.
  void update_link_devices();

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override { return kNever; }

 private:
  runtime::ClientHost& host_;
  Agent& agent_;
  DropMeter drop_meter_;
  std::map<std::string, runtime::WireByteCounts> metered_bytes_;
  TimePoint next_meter_time_;
};

}  // namespace haul::agent
