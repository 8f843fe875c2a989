// Selects a truck's entry server among its replicas, each of which can be that at no extra copy.
// See journal/entry-server-selection.md.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>

#include "server/cluster/core/server_health.h"
#include "server/cluster/map/placement.h"
#include "upload/protocol/ingest.h"

namespace haul::cluster {

struct KnownHealth : ServerHealth {
  bool is_silent = false;  // The other fields are then outdated.
};

struct SessionCounts {
  double busy = 0;
  double backlogged = 0;  // Of those.

  void add_session(ingest::SessionActivity activity);
};

// Thread-safe. Every comparison is relative, so an evenly overloaded cluster moves nobody.
class Router {
 public:
  explicit Router(ServerId self) : self_(self) {}

  // A server without an entry is compared with no other. Each call permits a bounded number of
  // redirections.
  void set_view(std::shared_ptr<const Placement> placement,
                std::map<ServerId, KnownHealth> healths);
  ingest::Route find_route(const std::string& truck, ingest::SessionActivity activity);

  // Totals.
  [[nodiscard]] std::uint64_t get_redirection_count() const;
  [[nodiscard]] SessionCounts get_session_seconds() const;

 private:
  void update_high_load_servers();
  [[nodiscard]] const KnownHealth* find_health(ServerId server) const;
  [[nodiscard]] bool is_degraded_beside(ServerId server, ServerId other) const;
  [[nodiscard]] bool is_delay_shared(const ServerList& replicas) const;
  std::optional<ServerId> take_redirection(const ServerList& candidates,
                                           ingest::SessionActivity activity);
  std::optional<ServerId> select_less_loaded_server(const ServerList& candidates,
                                                    ingest::SessionActivity activity);

  const ServerId self_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Placement> placement_;
  std::map<ServerId, KnownHealth> healths_;
  std::deque<ServerHealth> recent_healths_;  // This server's, by view.
  std::uint64_t view_number_ = 0;
  // The servers that recently had far more busy sessions than the mean, with the view that ends it.
  std::map<ServerId, std::uint64_t> high_load_servers_;
  std::uint32_t redirection_budget_ = 0;
  double load_redirection_credit_ = 0;
  // The busy sessions that have moved, as far as the counts in healths_ do not show it yet.
  std::map<ServerId, SessionCounts> arriving_counts_;
  SessionCounts departing_counts_;
  std::uint64_t redirection_count_ = 0;
  SessionCounts session_seconds_;
};

}  // namespace haul::cluster
