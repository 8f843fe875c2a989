#include "truck/agent/core/link_identities.h"

#include <algorithm>
#include <set>

namespace haul::agent {
namespace {

constexpr std::size_t kMaxBindingCount = 64;

}  // namespace

std::map<std::string, std::string> bind_links(
    const std::vector<LinkDevice>& devices, std::vector<LinkBinding>& bindings,
    const std::function<bool(const std::string&)>& has_settings) {
  // A VLAN, or a second data session of a modem, shares the id of its parent.
  const auto has_unique_id = [&](const LinkDevice& device) {
    return !device.hardware_id.empty() &&
           std::ranges::count(devices, device.hardware_id, &LinkDevice::hardware_id) == 1;
  };
  std::map<std::string, std::string> links;
  std::set<std::string> used_links;
  for (const LinkDevice& device : devices) {
    const auto binding = std::ranges::find(bindings, device.hardware_id, &LinkBinding::hardware_id);
    if (binding == bindings.end() || !has_unique_id(device)) continue;
    const bool was_renamed_by_operator =
        !has_settings(binding->link) && has_settings(device.interface_name) &&
        std::ranges::count(bindings, device.interface_name, &LinkBinding::link) == 0;
    if (was_renamed_by_operator) binding->link = device.interface_name;
    used_links.insert(links[device.interface_name] = binding->link);
  }
  for (const LinkDevice& device : devices) {
    if (links.contains(device.interface_name)) continue;
    std::string link = device.interface_name;
    while (!used_links.insert(link).second) link += '+';
    links[device.interface_name] = link;
    if (!has_unique_id(device)) continue;
    // New hardware under the name of an absent link has replaced it.
    std::erase_if(bindings, [&](const LinkBinding& binding) { return binding.link == link; });
    if (bindings.size() == kMaxBindingCount) {
      const auto unlisted = std::ranges::find_if_not(bindings, has_settings, &LinkBinding::link);
      bindings.erase(unlisted == bindings.end() ? bindings.begin() : unlisted);
    }
    bindings.push_back({device.hardware_id, link});
  }
  return links;
}

}  // namespace haul::agent
