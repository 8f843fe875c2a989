// Replaces extents that the disk cannot read by the same bytes from other replicas.
//
// A read error says nothing about the data, and may end. The copy is therefore never marked as
// damaged or dropped: an extent is freed only after its replacement has matched the stored
// checksum, is durable and has been read back. See journal/read-errors.md.
#pragma once

#include <map>
#include <set>

#include "server/storage/copy_reader.h"

namespace haul::storage {

// Works on one range of one copy at a time. Its queue is in memory; the scrub refills it.
class ExtentRepair {
 public:
  ExtentRepair(const StoreParts& parts, FileSystem& file_system, UploadTable& uploads,
               CopyReader& reader)
      : parts_(parts), file_system_(file_system), uploads_(uploads), reader_(reader) {}

  // See Store::set_replica_reader().
  void set_replica_reader(Store::ReplicaReader reader, std::uint64_t bytes_per_second);
  void process(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;
  // The copies that had a read error, and have not since been read to their end.
  [[nodiscard]] std::size_t get_pending_count() const { return pending_.size(); }

 private:
  struct PendingCopy {
    std::uint64_t offset = 0;  // The first byte that is not known to be readable.
    std::uint64_t failure_count = 0;
  };
  struct Step {
    StoredRecord stored;
    std::uint64_t offset = 0;
    ExtentRange unreadable;
    Buffer fetched_bytes;  // From unreadable.offset.
  };

  void handle_read_error(const UploadIdentity& identity, std::uint64_t offset);
  void read_local_range();
  void fetch_next_bytes();
  void write_replacement();
  void commit_replacement(const ExtentRange& replacement);
  void advance_copy(std::uint64_t end_offset);
  void retry_copy();
  void finish_copy();

  StoreParts parts_;
  FileSystem& file_system_;
  UploadTable& uploads_;
  CopyReader& reader_;
  Store::ReplicaReader replica_reader_;
  std::uint64_t bytes_per_second_ = 1;
  std::map<UploadIdentity, PendingCopy> pending_;
  std::set<std::pair<TimePoint, UploadIdentity>> due_times_;  // All pending copies but step_'s.
  Step step_;
  TimePoint step_time_;  // The earliest start of the next step; kNever during one.
};

}  // namespace haul::storage
