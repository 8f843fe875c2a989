#include "server/truck_registry.h"

namespace haul::server {

TruckRegistry::Entry* TruckRegistry::find_or_add_entry(const std::string& truck) {
  if (entries_.size() >= kMaxTruckCount && !entries_.contains(truck)) return nullptr;
  Entry& entry = entries_[truck];
  entry.last_contact_time = tls::read_system_clock().seconds;
  return &entry;
}

void TruckRegistry::record_connection_change(const std::string& truck, bool is_open) {
  const std::lock_guard lock(mutex_);
  if (Entry* entry = find_or_add_entry(truck)) entry->connection_count += is_open ? 1 : -1;
}

void TruckRegistry::record_report(const std::string& truck, const upload::TruckReport& report) {
  Buffer encoded_report = encode(report);
  const std::lock_guard lock(mutex_);
  if (Entry* entry = find_or_add_entry(truck)) entry->encoded_report = std::move(encoded_report);
}

std::vector<TruckStatus> TruckRegistry::list_trucks(const std::string& after) const {
  std::vector<TruckStatus> trucks;
  const tls::UnixTime now = tls::read_system_clock().seconds;
  const std::lock_guard lock(mutex_);
  for (auto position = entries_.upper_bound(after);
       position != entries_.end() && trucks.size() < kPageSize; ++position) {
    const auto& [name, entry] = *position;
    trucks.push_back({name, entry.connection_count > 0 ? now : entry.last_contact_time,
                      entry.connection_count,
                      decode<upload::TruckReport>(Bytes(entry.encoded_report)).value()});
  }
  return trucks;
}

std::size_t TruckRegistry::get_truck_count() const {
  const std::lock_guard lock(mutex_);
  return entries_.size();
}

}  // namespace haul::server
