// A file of the spool, as requests and listings see it.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>

namespace haul::control {

enum class FileStatus : std::uint8_t {
  kQueued,
  kUploading,
  kOnRequest,
  kOpen,  // A program may still write it.
  kFailed,
  kCaughtUp,  // A followed log whose bytes are all committed.
};

struct ContentVersion {
  std::uint64_t size = 0;
  std::int64_t modification_time_ns = 0;

  bool operator==(const ContentVersion&) const = default;
};

// How the content of a file relates to its earlier versions.
struct FileGrowth {
  std::span<const ContentVersion> prefixes;  // It still starts with their bytes.
  bool is_pending = false;                   // Its last change has not been compared yet.
};

// The references are valid until the agent next changes its files.
struct SpoolFileView {
  const std::string& path;  // Relative to the spool.
  const std::string& name;  // Of its upload; the path before any rotation.
  std::uint64_t size = 0;
  std::int64_t modification_time_ns = 0;
  std::int64_t birth_time_ns = 0;  // 0 if unknown.
  FileStatus status = FileStatus::kQueued;
  bool is_requested = false;
  bool keeps_failing = false;  // For minutes, and not because of an outage.
  bool is_temporary = false;   // Its name suggests that its writer will rename it.
  std::uint64_t inode = 0;
  // Identifies one generation of a followed log.
  std::optional<std::uint64_t> log_number;
  // What a server has committed of the log, as it has confirmed since the last request arrived.
  // Empty if `size` is older than that request, or if the log is about to complete.
  std::optional<std::uint64_t> confirmed_size;
  std::int64_t recording_start_ns = 0;  // From upload::find_recording_start().
  bool has_writer = false;              // Its recording continues, whatever its modification time.
  std::uint64_t volume_id = 0;  // On which it was found; 0 if unknown, and for a followed log.
  bool may_change = true;       // False once it is known to be closed and settled.
  // If its date comes from an unset clock: it was written no later than this. Empty if unknown.
  std::optional<std::int64_t> latest_write_time_ns;
  FileGrowth growth;
};

using FileVisitor = std::function<void(const SpoolFileView& file)>;
// Calls the visitor for each unsaved file that the agent has found in the spool.
using SpoolWalker = std::function<void(const FileVisitor& visitor)>;

struct SpoolSummary {
  std::string oldest_path;  // Of the files that wait for a link or a server; empty if none does.
  std::int64_t oldest_modification_time_ns = 0;
  std::uint64_t hash = 0;  // Changes with the listing, but not with the growth of an open file.
};

SpoolSummary summarize_spool(const SpoolWalker& walker);

}  // namespace haul::control
