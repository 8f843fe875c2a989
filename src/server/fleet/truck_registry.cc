#include "server/fleet/truck_registry.h"

#include <absl/time/clock.h>

#include <algorithm>

#include "base/tagged_codec.h"
#include "server/fleet/checksummed_file.h"
#include "server/fleet/report_order.h"
#include "server/fleet/truck_snapshot.h"

namespace haul::server {
namespace {

// A version is a time in milliseconds, and no truck may exhaust their range.
constexpr tls::UnixTime kMaxVersionLeadSeconds = 10 * 366 * 86'400;
// A page ends with the truck that reaches this size, so that it fits a message between servers.
constexpr std::size_t kMaxPageBytes = kMebibyte;

fleet::ReportRank get_report_rank(const admin::TruckStatus& truck) {
  return {truck.report_time_ms, truck.report.stamp, truck.superseded_stamp,
          !truck.report.agent_version.empty()};
}

std::uint64_t find_reported_version(const upload::TruckReport& report, upload::DocumentKind kind,
                                    tls::UnixTime now) {
  for (const upload::DocumentReport& entry : report.documents) {
    if (entry.document.kind == kind && is_plausible_version(entry.document.version, now))
      return entry.document.version;
  }
  return 0;
}

// Returns true if it has changed the report. The dates stay.
bool remove_expired_names(admin::TruckStatus& truck, tls::UnixTime now) {
  constexpr std::string_view kReplacement = "(expired)";
  if (truck.last_contact_time >= now - TruckRegistry::kNameRetentionSeconds) return false;
  bool has_changed = false;
  for (std::string* text : {&truck.report.oldest_file_name, &truck.report.last_error}) {
    if (!text->empty()) has_changed |= std::exchange(*text, kReplacement) != kReplacement;
  }
  return has_changed;
}

}  // namespace

bool is_plausible_version(std::uint64_t version, tls::UnixTime now) {
  return std::cmp_less(version / 1000, now + kMaxVersionLeadSeconds);
}

void merge_truck_status(admin::TruckStatus& merged, admin::TruckStatus truck, tls::UnixTime now) {
  merged.connection_count += truck.connection_count;
  merged.name = std::move(truck.name);
  const std::int64_t now_ms = now * 1000;
  if (merged.last_contact_time == 0 ||
      fleet::rank_date(truck.last_contact_time * 1000, now_ms) >
          fleet::rank_date(merged.last_contact_time * 1000, now_ms))
    merged.last_contact_time = truck.last_contact_time;
  if (fleet::rank_date(truck.handshake_time_ms, now_ms) >=
      fleet::rank_date(merged.handshake_time_ms, now_ms)) {
    merged.handshake_time_ms = truck.handshake_time_ms;
    merged.certificate_serial = std::move(truck.certificate_serial);
    merged.certificate_expiry_time = truck.certificate_expiry_time;
    merged.certificate_key_hash = std::move(truck.certificate_key_hash);
  }
  const fleet::ReportRank rank = get_report_rank(truck);
  const fleet::ReportRank known_rank = get_report_rank(merged);
  merged.superseded_stamp = std::max(rank.get_highest_stamp(), known_rank.get_highest_stamp());
  if (!fleet::supersedes_report(rank, known_rank, now_ms)) return;
  merged.report_time_ms = truck.report_time_ms;
  merged.report = std::move(truck.report);
}

// The servers usually store equal bytes for a truck, which are then decoded once.
admin::TruckPage merge_truck_pages(std::span<const EncodedTruckPage> pages, tls::UnixTime now) {
  struct Source {
    std::string_view name;
    const Buffer* status = nullptr;
    std::uint32_t connection_count = 0;
  };
  admin::TruckPage result;
  std::vector<Source> sources;
  for (const EncodedTruckPage& page : pages) {
    if (page.next && (!result.next || *page.next < *result.next)) result.next = page.next;
    result.fleet_configuration_version =
        std::max(result.fleet_configuration_version, page.fleet_configuration_version);
    const std::size_t count =
        std::min({page.trucks.size(), page.names.size(), page.connection_counts.size()});
    for (std::size_t index = 0; index < count; ++index)
      sources.push_back({page.names[index], &page.trucks[index], page.connection_counts[index]});
  }
  std::ranges::stable_sort(sources, {}, &Source::name);
  result.trucks.reserve(std::min(sources.size(), TruckRegistry::kPageSize));
  const Buffer* previous_status = nullptr;
  for (const Source& source : sources) {
    if (result.next && source.name > *result.next) break;
    if (previous_status == nullptr || *previous_status != *source.status) {
      auto truck = decode_tagged<admin::TruckStatus>(Bytes(*source.status));
      if (!truck) continue;
      previous_status = source.status;
      if (!result.trucks.empty() && result.trucks.back().name == source.name) {
        merge_truck_status(result.trucks.back(), std::move(*truck), now);
      } else {
        result.trucks.push_back(std::move(*truck));
      }
    }
    result.trucks.back().connection_count += source.connection_count;
  }
  return result;
}

void TruckRegistry::merge_truck(admin::TruckStatus truck, bool is_own_contact) {
  if (entries_.size() >= kMaxTruckCount && !entries_.contains(truck.name)) return;
  Entry& entry = entries_[truck.name];
  admin::TruckStatus merged = decode_entry(entry);
  const tls::UnixTime now = read_time_ms() / 1000;
  fleet_configuration_version_ =
      std::max(fleet_configuration_version_,
               find_reported_version(truck.report, upload::DocumentKind::kFleetConfiguration, now));
  if (is_own_contact) {
    if (truck.report_time_ms != 0) {
      truck.report_time_ms =
          fleet::date_arrival(get_report_rank(truck), get_report_rank(merged), now * 1000);
    }
    if (truck.handshake_time_ms != 0) {
      truck.handshake_time_ms =
          fleet::date_arrival({truck.handshake_time_ms}, {merged.handshake_time_ms}, now * 1000);
    }
    if (!std::exchange(entry.is_changed, true)) changed_entries_.push_back(&entry);
  }
  merge_truck_status(merged, std::move(truck), now);
  merged.connection_count = 0;
  remove_expired_names(merged, now);
  entry.highest_stamp = std::max(entry.highest_stamp, merged.superseded_stamp);
  if (std::exchange(entry.encoded_status, encode_tagged(merged)) != entry.encoded_status)
    is_saved_ = false;
}

std::int64_t TruckRegistry::read_time_ms() const {
  return absl::ToUnixMillis(absl::Now()) + clock_offset_.load() / 1ms;
}

void TruckRegistry::record_listing_stamp(const std::string& truck,
                                         const upload::ReportStamp& stamp) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = entries_.find(truck); entry != entries_.end())
    entry->second.highest_stamp = std::max(entry->second.highest_stamp, stamp);
}

