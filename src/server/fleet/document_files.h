// Stores a document table as one file per bucket. Blocking.
#pragma once

#include <filesystem>

#include "server/fleet/document_table.h"

namespace haul::fleet {

inline constexpr const char* kDocumentDirectory = "documents";  // In the data directory.

// Also true if `directory` cannot be read.
[[nodiscard]] bool has_document_files(const std::filesystem::path& directory);
// Merges the files of `directory`, which may be absent, into `table`. Returns one error for each
// file that it could not use; the other servers supply those documents again.
[[nodiscard]] std::vector<Error> load_document_files(const std::filesystem::path& directory,
                                                     DocumentTable& table);
// Creates `directory` if needed, but not its parent.
Expected<> save_document_files(const std::filesystem::path& directory,
                               const BucketSnapshots& buckets);

}  // namespace haul::fleet
