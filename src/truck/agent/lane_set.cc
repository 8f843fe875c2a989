#include "truck/agent/lane_set.h"

#include <algorithm>

namespace haul::agent {

Lane& LaneSet::get_lane(UploadClass upload_class) {
  used_classes_.insert(upload_class);
  const Key key = get_key(upload_class);
  if (const auto entry = lanes_.find(key); entry != lanes_.end()) return entry->second;
  upload::ClientConfig config = config_;
  config.interface_policy = make_policy(key);
  Lane& lane = lanes_
                   .try_emplace(key, environment_.driver, config, instances_, key.first,
                                environment_.event_observer, error_handler_)
                   .first->second;
  lane.get_client().set_truck_report(truck_report_);
  return lane;
}

const Lane* LaneSet::find_lane(UploadClass upload_class) const {
  const auto entry = lanes_.find(get_key(upload_class));
  return entry == lanes_.end() ? nullptr : &entry->second;
}

bool LaneSet::update_policies() {
  for (auto& [key, lane] : lanes_) lane.set_interface_policy(make_policy(key));
  const bool had_link_in_reserve =
      std::exchange(has_link_in_reserve_, budget_.has_link_in_reserve());
  return had_link_in_reserve != has_link_in_reserve_;
}

void LaneSet::update_servers() {
  for (auto& [key, lane] : lanes_) lane.get_client().set_servers(config_.servers);
}

void LaneSet::clear_failures() {
  for (auto& [key, lane] : lanes_) lane.clear_failures();
}

void LaneSet::set_truck_report(const upload::TruckReport& report) {
  truck_report_ = report;
  for (auto& [key, lane] : lanes_) lane.get_client().set_truck_report(report);
}

const upload::Client* LaneSet::find_connected_client() const {
  for (const auto& [key, lane] : lanes_) {
    if (lane.get_client().get_status().server) return &lane.get_client();
  }
  return nullptr;
}

std::vector<upload::LinkStatus> LaneSet::list_paths() const {
  std::vector<upload::LinkStatus> paths;
  for (const auto& [key, lane] : lanes_) {
    std::ranges::move(lane.get_client().get_status().paths, std::back_inserter(paths));
  }
  return paths;
}

// While no link is in its reserve, the highest priority shares the open connections of the others.
LaneSet::Key LaneSet::get_key(UploadClass upload_class) const {
  return {upload_class.link_policy,
          has_link_in_reserve_ && upload_class.priority == kMaxPriority && !upload_class.is_raised};
}

mptcp::InterfacePolicy LaneSet::make_policy(Key key) const {
  return budget_.make_policy(key.first, environment_.driver.get_endpoint().get_interfaces(),
                             key.second);
}

}  // namespace haul::agent
