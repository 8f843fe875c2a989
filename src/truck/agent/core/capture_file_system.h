// The further system calls with which the agent captures followed logs. As with SpoolFileSystem,
// every decision lies above this interface.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "truck/agent/core/spool_file_system.h"

namespace haul::agent {

inline constexpr std::string_view kCaptureDirectory = ".haul-captures/";

// A file that only the agent writes. Thread-safe.
class WritableFile : public upload::ReadableFile {
 public:
  virtual Expected<> write(std::uint64_t offset, Bytes bytes) = 0;
  virtual Expected<> resize(std::uint64_t size) = 0;
  virtual Expected<> sync() = 0;
};

// While it exists, writes to its log lead to Agent::handle_write(). Thread-safe.
class LogWatch {
 public:
  virtual ~LogWatch() = default;
  // False if the file system is not known to report truncations. is_intact() is then always true.
  [[nodiscard]] virtual bool has_token() const = 0;
  // Places a token that a truncation to size 0 destroys. Returns false while the log is empty.
  virtual bool arm_token() = 0;
  // False once the armed token has been destroyed.
  virtual bool is_intact() = 0;
  // The log has only zeros from `offset` to the result, which may exceed its size.
  virtual std::uint64_t find_data(std::uint64_t offset) = 0;
  // True if the file system shows that no program has written the block at `offset`.
  virtual bool is_unwritten(std::uint64_t /*offset*/) { return false; }
  // Returns true if the next write through a mapping will move the modification time.
  virtual bool write_back_pages() = 0;
};

// Thread-safe; every method blocks. Paths are those of SpoolFileSystem.
class CaptureFileSystem {
 public:
  virtual ~CaptureFileSystem() = default;
  virtual Expected<std::shared_ptr<WritableFile>> open_file(const std::string& path,
                                                            bool creates_file) = 0;
  virtual std::shared_ptr<LogWatch> watch_log(const std::shared_ptr<SpoolFile>& log) = 0;
};

// The files near the spool. The queries of one job share it, so that only the first lists them.
using CopyListing = std::optional<std::vector<std::string>>;

struct CopyQuery {
  std::string log_name;
  std::int64_t min_modification_time_ns = 0;
  std::uint64_t max_decompressed_size = 0;
  std::set<std::string> log_names;       // Of all generations.
  std::shared_ptr<CopyListing> listing;  // May be null.
  // Outside a configured directory, "engine.log.1" is a copy of "engine.log", but not
  // "engine_1.log".
  bool needs_whole_name = false;
};

struct OutsideCopy {
  std::shared_ptr<SpoolFile> file;  // Decompressed.
  std::string directory;
  std::int64_t modification_time_ns = 0;
  bool is_configured = false;  // logrotate's configuration rotates the log into `directory`.
};

// Returns true to end the search.
using CopyVisitor = std::function<bool(const OutsideCopy& copy)>;
// Blocks. Visits files outside the spool that have a rotated name of the log, and that no
// other log may have produced; the oldest first.
using CopyFinder = std::function<void(const CopyQuery& query, const CopyVisitor& visitor)>;

}  // namespace haul::agent
