// Further keys that the catalog's segments have, as forgotten, once they have forgotten a version.
#pragma once

#include <string>

#include "base/sha256.h"
#include "base/text.h"
#include "upload/protocol/version.h"

namespace haul::catalog {

// Its state's reserved_ordinal is at least every forgotten ordinal of `name`, so that a later one
// is higher. Names share it by 24 bits of their hashes.
inline upload::VersionKey make_name_marker(const std::string& truck, const std::string& name) {
  return {truck, to_hex(compute_sha256(to_bytes(name))).substr(0, 6) + '\0', {}};
}

// A removal has deleted that object.
inline upload::VersionKey make_object_marker(const std::string& truck,
                                             const std::string& object_key) {
  return {truck, object_key + '\0' + '\0', {}};
}

}  // namespace haul::catalog
