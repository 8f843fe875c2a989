// Keeps a server's packets out of the kernel's IP layer, which would route each one, track its
// connection and look up its socket, only to discard it.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/address.h"
#include "base/error.h"
#include "base/file_descriptor.h"

namespace haul::runtime {

// The skb mark of a bypassing packet, whose packet type is PACKET_OTHERHOST.
inline constexpr std::uint32_t kIpBypassMark = 0x6861'756c;

struct IpBypassProgram {
  FileDescriptor address_map;
  FileDescriptor program;
};

// Loads the program of this thread's next IpBypass, which alone needs CAP_BPF and CAP_NET_ADMIN.
// Unless it is root, the calling thread then drops both, so call it before any other thread exists.
// IpBypass reports a failure to load.
Expected<> load_ip_bypass_and_drop_capabilities();

// Runs an eBPF program at the ingress of links, which needs Linux 6.6. It gives the TCP packets for
// some addresses the type PACKET_OTHERHOST, which packet sockets receive and the IP layer discards.
class IpBypass {
 public:
  IpBypass();

  // Replaces the addresses of each link index. Returns the errors by link index.
  std::map<int, Error> update_links(const std::map<int, std::vector<SocketAddress>>& links);

 private:
  Expected<> add_link(int link_index, const std::vector<SocketAddress>& addresses);

  std::optional<Expected<IpBypassProgram>> program_;  // Loaded when a link needs it.
  std::map<int, FileDescriptor> attachments_;         // By link index.
  std::set<SocketAddress> addresses_;
};

}  // namespace haul::runtime
