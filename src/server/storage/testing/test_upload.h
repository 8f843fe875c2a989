// The files that tests upload to a store or a cluster.
#pragma once

#include "server/storage/upload_state.h"

namespace haul::storage::testing {

struct TestFile {
  upload::VersionKey key;  // Its upload id derives from the Seal.
  upload::Seal seal;
  SharedBytes content;
  Attempt attempt{.ordinal = {1}};

  [[nodiscard]] UploadState make_open_state() const;
  [[nodiscard]] UploadState make_complete_state() const;
};

TestFile make_test_file(std::string name, std::size_t size, std::uint64_t seed = 1,
                        std::string truck = "truck");

// True if `actual` is the first `size` bytes of the file.
bool is_prefix(const Expected<Buffer>& actual, const TestFile& file, std::uint64_t size);
inline bool is_content(const Expected<Buffer>& actual, const TestFile& file) {
  return is_prefix(actual, file, file.seal.size);
}

}  // namespace haul::storage::testing
