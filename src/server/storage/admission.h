// Divides the disk's space among trucks.
//
// Every received byte is checked against the free space and the quota, so both hold whatever was
// reserved. A reservation covers the next bytes of an upload that is receiving some. It only
// keeps new uploads out, so that those in progress can finish on a nearly full disk.
//
// Reservations end with a restart or a pause, so they cannot prevent prefixes that fill the disk
// and wait for each other. Bytes are therefore accepted only while the rest of their upload fits
// too. The upload that grew last can then always finish (the banker's algorithm).
#pragma once

#include "server/storage/copy_store.h"
#include "server/storage/record_table.h"
#include "server/storage/store_config.h"

namespace haul::storage {

// The space that one upload, one truck or all trucks use beyond their stored bytes.
struct SpaceClaim {
  std::uint64_t unsynced_bytes = 0;
  std::uint64_t expected_bytes = 0;  // These count against the same truck.
  std::uint64_t reserved_bytes = 0;  // The part of them that counts against other trucks too.
};

inline std::uint64_t get_free_space_margin(const StoreConfig& config, const DiskSpace& space) {
  return std::min(config.minimum_free_bytes, space.capacity_bytes / 20);
}

class Admission {
 public:
  Admission(JobQueue& jobs, FileSystem& file_system, const Index& index, const RecordTable& records,
            const StoreConfig& config)
      : jobs_(jobs), file_system_(file_system), index_(index), records_(records), config_(config) {}

  // Checks the limits that do not depend on the state of the disk.
  [[nodiscard]] Expected<> check_limits(const upload::VersionKey& key, std::uint64_t size,
                                        WriterPurpose purpose) const;
  // Checks that the upload with `claim` can grow to `expected_size` beside all other claims.
  [[nodiscard]] Expected<> check_opening(const StoredRecord& stored, const SpaceClaim& claim,
                                         std::uint64_t expected_size, WriterPurpose purpose) const;
  // Checks that `byte_count` more bytes are within the quota, and that `remaining_size`, which
  // includes them, fits on the disk. Ignores reservations.
  [[nodiscard]] Expected<> check_append(const upload::VersionKey& key, std::uint64_t byte_count,
                                        std::uint64_t remaining_size, WriterPurpose purpose) const;
  // Reserves as much of `expected_bytes` as the truck's share allows.
  void update_claim(const std::string& truck, SpaceClaim& claim, std::uint64_t unsynced_bytes,
                    std::uint64_t expected_bytes);

  void record_refusal(const std::string& truck, ErrorCause cause);
  // See Store::needs_space().
  [[nodiscard]] bool needs_space(const std::string& truck) const;

  void set_space(DiskSpace space);
  [[nodiscard]] bool is_space_current() const;
  // Measures the free space in the background, and then calls `callback`, if given.
  void measure_space(Callback<> callback);
  [[nodiscard]] DiskSpace get_space() const { return space_; }
  [[nodiscard]] std::uint64_t get_reserved_bytes() const { return total_claim_.reserved_bytes; }

 private:
  [[nodiscard]] SpaceClaim get_truck_claim(const std::string& truck) const;
  [[nodiscard]] Expected<> check_space(const upload::VersionKey& key, std::uint64_t byte_count,
                                       std::uint64_t reserved_bytes) const;
  [[nodiscard]] Expected<> check_default_share(const upload::VersionKey& key,
                                               std::uint64_t byte_count) const;
  [[nodiscard]] Expected<> check_quota(const upload::VersionKey& key, std::uint64_t byte_count,
                                       std::uint64_t reserved_bytes) const;

  JobQueue& jobs_;
  FileSystem& file_system_;
  const Index& index_;
  const RecordTable& records_;
  const StoreConfig& config_;
  DiskSpace space_;
  TimePoint space_time_;
  bool is_measuring_ = false;
  std::vector<Callback<>> space_callbacks_;
  TimePoint shortage_end_time_;
  absl::flat_hash_map<std::string, TimePoint> truck_shortage_end_times_;
  SpaceClaim total_claim_;
  absl::flat_hash_map<std::string, SpaceClaim> truck_claims_;
};

}  // namespace haul::storage
