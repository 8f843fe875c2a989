#include "server/exporter/chunks/chunk_listing.h"

#include <utility>

#include "server/exporter/core/operation.h"

namespace haul::exporter {
namespace {

// A truck at 8 kbit/s needs 9,000 for the largest file.
constexpr std::size_t kMaxChunkCount = 100'000;

class ChunkListing final : public Operation<std::vector<ChunkName>> {
 public:
  ChunkListing(Context& context, const upload::VersionKey& key, ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        directory_(make_chunk_directory(context.archive.get_layout(), key)) {}

  void start(const std::string& after = "") {
    context_.target->list_objects(
        directory_, after, bind_success_step([this](const KeyPage& page) { handle_page(page); }));
  }

 private:
  void handle_page(const KeyPage& page) {
    for (const std::string& key : page.keys) {
      if (std::optional<ChunkName> name = parse_chunk_key(directory_, key))
        names_.push_back(std::move(*name));
    }
    if (!page.is_truncated) return finish(std::move(names_));
    if (names_.size() < kMaxChunkCount) return start(page.keys.back());
    finish(make_error(ErrorCause::kLimitExceeded, "{} has more than {} chunks", directory_,
                      kMaxChunkCount));
  }

  Context& context_;
  const std::string directory_;
  std::vector<ChunkName> names_;
};

}  // namespace

void list_chunks(Context& context, const upload::VersionKey& key,
                 Callback<std::vector<ChunkName>> callback) {
  start_operation<ChunkListing>(context, key, std::move(callback));
}

void list_chunk_chain(Context& context, const upload::VersionKey& key, const storage::ChunkSet& set,
                      std::uint64_t offset, Callback<std::vector<ChunkName>> callback) {
  if (!context.archive.is_readable()) {
    return context.jobs.post_result(
        std::move(callback),
        make_error(ErrorCause::kUnavailable, "the export target cannot be read yet"));
  }
  list_chunks(context, key,
              [=, callback = std::move(callback)](Expected<std::vector<ChunkName>> names) {
                if (!names) return callback(std::move(names));
                std::vector<ChunkName> chain = find_chunk_chain(std::move(*names), set, offset);
                if (!chain.empty()) return callback(std::move(chain));
                callback(make_error(ErrorCause::kDamaged,
                                    "a chunk of {} between offsets {} and {} is missing",
                                    storage::describe_upload(key), offset, set.get_size()));
              });
}

}  // namespace haul::exporter
