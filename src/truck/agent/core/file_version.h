// What shows that a file's content has not changed.
#pragma once

#include "base/time.h"
#include "truck/agent/core/spool_file_system.h"

namespace haul::agent {

// File systems date a file by a clock that ticks at least every 10 ms.
inline constexpr Duration kFineGranularity = 20ms;

// Two writes that are this far apart have different change times. FAT stores times in steps of 2 s,
// and a time without a fraction below 10 ms shows such a file system.
inline Duration get_timestamp_granularity(const FileStat& stat) {
  return Duration(stat.change_time_ns) % 10ms == Duration{} ? 2s + kFineGranularity
                                                            : kFineGranularity;
}

// Once a version has lasted for one granularity and the file has no writer, every later write
// changes the version.
struct FileVersion {
  FileStat stat;
  std::uint64_t write_close_count = 0;

  bool operator==(const FileVersion&) const = default;
};

// Blocks.
inline Expected<FileVersion> read_version(SpoolFile& file) {
  return file.read_stat().map([&](const FileStat& stat) {
    return FileVersion{stat, file.count_write_closes()};
  });
}

}  // namespace haul::agent
