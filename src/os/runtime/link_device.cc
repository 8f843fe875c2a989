#include "os/runtime/link_device.h"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <filesystem>

#include "base/file_descriptor.h"
#include "base/sha256.h"

namespace haul::runtime {
namespace {

bool has_any_prefix(std::string_view text, std::initializer_list<std::string_view> prefixes) {
  return std::ranges::any_of(prefixes, [&](auto prefix) { return text.starts_with(prefix); });
}

}  // namespace

LinkDevice read_link_device(const std::string& interface_name) {
  LinkDevice device{.interface_name = interface_name,
                    .is_modem_or_tunnel = has_any_prefix(
                        interface_name, {"ww", "rmnet", "ppp", "usb", "tun", "tap", "wg"})};
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  interface_name.copy(request.ifr_name, IFNAMSIZ - 1);
  if (::ioctl(socket.get(), SIOCGIFHWADDR, &request) != 0) return device;
  const sockaddr address = request.ifr_hwaddr;
  ethtool_drvinfo driver{.cmd = ETHTOOL_GDRVINFO};
  request.ifr_data = reinterpret_cast<char*>(&driver);
  ::ioctl(socket.get(), SIOCETHTOOL, &request);

  const bool is_raw_ip = address.sa_family != ARPHRD_ETHER && address.sa_family != ARPHRD_LOOPBACK;
  device.is_modem_or_tunnel |=
      (is_raw_ip && !has_any_prefix(interface_name, {"wl", "wifi", "eth"})) ||
      has_any_prefix(driver.driver,
                     {"qmi_wwan", "cdc_", "huawei_cdc", "rndis", "sierra", "ipheth"});
  // Many modems have no MAC address, or a new one at each boot, but they stay in their port.
  std::error_code error;
  device.hardware_id =
      std::filesystem::canonical("/sys/class/net/" + interface_name + "/device", error);
  if (error && address.sa_family == ARPHRD_ETHER) {
    device.hardware_id = to_hex(to_bytes({address.sa_data, IFHWADDRLEN}));
  }
  return device;
}

}  // namespace haul::runtime
