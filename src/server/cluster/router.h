// Selects a truck's entry server among its replicas, each of which can be that at no extra copy.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "server/cluster/messages.h"
#include "upload/protocol/ingest.h"

namespace haul::cluster {

// Thread-safe. Every comparison is relative, so an evenly overloaded cluster moves nobody.
class Router {
 public:
  explicit Router(ServerId self) : self_(self) {}

  // A server without an entry counts as healthy and idle, but receives no redirection. Each call
  // permits a bounded number of redirections.
  void set_view(std::shared_ptr<const Placement> placement,
                std::map<ServerId, ServerHealth> healths);
  ingest::Route find_route(const std::string& truck);
  [[nodiscard]] std::uint64_t get_redirection_count() const;

 private:
  [[nodiscard]] ServerHealth get_health(ServerId server) const;
  [[nodiscard]] std::optional<ServerId> take_redirection(const ServerList& candidates);

  const ServerId self_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Placement> placement_;
  std::map<ServerId, ServerHealth> healths_;
  std::uint32_t health_redirection_budget_ = 0;
  std::uint32_t load_redirection_budget_ = 0;
  std::uint64_t redirection_count_ = 0;
};

}  // namespace haul::cluster
