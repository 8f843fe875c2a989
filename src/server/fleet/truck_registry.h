// The last report of each truck that contacted this server, or whose replica it is.
#pragma once

#include <atomic>
#include <deque>
#include <filesystem>
#include <map>
#include <mutex>
#include <string>

#include "server/api/protocol.h"
#include "server/fleet/access_control.h"

namespace haul::server {

// False for a version from a truck that is so far ahead of `now` that no order may exceed it.
bool is_plausible_version(std::uint64_t version, tls::UnixTime now);

// Combines two servers' knowledge of one truck, in any order. Adds their connections.
void merge_truck_status(admin::TruckStatus& merged, admin::TruckStatus truck, tls::UnixTime now);

// A page of trucks as the registry stores them. Its encoding also decodes as an admin::TruckPage,
// without the connections.
struct EncodedTruckPage {
  std::vector<Buffer> trucks;  // Each is an admin::TruckStatus.
  std::optional<std::string> next;
  std::uint64_t fleet_configuration_version = 0;
  std::vector<std::string> names;
  std::vector<std::uint32_t> connection_counts;
  HAUL_FIELDS(trucks, next, fleet_configuration_version, names, connection_counts)
};

// Ends where the first of the pages ends, because that server may know more trucks after it.
admin::TruckPage merge_truck_pages(std::span<const EncodedTruckPage> pages, tls::UnixTime now);

// Thread-safe.
class TruckRegistry {
 public:
  // Trucks beyond this number are served, but not listed.
  static constexpr std::size_t kMaxTruckCount = 262'144;
  static constexpr std::size_t kPageSize = 1024;
  static constexpr tls::UnixTime kRetentionSeconds = 90 * 86'400;
  // Of file names, so that an erasure forgets them within 30 days.
  static constexpr tls::UnixTime kNameRetentionSeconds = 29 * 86'400;

  // From the system clock to the cluster's time.
  void set_clock_offset(std::chrono::seconds offset) { clock_offset_ = offset; }
  // The cluster's time, since 1970.
  [[nodiscard]] std::int64_t read_time_ms() const;
  void record_connection_change(const tls::Identity& truck, bool is_open);
  void record_heartbeat(const std::string& truck);
  void record_report(const std::string& truck, const upload::TruckReport& report);
  void record_listing_stamp(const std::string& truck, const upload::ReportStamp& stamp);
  // As upload::ServerHooks::find_highest_stamp.
  [[nodiscard]] upload::ReportStamp find_highest_stamp(const std::string& truck) const;
  // From a snapshot or another server. Ignores their connections, and those silent for
  // kRetentionSeconds.
  void merge_trucks(std::vector<admin::TruckStatus> trucks, tls::UnixTime now);
  // Removes the texts that may name a file from the reports, after kNameRetentionSeconds.
  void expire_names();
  void set_access_state(fleet::AccessState access);
  [[nodiscard]] bool is_access_current() const;
  [[nodiscard]] bool is_revoked(const admin::TruckStatus& truck) const;

  // Up to `limit` trucks, and at most kPageSize, whose names follow `after`.
  [[nodiscard]] admin::TruckPage list_trucks(const std::string& after,
                                             std::size_t limit = kPageSize) const;
  [[nodiscard]] EncodedTruckPage list_encoded_trucks(const std::string& after,
                                                     std::size_t limit) const;
  // The name of the truck that is `count` after `after`; empty unless another follows it.
  [[nodiscard]] std::string skip_trucks(const std::string& after, std::size_t count) const;
  // A page with that truck, or an empty one.
  [[nodiscard]] admin::TruckPage find_truck(const std::string& name) const;
  // `names` ascend. The page may end before the last.
  [[nodiscard]] EncodedTruckPage find_encoded_trucks(const std::vector<std::string>& names) const;
  // Up to kPageSize trucks that have contacted this server since they were last returned.
  std::vector<admin::TruckStatus> take_changed_trucks();
  [[nodiscard]] std::size_t get_truck_count() const;
  // The highest that `truck` has reported; if it is empty, that any has reported for the fleet.
  // `page` has the reports of all servers: that of `truck`, or those of any trucks.
  [[nodiscard]] std::uint64_t find_configuration_version(const std::string& truck,
                                                         const admin::TruckPage& page) const;

  // Each blocks. A snapshot keeps a silent truck visible across restarts. An absent file is an
  // empty snapshot. Nothing is saved unless something has changed.
  Expected<> load_snapshot(const std::filesystem::path& path, tls::UnixTime now);
  Expected<> save_snapshot(const std::filesystem::path& path);

 private:
  struct Entry {
    Buffer encoded_status;
    std::uint32_t connection_count = 0;
    bool is_changed = false;
    upload::ReportStamp highest_stamp;  // Of its reports and listings.
  };

  static void append_entry(EncodedTruckPage& page, const std::string& name, const Entry& entry);
  // The caller holds the mutex.
  void merge_truck(admin::TruckStatus truck, bool is_own_contact);
  static admin::TruckStatus decode_entry(const Entry& entry);

  std::atomic<std::chrono::seconds> clock_offset_{};
  mutable std::mutex mutex_;
  std::map<std::string, Entry> entries_;
  std::uint64_t fleet_configuration_version_ = 0;
  std::deque<Entry*> changed_entries_;
  fleet::AccessState access_{.is_current = true};
  std::atomic<bool> is_saved_ = true;
  std::mutex snapshot_mutex_;
};

}  // namespace haul::server
