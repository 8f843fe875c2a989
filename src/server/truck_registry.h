// The last report of each truck that contacted this process.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "server/admin_protocol.h"

namespace haul::server {

// Thread-safe.
class TruckRegistry {
 public:
  // Trucks beyond this number are served, but not listed.
  static constexpr std::size_t kMaxTruckCount = 262'144;
  static constexpr std::size_t kPageSize = 256;

  void record_connection_change(const std::string& truck, bool is_open);
  void record_report(const std::string& truck, const upload::TruckReport& report);
  // Up to kPageSize trucks whose names follow `after`.
  [[nodiscard]] std::vector<TruckStatus> list_trucks(const std::string& after) const;
  [[nodiscard]] std::size_t get_truck_count() const;

 private:
  struct Entry {
    tls::UnixTime last_contact_time = 0;
    std::uint32_t connection_count = 0;
    Buffer encoded_report = encode(upload::TruckReport{});
  };

  // Null if the registry is full. The caller holds the mutex.
  Entry* find_or_add_entry(const std::string& truck);

  mutable std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace haul::server
