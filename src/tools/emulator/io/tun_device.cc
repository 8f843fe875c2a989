#include "tools/emulator/io/tun_device.h"

#include <fcntl.h>
#include <net/if.h>
#include <net/route.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <fstream>
#include <future>

#include "os/runtime/socket.h"

// These must follow the C library's headers, whose definitions they then do not repeat.
#include <linux/if_tun.h>
#include <linux/ipv6.h>

namespace haul::emulation {
namespace {

// Absorbs the bursts that arrive while the emulator is not scheduled.
constexpr int kTransmitQueueLength = 20'000;

template <typename Request>
Expected<> run_ioctl(const FileDescriptor& descriptor, unsigned long code, Request request,
                     std::string_view operation) {
  if (::ioctl(descriptor.get(), code, &request) == 0) return {};
  return make_system_error(ErrorCause::kInvalidArgument, "cannot {}", operation);
}

Expected<> enter_namespace(const std::string& name) {
  const std::string path = "/run/netns/" + name;
  const FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_valid()) {
    return make_system_error(ErrorCause::kInvalidArgument, "cannot open {}", path);
  }
  if (::setns(descriptor.get(), CLONE_NEWNET) == 0) return {};
  return make_system_error(ErrorCause::kInvalidArgument, "cannot enter it without CAP_SYS_ADMIN");
}

Expected<> configure_ipv4(const TunDeviceConfig& config, ifreq request) {
  const auto socket = runtime::open_socket(AF_INET, SOCK_DGRAM);
  HAUL_TRY(socket);
  request.ifr_qlen = kTransmitQueueLength;
  HAUL_TRY(run_ioctl(*socket, SIOCSIFTXQLEN, request, "set the queue length"));
  request.ifr_addr = runtime::to_native_address({config.v4_address}).generic;
  HAUL_TRY(run_ioctl(*socket, SIOCSIFADDR, request, "set the IPv4 address"));
  request.ifr_flags = IFF_UP | IFF_NOARP;
  HAUL_TRY(run_ioctl(*socket, SIOCSIFFLAGS, request, "bring it up"));
  // Loose mode (RFC 3704), since replies arrive on every device and the best route uses one.
  std::ofstream("/proc/sys/net/ipv4/conf/" + config.device_name + "/rp_filter") << 2;

  rtentry route{};
  route.rt_dst.sa_family = route.rt_genmask.sa_family = AF_INET;
  route.rt_flags = RTF_UP;
  route.rt_metric = static_cast<short>(config.route_metric + 1);  // The kernel subtracts 1.
  route.rt_dev = request.ifr_name;
  return run_ioctl(*socket, SIOCADDRT, route, "add the IPv4 route");
}

Expected<> configure_ipv6(const TunDeviceConfig& config) {
  int is_disabled = 1;
  std::ifstream("/proc/sys/net/ipv6/conf/" + config.device_name + "/disable_ipv6") >> is_disabled;
  if (is_disabled != 0) return {};
  const auto socket = runtime::open_socket(AF_INET6, SOCK_DGRAM);
  HAUL_TRY(socket);
  const auto index = static_cast<int>(::if_nametoindex(config.device_name.c_str()));
  const in6_ifreq address{runtime::to_native_address({config.v6_address}).v6.sin6_addr, 128, index};
  HAUL_TRY(run_ioctl(*socket, SIOCSIFADDR, address, "set the IPv6 address"));
  in6_rtmsg route{};
  route.rtmsg_flags = RTF_UP;
  route.rtmsg_metric = config.route_metric;
  route.rtmsg_ifindex = index;
  return run_ioctl(*socket, SIOCADDRT, route, "add the IPv6 route");
}

// Leaves the calling thread in the namespace.
Expected<FileDescriptor> create_in_namespace(const TunDeviceConfig& config) {
  ifreq request{};
  if (config.device_name.size() >= sizeof(request.ifr_name) ||
      config.device_name.find_first_of("%/: ") != std::string::npos) {
    return make_error(ErrorCause::kInvalidArgument,
                      "a name has at most {} bytes, and no '%', '/', ':' or ' '",
                      sizeof(request.ifr_name) - 1);
  }
  config.device_name.copy(request.ifr_name, sizeof(request.ifr_name));
  HAUL_TRY(enter_namespace(config.namespace_name));
  FileDescriptor device(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!device.is_valid()) {
    return make_system_error(ErrorCause::kInvalidArgument, "cannot open /dev/net/tun");
  }
  request.ifr_flags = static_cast<short>(IFF_TUN | IFF_NO_PI | IFF_TUN_EXCL);
  HAUL_TRY(run_ioctl(device, TUNSETIFF, request, "create it"));
  HAUL_TRY(configure_ipv4(config, request));
  HAUL_TRY(configure_ipv6(config));
  return device;
}

}  // namespace

Expected<FileDescriptor> create_tun_device(const TunDeviceConfig& config) {
  auto device = std::async(std::launch::async, create_in_namespace, config).get();
  if (device) return device;
  return make_error(device.error().cause, "TUN device '{}' in network namespace '{}': {}",
                    config.device_name, config.namespace_name, device.error().message);
}

}  // namespace haul::emulation
