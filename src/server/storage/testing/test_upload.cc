#include "server/storage/testing/test_upload.h"

#include "base/random.h"

namespace haul::storage::testing {

TestFile make_test_file(std::string name, std::size_t size, std::uint64_t seed, std::string truck) {
  Buffer content(size);
  SeededRandom(seed).fill_bytes(content);
  return {{std::move(truck), std::move(name), size, compute_sha256(content)},
          SharedBytes::take(std::move(content))};
}

bool is_prefix(const Expected<Buffer>& actual, const TestFile& file, std::uint64_t size) {
  return actual && to_string_view(*actual) == to_string_view(file.content.view.first(size));
}

void WriterLog::record_reply(const IngestReply& reply) {
  if (const auto* released = std::get_if<ReleasedReply>(&reply.body)) {
    HAUL_CHECK(released->byte_count <= unreleased_bytes);
    unreleased_bytes -= released->byte_count;
    return;
  }
  HAUL_CHECK(!is_ended());
  if (const auto* failed = std::get_if<FailedReply>(&reply.body)) {
    failure = *failed;
  } else if (const auto* opening = std::get_if<OpenedReply>(&reply.body)) {
    opened = *opening;
    committed_offset = opening->committed_offset;
  } else if (const auto* committed = std::get_if<CommittedReply>(&reply.body)) {
    HAUL_CHECK(opened && committed->committed_offset >= committed_offset);
    committed_offset = committed->committed_offset;
  } else {
    HAUL_CHECK(opened);
    is_completed = true;
  }
}

}  // namespace haul::storage::testing
