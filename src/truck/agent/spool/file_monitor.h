// Keeps one file open, and tracks its version, its writers and its path.
#pragma once

#include "truck/agent/spool/backlog.h"
#include "truck/agent/spool/spool_context.h"

namespace haul::agent {

// Up to a KiB of a file.
struct FileSample {
  std::uint64_t offset = 0;
  Buffer bytes;
};

struct InspectionOptions {
  // A lease briefly refuses a writer that opens the file with O_NONBLOCK, so it is taken on demand.
  bool probes_writers = true;
  bool reads_head = false;
  bool checks_removal = false;
  std::vector<std::shared_ptr<SpoolFile>> source_files;  // The file may be a copy of one.
  // With `reads_head`: the end of bytes that were not all zero, or 0 if none is known.
  std::uint64_t probe_offset = 0;
  // With `reads_head`. By default the middle of the file, or 0 if the head has all its bytes.
  std::optional<std::uint64_t> sample_offset;
};

struct Inspection {
  FileVersion version;
  std::optional<std::string> path;       // Empty if no known path leads to the file.
  std::optional<std::string> link_path;  // Another path that leads to it.
  bool is_deleted = false;               // Without `path`: no directory has an entry for the file.
  // Also true if writers cannot be detected, and false if they were not probed.
  bool is_closed = false;
  std::optional<Error> lease_error;
  std::optional<Error> removal_error;
  Buffer head;
  FileSample sample;  // Without bytes if they are unreadable.
  // A writer without O_APPEND keeps its offset through a truncation, so the file regains its size
  // with zeros. This is `probe_offset` if the head and the KiB before it have become zeros, else 0.
  std::uint64_t zeroed_offset = 0;
  // If `head` has only zeros, and `probe_offset` is 0 or zeroed: the end of a nonzero byte, or 0.
  std::uint64_t nonzero_end_offset = 0;
  bool differs_from_sources = false;  // There are source files, and none has its last bytes.
  bool is_stable = false;             // See FileVersion.
};

// The end of the last nonzero byte, or 0.
std::size_t find_nonzero_end(Bytes bytes);

class FileMonitor {
 public:
  using Handler = std::function<void(const Expected<>& result)>;

  FileMonitor(SpoolContext& context, upload::BlockingExecutor executor, const std::string& path,
              const QueuedFile& file);

  // The first call opens the file, and fails with ErrorCause::kNotFound if no known path leads to
  // the observed one. Precondition: !is_inspecting().
  void inspect_file(InspectionOptions options, Handler handler);
  // The file was seen at `path`, which is used once its present path no longer leads to it.
  void add_path(const std::string& path);
  void forget_added_path() { other_path_.clear(); }
  // The next inspection prefers the added path.
  void swap_paths() { path_.swap(other_path_); }
  // Replaces the opening of the file. Precondition: no inspection has started.
  void adopt_file(std::shared_ptr<SpoolFile> file, bool is_in_spool);

  [[nodiscard]] bool is_inspecting() const { return is_inspecting_; }
  // Null until the first inspection has succeeded.
  [[nodiscard]] const std::shared_ptr<SpoolFile>& get_file() const { return file_; }
  [[nodiscard]] const Inspection& get_inspection() const { return inspection_; }
  [[nodiscard]] const FileStat& get_stat() const { return inspection_.version.stat; }
  [[nodiscard]] const std::string& get_last_path() const { return path_; }
  // When the monitor learned of the last change of the version, of the content and of the path.
  [[nodiscard]] TimePoint get_version_time() const { return version_time_; }
  [[nodiscard]] TimePoint get_modification_time() const { return modification_time_; }
  [[nodiscard]] TimePoint get_path_time() const { return path_time_; }
  [[nodiscard]] const upload::BlockingExecutor& get_executor() const {
    return jobs_.get_executor();
  }

 private:
  void apply_inspection(Inspection inspection, TimePoint start_time);

  SpoolContext& context_;
  std::shared_ptr<SpoolFile> file_;
  std::string path_;
  std::string other_path_;
  Inspection inspection_;
  bool is_inspecting_ = false;
  TimePoint version_time_;
  TimePoint modification_time_;
  TimePoint path_time_;
  upload::JobScope jobs_;
};

}  // namespace haul::agent
