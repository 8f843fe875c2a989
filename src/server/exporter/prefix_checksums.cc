#include "server/exporter/prefix_checksums.h"

#include "server/exporter/keys.h"

namespace haul::exporter {
namespace {

// Part of the format of the export target.
constexpr std::uint64_t kChecksumBlockSize = 4 * kMebibyte;
constexpr std::size_t kDigestSize = sizeof(Sha256Digest);

// Used by one job at a time.
struct PrefixHasher {
  std::uint64_t prefix_size = 0;
  Sha256State prefix_hash;
  Sha256State block_hash;
  Buffer checksum_list;

  // Ignores the bytes beyond `prefix_size`. Returns the number of bytes hashed so far.
  std::uint64_t add_bytes(Bytes data) {
    data = data.first(std::min<std::uint64_t>(data.size(), prefix_size - prefix_hash.byte_count));
    while (!data.empty()) {
      const Bytes chunk = data.first(
          std::min<std::uint64_t>(data.size(), kChecksumBlockSize - block_hash.byte_count));
      data = data.subspan(chunk.size());
      prefix_hash.update(chunk);
      block_hash.update(chunk);
      if (block_hash.byte_count == kChecksumBlockSize || prefix_hash.byte_count == prefix_size) {
        Encoder(checksum_list).write(std::exchange(block_hash, {}).compute_digest());
      }
    }
    return prefix_hash.byte_count;
  }
};

class ChecksumPass : public std::enable_shared_from_this<ChecksumPass> {
 public:
  ChecksumPass(Context& context, storage::UploadRecord record,
               storage::Callback<PrefixChecksums> callback)
      : context_(context),
        record_(std::move(record)),
        hasher_(std::make_shared<PrefixHasher>(PrefixHasher{record_.stored_size})),
        callback_(std::move(callback)) {}

  void hash_from(std::uint64_t offset) {
    if (offset == record_.stored_size) return check_local_copy();
    context_.store.read_record_data(
        record_.identity, record_.state.generation, offset,
        [this, self = shared_from_this()](const Expected<SharedBytes>& bytes) {
          if (!bytes) return callback_(make_unexpected(bytes.error()));
          context_.jobs.submit(
              [hasher = hasher_, data = *bytes] { return hasher->add_bytes(data.view); },
              [this, self](std::uint64_t next_offset) { hash_from(next_offset); });
        });
  }

 private:
  // The store reads an earlier export in place of a damaged copy, and that may have no checksums.
  void check_local_copy() {
    context_.store.find_record(
        record_.identity,
        [this, self = shared_from_this()](const Expected<storage::UploadRecord>& current) {
          if (!current) return callback_(make_unexpected(current.error()));
          if (current->is_damaged || current->stored_size < record_.stored_size) {
            return callback_(make_error(ErrorCause::kUnavailable, "the stored prefix is damaged"));
          }
          callback_(PrefixChecksums{hasher_->prefix_hash.compute_digest(), hasher_->checksum_list});
        });
  }

  Context& context_;
  storage::UploadRecord record_;
  std::shared_ptr<PrefixHasher> hasher_;
  storage::Callback<PrefixChecksums> callback_;
};

Expected<SharedBytes> read_exact_range(Target& target, const std::string& key, std::uint64_t offset,
                                       std::uint64_t length) {
  Expected<Buffer> bytes = target.read_range(key, offset, length);
  HAUL_TRY(bytes);
  if (bytes->size() != length) return make_error(ErrorCause::kFailed, "{} is too short", key);
  return SharedBytes::take(std::move(*bytes));
}

}  // namespace

void compute_prefix_checksums(Context& context, const storage::UploadRecord& record,
                              storage::Callback<PrefixChecksums> callback) {
  std::make_shared<ChecksumPass>(context, record, std::move(callback))->hash_from(0);
}

Expected<> write_checksum_list(Target& target, Bytes checksum_list) {
  const std::string key = make_checksum_list_key(checksum_list);
  HAUL_TRY(target.write_object(key, checksum_list));
  return target.verify_object(key, checksum_list.size(), compute_sha256(checksum_list));
}

Expected<SharedBytes> read_exported_range(Target& target, const storage::ExportRecord& object,
                                          std::uint64_t offset, std::size_t length) {
  const std::optional<std::string> list_key = find_checksum_list_key(object.key);
  if (!list_key) return read_exact_range(target, object.key, offset, length);

  const std::uint64_t block_count = (object.size - 1) / kChecksumBlockSize + 1;
  const auto list = read_exact_range(target, *list_key, 0, block_count * kDigestSize);
  HAUL_TRY(list);
  if (make_checksum_list_key(list->view) != *list_key) {
    return make_error(ErrorCause::kFailed, "its checksum list {} was altered", *list_key);
  }
  const std::uint64_t block_index = offset / kChecksumBlockSize;
  const std::uint64_t block_offset = block_index * kChecksumBlockSize;
  const std::uint64_t block_size = std::min(kChecksumBlockSize, object.size - block_offset);
  const auto block = read_exact_range(target, object.key, block_offset, block_size);
  HAUL_TRY(block);
  const Sha256Digest digest = compute_sha256(block->view);
  const Bytes expected_digest = list->view.subspan(block_index * kDigestSize, kDigestSize);
  if (!std::ranges::equal(digest, expected_digest)) {
    return make_error(ErrorCause::kFailed, "{} bytes at offset {} have SHA-256 {}, expected {}",
                      block_size, block_offset, to_hex(digest), to_hex(expected_digest));
  }
  const std::uint64_t skipped_size = offset - block_offset;
  return block->slice(skipped_size, std::min<std::uint64_t>(length, block_size - skipped_size));
}

}  // namespace haul::exporter
