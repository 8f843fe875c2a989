#include "server/fleet/truck_registry.h"

#include <absl/time/clock.h>

#include <algorithm>

#include "base/tagged_codec.h"
#include "server/fleet/checksummed_file.h"
#include "server/fleet/truck_snapshot.h"

namespace haul::server {

TruckRegistry::Entry* TruckRegistry::find_or_add_entry(const std::string& truck) {
  if (entries_.size() >= kMaxTruckCount && !entries_.contains(truck)) return nullptr;
  return &entries_[truck];
}

void TruckRegistry::record_connection_change(const std::string& truck, bool is_open) {
  const std::lock_guard lock(mutex_);
  Entry* entry = find_or_add_entry(truck);
  if (entry == nullptr) return;
  entry->connection_count += is_open ? 1 : -1;
  // A connection may outlive its links by minutes, so neither its existence nor its end is a
  // contact.
  if (is_open) entry->last_contact_time = tls::read_system_clock().seconds;
}

void TruckRegistry::record_report(const std::string& truck, const upload::TruckReport& report) {
  Buffer encoded_report = encode_tagged(report);
  const std::lock_guard lock(mutex_);
  if (Entry* entry = find_or_add_entry(truck)) {
    entry->encoded_report = std::move(encoded_report);
    entry->report_time_ms = absl::ToUnixMillis(absl::Now());
    entry->last_contact_time = entry->report_time_ms / 1000;
  }
}

admin::TruckPage TruckRegistry::list_trucks(const std::string& after, std::size_t limit) const {
  admin::TruckPage page;
  limit = std::clamp<std::size_t>(limit, 1, kPageSize);

  const std::lock_guard lock(mutex_);
  auto position = entries_.upper_bound(after);
  for (; position != entries_.end() && page.trucks.size() < limit; ++position) {
    const auto& [name, entry] = *position;
    page.trucks.push_back(
        {name, entry.last_contact_time, entry.report_time_ms, entry.connection_count,
         decode_tagged<upload::TruckReport>(Bytes(entry.encoded_report)).value()});
  }
  if (position != entries_.end()) page.next = page.trucks.back().name;
  return page;
}

std::size_t TruckRegistry::get_truck_count() const {
  const std::lock_guard lock(mutex_);
  return entries_.size();
}

Expected<> TruckRegistry::load_snapshot(const std::filesystem::path& path, tls::UnixTime now) {
  const auto content = fleet::read_checksummed_file(path);
  if (!content && content.error().cause == ErrorCause::kNotFound) return {};
  HAUL_TRY(content);
  const auto snapshot = fleet::decode_truck_snapshot(*content);
  if (!snapshot) {
    return make_error(ErrorCause::kDamaged, "{} has an unknown format", path.string());
  }
  const std::lock_guard lock(mutex_);
  for (const admin::TruckStatus& truck : snapshot->trucks) {
    if (truck.last_contact_time < now - kRetentionSeconds) continue;
    entries_[truck.name] = {truck.last_contact_time, truck.report_time_ms, 0,
                            encode_tagged(truck.report)};
  }
  return {};
}

Expected<> TruckRegistry::save_snapshot(const std::filesystem::path& path) const {
  fleet::TruckSnapshot snapshot;
  for (admin::TruckPage page{.next = ""}; page.next;) {
    page = list_trucks(*page.next);
    std::ranges::move(page.trucks, std::back_inserter(snapshot.trucks));
  }
  return fleet::write_checksummed_file(path, fleet::encode_truck_snapshot(snapshot));
}

}  // namespace haul::server
