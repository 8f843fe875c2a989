// `haul get --output-dir`: downloads many versions at once, and resumes.
#pragma once

#include <filesystem>

#include "admin/client/report.h"

namespace haul::admin {

struct BulkDownload {
  std::vector<std::string> trucks;
  ListRequest selection;  // Without a truck.
  bool allow_partial = false;
  std::filesystem::path output_directory;
  bool is_group = false;  // A selector has yielded `trucks`, so none is mistyped.
};

// A failed version stops no other, and the call then fails too. Fails with kNotFound if none
// matches, or after the other downloads if a named truck is unknown.
// Writes its progress and each failure to stderr, and a summary to `write`.
Expected<> download_versions(Client& client, const BulkDownload& download,
                             const OutputWriter& write);

}  // namespace haul::admin
