// The servers that a client may connect to, in order of preference, with their recent failures.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/random.h"
#include "upload/protocol/protocol.h"

namespace haul::upload {

class ServerList {
 public:
  void set_configured_servers(const std::vector<SocketAddress>& addresses);
  // Ignores a list from an older map than the last one.
  void set_preferred_servers(const PreferredServers& servers);
  [[nodiscard]] std::vector<SocketAddress> list_preferred_servers() const;
  // True for every server while no server has named preferred ones.
  [[nodiscard]] bool is_preferred(const SocketAddress& address) const;

  // Of the servers that pass `is_eligible` and are not backing off, the first with the fewest
  // unanswered attempts. Counts an attempt for it.
  std::optional<SocketAddress> select_server(
      TimePoint now, const std::function<bool(const SocketAddress&)>& is_eligible);
  // The earliest end of a backoff after `now`, or kNever.
  [[nodiscard]] TimePoint find_next_retry_time(TimePoint now) const;

  // The server authenticated the truck.
  void record_answer(const SocketAddress& address);
  // A connection to the server stopped carrying data.
  void record_stall(const SocketAddress& address);
  // `was_useful`: the connection achieved something, so the first retry is immediate.
  void record_failure(TimePoint now, const SocketAddress& address, const Error& error,
                      bool was_useful, RandomSource& random);
  [[nodiscard]] std::size_t get_server_count() const { return entries_.size(); }
  // The last attempt on every server ended in a permanent error.
  [[nodiscard]] bool is_refused_by_all() const;

 private:
  struct Entry {
    SocketAddress address;
    TimePoint retry_time;
    std::uint32_t unanswered_count = 0;
    std::uint32_t failure_count = 0;
    bool is_configured = false;
    bool is_preferred = false;
    bool has_refused = false;
  };

  void remove_unlisted_servers();
  Entry* find_entry(const SocketAddress& address);

  std::vector<Entry> entries_;  // The preferred ones first.
  std::uint64_t map_version_ = 0;
};

}  // namespace haul::upload
