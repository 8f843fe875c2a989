#include "truck/agent/links/policy_client_set.h"

#include <algorithm>

namespace haul::agent {

PolicyClient& PolicyClientSet::get_policy_client(UploadClass upload_class) {
  used_classes_.insert(upload_class);
  const Key key = get_key(upload_class);
  if (const auto entry = policy_clients_.find(key); entry != policy_clients_.end())
    return entry->second;
  upload::ClientConfig config = config_;
  config.interface_policy = make_policy(key);
  PolicyClient& policy_client =
      policy_clients_
          .try_emplace(key, environment_.driver, config, instances_, key.first,
                       environment_.event_observer, error_handler_)
          .first->second;
  policy_client.get_client().set_truck_report(truck_report_);
  return policy_client;
}

const PolicyClient* PolicyClientSet::find_policy_client(UploadClass upload_class) const {
  const auto entry = policy_clients_.find(get_key(upload_class));
  return entry == policy_clients_.end() ? nullptr : &entry->second;
}

bool PolicyClientSet::update_policies() {
  for (auto& [key, policy_client] : policy_clients_)
    policy_client.set_interface_policy(make_policy(key));
  const bool had_link_in_reserve =
      std::exchange(has_link_in_reserve_, budget_.has_link_in_reserve());
  return had_link_in_reserve != has_link_in_reserve_;
}

void PolicyClientSet::update_servers() {
  for (auto& [key, policy_client] : policy_clients_)
    policy_client.get_client().set_servers(config_.servers);
}

void PolicyClientSet::clear_failures() {
  for (auto& [key, policy_client] : policy_clients_) policy_client.clear_failures();
}

void PolicyClientSet::cancel_unused_reservations() {
  for (auto& [key, policy_client] : policy_clients_) policy_client.cancel_unused_reservation();
}

void PolicyClientSet::set_truck_report(const upload::TruckReport& report) {
  truck_report_ = report;
  for (auto& [key, policy_client] : policy_clients_)
    policy_client.get_client().set_truck_report(report);
}

const upload::Client* PolicyClientSet::find_connected_client() const {
  for (const auto& [key, policy_client] : policy_clients_) {
    if (policy_client.get_client().get_status().server) return &policy_client.get_client();
  }
  return nullptr;
}

std::vector<upload::LinkStatus> PolicyClientSet::list_paths() const {
  std::vector<upload::LinkStatus> paths;
  for (const auto& [key, policy_client] : policy_clients_) {
    std::ranges::move(policy_client.get_client().get_status().paths, std::back_inserter(paths));
  }
  return paths;
}

// While no link is in its reserve, the highest priority shares the open connections of the others.
PolicyClientSet::Key PolicyClientSet::get_key(UploadClass upload_class) const {
  return {upload_class.link_policy,
          has_link_in_reserve_ && upload_class.priority == kMaxPriority && !upload_class.is_raised};
}

mptcp::InterfacePolicy PolicyClientSet::make_policy(Key key) const {
  return budget_.make_policy(key.first, environment_.driver.get_endpoint().get_interfaces(),
                             key.second);
}

}  // namespace haul::agent
