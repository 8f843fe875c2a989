// The figures of one server's disk.
#pragma once

#include <cstdint>
#include <string>

namespace haul::storage {

struct StorageStatistics {
  std::uint64_t complete_upload_count = 0;
  std::uint64_t partial_upload_count = 0;
  std::uint64_t exported_upload_count = 0;
  std::uint64_t export_lost_upload_count = 0;  // Every exported object of these is lost.
  std::uint64_t cataloged_upload_count = 0;    // In catalog segments; the index may have some too.
  std::uint64_t damaged_upload_count = 0;
  std::uint64_t active_upload_count = 0;  // Being written now.
  std::uint64_t stored_bytes = 0;
  std::uint64_t index_bytes = 0;     // Of the tables; the journals add at most 32 MiB.
  std::uint64_t reserved_bytes = 0;  // For the next bytes of the uploads in progress.
  std::uint64_t buffered_bytes = 0;  // Received and not yet synced.
  std::uint64_t capacity_bytes = 0;
  std::uint64_t free_bytes = 0;
  // Counters since the process started.
  std::uint64_t committed_byte_count = 0;
  std::uint64_t completion_count = 0;
  std::uint64_t batch_count = 0;
  std::uint64_t refused_upload_count = 0;
  std::uint64_t hash_mismatch_count = 0;
  std::uint64_t checksum_failure_count = 0;
  std::uint64_t disk_error_count = 0;
  std::string disk_failure;  // Why the disk cannot be written or relied on; empty if healthy.
};

}  // namespace haul::storage