upload::ReportStamp TruckRegistry::find_highest_stamp(const std::string& truck) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(truck);
  return entry == entries_.end() ? upload::ReportStamp() : entry->second.highest_stamp;
}

admin::TruckStatus TruckRegistry::decode_entry(const Entry& entry) {
  auto truck = decode_tagged<admin::TruckStatus>(Bytes(entry.encoded_status)).value();
  truck.connection_count = entry.connection_count;
  return truck;
}

void TruckRegistry::record_connection_change(const tls::Identity& truck, bool is_open) {
  const std::int64_t now_ms = read_time_ms();
  const std::lock_guard lock(mutex_);
  // A connection may outlive its links by minutes, so neither its existence nor its end is a
  // contact.
  if (is_open) {
    merge_truck({.name = truck.name,
                 .last_contact_time = now_ms / 1000,
                 .handshake_time_ms = now_ms,
                 .certificate_serial = truck.serial,
                 .certificate_expiry_time = truck.not_after,
                 .certificate_key_hash = truck.key_hash},
                /*is_own_contact=*/true);
  }
  if (const auto entry = entries_.find(truck.name); entry != entries_.end()) {
    entry->second.connection_count += is_open ? 1 : -1;
  }
}

void TruckRegistry::record_heartbeat(const std::string& truck) {
  const std::lock_guard lock(mutex_);
  merge_truck({truck, read_time_ms() / 1000}, /*is_own_contact=*/true);
}

void TruckRegistry::record_report(const std::string& truck, const upload::TruckReport& report) {
  const std::int64_t now_ms = read_time_ms();
  const std::lock_guard lock(mutex_);
  merge_truck({truck, now_ms / 1000, now_ms, 0, report}, /*is_own_contact=*/true);
}

void TruckRegistry::merge_trucks(std::vector<admin::TruckStatus> trucks, tls::UnixTime now) {
  for (admin::TruckStatus& truck : trucks) {
    if (truck.last_contact_time < now - kRetentionSeconds) continue;
    const std::lock_guard lock(mutex_);
    merge_truck(std::move(truck), /*is_own_contact=*/false);
  }
}

void TruckRegistry::expire_names() {
  for (admin::TruckPage page{.next = ""}; page.next;) {
    page = list_trucks(*page.next);
    for (admin::TruckStatus& truck : page.trucks) {
      if (!remove_expired_names(truck, read_time_ms() / 1000)) continue;
      const std::lock_guard lock(mutex_);
      merge_truck(std::move(truck), /*is_own_contact=*/false);
    }
  }
}

void TruckRegistry::set_access_state(fleet::AccessState access) {
  const std::lock_guard lock(mutex_);
  access_ = std::move(access);
}

bool TruckRegistry::is_access_current() const {
  const std::lock_guard lock(mutex_);
  return access_.is_current;
}

