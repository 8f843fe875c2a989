// Reads this disk's copies, and has the damage that it finds recorded.
#pragma once

#include "server/storage/copy_repair.h"

namespace haul::storage {

class CopyReader {
 public:
  CopyReader(const StoreParts& parts, UploadTable& uploads, CopyRepair& repair)
      : parts_(parts), uploads_(uploads), repair_(repair) {}

  // See CopyStore::read_copy().
  void read_copy(upload::VersionKey key, std::uint64_t offset, Callback<CopyRange> callback,
                 std::size_t needed_size = kMaxReadSize);
  // Reads back the upload's unchecked bytes. The upload is busy meanwhile.
  void check_copy(ActiveUpload& upload);

 private:
  void handle_read_error(const StoredRecord& stored, std::uint64_t offset, const Error& error,
                         Callback<CopyRange> callback);
  void check_range(ActiveUpload& upload, std::uint64_t offset, TimePoint deadline);

  StoreParts parts_;
  UploadTable& uploads_;
  CopyRepair& repair_;
};

}  // namespace haul::storage
