#include "server/fleet/checksummed_file.h"

#include <algorithm>

#include "base/file.h"
#include "base/sha256.h"

namespace haul::fleet {

Expected<Buffer> read_checksummed_file(const std::filesystem::path& path) {
  const auto text = read_file(path, kGibibyte);
  HAUL_TRY(text);
  const Bytes file = to_bytes(*text);
  const Bytes content = file.first(file.size() - std::min(file.size(), sizeof(Sha256Digest)));
  if (!std::ranges::equal(compute_sha256(content), file.subspan(content.size()))) {
    return make_error(ErrorCause::kDamaged, "{} fails its checksum", path.string());
  }
  return Buffer(content.begin(), content.end());
}

Expected<> write_checksummed_file(const std::filesystem::path& path, Buffer content) {
  const Sha256Digest digest = compute_sha256(content);
  content.insert(content.end(), digest.begin(), digest.end());
  return write_file_atomically(path, to_string_view(content));
}

}  // namespace haul::fleet
