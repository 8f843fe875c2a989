#include "truck/agent/spool/file_monitor.h"

#include "truck/agent/core/spool_path.h"

namespace haul::agent {
namespace {

constexpr std::size_t kHeadSize = kKibibyte;
// The last bytes of a log may be padding.
constexpr std::size_t kNonzeroSearchSize = 64 * kKibibyte;

struct InspectionJob {
  std::shared_ptr<SpoolFileSystem> file_system;
  std::shared_ptr<SpoolFile> file;
  std::array<std::string, 2> paths;
  FileStat observed_stat;
  InspectionOptions options;
  bool detects_writers = true;

  Expected<std::pair<std::shared_ptr<SpoolFile>, Inspection>> operator()() {
    if (!file) HAUL_TRY(open_file());
    Inspection inspection;
    // Before the stat, which then includes the writes of a program that has just closed the file.
    if (options.probes_writers) probe_writers(inspection);
    // Likewise, so that a truncation after the stat always contradicts the head.
    if (options.reads_head) {
      inspection.head.resize(kHeadSize);
      HAUL_TRY(
          file->read(0, inspection.head).map([&](auto size) { inspection.head.resize(size); }));
    }
    HAUL_TRY(read_version(*file).map([&](FileVersion version) { inspection.version = version; }));
    HAUL_TRY(find_path(inspection));
    inspection.differs_from_sources = differs_from_sources(inspection.version.stat.size);
    if (options.reads_head) {
      probe_zeros(inspection);
      inspection.sample = read_sample(inspection.version.stat.size);
    }
    if (!inspection.path)
      inspection.is_deleted = !file->read_usage().value_or(FileUsage{}).is_linked;
    if (options.checks_removal && inspection.path) {
      const Expected<> result = file_system->prepare_discard(get_directory(*inspection.path));
      if (!result) inspection.removal_error = result.error();
    }
    return std::pair(std::move(file), std::move(inspection));
  }

  Expected<> open_file() {
    for (const std::string& path : paths) {
      if (path.empty()) break;
      const auto opened = file_system->open_file(path);
      const auto stat =
          opened.and_then([](const auto& candidate) { return candidate->read_stat(); });
      if (!stat && stat.error().cause != ErrorCause::kNotFound) HAUL_TRY(stat);
      if (!stat || !is_same_file(*stat, observed_stat)) continue;
      file = *opened;
      return {};
    }
    return make_error(ErrorCause::kNotFound, "{} was renamed or replaced", paths[0]);
  }

  [[nodiscard]] bool differs_from_sources(std::uint64_t size) const {
    if (options.source_files.empty()) return false;
    Buffer tail(std::min<std::uint64_t>(size, kHeadSize));
    Buffer source_bytes(tail.size());
    const std::uint64_t offset = size - tail.size();
    // A program that copies a file may set the size first.
    if (file->read(offset, tail) != tail.size() || tail == source_bytes) return false;
    return std::ranges::all_of(options.source_files, [&](const auto& source) {
      const Expected<std::size_t> count = source->read(offset, source_bytes);
      return count && (*count < tail.size() || source_bytes != tail);
    });
  }

  [[nodiscard]] FileSample read_sample(std::uint64_t size) const {
    FileSample sample{options.sample_offset.value_or(size > kHeadSize ? size / 2 : 0),
                      Buffer(kHeadSize)};
    sample.bytes.resize(file->read(sample.offset, sample.bytes).value_or(0));
    return sample;
  }

  void probe_zeros(Inspection& inspection) const {
    const std::uint64_t probe_offset = options.probe_offset;
    const Bytes head = inspection.head;
    if (head.empty() ||
        find_nonzero_end(head.first(std::min<std::uint64_t>(head.size(), probe_offset))) > 0)
      return;
    if (probe_offset > 0 && read_nonzero_end(probe_offset, kHeadSize) != 0) return;
    inspection.zeroed_offset = probe_offset;
    if (find_nonzero_end(head) > 0) return;
    inspection.nonzero_end_offset =
        read_nonzero_end(inspection.version.stat.size, kNonzeroSearchSize).value_or(0);
  }

  // Of up to `max_size` bytes before `end_offset`: 0 if all are zero, and empty if unreadable.
  [[nodiscard]] std::optional<std::uint64_t> read_nonzero_end(std::uint64_t end_offset,
                                                              std::size_t max_size) const {
    Buffer bytes(std::min<std::uint64_t>(end_offset, max_size));
    const std::uint64_t offset = end_offset - bytes.size();
    if (file->read(offset, bytes) != bytes.size()) return std::nullopt;
    const std::size_t size = find_nonzero_end(bytes);
    return size == 0 ? 0 : offset + size;
  }

  void probe_writers(Inspection& inspection) const {
    const Expected<bool> is_leased = detects_writers ? file->acquire_lease() : true;
    if (detects_writers && is_leased == true) file->release_lease();
    inspection.is_closed = is_leased.value_or(true);
    if (!is_leased) inspection.lease_error = is_leased.error();
  }

  Expected<> find_path(Inspection& inspection) const {
    for (const std::string& path : paths) {
      if (path.empty() || path == inspection.path) break;
      const Expected<FileStat> stat = file_system->read_stat(path);
      if (!stat && stat.error().cause != ErrorCause::kNotFound && !inspection.path) HAUL_TRY(stat);
      if (!stat || !is_same_file(*stat, inspection.version.stat)) continue;
      (inspection.path ? inspection.link_path : inspection.path) = path;
    }
    return {};
  }
};

}  // namespace

std::size_t find_nonzero_end(Bytes bytes) {
  std::size_t size = bytes.size();
  while (size > 0 && bytes[size - 1] == Bytes::value_type{}) --size;
  return size;
}

FileMonitor::FileMonitor(SpoolContext& context, upload::BlockingExecutor executor,
                         const std::string& path, const QueuedFile& file)
    : context_(context),
      path_(path),
      inspection_{.version = {file.stat}, .path = path},
      version_time_(file.observation_time),
      modification_time_(file.modification_time),
      path_time_(file.observation_time),
      jobs_(std::move(executor)) {}

void FileMonitor::inspect_file(InspectionOptions options, Handler handler) {
  is_inspecting_ = true;
  const AgentConfig& config = context_.config;
  jobs_.submit_job(InspectionJob{config.file_system,
                                 file_,
                                 {path_, other_path_},
                                 get_stat(),
                                 std::move(options),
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

void FileMonitor::add_path(const std::string& path) {
  if (path != path_) other_path_ = path;
}

void FileMonitor::adopt_file(std::shared_ptr<SpoolFile> file, bool is_in_spool) {
  file_ = std::move(file);
  if (!is_in_spool) inspection_.path.reset();
}

void FileMonitor::apply_inspection(Inspection inspection, TimePoint start_time) {
  if (inspection.version != inspection_.version) version_time_ = context_.now;
  if (!is_unmodified(inspection.version.stat, get_stat())) modification_time_ = context_.now;
  if (inspection.path != inspection_.path) path_time_ = context_.now;
  if (inspection.path) path_ = *inspection.path;
  inspection.is_stable =
      inspection.is_closed &&
      start_time >= version_time_ + get_timestamp_granularity(inspection.version.stat);
  inspection_ = std::move(inspection);
}

}  // namespace haul::agent
