#include "server/exporter/chunks/chunk_transfer.h"

#include <utility>

#include "server/exporter/chunks/chunk_listing.h"
#include "server/exporter/core/concurrent_steps.h"
#include "server/exporter/core/operation.h"
#include "server/exporter/object/copy_transfer.h"
#include "server/exporter/object/object_write.h"

namespace haul::exporter {
namespace {

// A slow truck's chunks are small, and a restoration would wait a round trip for each.
constexpr std::uint64_t kReadAheadSize = 8 * kMebibyte;
constexpr std::size_t kMaxConcurrentReadCount = 16;

class ChunkPut final : public Operation<> {
 public:
  ChunkPut(Context& context, MemoryBudget& memory, catalog::Chunk chunk,
           std::weak_ptr<const void> owner, ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        memory_(memory),
        chunk_(std::move(chunk)),
        owner_(std::move(owner)) {}

  void start() {
    memory_.request_lease(chunk_.key.truck, get_size(), bind_step([this](MemoryLease lease) {
                            lease_ = std::move(lease);
                            read_data();
                          }));
  }

 private:
  [[nodiscard]] std::uint64_t get_size() const {
    return chunk_.end_state.byte_count - chunk_.start_state.byte_count;
  }

  [[nodiscard]] Expected<> check_need() const {
    if (owner_.expired()) return make_error(ErrorCause::kCancelled, "the chunk's writer has ended");
    if (get_size() > catalog::kMaxChunkSize) {
      return make_error(ErrorCause::kLimitExceeded, "a chunk of size={} exceeds the limit of {}",
                        get_size(), catalog::kMaxChunkSize);
    }
    return context_.archive.check_writable();
  }

  void read_data() {
    if (const Expected<> need = check_need(); !need) return finish(need);
    if (get_size() == 0) return hash_payload({});
    read_payload(context_.store, chunk_.key, chunk_.start_state.byte_count, get_size(),
                 bind_success_step([this](Payload payload) { hash_payload(std::move(payload)); }));
  }

  void hash_payload(Payload payload) {
    const SharedBytes header = SharedBytes::take(encode_chunk_header(
        {chunk_.key, chunk_.start_state, chunk_.end_state, chunk_.completed_state}));
    payload.chunks.insert(payload.chunks.begin(), header);
    payload.size += header.size();
    context_.jobs.submit(
        [payload = std::move(payload)]() mutable {
          Sha256State hash;
          for (const SharedBytes& bytes : payload.chunks) hash.update(bytes.view);
          payload.sha256 = hash.compute_digest();
          return std::move(payload);
        },
        bind_step([this](Payload hashed) { write_object(std::move(hashed)); }));
  }

  void write_object(Payload payload) {
    if (const Expected<> need = check_need(); !need) return finish(need);
    store_metadata(context_, make_chunk_key(context_.archive.get_layout(), chunk_),
                   std::move(payload), bind_success_step([this] {
                     ++context_.statistics.written_chunk_count;
                     finish({});
                   }));
  }

  Context& context_;
  MemoryBudget& memory_;
  const catalog::Chunk chunk_;
  const std::weak_ptr<const void> owner_;
  MemoryLease lease_;
};

class ChunkGet final : public Operation<storage::CopyRange> {
 public:
  ChunkGet(Context& context, upload::VersionKey key, storage::ChunkSet set, std::uint64_t offset,
           ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        key_(std::move(key)),
        set_(set),
        offset_(offset) {}

  void start() {
    list_chunk_chain(context_, key_, set_, offset_,
                     bind_success_step([this](std::vector<ChunkName> chain) {
                       chain_ = std::move(chain);
                       read_chain();
                     }));
  }

 private:
  void read_chain() {
    while (chain_.size() > 1 && chain_.back().end.size - offset_ > kReadAheadSize)
      chain_.pop_back();
    pieces_.resize(chain_.size());
    run_steps(chain_.size(), kMaxConcurrentReadCount,
              bind_step([this](std::size_t index, const Callback<>& callback) {
                read_chunk(index, callback);
              }),
              bind_success_step([this] { join_pieces(); }));
  }

  void read_chunk(std::size_t index, const Callback<>& callback) {
    const ChunkName& name = chain_[index];
    const auto keep_piece = bind_step([this, index, callback](const Expected<SharedBytes>& data) {
      if (data) pieces_[index] = *data;
      callback(get_outcome(data));
    });
    context_.target->get_object(
        name.key, 0, name.end.size - name.start.size + kMaxChunkHeaderSize,
        bind_step([this, name, keep_piece, callback](Expected<ObjectRange> object) {
          if (!object) return callback(make_unexpected(object.error()));
          context_.jobs.submit(
              [name, content = std::move(object->bytes)] { return verify_chunk(name, content); },
              keep_piece);
        }));
  }

  void join_pieces() {
    SharedBytes data = pieces_.front();
    if (pieces_.size() > 1) {
      Buffer joined;
      joined.reserve(chain_.back().end.size - chain_.front().start.size);
      for (const SharedBytes& piece : pieces_)
        joined.insert(joined.end(), piece.view.begin(), piece.view.end());
      data = SharedBytes::take(std::move(joined));
    }
    data.view = data.view.subspan(offset_ - chain_.front().start.size);
    finish(
        storage::CopyRange{std::move(data), storage::to_prefix_digest(chain_.back().end.sha256)});
  }

  Context& context_;
  const upload::VersionKey key_;
  const storage::ChunkSet set_;
  const std::uint64_t offset_;
  std::vector<ChunkName> chain_;
  std::vector<SharedBytes> pieces_;
};

}  // namespace

void put_chunk(Context& context, MemoryBudget& memory, catalog::Chunk chunk,
               std::weak_ptr<const void> owner, Callback<> callback) {
  start_operation<ChunkPut>(context, memory, std::move(chunk), std::move(owner),
                            std::move(callback));
}

void get_chunks(Context& context, upload::VersionKey key, storage::ChunkSet set,
                std::uint64_t offset, Callback<storage::CopyRange> callback) {
  auto classify_error = [&context,
                         callback = std::move(callback)](Expected<storage::CopyRange> range) {
    // Absence proves a loss only where the chunks were written.
    if (!range && (range.error().cause == ErrorCause::kNotFound ||
                   range.error().cause == ErrorCause::kDamaged)) {
      const bool is_lost =
          context.archive.is_location_confirmed() && context.archive.get_external_check();
      range.error().cause = is_lost ? ErrorCause::kDamaged : ErrorCause::kUnavailable;
    }
    callback(std::move(range));
  };
  start_operation<ChunkGet>(context, std::move(key), set, offset, std::move(classify_error));
}

}  // namespace haul::exporter
