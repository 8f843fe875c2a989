// A real spool in a temporary directory.
#pragma once

#include "truck/agent/io/posix_captures.h"
#include "truck/agent/io/posix_spool.h"

namespace haul::agent {

class TemporarySpool {
 public:
  // An empty `parent_directory` selects the tests' default.
  explicit TemporarySpool(const std::string& parent_directory = "");
  TemporarySpool(const TemporarySpool&) = delete;
  TemporarySpool& operator=(const TemporarySpool&) = delete;
  ~TemporarySpool() { std::filesystem::remove_all(directory); }

  // Before changing a file, each waits for a tick of the clock that dates files.
  void write_file(const std::string& path, std::string_view content) const;
  void append_to_file(const std::string& path, std::string_view content) const;
  void overwrite_start(const std::string& path, std::string_view content) const;

  [[nodiscard]] bool has_file(const std::string& path) const { return exists(directory / path); }

  std::filesystem::path directory;
  std::shared_ptr<DirectoryWatcher> watcher = std::make_shared<DirectoryWatcher>();
  std::shared_ptr<SpoolFileSystem> file_system;
  std::shared_ptr<PosixCaptures> captures;
};

}  // namespace haul::agent
