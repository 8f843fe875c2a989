#include "truck/agent/io/covered_spool.h"

#include <spdlog/spdlog.h>

#include "os/runtime/boot_clock.h"
#include "truck/agent/capture/capture_journal.h"
#include "truck/agent/io/descriptor_path.h"
#include "truck/agent/io/posix_captures.h"
#include "truck/agent/io/posix_spool.h"

namespace haul::agent {
namespace {

// The generations of two volumes have no order.
Expected<> move_capture(CaptureFile& capture, SpoolFileSystem& covered_spool,
                        const std::filesystem::path& spool_directory) {
  CaptureHeader header = capture.get_header();
  header.has_unknown_order = true;
  header.volume_id = 0;
  HAUL_TRY(capture.write_header(header));
  HAUL_TRY(capture.sync());
  if (capture.needs_journal())
    return make_error(ErrorCause::kNoSpace, "the journal has bytes that the capture lacks");
  const std::string path = make_capture_path(header.id);
  const auto file = covered_spool.open_file(path);
  HAUL_TRY(file);
  const auto spool = make_unwatched_spool(spool_directory);
  HAUL_TRY(spool->create_directory(std::string(kCaptureDirectory)));
  HAUL_TRY(spool->sync_directory(""));
  HAUL_TRY(copy_into_spool(spool_directory, **file, path, "incomplete"));
  return covered_spool.remove_file(path);
}

}  // namespace

CoveredSpool::CoveredSpool(FileDescriptor directory, std::vector<OpenLog> logs)
    : directory_(std::move(directory)),
      path_(std::filesystem::path(get_descriptor_path(directory_.get())) / "."),
      logs_(std::move(logs)) {
  for (OpenLog& log : logs_) {
    log_paths_.push_back(log.path);
    // If its capture does not arrive, it starts another generation.
    log.is_in_spool = log.has_capture = false;
  }
}

void CoveredSpool::move_captures(const std::filesystem::path& spool_directory) const {
  const auto covered_spool = make_unwatched_spool(path_);
  CaptureJournal journal;
  std::vector<std::string> erased_paths;
  const auto captures =
      journal.load_captures(*covered_spool, *make_posix_captures(path_, [](FileDescriptor) {}),
                            runtime::read_boot_id(), erased_paths);
  if (!captures)
    return spdlog::error("cannot load the captures below the mount: {}", captures.error().message);
  bool has_failed = journal.get_skip_error().has_value();
  for (const std::shared_ptr<CaptureFile>& capture : *captures) {
    const Expected<> result = move_capture(*capture, *covered_spool, spool_directory);
    if (result) continue;
    has_failed = true;
    spdlog::error("a capture of {:?} stays below the mount: {}", capture->get_header().name,
                  result.error().message);
  }
  if (!has_failed) journal.remove_files(*covered_spool, erased_paths);
}

std::vector<OpenLog> CoveredSpool::take_logs() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(logs_, {});
}

// After a failure, it is saved again once the directory is uncovered.
void CoveredSpool::remove_saved_log(SpoolFile& source) const {
  const auto covered_spool = make_unwatched_spool(path_);
  const Expected<FileStat> stat = source.read_stat();
  for (const std::string& path : log_paths_) {
    if (stat && covered_spool->read_stat(path) == *stat)
      std::ignore = covered_spool->remove_file(path);
  }
}

}  // namespace haul::agent
