#include "truck/agent/io/link_meter.h"

#include "os/runtime/link_device.h"

namespace haul::agent {
namespace {

// A link passes its quota by what it carries in this time.
constexpr Duration kMeterInterval = 20ms;

}  // namespace

LinkMeter::LinkMeter(runtime::ClientHost& host, Agent& agent, Executor& executor)
    : host_(host),
      agent_(agent),
      drop_meter_(
          executor, [this] { read_meters(); },
          std::bind_front(&Agent::subtract_link_bytes, &agent)) {}

void LinkMeter::process(TimePoint now) {
  if (now < next_meter_time_) return;
  next_meter_time_ = now + kMeterInterval;
  read_meters();
  drop_meter_.update(now);
}

void LinkMeter::read_meters() {
  for (const auto& [name, counts] : host_.get_wire_byte_counts()) {
    const runtime::WireByteCounts previous = std::exchange(metered_bytes_[name], counts);
    drop_meter_.add_sent_bytes(name, counts.sent_bytes - previous.sent_bytes);
    agent_.add_link_bytes(name, counts.sent_bytes - previous.sent_bytes,
                          counts.received_bytes - previous.received_bytes);
    if (counts.send_errors.last_time == previous.send_errors.last_time) continue;
    agent_.handle_send_error(name, std::generic_category().message(counts.send_errors.last_number));
  }
}

void LinkMeter::update_link_devices() {
  read_meters();
  std::vector<LinkDevice> devices;
  for (const NetworkInterface& interface : host_.get_endpoint().get_interfaces()) {
    if (std::ranges::count(devices, interface.name, &LinkDevice::interface_name) > 0) continue;
    devices.push_back(runtime::read_link_device(interface.name));
  }
  agent_.set_link_devices(std::move(devices));
}

}  // namespace haul::agent
