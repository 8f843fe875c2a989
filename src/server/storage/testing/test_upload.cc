#include "server/storage/testing/test_upload.h"

#include "base/random.h"

namespace haul::storage::testing {

TestFile make_test_file(std::string name, std::size_t size, std::uint64_t seed, std::string truck) {
  Buffer content(size);
  SeededRandom(seed).fill_bytes(content);
  const upload::Seal seal{size, compute_sha256(content)};
  return {{std::move(truck), std::move(name), upload::derive_upload_id(seal)},
          seal,
          SharedBytes::take(std::move(content))};
}

bool is_prefix(const Expected<Buffer>& actual, const TestFile& file, std::uint64_t size) {
  return actual && to_string_view(*actual) == to_string_view(file.content.view.first(size));
}

UploadState TestFile::make_open_state() const {
  return {.latest_attempt = attempt, .expected_size = seal.size, .expected_sha256 = seal.sha256};
}

UploadState TestFile::make_complete_state() const {
  UploadState state = make_open_state();
  state.seal = seal;
  state.completions = {{.attempt = attempt}};
  return state;
}

}  // namespace haul::storage::testing
