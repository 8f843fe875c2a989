// Combines this server's revocations and suspensions with those of every other server.
#pragma once

#include <set>

#include "server/fleet/document_replicator.h"

namespace haul::fleet {

struct AccessState {
  std::set<std::string> revoked_serials;
  std::set<std::string> suspended_trucks;
  // False until the server has its peers' documents. It must accept no truck before.
  bool is_current = false;

  bool operator==(const AccessState&) const = default;
};

// `store` and `replicator` must outlive it.
class AccessControl final : public Task {
 public:
  // `handle_change` runs inside process() after get_state() has changed.
  AccessControl(std::string server_name, DocumentStore& store, DocumentReplicator& replicator,
                std::function<void()> handle_change);

  // From this server's crl.pem and `revoked_trucks`. get_state() reflects them at once.
  void set_local_lists(const std::set<std::string>& revoked_serials,
                       std::set<std::string> suspended_trucks);
  // Only these servers' suspensions apply, so those of a server that has left the map end.
  void set_peers(std::vector<std::string> peers);
  void handle_document_change(const Document& document);
  [[nodiscard]] const AccessState& get_state() const { return state_; }

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

 private:
  void publish_suspensions();
  [[nodiscard]] AccessState compute_state() const;

  std::string server_name_;
  DocumentStore& store_;
  DocumentReplicator& replicator_;
  std::function<void()> handle_change_;
  std::optional<std::vector<std::string>> peers_;
  std::set<std::string> local_suspended_trucks_;
  AccessState state_;
  bool is_stale_ = true;
  TimePoint next_update_time_;
};

}  // namespace haul::fleet
