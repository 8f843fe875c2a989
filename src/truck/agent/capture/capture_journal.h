// Makes the appends and patches of all captures durable with one write of a block. A sync of a
// growing file costs about five times as much, for each log. See journal/flash-wear.md.
#pragma once

#include <set>
#include <vector>

#include "truck/agent/capture/capture_file.h"

namespace haul::agent {

struct CaptureSync {
  std::shared_ptr<CaptureFile> file;
  std::uint64_t id = 0;
  // Set if the header and the bytes before this offset are durable, and only appends and patches
  // followed.
  std::optional<std::uint64_t> append_offset;
  std::uint64_t size = 0;
  std::int64_t modification_time_ns = 0;
};

// A preallocated file of frames, which is reused from its start once the captures are synced. Not
// thread-safe; the methods block.
class CaptureJournal {
 public:
  // Loads the captures, and removes the files that a crash has left without a header. Those
  // that stay go into `erased_paths`.
  Expected<std::vector<std::shared_ptr<CaptureFile>>> load_captures(
      SpoolFileSystem& spool, CaptureFileSystem& captures, const std::string& boot_id,
      std::vector<std::string>& erased_paths);
  // Of a capture that load_captures() could not load.
  [[nodiscard]] const std::optional<Error>& get_skip_error() const { return skip_error_; }

  // Returns whether each of `syncs` is durable.
  std::vector<bool> sync_captures(SpoolFileSystem& spool, CaptureFileSystem& captures,
                                  const std::vector<CaptureSync>& syncs);
  // Call it when no capture is left. Removes the journal, the files at `paths` and their directory,
  // and returns false if a file stays.
  bool remove_files(SpoolFileSystem& spool, std::vector<std::string> paths);

 private:
  Expected<> create_file(SpoolFileSystem& spool, CaptureFileSystem& captures);
  Expected<> write_frame(Buffer frame);

  std::shared_ptr<WritableFile> file_;
  std::optional<Error> skip_error_;
  std::uint64_t end_offset_ = 0;
  std::set<std::weak_ptr<CaptureFile>, std::owner_less<>> unsynced_captures_;
  // They have bytes only in the journal of an earlier run, which must stay until they are synced.
  std::vector<std::weak_ptr<CaptureFile>> recovered_captures_;
};

}  // namespace haul::agent
