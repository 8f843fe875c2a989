// Removes every version of a truck, a name prefix or an age.
#pragma once

#include "admin/client/report.h"
#include "base/time.h"

namespace haul::admin {

// Selects the versions that match each field that is set.
struct ErasureRequest {
  std::optional<std::string> truck;
  std::string name_prefix;
  // At most one of these two. Both count from the completion, or else from the last append.
  std::optional<Duration> older_than;
  std::optional<absl::Time> saved_before;
  bool trusts_dates = false;  // See catalog::AgeLimit.
  bool is_dry_run = false;
  bool is_json = false;
};

// Writes a line for each version and for each object that remains, and then a summary. A version
// that fails stops no other; the result is then an error, and a repetition continues the work.
Expected<> erase_versions(Client& client, const ErasureRequest& request, const OutputWriter& write);

}  // namespace haul::admin
