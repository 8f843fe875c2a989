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
};

// A failed version stops no other, and the call then fails too. Fails with kNotFound if none
// matches. Writes its progress and each failure to stderr, and a summary to `write`.
Expected<> download_versions(Client& client, const BulkDownload& download,
                             const OutputWriter& write);

}  // namespace haul::admin
