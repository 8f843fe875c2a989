// Servers that returned to old hosts may have saved a version again under an ordinal that a
// manifest's tombstone covers. A marker object then makes every later pass skip the earlier states.
#pragma once

#include <map>

#include "server/exporter/core/keys.h"

namespace haul::exporter {

// The key of the marker for the archived state `version`.
std::string make_superseded_key(const KeyLayout& layout, const catalog::Version& version);

class SupersededVersions {
 public:
  // Ignores a key that does not come from make_superseded_key().
  void add_marker(std::string_view key);
  // True if the version has a marker, and no completion after those of the marked state.
  [[nodiscard]] bool contains(const catalog::Version& version) const;

 private:
  std::map<std::string, std::int64_t>
      completion_unix_seconds_;  // By the hash of the version's key.
};

}  // namespace haul::exporter
