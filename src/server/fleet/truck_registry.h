// The last report of each truck that contacted this server.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <string>

#include "server/api/protocol.h"

namespace haul::server {

// Thread-safe.
class TruckRegistry {
 public:
  // Trucks beyond this number are served, but not listed.
  static constexpr std::size_t kMaxTruckCount = 262'144;
  static constexpr std::size_t kPageSize = 256;
  static constexpr tls::UnixTime kRetentionSeconds = 90 * 86'400;

  void record_connection_change(const std::string& truck, bool is_open);
  void record_report(const std::string& truck, const upload::TruckReport& report);
  // Up to `limit` trucks, and at most kPageSize, whose names follow `after`.
  [[nodiscard]] admin::TruckPage list_trucks(const std::string& after,
                                             std::size_t limit = kPageSize) const;
  [[nodiscard]] std::size_t get_truck_count() const;

  // Each blocks. A snapshot keeps a silent truck visible across restarts, for kRetentionSeconds.
  // Load it before the first truck connects; an absent file is an empty snapshot.
  Expected<> load_snapshot(const std::filesystem::path& path, tls::UnixTime now);
  [[nodiscard]] Expected<> save_snapshot(const std::filesystem::path& path) const;

 private:
  struct Entry {
    tls::UnixTime last_contact_time = 0;
    std::int64_t report_time_ms = 0;
    std::uint32_t connection_count = 0;
    Buffer encoded_report;
  };

  // Null if the registry is full. The caller holds the mutex.
  Entry* find_or_add_entry(const std::string& truck);

  mutable std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace haul::server
