// Stores the last spool listing of each truck, still compressed, as one file. Blocking.
#pragma once

#include <filesystem>

#include "server/api/fleet_protocol.h"
#include "server/fleet/report_order.h"

namespace haul::fleet {

struct StoredListing {
  std::string truck;
  std::int64_t report_time_ms = 0;  // Since 1970; 0 if there is no listing.
  Buffer frame;                     // As the truck sent it, so untrusted.
  ReservedField sequence;
  std::optional<upload::ReportStamp> stamp;
  upload::ReportStamp superseded_stamp;
  HAUL_FIELDS(truck, report_time_ms, frame, sequence, stamp, superseded_stamp)

  [[nodiscard]] ReportRank get_rank() const { return {report_time_ms, stamp, superseded_stamp}; }
};

// Creates `directory` if needed, but not its parent.
Expected<> save_listing(const std::filesystem::path& directory, const StoredListing& listing);
// An absent file is no error.
Expected<StoredListing> load_listing(const std::filesystem::path& directory,
                                     const std::string& truck);
// The trucks that have a file.
std::vector<std::string> list_listed_trucks(const std::filesystem::path& directory);
Expected<> delete_listing(const std::filesystem::path& directory, const std::string& truck);
// The entries are sorted by name.
Expected<admin::SpoolReport> decode_listing(const StoredListing& listing);

}  // namespace haul::fleet
