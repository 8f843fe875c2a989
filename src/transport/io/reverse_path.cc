#include "transport/io/reverse_path.h"

#include <algorithm>
#include <fstream>

#include "os/runtime/socket.h"
#include "transport/io/packet_socket.h"

namespace haul::runtime {
namespace {

int read_filter_mode(std::string_view scope) {
  int mode = 0;
  std::ifstream(fmt::format("/proc/sys/net/ipv4/conf/{}/rp_filter", scope)) >> mode;
  return mode;
}

}  // namespace

bool has_strict_reverse_path_filter(const std::string& link_name) {
  constexpr int kStrictMode = 1;
  return std::max(read_filter_mode("all"), read_filter_mode(link_name)) == kStrictMode;
}

Expected<FileDescriptor> divert_udp_input(const FileDescriptor& udp_socket, int link_index) {
  auto socket = open_packet_socket();
  HAUL_TRY(socket);
  HAUL_TRY(attach_filter(*socket, SOL_SOCKET, SO_ATTACH_FILTER,
                         build_udp_filter(link_index, get_local_address(udp_socket))));
  HAUL_TRY(start_receiving(*socket, /*is_v4=*/true));
  HAUL_TRY(attach_filter(udp_socket, SOL_SOCKET, SO_ATTACH_FILTER, build_drop_filter()));
  return socket;
}

}  // namespace haul::runtime
