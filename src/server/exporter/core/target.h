// The archive's storage, one request per call: S3, a directory, or a simulated one.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/sha256.h"
#include "server/catalog/coordinator.h"
#include "server/exporter/core/preemption.h"

namespace haul::exporter {

using catalog::ProgressObserver;
using storage::Callback;

// An object up to this size is written by one request, whatever the configuration.
inline constexpr std::uint64_t kMinPartSize = 5 * kMebibyte;

// The bytes of an object or of one part, without a copy into one buffer.
struct Payload {
  std::vector<SharedBytes> chunks;
  std::uint64_t size = 0;
  Sha256Digest sha256{};
  std::shared_ptr<Preemption> preemption;  // May be null, and a target may ignore it.

  static Payload create(Buffer content);
};

struct ObjectInfo {
  std::uint64_t size = 0;
  std::string tag;       // Such as the ETag: a write of other bytes changes it. Never empty.
  bool is_cold = false;  // By head_object(): a read fails until an operator restores the object.
};

struct ObjectRange {
  ObjectInfo info;
  SharedBytes bytes;
};

// Where a write goes, and under which condition.
struct ObjectHeader {
  std::string key;
  // Empty: the write only creates the object. Otherwise it only replaces the one with this tag.
  std::string replaced_tag;
  std::string content_type = "application/octet-stream";
  std::map<std::string, std::string> metadata;  // Lowercase names, printable ASCII values.
  bool is_urgent = false;                       // The write waits for no other one.
};

struct WriteReceipt {
  std::string tag;
  // The target has echoed the SHA-256. Otherwise only reading shows what it has stored.
  bool is_verified = false;
};
// Empty if the condition of ObjectHeader::replaced_tag did not hold, so nothing was written.
using WriteResult = std::optional<WriteReceipt>;

struct MultipartUpload {
  ObjectHeader header;
  std::string id;
  std::uint64_t part_size = 0;  // Of every part but the last.
};

struct UploadedPart {
  WriteReceipt receipt;
  Sha256Digest sha256{};
};

struct KeyPage {
  std::vector<std::string> keys;  // In the target's order; see Target::list_objects().
  bool is_truncated = false;      // Then `keys` is not empty.
  std::vector<ObjectInfo> infos;  // Of each key, or empty if the listing has none.
};

// Asynchronous and single-threaded. Every request ends by a deadline, and none is retried. A
// request that failed may still take effect, at any later time. An object is whole and durable
// once it is visible. A missing object or multipart upload is ErrorCause::kNotFound, and an error
// is temporary only if repeating the same request may succeed.
class Target {
 public:
  virtual ~Target() = default;

  virtual void put_object(ObjectHeader header, Payload payload, Callback<WriteResult> callback) = 0;

  // Returns MultipartUpload::id.
  virtual void start_multipart(ObjectHeader header, Callback<std::string> callback) = 0;
  // `part_index` starts at 0. Sending a part again replaces it.
  virtual void put_part(MultipartUpload upload, std::size_t part_index, Payload payload,
                        Callback<WriteReceipt> callback) = 0;
  virtual void complete_multipart(MultipartUpload upload, std::vector<UploadedPart> parts,
                                  Callback<WriteResult> callback) = 0;
  virtual void abort_multipart(MultipartUpload upload, Callback<> callback) = 0;
  // An interrupted completion may create the object and leave its upload open. An abort then
  // destroys the object, which stays readable for a while. See journal/multipart-aborts.md.
  [[nodiscard]] virtual bool may_share_parts() const { return false; }
  // The ids of the open uploads of `key`. Precondition: may_share_parts() has been true.
  virtual void list_uploads(const std::string& /*key*/,
                            const Callback<std::vector<std::string>>& callback) {
    callback(std::vector<std::string>());
  }

  virtual void head_object(std::string key, Callback<ObjectInfo> callback) = 0;
  // Returns `length` bytes at `offset`, or fewer if the object ends. Fails with
  // ErrorCause::kDamaged if it has no byte at `offset`. Precondition: length > 0.
  void get_object(std::string key, std::uint64_t offset, std::size_t length,
                  Callback<ObjectRange> callback) {
    get_observed_object(std::move(key), offset, length, nullptr, std::move(callback));
  }
  // As get_object(). During a slow read, `observer` may receive the number of bytes that have
  // arrived.
  virtual void get_observed_object(std::string key, std::uint64_t offset, std::size_t length,
                                   const ProgressObserver& observer,
                                   Callback<ObjectRange> callback) = 0;
  // Deletes its noncurrent versions and unfinished writes too. Succeeds if the object does not
  // exist, and fails with ErrorCause::kPermissionDenied if it is locked, which leaves it readable.
  virtual void delete_object(std::string key, Callback<> callback) = 0;
  // The same for a key that no multipart upload has had. Concurrent calls may share requests.
  virtual void delete_small_object(std::string key, Callback<> callback) {
    delete_object(std::move(key), std::move(callback));
  }
  [[nodiscard]] virtual bool may_have_locks() const { return false; }
  // Of all versions of the object. An empty `key` asks for the status of a new object.
  // Without may_have_locks(), it answers inside the call.
  virtual void check_lock(const std::string& /*key*/,
                          const Callback<catalog::LockStatus>& callback) {
    callback(catalog::LockStatus::kUnsupported);
  }
  // The keys that start with `prefix` and follow `after`. Only those below .haul/ are in byte
  // order. For others, only the last key of a page continues a listing without omissions, and a
  // key may be repeated.
  virtual void list_objects(std::string prefix, std::string after, Callback<KeyPage> callback) = 0;
  // As list_objects(), for a caller that needs one key. A whole page can take S3 seconds.
  virtual void list_first_object(std::string prefix, std::string after,
                                 Callback<KeyPage> callback) {
    list_objects(std::move(prefix), std::move(after), std::move(callback));
  }
  // The first page of a prefix that seldom has a key. Concurrent calls may share requests.
  virtual void list_rare_objects(std::string prefix, Callback<KeyPage> callback) {
    list_objects(std::move(prefix), "", std::move(callback));
  }

  // Succeeds if the objects survive a restart of this machine and the loss of its data disk. After
  // one success, every other request fails with ErrorCause::kUnavailable while this one would. So
  // do those on a target that is not external and may be an empty mount point.
  virtual void check_external(Callback<> callback) = 0;
  // True if the target protects stored bytes with its own checksums, so that an unchanged tag
  // proves unchanged bytes. Otherwise a check reads the object.
  [[nodiscard]] virtual bool has_reliable_tags() const = 0;
};

// As Target::head_object(), but a missing object is no error.
void check_existence(Target& target, std::string key, Callback<bool> callback);

// The object with `tag` may share its bytes with an open upload. See Target::may_share_parts().
bool may_share_parts(const Target& target, std::string_view tag);

// For the outcome of a deletion of `key`. ErrorCause::kPermissionDenied remains only if the object
// is, or may be, locked: any other refusal becomes ErrorCause::kFailed.
Callback<> classify_refusal(Target& target, std::string key, Callback<> callback);

}  // namespace haul::exporter
