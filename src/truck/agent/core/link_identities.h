// Keeps a link's name, and thus its settings and its byte count, with its hardware.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/link_device.h"

namespace haul::agent {

struct LinkBinding {
  std::string hardware_id;
  std::string link;

  HAUL_FIELDS(hardware_id, link)
  bool operator==(const LinkBinding&) const = default;
};

// Returns the link of each interface name, and updates `bindings`. A link is named after the
// interface as which its hardware first appeared. `has_settings` takes a link.
std::map<std::string, std::string> bind_links(
    const std::vector<LinkDevice>& devices, std::vector<LinkBinding>& bindings,
    const std::function<bool(const std::string&)>& has_settings);

}  // namespace haul::agent
