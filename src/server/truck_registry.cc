#include "server/truck_registry.h"

namespace haul::server {

void TruckRegistry::record_report(const std::string& truck, const upload::TruckReport& report,
                                  tls::UnixTime now) {
  Entry entry{now, encode(report)};
  const std::lock_guard lock(mutex_);
  if (entries_.size() < kMaxTruckCount || entries_.contains(truck))
    entries_[truck] = std::move(entry);
}

std::vector<TruckStatus> TruckRegistry::list_trucks(const std::string& after) const {
  std::vector<TruckStatus> trucks;
  const std::lock_guard lock(mutex_);
  for (auto position = entries_.upper_bound(after);
       position != entries_.end() && trucks.size() < kPageSize; ++position) {
    const auto& [name, entry] = *position;
    trucks.push_back({name, entry.last_contact_time,
                      decode<upload::TruckReport>(Bytes(entry.encoded_report)).value()});
  }
  return trucks;
}

std::size_t TruckRegistry::get_truck_count() const {
  const std::lock_guard lock(mutex_);
  return entries_.size();
}

}  // namespace haul::server
