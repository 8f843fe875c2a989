// Reads every stored byte at a limited rate, so that damage is found while it can be repaired.
#pragma once

#include "server/storage/copy_reader.h"
#include "server/storage/metadata_store.h"

namespace haul::storage {

inline constexpr const char* kScrubPositionKey = "scrub-position";

// Its position is saved now and then, so restarts do not keep it from the end of the store.
class Scrubber {
 public:
  Scrubber(const StoreParts& parts, MetadataStore& metadata, CopyReader& reader, CopyRepair& repair)
      : parts_(parts), metadata_(metadata), reader_(reader), repair_(repair) {}

  // Call it once, after the records are loaded.
  void start(TimePoint now);
  void process(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  [[nodiscard]] TimePoint get_data_deadline() const;
  [[nodiscard]] TimePoint get_index_deadline() const;
  [[nodiscard]] TimePoint get_damaged_deadline() const;
  // Precondition: the rate is not 0.
  [[nodiscard]] Duration compute_read_duration(std::uint64_t byte_count) const;
  void scrub_index();
  void check_damaged_copies();
  void scan_next_page();
  void read_next_bytes();
  void schedule_next_step(std::uint64_t byte_count);

  StoreParts parts_;
  MetadataStore& metadata_;
  CopyReader& reader_;
  CopyRepair& repair_;
  // The pauses for these byte counts follow these times, and depend on the current rate.
  TimePoint step_time_ = kNever;  // kNever during a step.
  std::uint64_t step_bytes_ = 0;
  TimePoint index_time_ = kNever;  // kNever while the index is verified.
  std::uint64_t index_bytes_ = 0;
  TimePoint save_time_;
  std::optional<upload::VersionKey> position_;  // Of the next page.
  bool is_pass_finished_ = false;
  std::deque<UploadRecord> records_;
  std::uint64_t offset_ = 0;  // In records_.front().
  TimePoint damaged_time_;    // Of the next check of damaged copies; kNever during its scan.
  std::optional<upload::VersionKey> damaged_position_;
};

}  // namespace haul::storage
