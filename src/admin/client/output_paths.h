// Where `haul get --output-dir` writes each version.
#pragma once

#include <string>
#include <vector>

#include "server/catalog/catalog.h"

namespace haul::admin {

inline constexpr std::string_view kChecksumFileName = "SHA256SUMS";
inline constexpr std::string_view kPartialDirectoryName = ".haul-partial";

// One relative path for each of `entries`, which are in the order of their keys. The paths differ,
// none is the directory of another, and each has only components that name a child.
std::vector<std::string> assign_output_paths(const std::vector<catalog::CatalogEntry>& entries);

}  // namespace haul::admin
