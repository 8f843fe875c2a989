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
#include "server/fleet/cluster_clock.h"

namespace haul::server {

// True if a clock that was wrong must have given `time`.
bool is_far_ahead(tls::UnixTime time, tls::UnixTime now);

// False for a version from a truck that is so far ahead of `now` that no order may exceed it.
bool is_plausible_version(std::uint64_t version, tls::UnixTime now);

// Combines two servers' knowledge of one truck, in any order. Adds their connections. A contact far
// ahead of `now` would hide every later one, and the truck's silence, so any other replaces it.
void merge_truck_status(admin::TruckStatus& merged, admin::TruckStatus truck, tls::UnixTime now);

// Thread-safe.
class TruckRegistry {
 public:
  // Trucks beyond this number are served, but not listed.
  static constexpr std::size_t kMaxTruckCount = 262'144;
  static constexpr std::size_t kPageSize = 1024;
  static constexpr tls::UnixTime kRetentionSeconds = 90 * 86'400;

  ClusterClock& get_clock() { return clock_; }
  void record_connection_change(const tls::Identity& truck, bool is_open);
  void record_heartbeat(const std::string& truck);
  void record_report(const std::string& truck, const upload::TruckReport& report);
  // From a snapshot or another server. Ignores their connections, and those silent for
  // kRetentionSeconds.
  void merge_trucks(std::vector<admin::TruckStatus> trucks, tls::UnixTime now);
  void set_access_state(fleet::AccessState access);
  [[nodiscard]] bool is_access_current() const;
  [[nodiscard]] bool is_revoked(const admin::TruckStatus& truck) const;

  // Up to `limit` trucks, and at most kPageSize, whose names follow `after`.
  [[nodiscard]] admin::TruckPage list_trucks(const std::string& after,
                                             std::size_t limit = kPageSize) const;
  // A page with that truck, or an empty one.
  [[nodiscard]] admin::TruckPage find_truck(const std::string& name) const;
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
    std::optional<std::uint32_t> rewound_boot_hash;  // Dates order the reports of that boot.
  };

  // The caller holds the mutex.
  void merge_truck(admin::TruckStatus truck, bool is_own_contact);
  static void discard_rewound_sequence(Entry& entry, upload::TruckReport& report,
                                       const upload::TruckReport& known);
  static admin::TruckStatus decode_entry(const Entry& entry);

  ClusterClock clock_;
  mutable std::mutex mutex_;
  std::map<std::string, Entry> entries_;
  std::uint64_t fleet_configuration_version_ = 0;
  std::deque<Entry*> changed_entries_;
  fleet::AccessState access_{.is_current = true};
  std::atomic<bool> is_saved_ = true;
  std::mutex snapshot_mutex_;
};

}  // namespace haul::server
