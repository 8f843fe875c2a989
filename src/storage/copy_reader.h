// Reads this disk's copies, and records the damage that it finds.
#pragma once

#include "storage/upload_table.h"

namespace haul::storage {

class CopyReader {
 public:
  CopyReader(const StoreParts& parts, UploadTable& uploads) : parts_(parts), uploads_(uploads) {}

  // See Store::read_record_data().
  void read_data(const UploadIdentity& identity, std::uint64_t generation, std::uint64_t offset,
                 Callback<SharedBytes> callback);
  // Reads back the upload's unchecked bytes, so that a completion never rests on a copy that was
  // damaged while it lay idle. For the owner of the upload. Damage is ErrorKind::kPermanent.
  void check_copy(ActiveUpload& upload, Callback<> callback);
  void set_export_reader(Store::ExportReader reader) { export_reader_ = std::move(reader); }

 private:
  void check_range(ActiveUpload& upload, std::uint64_t offset, TimePoint deadline,
                   Callback<> callback);
  void handle_damage(const StoredRecord& stored, const Error& cause, std::uint64_t offset,
                     Callback<SharedBytes> callback);
  void read_export(const UploadRecord& record, std::uint64_t offset,
                   const Callback<SharedBytes>& callback);

  StoreParts parts_;
  UploadTable& uploads_;
  Store::ExportReader export_reader_;
};

}  // namespace haul::storage
