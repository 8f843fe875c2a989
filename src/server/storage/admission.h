// Reserves disk space for the rest of each admitted upload, so that admitted uploads can finish.
#pragma once

#include "server/storage/record_table.h"

namespace haul::storage {

class Admission {
 public:
  Admission(JobQueue& jobs, FileSystem& file_system, const Index& index, const RecordTable& records,
            const StoreConfig& config)
      : jobs_(jobs), file_system_(file_system), index_(index), records_(records), config_(config) {}

  // Checks the limits that do not depend on the state of the disk.
  [[nodiscard]] Expected<> check_identity(const UploadIdentity& identity) const;
  // Reserves `byte_count` on success. Measures the free space first if the last figure is old, and
  // before it refuses. `callback` may run inside this call.
  void reserve(const UploadIdentity& identity, std::uint64_t byte_count, Callback<> callback);
  void release(const std::string& truck, std::uint64_t byte_count);

  void set_space(DiskSpace space);
  // Measures the free space in the background, if the last figure is old.
  void refresh_space();
  [[nodiscard]] DiskSpace get_space() const { return space_; }
  [[nodiscard]] std::uint64_t get_reserved_bytes() const { return reserved_bytes_; }

 private:
  Expected<> try_reserve(const UploadIdentity& identity, std::uint64_t byte_count);
  void measure_space();

  JobQueue& jobs_;
  FileSystem& file_system_;
  const Index& index_;
  const RecordTable& records_;
  const StoreConfig& config_;
  DiskSpace space_;
  TimePoint space_time_;
  bool is_refreshing_ = false;
  std::vector<std::function<void()>> waiting_requests_;
  std::uint64_t reserved_bytes_ = 0;
  absl::flat_hash_map<std::string, std::uint64_t> truck_reserved_bytes_;
};

}  // namespace haul::storage
