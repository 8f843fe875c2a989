// One client for each set of permitted links.
#pragma once

#include "truck/agent/config/agent_config.h"
#include "truck/agent/links/policy_client.h"

namespace haul::agent {

// Performs no I/O and reads no clock. The arguments of its constructor must outlive it.
class PolicyClientSet {
 public:
  PolicyClientSet(const AgentEnvironment& environment, const upload::ClientConfig& config,
                  const LinkBudget& budget, InstanceTable& instances,
                  PolicyClient::ErrorHandler error_handler)
      : environment_(environment),
        config_(config),
        budget_(budget),
        instances_(instances),
        error_handler_(std::move(error_handler)) {}

  // Creates the client on first use.
  PolicyClient& get_policy_client(UploadClass upload_class);
  [[nodiscard]] const PolicyClient* find_policy_client(UploadClass upload_class) const;
  [[nodiscard]] const std::set<UploadClass>& get_used_classes() const { return used_classes_; }

  // Call it after a change of the budget or the interfaces. Returns true if a class may have moved
  // to another client.
  bool update_policies();
  void update_servers();
  void clear_failures();
  void cancel_unused_reservations();
  void set_truck_report(const upload::TruckReport& report);

  // One that a server has accepted, or null.
  [[nodiscard]] const upload::Client* find_connected_client() const;
  [[nodiscard]] std::vector<upload::LinkStatus> list_paths() const;

 private:
  // The policy, and whether the reserves may be used.
  using Key = std::pair<LinkPolicy, bool>;

  [[nodiscard]] Key get_key(UploadClass upload_class) const;
  [[nodiscard]] mptcp::InterfacePolicy make_policy(Key key) const;

  const AgentEnvironment& environment_;
  const upload::ClientConfig& config_;
  const LinkBudget& budget_;
  InstanceTable& instances_;
  PolicyClient::ErrorHandler error_handler_;
  std::map<Key, PolicyClient> policy_clients_;
  std::set<UploadClass> used_classes_;
  upload::TruckReport truck_report_;
  bool has_link_in_reserve_ = false;
};

}  // namespace haul::agent
