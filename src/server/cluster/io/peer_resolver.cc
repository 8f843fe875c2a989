#include "server/cluster/io/peer_resolver.h"

#include <algorithm>

namespace haul::cluster_runtime {
namespace {

constexpr Duration kMinLookupInterval = 1s;
constexpr Duration kUnusedNameTimeout = 1h;

}  // namespace

std::optional<SocketAddress> PeerResolver::select_address(const runtime::HostPort& peer,
                                                          const PeerConnection* connection) {
  Entry& entry = entries_[{peer.host, peer.port}];
  entry.last_use_time = loop_.get_time();
  if (!entry.resolver) {
    entry.resolver = std::make_unique<runtime::NameResolver>(
        loop_, std::vector{peer},
        [&entry](const std::vector<SocketAddress>& addresses) { entry.addresses = addresses; });
  }
  const std::vector<SocketAddress>& addresses = entry.addresses;
  const bool has_failed = connection != nullptr && !connection->get_failure().empty();
  if (has_failed || addresses.empty()) entry.resolver->request_refresh(kMinLookupInterval);
  if (addresses.empty()) return std::nullopt;
  auto address = connection != nullptr ? std::ranges::find(addresses, connection->get_address())
                                       : addresses.end();
  if (has_failed && address != addresses.end()) ++address;
  return address != addresses.end() ? *address : addresses.front();
}

void PeerResolver::remove_unused_names() {
  std::erase_if(entries_, [&](const auto& item) {
    return loop_.get_time() - item.second.last_use_time >= kUnusedNameTimeout;
  });
}

}  // namespace haul::cluster_runtime
