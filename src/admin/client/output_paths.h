// Where `haul get --output-dir` writes each version.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "server/catalog/catalog.h"

namespace haul::admin {

inline constexpr std::string_view kChecksumFileName = "SHA256SUMS";
inline constexpr std::string_view kPartialDirectoryName = ".haul-partial";

// The indexes of each name's latest complete version among `entries`, which are in the order of
// their keys, as for the next function.
std::set<std::size_t> find_latest_versions(const std::vector<catalog::CatalogEntry>& entries);

// One relative path for each of `entries`. The paths differ, none is the directory of another, and
// each has only components that name a child. Only `latest_indexes` can keep their names.
std::vector<std::string> assign_output_paths(const std::vector<catalog::CatalogEntry>& entries,
                                             const std::set<std::size_t>& latest_indexes);

// For a file system that refuses `path`, or takes it for another one: with the upload id, and
// without the characters that FAT and Windows reserve.
std::string make_portable_path(const std::string& path, const catalog::CatalogEntry& entry);

// Where a file with that content moves if another one needs its `path`.
std::string make_displaced_path(const std::string& path, const Sha256Digest& digest);

}  // namespace haul::admin
