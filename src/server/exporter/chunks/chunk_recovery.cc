#include "server/exporter/chunks/chunk_recovery.h"

#include <string>
#include <utility>
#include <vector>

#include "server/exporter/chunks/chunk_format.h"
#include "server/exporter/core/concurrent_steps.h"
#include "server/exporter/core/operation.h"

namespace haul::exporter {
namespace {

constexpr std::size_t kMaxConcurrentRestoreCount = 64;

class ChunkRecovery final : public Operation<> {
 public:
  ChunkRecovery(Context& context, ResultCallback callback)
      : Operation(std::move(callback)), context_(context) {}

  void start(const std::string& after = "") {
    context_.target->list_objects(
        make_chunk_root(context_.archive.get_layout()), after,
        bind_success_step([this](const KeyPage& page) { handle_page(page); }));
  }

 private:
  // The chunk whose header is read for an attempt.
  struct SelectedChunk {
    ChunkName name;
    bool ends_chain = false;
  };

  void handle_page(const KeyPage& page) {
    for (const std::string& key : page.keys) {
      const std::size_t slash_offset = key.rfind('/');
      std::optional<ChunkName> name =
          parse_chunk_key(key.substr(0, key.rfind('/', slash_offset - 1) + 1), key);
      if (!name) continue;
      if (!names_.empty() && !names_.back().key.starts_with(key.substr(0, slash_offset + 1)))
        select_chunk();
      names_.push_back(std::move(*name));
    }
    if (page.is_truncated) return start(page.keys.back());
    if (!names_.empty()) select_chunk();
    run_steps(chunks_.size(), kMaxConcurrentRestoreCount,
              bind_step([this](std::size_t index, const Callback<>& callback) {
                context_.target->get_object(
                    chunks_[index].name.key, 0, kMaxChunkHeaderSize,
                    bind_step([this, index, callback](const Expected<ObjectRange>& object) {
                      restore_attempt(chunks_[index], object, callback);
                    }));
              }),
              bind_step([this](const Expected<>& result) { finish(result); }));
  }

  void select_chunk() {
    const ChunkName* end = find_chain_end(names_);
    chunks_.push_back({end != nullptr ? *end : names_.front(), end != nullptr});
    names_.clear();
  }

  // A chunk that is deleted or damaged must not stop the rebuild.
  void restore_attempt(const SelectedChunk& chunk, const Expected<ObjectRange>& object,
                       const Callback<>& callback) {
    if (!object)
      return callback(object.error().is_temporary() ? get_outcome(object) : Expected<>());
    const std::optional<ChunkHeader> header = decode_chunk_header(object->bytes.view);
    if (!header || !chunk.name.key.starts_with(
                       make_chunk_directory(context_.archive.get_layout(), header->key)))
      return callback({});
    context_.store.find_record(
        header->key,
        bind_step([this, &chunk, header, callback](const Expected<storage::UploadRecord>& record) {
          if (!record) return callback(get_outcome(record));
          const storage::Attempt& attempt = chunk.name.attempt;
          // A Seal or a later attempt that this disk still has may be of other bytes.
          const bool restores_bytes =
              chunk.ends_chain && !record->state.seal && record->state.latest_attempt <= attempt;
          context_.coordinator.restore_state(
              header->key, make_chain_state(chunk.name, restores_bytes ? *header : ChunkHeader()),
              [callback](const Expected<catalog::RestoreOutcome>& outcome) {
                callback(get_outcome(outcome));
              });
        }));
  }

  Context& context_;
  std::vector<ChunkName> names_;  // Of the attempt that the listing has reached.
  std::vector<SelectedChunk> chunks_;
};

}  // namespace

void restore_chunk_attempts(Context& context, Callback<> callback) {
  start_operation<ChunkRecovery>(context, std::move(callback));
}

}  // namespace haul::exporter
