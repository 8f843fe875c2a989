// Files that are replaced as a whole and end with the SHA-256 of their content. Blocking.
#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "base/error.h"

namespace haul::fleet {

// Fails with kNotFound if `path` is absent, and with kDamaged if the checksum does not match.
Expected<Buffer> read_checksummed_file(const std::filesystem::path& path);
Expected<> write_checksummed_file(const std::filesystem::path& path, Buffer content);

}  // namespace haul::fleet
