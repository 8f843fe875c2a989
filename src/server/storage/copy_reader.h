// Reads this disk's copies, and records the damage that it finds.
#pragma once

#include "server/storage/upload_table.h"

namespace haul::storage {

class CopyReader {
 public:
  using ReadErrorHandler = std::function<void(const UploadIdentity&, std::uint64_t offset)>;

  CopyReader(const StoreParts& parts, UploadTable& uploads) : parts_(parts), uploads_(uploads) {}

  // See Store::read_record_data().
  void read_data(const UploadIdentity& identity, std::uint64_t generation, std::uint64_t offset,
                 Callback<SharedBytes> callback);
  // As read_data(), for an `offset` below the stored size of the copy that `stored` names.
  void read_stored_data(const StoredRecord& stored, std::uint64_t offset,
                        Callback<SharedBytes> callback);
  // Reads back the upload's unchecked bytes, so that a completion never rests on a copy that was
  // damaged while it lay idle. For the owner of the upload. Damage is ErrorCause::kFailed.
  void check_copy(ActiveUpload& upload, Callback<> callback);
  void set_export_reader(Store::ExportReader reader) { export_reader_ = std::move(reader); }
  // `handler` is called for each read that the disk fails.
  void set_read_error_handler(ReadErrorHandler handler) {
    read_error_handler_ = std::move(handler);
  }

 private:
  void report_read_error(const UploadIdentity& identity, std::uint64_t offset);
  void check_range(ActiveUpload& upload, std::uint64_t offset, TimePoint deadline,
                   Callback<> callback);
  void handle_damage(const StoredRecord& stored, const Error& cause, std::uint64_t offset,
                     Callback<SharedBytes> callback);
  void read_export(const UploadRecord& record, std::uint64_t offset,
                   const Callback<SharedBytes>& callback);

  StoreParts parts_;
  UploadTable& uploads_;
  Store::ExportReader export_reader_;
  ReadErrorHandler read_error_handler_;
};

}  // namespace haul::storage
