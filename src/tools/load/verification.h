// Reads saved files back through the admin API and checks their content.
#pragma once

#include <string>
#include <vector>

#include "base/address.h"
#include "tools/load/statistics.h"

namespace haul::load {

struct VerificationOptions {
  std::vector<SocketAddress> admin_addresses;
  std::string credentials_directory;  // An operator's.
  std::uint64_t max_file_count = 100;
};

// Checks a sample spread evenly over `files`, and returns its size. A missing or wrong file is
// ErrorCause::kFailed. Each file is read from the first server that can answer.
Expected<std::uint64_t> verify_saved_files(const VerificationOptions& options,
                                           const std::vector<SavedFile>& files);

}  // namespace haul::load
