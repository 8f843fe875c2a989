#include "server/exporter/object/copy_transfer.h"

#include <algorithm>

#include "server/exporter/core/concurrent_steps.h"
#include "server/exporter/core/operation.h"
#include "server/exporter/object/hash_list.h"
#include "server/exporter/object/object_write.h"

namespace haul::exporter {
namespace {

constexpr std::uint64_t kMaxPartCount = 10'000;  // The limit of S3.
constexpr std::size_t kMaxConcurrentPartCount = 4;
constexpr std::uint64_t kMaxPartSizeVariation = 64 * kKibibyte;
// A connection has buffers too. This keeps small files from taking all of the connections.
constexpr std::uint64_t kMaxConcurrentPutCount = 512;

class RangeRead final : public Operation<Payload> {
 public:
  RangeRead(storage::CopyStore& store, upload::VersionKey key, std::uint64_t offset,
            std::uint64_t size, ResultCallback callback)
      : Operation(std::move(callback)),
        store_(store),
        key_(std::move(key)),
        offset_(offset),
        size_(size) {}

  void start() {
    if (payload_.size == size_) return finish(std::move(payload_));
    store_.read_copy_range(key_, offset_ + payload_.size, size_ - payload_.size,
                           bind_success_step([this](const storage::CopyRange& range) {
                             const SharedBytes& bytes = range.data;
                             const std::size_t length =
                                 std::min(bytes.size(), size_ - payload_.size);
                             payload_.chunks.push_back(bytes.slice(0, length));
                             payload_.size += length;
                             start();
                           }));
  }

