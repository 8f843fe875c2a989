// Release 0.2.1 could save a version again under an ordinal that a time-keyed manifest's tombstone
// covers. It then wrote a marker object, HASH_OF_THE_KEY-SECONDS, to exclude the earlier states.
#pragma once

#include <map>

#include "server/exporter/core/keys.h"

namespace haul::exporter {

std::string make_superseded_key(const KeyLayout& layout, const catalog::Version& version);

class SupersededVersions {
 public:
  // Ignores a key that is not a marker's.
  void add_marker(std::string_view key);
  // True if the version has a marker, and no completion after those of the marked state.
  [[nodiscard]] bool contains(const catalog::Version& version) const;

 private:
  std::map<std::string, std::int64_t>
      completion_unix_seconds_;  // By the hash of the version's key.
};

}  // namespace haul::exporter
