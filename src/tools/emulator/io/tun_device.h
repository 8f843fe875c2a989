// Creates and configures a TUN device in a named network namespace.
#pragma once

#include <string>

#include "base/address.h"
#include "base/file_descriptor.h"

namespace haul::emulation {

struct TunDeviceConfig {
  std::string namespace_name;
  std::string device_name;
  IpAddress v4_address;
  IpAddress v6_address;  // Skipped if the kernel has IPv6 disabled.
  // Of the device's default routes. The kernel prefers the lowest.
  std::uint16_t route_metric = 1;
};

// The non-blocking descriptor reads and writes one IP packet per call. Closing it removes the
// device.
Expected<FileDescriptor> create_tun_device(const TunDeviceConfig& config);

}  // namespace haul::emulation
