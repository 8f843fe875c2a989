// The files that tests upload to a store or a cluster, and the replies that they collect.
#pragma once

#include <optional>

#include "upload/protocol/ingest.h"

namespace haul::storage::testing {

struct TestFile {
  UploadIdentity identity;
  SharedBytes content;
};

TestFile make_test_file(std::string name, std::size_t size, std::uint64_t seed = 1,
                        std::string truck = "truck");

// True if `actual` is the first `size` bytes of the file.
bool is_prefix(const Expected<Buffer>& actual, const TestFile& file, std::uint64_t size);
inline bool is_content(const Expected<Buffer>& actual, const TestFile& file) {
  return is_prefix(actual, file, file.identity.size);
}

// Everything that one writer has been told.
struct WriterLog {
  std::optional<OpenedReply> opened;
  std::uint64_t committed_offset = 0;
  bool is_completed = false;
  std::optional<FailedReply> failure;
  std::uint64_t unreleased_bytes = 0;

  // Aborts if `reply` contradicts the earlier ones.
  void record_reply(const IngestReply& reply);
  [[nodiscard]] bool is_ended() const { return is_completed || failure; }
};

}  // namespace haul::storage::testing
