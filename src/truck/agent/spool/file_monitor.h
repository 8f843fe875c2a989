// Keeps one file open, and tracks its version, its writers and its path.
#pragma once

#include "truck/agent/spool/backlog.h"
#include "truck/agent/spool/spool_context.h"

namespace haul::agent {

struct Inspection {
  FileVersion version;
  std::optional<std::string> path;  // Empty if it no longer leads to the file.
  // Also true if writers cannot be detected.
  bool is_closed = false;
  std::optional<Error> lease_error;
  std::optional<Error> removal_error;
  bool is_stable = false;  // See FileVersion.
};

// Blocks. Opens the file that had `stat` at one of `paths`, or fails with ErrorCause::kNotFound.
Expected<std::shared_ptr<SpoolFile>> open_observed_file(SpoolFileSystem& spool,
                                                        const std::vector<std::string>& paths,
                                                        const FileStat& stat);
// Blocks. Returns whether no program has `file` open for writing; see SpoolFile::acquire_lease().
Expected<bool> probe_writers(SpoolFile& file, bool detects_writers);

class FileMonitor {
 public:
  using Handler = std::function<void(const Expected<>& result)>;

  FileMonitor(SpoolContext& context, upload::BlockingExecutor executor, const std::string& path,
              const QueuedFile& file);

  // The first call opens the file, and fails with ErrorCause::kNotFound if the path does not lead
  // to the observed one. Precondition: !is_inspecting().
  void inspect_file(bool checks_removal, Handler handler);
  // Replaces an inspection, for a file that another object observes.
  void set_inspection(std::shared_ptr<SpoolFile> file, Inspection inspection);

  [[nodiscard]] bool is_inspecting() const { return is_inspecting_; }
  // Null until the first inspection has succeeded.
  [[nodiscard]] const std::shared_ptr<SpoolFile>& get_file() const { return file_; }
  [[nodiscard]] const Inspection& get_inspection() const { return inspection_; }
  [[nodiscard]] const FileStat& get_stat() const { return inspection_.version.stat; }
  [[nodiscard]] const std::string& get_last_path() const { return path_; }
  // When the monitor learned of the last change of the version and of the content.
  [[nodiscard]] TimePoint get_version_time() const { return version_time_; }
  [[nodiscard]] TimePoint get_modification_time() const { return modification_time_; }
  [[nodiscard]] const upload::BlockingExecutor& get_executor() const {
    return jobs_.get_executor();
  }

 private:
  void apply_inspection(Inspection inspection, TimePoint start_time);

  SpoolContext& context_;
  std::shared_ptr<SpoolFile> file_;
  std::string path_;
  Inspection inspection_;
  bool is_inspecting_ = false;
  TimePoint version_time_;
  TimePoint modification_time_;
  upload::JobScope jobs_;
};

}  // namespace haul::agent
