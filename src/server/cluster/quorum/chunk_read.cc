#include "server/cluster/quorum/chunk_read.h"

#include <utility>

namespace haul::cluster {

bool try_read_chunks(Context& context, const ReadRequest& request, const UploadState& state,
                     Callback<ReadResult> callback) {
  const storage::ChunkSet* chunks = state.find_chunks();
  if (chunks == nullptr || request.offset >= chunks->get_size() ||
      request.offset < chunks->deleted_size || chunks->attempt <= request.removed_attempt ||
      (request.seal && !chunks->matches_seal(*request.seal))) {
    return false;
  }
  auto handle_range =
      context.defer_callback([owner = chunks->attempt,
                              callback = std::move(callback)](Expected<storage::CopyRange> range) {
        if (!range) return callback(make_unexpected(range.error()));
        callback(ReadResult{std::move(*range), std::nullopt, owner});
      });
  if (catalog::ChunkArchive* archive = context.find_chunk_archive()) {
    archive->read_chunks(request.key, *chunks, request.offset, std::move(handle_range));
  } else {
    handle_range(Expected<storage::CopyRange>(
        make_error(ErrorCause::kUnavailable, "no export target is configured")));
  }
  return true;
}

}  // namespace haul::cluster
