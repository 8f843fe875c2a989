#include "server/exporter/object/checksum_list.h"

#include "server/exporter/core/operation.h"
#include "server/exporter/object/copy_transfer.h"

namespace haul::exporter {
namespace {

// Part of the format of the archive.
constexpr std::uint64_t kChecksumBlockSize = 4 * kMebibyte;
constexpr std::size_t kDigestSize = sizeof(Sha256Digest);
static_assert(kChecksumBlockSize <= storage::kMaxReadSize);

std::size_t compute_digests_size(std::uint64_t object_size) {
  return ((object_size - 1) / kChecksumBlockSize + 1) * kDigestSize;
}

class ChecksumPass final : public Operation<Buffer> {
 public:
  ChecksumPass(Context& context, upload::VersionKey key, const storage::Attempt& attempt,
               std::uint64_t size, ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        key_(std::move(key)),
        attempt_(attempt),
        size_(size) {}

  void start() {
    context_.memory.request_lease(key_.truck, std::min(size_, kChecksumBlockSize),
                                  bind_step([this](MemoryLease lease) {
                                    lease_ = std::move(lease);
                                    read_block();
                                  }));
  }

 private:
  void read_block() {
    const std::uint64_t offset = list_.size() / kDigestSize * kChecksumBlockSize;
    if (offset >= size_) return append_trailer();
    read_payload(context_.store, key_, offset, std::min(size_ - offset, kChecksumBlockSize),
                 bind_success_step([this](Payload block) { hash_block(std::move(block)); }));
  }

  void hash_block(Payload block) {
    context_.jobs.submit(
        [block = std::move(block)] {
          Sha256State hash;
          for (const SharedBytes& chunk : block.chunks) hash.update(chunk.view);
          return hash.compute_digest();
        },
        bind_step([this](const Sha256Digest& digest) {
          Encoder(list_).write(digest);
          read_block();
        }));
  }

  void append_trailer() {
    Buffer owner = encode(key_);
    Encoder(owner).write(attempt_);
    Encoder(list_).write(compute_sha256(owner));
    finish(std::move(list_));
  }

  Context& context_;
  upload::VersionKey key_;
  storage::Attempt attempt_;
  std::uint64_t size_;
  MemoryLease lease_;
  Buffer list_;
};

class CheckedRead final : public Operation<ObjectRange> {
 public:
  CheckedRead(Context& context, storage::ExportRecord object, std::uint64_t offset,
              ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        object_(std::move(object)),
        offset_(offset) {}

  void start() {
    if (!find_checksum_list_key(object_.key)) return read_block(offset_, std::nullopt);
    read_checksum_list(context_, object_, bind_success_step([this](const SharedBytes& list) {
                         const std::uint64_t block_index = offset_ / kChecksumBlockSize;
                         const Bytes digest =
                             list.view.subspan(block_index * kDigestSize, kDigestSize);
                         read_block(block_index * kChecksumBlockSize, decode<Sha256Digest>(digest));
                       }));
  }

 private:
  void read_block(std::uint64_t block_offset, const std::optional<Sha256Digest>& expected_digest) {
    context_.target->get_object(
        object_.key, block_offset, std::min(kChecksumBlockSize, object_.size - block_offset),
        bind_success_step([this, block_offset, expected_digest](const ObjectRange& block) {
          if (block.info.size != object_.size) {
            return finish(make_error(ErrorCause::kDamaged, "it has {} bytes, expected {}",
                                     block.info.size, object_.size));
          }
          if (!expected_digest) return finish(block);
          verify_block(block, block_offset, *expected_digest);
        }));
  }

  void verify_block(const ObjectRange& block, std::uint64_t block_offset,
                    const Sha256Digest& expected_digest) {
    context_.jobs.submit(
        [bytes = block.bytes] { return compute_sha256(bytes.view); },
        bind_step([this, block, block_offset, expected_digest](const Sha256Digest& digest) {
          if (digest == expected_digest) {
            return finish(ObjectRange{block.info, block.bytes.slice(offset_ - block_offset)});
          }
          finish(make_error(
              ErrorCause::kDamaged, "{} bytes at offset {} have SHA-256 {}, expected {}",
              block.bytes.size(), block_offset, to_hex(digest), to_hex(expected_digest)));
        }));
  }

  Context& context_;
  storage::ExportRecord object_;
  std::uint64_t offset_;
};

}  // namespace

void compute_checksum_list(Context& context, const upload::VersionKey& key,
                           const storage::Attempt& attempt, std::uint64_t size,
                           Callback<Buffer> callback) {
  start_operation<ChecksumPass>(context, key, attempt, size, std::move(callback));
}

void read_checksum_list(Context& context, const storage::ExportRecord& object,
                        const Callback<SharedBytes>& callback) {
  const std::string list_key = find_checksum_list_key(object.key).value();
  const std::size_t digests_size = compute_digests_size(object.size);
  context.target->get_object(
      list_key, 0, digests_size + kDigestSize, [=](const Expected<ObjectRange>& list) {
        if (list && (list->bytes.size() < digests_size ||
                     !list_key.ends_with(hash_checksum_list(list->bytes.view)))) {
          return callback(
              make_error(ErrorCause::kDamaged, "its checksum list {} was altered", list_key));
        }
        callback(list.map(&ObjectRange::bytes));
      });
}

void read_checked_range(Context& context, storage::ExportRecord object, std::uint64_t offset,
                        Callback<ObjectRange> callback) {
  start_operation<CheckedRead>(context, std::move(object), offset, std::move(callback));
}

void delete_checksum_list(Context& context, const std::string& object_key,
                          const Callback<>& callback) {
  const std::string list_key = find_checksum_list_key(object_key).value();
  const auto report_error = [callback](const Error& error) {
    callback(error.cause == ErrorCause::kNotFound ? Expected<>() : make_unexpected(error));
  };
  context.target->head_object(object_key, [=, &context](const Expected<ObjectInfo>& object) {
    if (!object) return report_error(object.error());
    context.target->head_object(list_key, [=, &context](const Expected<ObjectInfo>& list) {
      if (!list) return report_error(list.error());
      if (list->size <= compute_digests_size(object->size)) return callback({});
      context.target->delete_object(list_key, callback);
    });
  });
}

}  // namespace haul::exporter
