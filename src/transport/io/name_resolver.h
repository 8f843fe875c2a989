// Host names of servers.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/address.h"
#include "os/runtime/event_loop.h"

namespace haul::runtime {

struct HostPort {
  std::string host;  // A name or an IP address.
  std::uint16_t port = 0;

  bool operator==(const HostPort&) const = default;
};

// Accepts "ingest.example:443", "192.0.2.1:443" and "[2001:db8::1]:443".
Expected<HostPort> parse_host_port(std::string_view text);

inline constexpr std::size_t kMaxResolvedAddressCount = 16;
// Blocks while the system resolves a name. The result is not empty; a failure is temporary.
Expected<std::vector<SocketAddress>> resolve_host(const HostPort& server);

// Resolves each name on a thread of its own: at the start, with a backoff while that fails, and
// once an hour. A name that stops resolving keeps its addresses.
class NameResolver final : private Task {
 public:
  using Handler = std::function<void(const std::vector<SocketAddress>& addresses)>;
  using Lookup = std::function<Expected<std::vector<SocketAddress>>(const HostPort&)>;

  // Calls `handler` from `loop` after each change of get_addresses().
  NameResolver(EventLoop& loop, const std::vector<HostPort>& servers, Handler handler,
               Lookup lookup = resolve_host);
  // Does not wait for a running lookup.
  ~NameResolver() override;

  // In the order of `servers`. IP addresses are present from the start.
  [[nodiscard]] std::vector<SocketAddress> get_addresses() const;
  // For when the addresses do not work. A name is resolved at most once in `min_interval`.
  void request_refresh(Duration min_interval = 10s);

 private:
  struct Entry {
    HostPort server;
    std::vector<SocketAddress> addresses;
    TimePoint last_lookup_time;
    TimePoint next_lookup_time;  // kNever during a lookup, and for an IP address.
    int failure_count = 0;
  };
  struct ResultChannel;

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;
  void handle_result(Entry& entry, const Expected<std::vector<SocketAddress>>& result);

  EventLoop& loop_;
  std::vector<Entry> entries_;
  Handler handler_;
  Lookup lookup_;
  std::shared_ptr<ResultChannel> channel_;
  EventLoop::Registration registration_;
};

}  // namespace haul::runtime
