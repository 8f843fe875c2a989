// The bytes on one server's disk. RecordStore's observers report each change of a copy.
#pragma once

#include <memory>

#include "server/storage/callback.h"
#include "server/storage/record.h"

namespace haul::storage {

// The writer is admitted.
struct WriterOpened {
  std::uint64_t append_offset = 0;  // The intact size, and the bytes that are not yet synced.
};

// Ends the writer, and may replace WriterOpened. Its unsynced bytes may be lost.
//
//   kCancelled                   The copy was dropped or found damaged, or an append lacked its
//                                base state: open again at once.
//   kRemoved                     A tombstone covers the attempt of this writer, another or the
//   copy. kContentMismatch             The bytes are not those of the copy, or the copy is
//   mismatched. kLimitExceeded               The name or the size is above its limit. kNoSpace,
//   kQuotaExceeded, kOverloaded, kIo, kDamaged (the index)
struct WriterFailed {
  Error error;
};

// Flow control: `byte_count` more appended bytes have left memory, stored or discarded. It covers
// every append, so it also follows the writer's failure and its destruction.
struct BytesReleased {
  std::uint64_t byte_count = 0;
  // If these bytes ended a batch, the hash state after them. They are not durable yet.
  std::optional<Sha256State> end_state;
};

using WriterEvent = std::variant<WriterOpened, WriterFailed, BytesReleased>;
// Runs inside Store::process(), and may call the store.
using WriterEventSink = std::function<void(WriterEvent)>;

// One source of a version's bytes; several may be open. Only its destruction may follow the
// store's. Bytes that it has appended are committed after its destruction too.
class CopyWriter {
 public:
  virtual ~CopyWriter() = default;

  // May precede WriterOpened. Bytes already held or beyond the Seal are skipped, and an append that
  // would leave a gap is discarded. Bytes are stored only if they extend the writer's own prefix:
  // `base_state` is the hash state at `offset`, and is required unless `offset` is 0 or this writer
  // has appended every byte since its last base state or stored byte.
  //
  // Appends to a DamagedCopy repair it. They replace the extent at its intact size, if they match
  // the stored checksum. The intact size then advances to the next unusable extent or to the end.
  virtual void append_data(std::uint64_t offset, SharedBytes data,
                           const std::optional<Sha256State>& base_state) = 0;
  // The same for bytes of another copy, which are stored only if the prefix then has
  // `range.end_digest`, or that is unknown. `owner` owns that prefix.
  virtual void append_range(std::uint64_t offset, CopyRange range, const Attempt& owner) = 0;
  // Commits the bytes appended so far without waiting for a batch to fill.
  virtual void flush_data() = 0;
  // Further appends are staged: they are synced, but raise no known size.
  virtual void set_staging(bool is_staging) = 0;
};

// A repair copies bytes that another replica has admitted, so only the free space limits it.
// The flushed bytes of an urgent upload share no batch with bulk data.
enum class WriterPurpose : std::uint8_t { kUpload, kUrgentUpload, kRepair };

enum class DropReason : std::uint8_t { kEvicted, kMismatched, kRemoved, kHandedOff };

using CheckObserver = std::function<void(const upload::VersionKey&, std::uint64_t checked_size)>;

class CopyStore {
 public:
  virtual ~CopyStore() = default;

  // `state`, with the writer's attempt, is merged with the next batch, Seal or merge, so no byte is
  // stored without its attempt. Space is reserved in increments: state.expected_size, which may be
  // 0 or too low, only refuses at once a version that cannot fit.
  virtual std::unique_ptr<CopyWriter> open_writer(upload::VersionKey key, UploadState state,
                                                  WriterEventSink sink, WriterPurpose purpose) = 0;
  std::unique_ptr<CopyWriter> open_writer(upload::VersionKey key, UploadState state,
                                          WriterEventSink sink) {
    return open_writer(std::move(key), std::move(state), std::move(sink), WriterPurpose::kUpload);
  }
  // As RecordStore::merge_state(). `attempt` then owns the bytes that remain. The only other way to
  // own a copy is to write its first bytes.
  virtual void adopt_copy(upload::VersionKey key, UploadState state, const Attempt& attempt,
                          Callback<UploadRecord> callback) = 0;
  // As check_copy() and RecordStore::merge_state(), but merges only if the copy matches state.seal
  // and no other Seal is stored. Otherwise the bytes stay, and it fails with kCancelled if the copy
  // is short or damaged, and else with kContentMismatch.
  virtual void seal_copy(upload::VersionKey key, UploadState state,
                         Callback<UploadRecord> callback) = 0;

  // Returns between 1 and kMaxReadSize checksummed bytes at `offset`, from this disk only, also of
  // a damaged or mismatched copy. kNotFound if `offset` is not below the stored size; kDamaged or
  // kIo if the extent at `offset` is unusable.
  void read_copy(upload::VersionKey key, std::uint64_t offset, Callback<SharedBytes> callback) {
    read_copy_range(std::move(key), offset, kMaxReadSize,
                    [callback = std::move(callback)](Expected<CopyRange> range) {
                      callback(range.map([](CopyRange& found) { return std::move(found.data); }));
                    });
  }
  // The same, but it stops after the extent that completes `needed_size` bytes, which is not 0.
  virtual void read_copy_range(upload::VersionKey key, std::uint64_t offset,
                               std::size_t needed_size, Callback<CopyRange> callback) = 0;
  // Reads back the bytes that were stored before the version was last opened, so that a completion
  // does not rest on a copy that was damaged while it was idle. Returns the record afterwards.
  // Of bytes that arrived through a writer that is still open, it checks only the files' sizes.
  virtual void check_copy(upload::VersionKey key, Callback<UploadRecord> callback) = 0;
  // Call it before checking the exported object. A writer of the version that is open at any later
  // time voids it, and so do check_copy() and seal_copy(), since a completion may then rest on this
  // copy.
  virtual void begin_eviction(const upload::VersionKey& key) = 0;
  // Frees the copy and keeps the state, if both still equal those of `record`, on which the caller
  // based its decision. kEvicted also requires a valid begin_eviction(). Returns the current
  // record.
  virtual void drop_copy(UploadRecord record, DropReason reason,
                         Callback<UploadRecord> callback) = 0;

  // `observer` is called with the old record at the moment when the store decides to free a copy.
  // It must not call the store.
  virtual void add_drop_observer(std::function<void(const UploadRecord&, DropReason)> observer) = 0;
  // `observer` is called a few times a second while a read-back advances. It must not call the
  // store.
  virtual void set_check_observer(CheckObserver observer) = 0;
};

}  // namespace haul::storage
