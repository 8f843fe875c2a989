#include "server/exporter/object/verified_reader.h"

#include <algorithm>

#include "server/exporter/object/hash_list.h"
#include "server/exporter/object/object_inspection.h"
#include "server/exporter/object/object_write.h"

namespace haul::exporter {
namespace {

constexpr std::size_t kMaxCachedObjectCount = 256;
// 3.4 MB. The latest object stays even if it has more blocks.
constexpr std::size_t kMaxCachedBlockCount = 32'768;

}  // namespace

void VerifiedReader::read_range(const storage::ExportRecord& object, std::uint64_t offset,
                                const Callback<ObjectRange>& callback) {
  if (object.size <= storage::kMaxReadSize) {
    return read_block(object, offset, {}, {object.size, *object.sha256}, callback);
  }
  find_hashes(object, [this, object, offset, callback](const Expected<BlockHashes>& hashes) {
    if (!hashes) return callback(make_unexpected(hashes.error()));
    const auto end = std::ranges::upper_bound(**hashes, offset, {}, &Sha256State::byte_count);
    read_block(object, offset, end == (*hashes)->begin() ? Sha256State() : *std::prev(end),
               end == (*hashes)->end() ? upload::Seal{object.size, *object.sha256}
                                       : upload::Seal{end->byte_count, end->compute_digest()},
               callback);
  });
}

void VerifiedReader::find_hashes(const storage::ExportRecord& object,
                                 Callback<BlockHashes> callback) {
  auto entry = std::ranges::find_if(entries_, [&](const Entry& candidate) {
    return candidate.sha256 == object.sha256 && candidate.key == object.key;
  });
  if (entry != entries_.end()) {
    entries_.splice(entries_.begin(), entries_, entry);
    if (entry->hashes) return callback(entry->hashes);
    return entry->callbacks.push_back(std::move(callback));
  }
  entry =
      entries_.insert(entries_.begin(), {object.key, *object.sha256, {}, {std::move(callback)}});
  read_hash_list(object, [this, entry](const Expected<BlockHashes>& hashes) {
    Entry finished = std::move(*entry);
    entries_.erase(entry);
    if (hashes) entries_.push_front({finished.key, finished.sha256, *hashes});
    evict_entries();
    for (const auto& waiting_callback : finished.callbacks) waiting_callback(hashes);
  });
}

void VerifiedReader::read_hash_list(const storage::ExportRecord& object,
                                    const Callback<BlockHashes>& callback) {
  const std::optional<std::string> list_key = find_hash_list_key(object.key, object.size);
  if (!list_key) return compute_hashes(object, callback);
  context_.target->get_object(
      *list_key, 0, get_hash_list_size(object.size),
      [this, object, callback](const Expected<ObjectRange>& list) {
        if (!list && list.error().is_temporary()) return callback(make_unexpected(list.error()));
        auto hashes =
            decode_hash_list(list ? list->bytes.view : Bytes(), {object.size, *object.sha256});
        if (!hashes) return compute_hashes(object, callback);
        callback(std::make_shared<const std::vector<Sha256State>>(std::move(*hashes)));
      });
}

void VerifiedReader::compute_hashes(const storage::ExportRecord& object,
                                    const Callback<BlockHashes>& callback) {
  inspect_object(
      context_, {object.key, object.size, object.sha256},
      [this, object, callback](Expected<Inspection> inspection) {
        callback(inspection.and_then([&](Inspection& result) -> Expected<BlockHashes> {
          if (!result.is_intact()) return make_error(ErrorCause::kDamaged, "it {}", result.defect);
          result.block_hashes.pop_back();
          store_hash_list(object, result.block_hashes);
          return std::make_shared<std::vector<Sha256State>>(std::move(result.block_hashes));
        }));
      });
}

// No read waits for it. After a failure, the next cache miss hashes the object again.
void VerifiedReader::store_hash_list(const storage::ExportRecord& object,
                                     const std::vector<Sha256State>& hashes) {
  const std::optional<std::string> list_key = find_hash_list_key(object.key, object.size);
  std::optional<Buffer> list = encode_hash_list(hashes, {object.size, *object.sha256});
  if (!list_key || !list || !context_.archive.is_writable() ||
      !list_key->starts_with(context_.archive.get_layout().get_root())) {
    return;
  }
  // A removal may have ended before the write.
  const auto delete_orphaned_list = [this, key = *list_key](const Expected<ObjectInfo>& info) {
    if (info || info.error().cause != ErrorCause::kNotFound) return;
    context_.target->delete_object(key, [](const Expected<>&) {});
  };
  store_metadata(context_, *list_key, Payload::create(std::move(*list)),
                 [this, key = object.key, delete_orphaned_list](const Expected<StoredObject>&) {
                   context_.target->head_object(key, delete_orphaned_list);
                 });
}

void VerifiedReader::evict_entries() {
  std::size_t object_count = 0;
  std::size_t block_count = 0;
  std::erase_if(entries_, [&](const Entry& entry) {
    if (!entry.hashes) return false;
    block_count += entry.hashes->size();
    return ++object_count > (block_count > kMaxCachedBlockCount ? 1 : kMaxCachedObjectCount);
  });
}

void VerifiedReader::read_block(const storage::ExportRecord& object, std::uint64_t offset,
                                const Sha256State& start, const upload::Seal& end,
                                const Callback<ObjectRange>& callback) {
  const auto verify_block = [offset, start,
                             end](const ObjectRange& block) -> Expected<ObjectRange> {
    Sha256State hash = start;
    hash.update(block.bytes.view);
    if (hash.compute_digest() == end.sha256) {
      return ObjectRange{block.info, block.bytes.slice(offset - start.byte_count)};
    }
    return make_error(ErrorCause::kDamaged, "its bytes from {} to {} were altered",
                      start.byte_count, end.size);
  };
  context_.target->get_object(object.key, start.byte_count, end.size - start.byte_count,
                              [this, verify_block, callback](const Expected<ObjectRange>& block) {
                                if (!block) return callback(block);
                                context_.jobs.submit(std::bind_front(verify_block, *block),
                                                     callback);
                              });
}

}  // namespace haul::exporter