bool TruckRegistry::is_revoked(const admin::TruckStatus& truck) const {
  const std::lock_guard lock(mutex_);
  return access_.suspended_trucks.contains(truck.name) ||
         tls::is_revoked(access_.revoked_serials, {.serial = truck.certificate_serial,
                                                   .key_hash = truck.certificate_key_hash});
}

void TruckRegistry::append_entry(EncodedTruckPage& page, const std::string& name,
                                 const Entry& entry) {
  page.trucks.push_back(entry.encoded_status);
  page.names.push_back(name);
  page.connection_counts.push_back(entry.connection_count);
}

admin::TruckPage TruckRegistry::list_trucks(const std::string& after, std::size_t limit) const {
  return merge_truck_pages(std::array{list_encoded_trucks(after, limit)}, read_time_ms() / 1000);
}

std::string TruckRegistry::skip_trucks(const std::string& after, std::size_t count) const {
  const std::lock_guard lock(mutex_);
  auto entry = entries_.upper_bound(after);
  std::ranges::advance(entry, static_cast<std::ptrdiff_t>(count), entries_.end());
  return entry == entries_.end() ? "" : std::prev(entry)->first;
}

admin::TruckPage TruckRegistry::find_truck(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(name);
  return entry == entries_.end() ? admin::TruckPage()
                                 : admin::TruckPage{{decode_entry(entry->second)}};
}

EncodedTruckPage TruckRegistry::list_encoded_trucks(const std::string& after,
                                                    std::size_t limit) const {
  EncodedTruckPage page;
  limit = std::clamp<std::size_t>(limit, 1, kPageSize);
  const std::lock_guard lock(mutex_);
  page.fleet_configuration_version = fleet_configuration_version_;
  auto entry = entries_.upper_bound(after);
  for (std::size_t size = 0;
       entry != entries_.end() && page.trucks.size() < limit && size < kMaxPageBytes; ++entry) {
    size += entry->second.encoded_status.size();
    append_entry(page, entry->first, entry->second);
  }
  if (entry != entries_.end()) page.next = page.names.back();
  return page;
}

EncodedTruckPage TruckRegistry::find_encoded_trucks(const std::vector<std::string>& names) const {
  EncodedTruckPage page;
  std::size_t size = 0;
  const std::lock_guard lock(mutex_);
  for (const std::string& name : names) {
    const auto entry = entries_.find(name);
    if (entry == entries_.end()) continue;
    if (size >= kMaxPageBytes) {
      page.next = page.names.back();
      break;
    }
    size += entry->second.encoded_status.size();
    append_entry(page, entry->first, entry->second);
  }
  return page;
}

std::vector<admin::TruckStatus> TruckRegistry::take_changed_trucks() {
  std::vector<admin::TruckStatus> trucks;
  const std::lock_guard lock(mutex_);
  for (std::size_t size = 0;
       !changed_entries_.empty() && trucks.size() < kPageSize && size < kMaxPageBytes;
       changed_entries_.pop_front()) {
    Entry& entry = *changed_entries_.front();
    entry.is_changed = false;
    size += entry.encoded_status.size();
    trucks.push_back(decode_entry(entry));
  }
  return trucks;
}

std::size_t TruckRegistry::get_truck_count() const {
  const std::lock_guard lock(mutex_);
  return entries_.size();
}

std::uint64_t TruckRegistry::find_configuration_version(const std::string& truck,
                                                        const admin::TruckPage& page) const {
  if (truck.empty()) return page.fleet_configuration_version;
  if (page.trucks.empty()) return 0;
  return find_reported_version(page.trucks.front().report,
                               upload::DocumentKind::kTruckConfiguration, read_time_ms() / 1000);
}

Expected<> TruckRegistry::load_snapshot(const std::filesystem::path& path, tls::UnixTime now) {
  const auto content = fleet::read_checksummed_file(path);
  if (!content && content.error().cause == ErrorCause::kNotFound) return {};
  HAUL_TRY(content);
  auto snapshot = fleet::decode_truck_snapshot(*content);
  if (!snapshot) {
    return make_error(ErrorCause::kDamaged, "{} has an unknown format", path.string());
  }
  merge_trucks(std::move(snapshot->trucks), now);
  return {};
}

Expected<> TruckRegistry::save_snapshot(const std::filesystem::path& path) {
  const std::lock_guard lock(snapshot_mutex_);
  if (is_saved_.exchange(true)) return {};
  fleet::TruckSnapshot snapshot;
  for (admin::TruckPage page{.next = ""}; page.next;) {
    page = list_trucks(*page.next);
    std::ranges::move(page.trucks, std::back_inserter(snapshot.trucks));
  }
  Expected<> result = fleet::write_checksummed_file(path, fleet::encode_truck_snapshot(snapshot));
  if (!result) is_saved_ = false;
  return result;
}

}  // namespace haul::server
