// Finds the first unusable extent of a copy, and replaces it by appended bytes.
//
// A pass reads and hashes the copy from its intact size. At an extent that fails, it uses the
// pending bytes if they cover the extent, and otherwise stops. The old extent is freed only after
// its replacement has matched the stored checksum, is durable and has been read back. At the end of
// the copy, the hash must be the one from before the damage. See journal/extent-repair.md.
#pragma once

#include "server/storage/writer_table.h"

namespace haul::storage {

class CopyRepair {
 public:
  CopyRepair(const StoreParts& parts, FileSystem& file_system, UploadTable& uploads,
             WriterTable& writers)
      : parts_(parts), file_system_(file_system), uploads_(uploads), writers_(writers) {}

  // These two may start a pass, during which the upload is busy. Precondition: it is not.
  // After a failed read at `offset`. If the pass reads everything, the record does not change.
  void locate_damage(ActiveUpload& upload, std::uint64_t offset);
  // Does nothing unless the copy is damaged.
  void continue_repair(ActiveUpload& upload);

  // Calls continue_repair() after the queued operations, since a read error may have ended.
  void request_check(const upload::VersionKey& key);

 private:
  struct Pass {
    ActiveUpload* upload = nullptr;
    DamagedCopy progress;
    bool uses_pending_bytes = false;  // False if they continue from a later offset.
    TimePoint deadline;
  };

  void queue_pass(const Pass& pass);
  void start_waiting_passes();
  void read_next_range(const Pass& pass);
  void hash_range(Pass pass, SharedBytes bytes);
  void replace_extents(const Pass& pass, ExtentRange range);
  void fail_repair(ActiveUpload& upload, Error error);
  void finish_pass(const Pass& pass);

  StoreParts parts_;
  FileSystem& file_system_;
  UploadTable& uploads_;
  WriterTable& writers_;
  std::deque<Pass> waiting_passes_;
  std::uint64_t running_bytes_ = 0;
};

}  // namespace haul::storage
