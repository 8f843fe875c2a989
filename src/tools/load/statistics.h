// What the load generator measured.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/sha256.h"
#include "base/time.h"

namespace haul::load {

// A set of measurements, where infinity stands for one that never finished.
class Samples {
 public:
  void add(double value) { values_.push_back(value); }
  void merge(const Samples& other);
  [[nodiscard]] std::size_t get_count() const { return values_.size(); }
  // The nearest-rank quantile, or 0 without samples. Precondition: 0 < fraction <= 1.
  [[nodiscard]] double compute_quantile(double fraction) const;

 private:
  std::vector<double> values_;
};

struct SavedFile {
  std::string truck;
  std::string name;
  std::uint64_t size = 0;
  Sha256Digest sha256{};
};

// Times are seconds from the start of the interval.
struct FileRecord {
  std::string truck;
  std::string name;
  std::uint64_t size = 0;
  std::uint64_t committed_offset = 0;
  double arrival_seconds = 0;
  double saved_seconds = 0;  // From the arrival; infinite if the file was not saved.
  double ideal_seconds = 0;  // 0 for trucks without a rate limit.
};

// A wait of more than kMinRecordedGap for the next commit.
struct GapRecord {
  std::string truck;
  double start_seconds = 0;
  double gap_seconds = 0;
  SocketAddress server;  // That the truck used when the gap began.
};
inline constexpr Duration kMinRecordedGap = 200ms;

// Under 1 MB, under 10 MB, and larger.
inline constexpr std::array kSizeClassNames{"small", "medium", "large"};

inline std::size_t get_size_class(std::uint64_t size) {
  return size < 1'000'000 ? 0 : size < 10'000'000 ? 1 : 2;
}

// Totals since the start of the interval.
struct Counts {
  std::uint64_t committed_bytes = 0;
  std::uint64_t saved_file_count = 0;
  std::uint64_t failed_file_count = 0;
  std::uint64_t opened_connection_count = 0;
  std::uint64_t accepted_join_count = 0;
  std::uint64_t refused_join_count = 0;
  std::uint64_t unanswered_join_count = 0;
  std::uint64_t forged_join_count = 0;
  std::uint64_t attached_forged_join_count = 0;

  void merge(const Counts& other);
};

struct Statistics {
  Counts counts;
  std::uint64_t live_connection_count = 0;  // At the end of the interval.
  Samples join_seconds;
  // From the scheduled arrival of a file to its completion, by size class, and its ratio to the
  // time that the truck's rate and round-trip time allow.
  std::array<Samples, kSizeClassNames.size()> saved_seconds;
  std::array<Samples, kSizeClassNames.size()> saved_ratios;
  Samples commit_gap_seconds;  // Each connection's longest wait for a commit while it had files.
  Samples resume_seconds;      // From the reset of a busy connection to the reopening of its file.
  std::vector<SavedFile> saved_files;
  std::vector<FileRecord> file_records;  // Of the scheduled files.
  std::vector<GapRecord> gap_records;
  std::vector<SocketAddress> silent_servers;  // That sent a thread nothing since the start.
  std::string first_error;

  void merge(Statistics other);
};

}  // namespace haul::load
