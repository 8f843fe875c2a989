// Reads this disk's copies, and has the damage that it finds recorded.
#pragma once

#include <map>

#include "server/storage/copy_repair.h"

namespace haul::storage {

class CopyReader {
 public:
  CopyReader(const StoreParts& parts, UploadTable& uploads, CopyRepair& repair)
      : parts_(parts), uploads_(uploads), repair_(repair) {}

  // See CopyStore::read_copy().
  void read_copy(upload::VersionKey key, std::uint64_t offset, Callback<CopyRange> callback,
                 std::size_t needed_size = kMaxReadSize);
  // Reads back all of the upload's unchecked bytes. The upload is busy meanwhile.
  void check_copy(ActiveUpload& upload);
  void set_check_observer(CheckObserver observer) { check_observer_ = std::move(observer); }

  void process(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  struct LongCheck {
    std::uint64_t size = 0;
    TimePoint expiry_time;
  };

  void handle_read_error(const StoredRecord& stored, std::uint64_t offset, const Error& error,
                         Callback<CopyRange> callback);
  void check_range(ActiveUpload& upload, std::uint64_t offset, TimePoint start_time,
                   TimePoint report_time);
  void finish_check(ActiveUpload& upload, TimePoint start_time);
  // Repeats the read after ErrorCause::kIo, until `deadline`. Precondition: the upload is busy.
  void read_with_retries(const ActiveUpload& upload, std::uint64_t offset, TimePoint deadline,
                         Callback<CopyRange> callback);
  [[nodiscard]] TimePoint compute_retry_deadline(const ActiveUpload& upload) const;

  StoreParts parts_;
  UploadTable& uploads_;
  CopyRepair& repair_;
  CheckObserver check_observer_;
  std::deque<std::pair<TimePoint, std::function<void()>>> retries_;
  std::map<std::uint64_t, LongCheck> long_checks_;  // By copy id.
};

}  // namespace haul::storage
