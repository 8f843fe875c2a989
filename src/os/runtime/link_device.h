// What the kernel tells about the hardware behind an interface.
#pragma once

#include "base/link_device.h"

namespace haul::runtime {

// A name that is not a kernel interface, as on the udp network, has no hardware id.
LinkDevice read_link_device(const std::string& interface_name);

}  // namespace haul::runtime