 private:
  storage::CopyStore& store_;
  upload::VersionKey key_;
  std::uint64_t offset_;
  std::uint64_t size_;
  Payload payload_;
};

// The hash of the payload is that of the copy, so only a hash list needs hashing.
class SingleTransfer final : public Operation<WriteResult> {
 public:
  SingleTransfer(Context& context, upload::VersionKey key, const upload::Seal& content,
                 ObjectHeader header, ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        key_(std::move(key)),
        content_(content),
        header_(std::move(header)) {}

  void start() {
    context_.memory.request_lease(
        get_truck_component(header_.key),
        std::max(content_.size, context_.config.get_buffer_bytes() / kMaxConcurrentPutCount),
        bind_step([this](MemoryLease lease) {
          lease_ = std::move(lease);
          read_payload(
              context_.store, key_, 0, content_.size,
              bind_success_step([this](Payload data) { write_hash_list(std::move(data)); }));
        }));
  }

 private:
  void write_hash_list(Payload payload) {
    const std::optional<std::string> list_key = find_hash_list_key(header_.key, content_.size);
    if (!list_key) return put_object(std::move(payload));
    context_.jobs.submit(
        [payload] {
          HashListBuilder builder;
          for (const SharedBytes& chunk : payload.chunks) builder.append_bytes(chunk.view);
          return Payload::create(builder.encode_list());
        },
        bind_step([this, list_key, payload](Payload list) {
          list.preemption = lease_->preemption;
          store_metadata(context_, *list_key, std::move(list),
                         bind_success_step([this, payload] { put_object(payload); }));
        }));
  }

  void put_object(Payload payload) {
    payload.sha256 = content_.sha256;
    payload.preemption = lease_->preemption;
    context_.target->put_object(
        std::move(header_), std::move(payload),
        bind_success_step([this](WriteResult result) { finish(std::move(result)); }));
  }

  Context& context_;
  upload::VersionKey key_;
  upload::Seal content_;
  ObjectHeader header_;
  MemoryLease lease_;
};

// Reads and hashes one part at a time, in order, while earlier parts are being sent.
class MultipartTransfer final : public Operation<WriteResult> {
 public:
  MultipartTransfer(Context& context, upload::VersionKey key, const upload::Seal& content,
                    ObjectHeader header, std::uint64_t part_size, ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        key_(std::move(key)),
        content_(content),
        upload_{.header = std::move(header), .part_size = part_size} {}

  void start() {
    context_.target->start_multipart(upload_.header, bind_success_step([this](std::string id) {
                                       upload_.id = std::move(id);
                                       advance_transfer();
                                     }));
  }

 private:
  void advance_transfer() {
    if (is_preparing_part_) return;
    if (!failure_ && builder_.get_hash().byte_count < content_.size) {
      if (sending_count_ < kMaxConcurrentPartCount) prepare_part();
      return;
    }
    if (sending_count_ > 0) return;
    if (failure_) return abort_upload(make_unexpected(*failure_));
    // The target verifies only the parts, so this ties them to the Seal.
    if (builder_.get_hash().compute_digest() == content_.sha256) return write_hash_list();
    abort_upload(make_error(ErrorCause::kContentMismatch, "the copy has SHA-256 {}, expected {}",
                            to_hex(builder_.get_hash().compute_digest()), to_hex(content_.sha256)));
  }

  void prepare_part() {
    is_preparing_part_ = true;
    const std::uint64_t size =
        std::min(upload_.part_size, content_.size - builder_.get_hash().byte_count);
    context_.memory.request_lease(
        get_truck_component(upload_.header.key), size,
        bind_step([this, size](const MemoryLease& lease) { read_part(size, lease); }));
  }

  void read_part(std::uint64_t size, const MemoryLease& lease) {
    read_payload(context_.store, key_, builder_.get_hash().byte_count, size,
                 bind_step([this, lease](Expected<Payload> payload) {
                   if (payload) return hash_part(std::move(*payload), lease);
                   is_preparing_part_ = false;
                   failure_ = payload.error();
                   advance_transfer();
                 }));
  }

  void hash_part(Payload payload, const MemoryLease& lease) {
    context_.jobs.submit(
        [payload = std::move(payload), builder = builder_]() mutable {
          const bool is_first_part = builder.get_hash().byte_count == 0;
          Sha256State part_hash;
          for (const SharedBytes& chunk : payload.chunks) {
            builder.append_bytes(chunk.view, is_first_part ? nullptr : &part_hash);
          }
          payload.sha256 = (is_first_part ? builder.get_hash() : part_hash).compute_digest();
          return std::pair(std::move(payload), std::move(builder));
        },
        bind_step([this, lease](std::pair<Payload, HashListBuilder> hashed) {
          is_preparing_part_ = false;
          builder_ = std::move(hashed.second);
          if (!failure_) send_part(std::move(hashed.first), lease);
          advance_transfer();
        }));
  }

  void send_part(Payload payload, const MemoryLease& lease) {
    const std::size_t part_index = parts_.size();
    parts_.push_back({.sha256 = payload.sha256});
    ++sending_count_;
    payload.preemption = lease->preemption;
    context_.target->put_part(
        upload_, part_index, std::move(payload),
        bind_step([this, part_index, lease](const Expected<WriteReceipt>& receipt) {
          --sending_count_;
          if (receipt) ++context_.sent_part_count;
          if (receipt) parts_[part_index].receipt = *receipt;
          if (!receipt) failure_ = receipt.error();
          advance_transfer();
        }));
  }

  // It precedes the object, since an export that finds the object transfers nothing.
  void write_hash_list() {
    const auto list_key = find_hash_list_key(upload_.header.key, content_.size);
    if (!list_key) return complete_upload();
    store_metadata(context_, *list_key, Payload::create(builder_.encode_list()),
                   bind_step([this](const Expected<StoredObject>& list) {
                     list ? complete_upload() : abort_upload(make_unexpected(list.error()));
                   }));
  }

  void complete_upload() {
    if (context_.target->may_share_parts()) {
      return context_.target->list_uploads(
          upload_.header.key, bind_step([this](const Expected<std::vector<std::string>>& ids) {
            ids ? replace_uploads(*ids) : abort_upload(make_unexpected(ids.error()));
          }));
    }
    context_.target->complete_multipart(
        upload_, parts_, bind_step([this](const Expected<WriteResult>& result) {
          if (result && *result) return finish(result);
          // An earlier try may have completed the upload, which then no longer exists.
          const bool may_exist = !result && result.error().cause == ErrorCause::kNotFound;
          abort_upload(may_exist ? Expected<WriteResult>() : result);
        }));
  }

  // After a failure the object may have this upload's bytes, so it stays open. After a success,
  // none of `open_ids` has the object's bytes, or can meet its condition.
  void replace_uploads(std::vector<std::string> open_ids) {
    std::erase(open_ids, upload_.id);
    const auto abort_other = [this, open_ids](std::size_t index, const Callback<>& callback) {
      context_.target->abort_multipart({upload_.header, open_ids[index]},
                                       [callback](const Expected<>&) { callback({}); });
    };
    context_.target->complete_multipart(
        upload_, parts_, bind_success_step([=, this](const WriteResult& result) {
          if (!result) {
            return finish(make_error(ErrorCause::kUnavailable,
                                     "an interrupted or concurrent upload has written object {}",
                                     upload_.header.key));
          }
          run_steps(open_ids.size(), kMaxConcurrentPartCount, abort_other,
                    bind_success_step([this, result] { check_upload_end(result); }));
        }));
  }

  // The store may report a success although it has failed to end the upload.
  void check_upload_end(const WriteResult& result) {
    context_.target->list_uploads(
        upload_.header.key, bind_success_step([this, result](const std::vector<std::string>& ids) {
          if (std::ranges::count(ids, upload_.id) == 0) return finish(result);
          finish(make_error(ErrorCause::kUnavailable,
                            "the upload of object {} is still open after its completion",
                            upload_.header.key));
        }));
  }

  void abort_upload(const Expected<WriteResult>& result) {
    context_.target->abort_multipart(
        upload_, bind_step([this, result](const Expected<>&) { finish(result); }));
  }

  Context& context_;
  upload::VersionKey key_;
  upload::Seal content_;
  MultipartUpload upload_;
  HashListBuilder builder_;  // Of the parts so far.
  std::vector<UploadedPart> parts_;
  bool is_preparing_part_ = false;
  std::size_t sending_count_ = 0;
  std::optional<Error> failure_;
};

}  // namespace

void read_payload(storage::CopyStore& store, upload::VersionKey key, std::uint64_t offset,
                  std::uint64_t size, Callback<Payload> callback) {
  start_operation<RangeRead>(store, std::move(key), offset, size, std::move(callback));
}

void transfer_copy(Context& context, const upload::VersionKey& key, const upload::Seal& content,
                   const ObjectHeader& header, Callback<WriteResult> callback) {
  std::uint64_t part_size = std::max(context.config.part_bytes, content.size / kMaxPartCount + 1);
  // Other parts give equal bytes another ETag, so two replacements of one object exclude each
  // other.
  if (may_share_parts(*context.target, header.replaced_tag))
    part_size += 1 + context.random.draw_u64() % kMaxPartSizeVariation;
  if (content.size <= part_size) {
    return start_operation<SingleTransfer>(context, key, content, header, std::move(callback));
  }
  start_operation<MultipartTransfer>(context, key, content, header, part_size, std::move(callback));
}

}  // namespace haul::exporter
