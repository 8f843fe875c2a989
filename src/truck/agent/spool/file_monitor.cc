#include "truck/agent/spool/file_monitor.h"

#include "truck/agent/core/spool_path.h"

namespace haul::agent {
namespace {

struct InspectionJob {
  std::shared_ptr<SpoolFileSystem> file_system;
  std::shared_ptr<SpoolFile> file;
  std::string path;
  FileStat observed_stat;
  bool checks_removal = false;
  bool detects_writers = true;

  Expected<std::pair<std::shared_ptr<SpoolFile>, Inspection>> operator()() {
    const auto opened = file ? file : open_observed_file(*file_system, {path}, observed_stat);
    HAUL_TRY(opened);
    file = *opened;
    // Before the stat, which then includes the writes of a program that has just closed the file.
    const Expected<bool> is_closed = probe_writers(*file, detects_writers);
    Inspection inspection{.is_closed = is_closed.value_or(true)};
    if (!is_closed) inspection.lease_error = is_closed.error();
    HAUL_TRY(read_version(*file).map([&](FileVersion version) { inspection.version = version; }));
    const Expected<FileStat> stat = file_system->read_stat(path);
    if (!stat && stat.error().cause != ErrorCause::kNotFound) HAUL_TRY(stat);
    if (stat && is_same_file(*stat, inspection.version.stat)) inspection.path = path;
    if (checks_removal && inspection.path) {
      const Expected<> result = file_system->prepare_discard(get_directory(path));
      if (!result) inspection.removal_error = result.error();
    }
    return std::pair(std::move(file), std::move(inspection));
  }
};

}  // namespace

Expected<std::shared_ptr<SpoolFile>> open_observed_file(SpoolFileSystem& spool,
                                                        const std::vector<std::string>& paths,
                                                        const FileStat& stat) {
  for (const std::string& path : paths) {
    if (path.empty()) continue;
    const auto file = spool.open_file(path);
    const auto file_stat = file.and_then([](const auto& opened) { return opened->read_stat(); });
    if (!file_stat && file_stat.error().cause != ErrorCause::kNotFound) HAUL_TRY(file_stat);
    if (file_stat && is_same_file(*file_stat, stat)) return *file;
  }
  return make_error(ErrorCause::kNotFound, "{} was renamed or replaced", paths.front());
}

Expected<bool> probe_writers(SpoolFile& file, bool detects_writers) {
  if (file.has_log_writer()) return false;
  Expected<bool> is_leased = detects_writers ? file.acquire_lease() : true;
  if (detects_writers && is_leased == true) file.release_lease();
  return is_leased;
}

FileMonitor::FileMonitor(SpoolContext& context, upload::BlockingExecutor executor,
                         const std::string& path, const QueuedFile& file)
    : context_(context),
      path_(path),
      inspection_{.version = {file.stat}, .path = path},
      version_time_(file.observation_time),
      modification_time_(file.modification_time),
      jobs_(std::move(executor)) {}

void FileMonitor::inspect_file(bool checks_removal, Handler handler) {
  is_inspecting_ = true;
  const AgentConfig& config = context_.config;
  jobs_.submit_job(InspectionJob{config.file_system, file_, path_, get_stat(), checks_removal,
                                 config.spool.detects_writers},
                   [this, handler = std::move(handler), start_time = context_.now](auto result) {
                     is_inspecting_ = false;
                     if (!result) return handler(make_unexpected(result.error()));
                     if (!std::exchange(file_, std::move(result->first))) {
                       inspection_.version.write_close_count =
                           result->second.version.write_close_count;
                     }
                     apply_inspection(std::move(result->second), start_time);
                     handler({});
                   });
}

void FileMonitor::set_inspection(std::shared_ptr<SpoolFile> file, Inspection inspection) {
  file_ = std::move(file);
  if (inspection.path) path_ = *inspection.path;
  inspection_ = std::move(inspection);
}

void FileMonitor::apply_inspection(Inspection inspection, TimePoint start_time) {
  if (inspection.version != inspection_.version) version_time_ = context_.now;
  if (!is_unmodified(inspection.version.stat, get_stat())) modification_time_ = context_.now;
  inspection.is_stable =
      inspection.is_closed &&
      start_time >= version_time_ + get_timestamp_granularity(inspection.version.stat);
  inspection_ = std::move(inspection);
}

}  // namespace haul::agent
