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
  [[nodiscard]] std::uint64_t get_busy_session_seconds() const;

 private:
  void update_high_load_servers();
  [[nodiscard]] const KnownHealth* find_health(ServerId server) const;
  [[nodiscard]] bool is_degraded_beside(ServerId server, ServerId other) const;
  [[nodiscard]] bool is_delay_shared(const ServerList& replicas) const;
  std::optional<ServerId> take_redirection(const ServerList& candidates, bool is_busy);
  std::optional<ServerId> select_less_loaded_server(const ServerList& candidates);

  const ServerId self_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Placement> placement_;
  std::map<ServerId, KnownHealth> healths_;
  std::deque<std::uint32_t> recent_session_counts_;  // This server's, by view.
  std::uint64_t view_number_ = 0;
  // The servers that recently had far more busy sessions than the mean, with the view that ends it.
  std::map<ServerId, std::uint64_t> high_load_servers_;
  std::uint32_t redirection_budget_ = 0;
  double load_redirection_credit_ = 0;
  // The busy sessions that have moved, as far as the counts in healths_ do not show it yet.
  std::map<ServerId, double> arriving_counts_;
  double departing_count_ = 0;
  std::uint64_t redirection_count_ = 0;
  std::uint64_t busy_session_seconds_ = 0;
};

}  // namespace haul::cluster
