#include "transport/mptcp/path_set.h"

#include <algorithm>

#include "transport/mptcp/connection.h"
#include "transport/wire/nat64.h"

namespace haul::mptcp {
namespace {

constexpr std::size_t kMaxAnnouncedAddressCount = 8;
constexpr int kMaxFailureCount = 10;
// A NAT64 address is a guess, so native ones and ADD_ADDR go first, as in RFC 8305 section 5.
constexpr Duration kNat64Delay = 250ms;

}  // namespace

PathSet::PathSet(TimePoint now, Context& context, Connection& connection,
                 const SocketAddress& server)
    : context_(context), connection_(connection), server_(server), nat64_time_(now + kNat64Delay) {}

TimePoint PathSet::enable_nat64(TimePoint now) {
  if (nat64_time_ == kNever || context_.nat64_prefixes.empty()) return kNever;
  if (now < nat64_time_ && std::ranges::any_of(paths_, &Path::is_usable)) return nat64_time_;
  nat64_time_ = kNever;
  update_destinations();
  return kNever;
}

Path* PathSet::find_path(InterfaceId interface_id) {
  const auto path =
      std::ranges::find(paths_, interface_id, [](const Path& entry) { return entry.interface.id; });
  return path == paths_.end() ? nullptr : &*path;
}

Path& PathSet::add_path(const NetworkInterface& interface) {
  return paths_.emplace_back(Path{
      .index = paths_.size(), .interface = interface, .history = {.interface_id = interface.id}});
}

void PathSet::add_remote_address(const wire::AddAddress& option) {
  if (option.address_id == 0 && !is_server_address_removed_) return;
  if (std::ranges::count(announced_addresses_, option.address_id, &AnnouncedAddress::address_id) ==
          0 &&
      announced_addresses_.size() < kMaxAnnouncedAddressCount && !option.address.is_unspecified()) {
    announced_addresses_.push_back(
        {option.address_id, {option.address, option.port.value_or(server_.port)}});
    update_destinations();
  }
}

void PathSet::remove_remote_address(std::uint8_t address_id) {
  if (address_id == 0) is_server_address_removed_ = true;
  std::erase_if(announced_addresses_,
                [&](const auto& remote) { return remote.address_id == address_id; });
  update_destinations();
}

// An announced address may be a private one behind a NAT, so the application's addresses go first.
void PathSet::update_destinations() {
  std::vector<SocketAddress> addresses;
  if (!is_server_address_removed_) addresses.push_back(server_);
  if (const auto entry = context_.server_aliases.find(server_);
      entry != context_.server_aliases.end()) {
    addresses.insert(addresses.end(), entry->second.begin(), entry->second.end());
  }
  for (Path& path : paths_) {
    const auto has_family = [&](const SocketAddress& address) {
      return address.ip.is_v4() == path.interface.address.is_v4();
    };
    path.destinations.clear();
    std::ranges::copy_if(addresses, std::back_inserter(path.destinations), has_family);
    if (!path.destinations.empty()) continue;
    const auto announced =
        std::ranges::find_if(announced_addresses_, has_family, &AnnouncedAddress::address);
    if (announced != announced_addresses_.end()) path.destinations.push_back(announced->address);
    if (nat64_time_ != kNever) continue;
    const auto prefixes = context_.nat64_prefixes.find(path.interface.id);
    if (prefixes == context_.nat64_prefixes.end() || path.interface.address.is_v4()) continue;
    for (const IpPrefix& prefix : prefixes->second) {
      for (const SocketAddress& address : addresses) {
        path.destinations.push_back({wire::embed_ipv4_address(prefix, address.ip), address.port});
      }
    }
  }
}

void PathSet::record_failure(TimePoint now, Path& path, CloseCause cause) {
  path.last_cause = cause;
  path.failure_count = std::min(path.failure_count + 1, kMaxFailureCount);
  path.unproductive_failure_count =
      std::min(path.unproductive_failure_count + 1, path.failure_count);
  // The jitter spreads the joins of trucks that failed together.
  path.failure_time =
      now + from_seconds(0.01 * path.failure_count * context_.random.draw_fraction());
  connection_.raise_event();
}

TimePoint PathSet::get_retry_time(const Path& path) const {
  if (path.failure_count == 0) return TimePoint::min();
  const bool has_alternative = connection_.has_working_subflow();
  // A plaintext stream has no other connection, so short-lived subflows are all its progress.
  const bool is_urgent = !has_alternative && !connection_.get_fallback().is_authenticated();
  const int count = is_urgent ? std::max(path.unproductive_failure_count, 1) : path.failure_count;
  const int factor = 1 << (count - 1);
  if (path.last_cause == CloseCause::kRewrites) {
    // TLS catches what the checksum misses, so a rewriting path is better than none.
    return path.failure_time + (has_alternative ? std::min<Duration>(5s * factor, 5min) : 0s);
  }
  const bool is_persistent = path.last_cause != CloseCause::kFailed && has_alternative;
  // Under TLS, a pool uses such a path through a plain connection meanwhile.
  const int persistent_factor =
      connection_.get_fallback().is_authenticated() ? factor * factor : factor;
  const Duration delay = is_persistent ? std::min<Duration>(500ms * (persistent_factor - 1), 30s)
                                       : std::min<Duration>(50ms * (factor - 1), probe_interval_);
  return path.failure_time + std::max(delay, connection_.get_retry_interval());
}

}  // namespace haul::mptcp
