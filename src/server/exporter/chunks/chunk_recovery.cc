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
  void handle_page(const KeyPage& page) {
    for (const std::string& key : page.keys) {
      if (keys_.empty() || !keys_.back().starts_with(key.substr(0, key.rfind('/') + 1)))
        keys_.push_back(key);
    }
    if (page.is_truncated) return start(page.keys.back());
    run_steps(keys_.size(), kMaxConcurrentRestoreCount,
              bind_step([this](std::size_t index, const Callback<>& callback) {
                context_.target->get_object(
                    keys_[index], 0, kMaxChunkHeaderSize,
                    bind_step([this, index, callback](const Expected<ObjectRange>& object) {
                      restore_attempt(keys_[index], object, callback);
                    }));
              }),
              bind_step([this](const Expected<>& result) { finish(result); }));
  }

  // A chunk that is deleted or damaged must not stop the rebuild.
  void restore_attempt(const std::string& object_key, const Expected<ObjectRange>& object,
                       const Callback<>& callback) {
    if (!object)
      return callback(object.error().is_temporary() ? get_outcome(object) : Expected<>());
    const std::optional<ChunkHeader> header = decode_chunk_header(object->bytes.view);
    if (!header) return callback({});
    const std::optional<ChunkName> name = parse_chunk_key(
        make_chunk_directory(context_.archive.get_layout(), header->key), object_key);
    if (!name) return callback({});
    context_.coordinator.commit_state(
        header->key, {.latest_attempt = name->attempt, .chunk_sets = {{name->attempt}}}, callback);
  }

  Context& context_;
  std::vector<std::string> keys_;  // One chunk of each attempt.
};

}  // namespace

void restore_chunk_attempts(Context& context, Callback<> callback) {
  start_operation<ChunkRecovery>(context, std::move(callback));
}

}  // namespace haul::exporter
