#include "transport/io/name_resolver.h"

#include <netdb.h>

#include <algorithm>
#include <mutex>
#include <thread>

#include "os/runtime/log.h"
#include "os/runtime/socket.h"

namespace haul::runtime {
namespace {

constexpr std::size_t kMaxHostNameSize = 253;
constexpr Duration kRefreshInterval = 1h;
constexpr Duration kFirstRetryDelay = 250ms;
constexpr Duration kMaxRetryDelay = 15s;

// RFC 1123 section 2.1: the last label is not numeric, so a mistyped IP address is no name.
bool is_host_name(std::string_view text) {
  if (text.ends_with('.')) text.remove_suffix(1);
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '_' || character == '.';
  };
  return text.size() <= kMaxHostNameSize && std::ranges::all_of(text, is_allowed) &&
         text.find_first_not_of("0123456789", text.rfind('.') + 1) != std::string_view::npos;
}

}  // namespace

Expected<HostPort> parse_host_port(std::string_view text) {
  if (const auto address = parse_socket_address(text)) {
    return HostPort{address->ip.to_string(), address->port};
  }
  const std::string_view host = text.substr(0, text.find(':'));
  const auto address = parse_socket_address(fmt::format("0.0.0.0{}", text.substr(host.size())));
  if (address && is_host_name(host)) return HostPort{std::string(host), address->port};
  return make_error(ErrorCause::kInvalidArgument,
                    "{:?} is not HOST:PORT, such as ingest.example:443, 192.0.2.1:443 or "
                    "[2001:db8::1]:443",
                    text);
}

Expected<std::vector<SocketAddress>> resolve_host(const HostPort& server) {
  if (const auto ip = parse_ip_address(server.host))
    return std::vector{SocketAddress{*ip, server.port}};
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  if (const int status = ::getaddrinfo(server.host.c_str(), nullptr, &hints, &list); status != 0) {
    return make_error(ErrorCause::kUnavailable, "cannot resolve {:?}: {}", server.host,
                      ::gai_strerror(status));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = list;
       entry != nullptr && addresses.size() < kMaxResolvedAddressCount; entry = entry->ai_next) {
    NativeAddress address{};
    std::memcpy(&address, entry->ai_addr, entry->ai_addrlen);
    addresses.push_back({from_native_address(address).ip, server.port});
  }
  ::freeaddrinfo(list);
  return addresses;
}

// Shared with the threads, which may outlive the resolver and its loop.
struct NameResolver::ResultChannel {
  std::mutex mutex;
  NameResolver* resolver = nullptr;
};

NameResolver::NameResolver(EventLoop& loop, const std::vector<HostPort>& servers, Handler handler,
                           Lookup lookup)
    : loop_(loop),
      handler_(std::move(handler)),
      lookup_(std::move(lookup)),
      channel_(std::make_shared<ResultChannel>()),
      registration_(loop.add_task(*this)) {
  channel_->resolver = this;
  for (const HostPort& server : servers) {
    Entry& entry = entries_.emplace_back(Entry{server});
    if (!parse_ip_address(server.host)) continue;
    entry.addresses = *resolve_host(server);
    entry.next_lookup_time = kNever;
  }
}

NameResolver::~NameResolver() {
  const std::lock_guard lock(channel_->mutex);
  channel_->resolver = nullptr;
}

std::vector<SocketAddress> NameResolver::get_addresses() const {
  std::vector<SocketAddress> addresses;
  for (const Entry& entry : entries_) {
    for (const SocketAddress& address : entry.addresses) {
      if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
    }
  }
  return addresses;
}

void NameResolver::request_refresh(Duration min_interval) {
  for (Entry& entry : entries_) {
    if (entry.next_lookup_time == kNever) continue;
    entry.next_lookup_time =
        std::min(entry.next_lookup_time, entry.last_lookup_time + min_interval);
  }
}

void NameResolver::process(TimePoint now) {
  for (Entry& entry : entries_) {
    if (now < entry.next_lookup_time) continue;
    entry.next_lookup_time = kNever;
    std::thread([channel = channel_, lookup = lookup_, server = entry.server, &entry] {
      auto result = lookup(server);
      const std::lock_guard lock(channel->mutex);
      if (channel->resolver == nullptr) return;
      channel->resolver->loop_.post([channel, &entry, result = std::move(result)] {
        if (channel->resolver != nullptr) channel->resolver->handle_result(entry, result);
      });
    }).detach();
  }
}

TimePoint NameResolver::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const Entry& entry : entries_) deadline = std::min(deadline, entry.next_lookup_time);
  return deadline;
}

void NameResolver::handle_result(Entry& entry, const Expected<std::vector<SocketAddress>>& result) {
  const TimePoint now = entry.last_lookup_time = loop_.get_time();
  if (!result) {
    if (entry.failure_count == 0) get_logger()->warn("{}; retrying", result.error().message);
    entry.next_lookup_time =
        now + std::min(kFirstRetryDelay * (1 << entry.failure_count), kMaxRetryDelay);
    entry.failure_count = std::min(entry.failure_count + 1, 10);
    return;
  }
  entry.failure_count = 0;
  entry.next_lookup_time = now + kRefreshInterval;
  if (std::ranges::is_permutation(entry.addresses, *result)) return;
  entry.addresses = *result;
  handler_(get_addresses());
}

}  // namespace haul::runtime
