// The hardware behind a network interface.
#pragma once

#include <string>

namespace haul {

struct LinkDevice {
  std::string interface_name;
  std::string hardware_id;  // Empty if the device has none.
  bool is_modem_or_tunnel = false;
};

}  // namespace haul
