#include "server/exporter/target.h"

namespace haul::exporter {

Expected<> Target::write_object(const std::string& key, Bytes content) {
  const auto writer = start_object(key, content.size());
  HAUL_TRY(writer);
  Expected<> result = (*writer)->write_part(content).and_then([&] { return (*writer)->finish(); });
  if (!result) (*writer)->abort();
  return result;
}

Expected<Buffer> Target::read_range(const std::string& key, std::uint64_t offset,
                                    std::uint64_t length) {
  Buffer content;
  HAUL_TRY(read_object(key, offset, length, [&](Bytes bytes) {
    content.insert(content.end(), bytes.begin(), bytes.end());
  }));
  return content;
}

Expected<> Target::verify_object(const std::string& key, std::uint64_t size,
                                 const Sha256Digest& sha256) {
  Sha256State state;
  HAUL_TRY(read_object(key, 0, kWholeObject, [&](Bytes bytes) { state.update(bytes); }));
  if (state.byte_count == size && state.compute_digest() == sha256) return {};
  return make_error(ErrorCause::kFailed,
                    "exported object {} has {} bytes with SHA-256 {}, expected {} bytes with {}",
                    key, state.byte_count, to_hex(state.compute_digest()), size, to_hex(sha256));
}

}  // namespace haul::exporter
