#include "truck/agent/transfer/spool_inventory.h"

#include "upload/protocol/recording.h"

#include <algorithm>

namespace haul::agent {
namespace {

using control::FileStatus;
using control::SpoolFileView;

// About 4 min of backoff, after which a request no longer waits for the file.
constexpr std::uint8_t kMaxRequestedFailureCount = 7;
// A visit of one file takes about a thousandth of this.
constexpr Duration kIntervalPerFile = 100us;
// Covers the error of a server's time.
constexpr Duration kWriteTimeMargin = 1min;

SpoolFileView make_view(const std::string& path, const std::string& name, const QueuedFile& file,
                        FileStatus status) {
  return {path,
          name,
          file.stat.size,
          file.stat.modification_time_ns,
          file.stat.birth_time_ns,
          status,
          file.is_requested,
          file.failure_count >= kMaxRequestedFailureCount,
          file.is_temporary,
          file.stat.inode,
          /*log_number=*/std::nullopt,
          /*confirmed_size=*/std::nullopt,
          upload::find_recording_start({file.stat.birth_time_ns, file.stat.modification_time_ns,
                                        file.rule->segment_duration}),
          /*has_writer=*/false,
          file.volume_id};
}

std::optional<std::uint64_t> find_log_number(const InstanceTable& instances,
                                             const std::string& path, const QueuedFile& file) {
  return file.rule->follows ? instances.find_record(path, file.stat) : std::nullopt;
}

SpoolFileView make_view(const std::string& path, const Backlog::Entry& entry,
                        const SpoolContext& context) {
  const FileStatus status = entry.file.is_held()                ? FileStatus::kOnRequest
                            : entry.state == FileState::kReady  ? FileStatus::kQueued
                            : entry.state == FileState::kFailed ? FileStatus::kFailed
                                                                : FileStatus::kOpen;
  SpoolFileView view = make_view(path, path, entry.file, status);
  if (context.requests.has_open_request())
    view.log_number = find_log_number(context.instances, path, entry.file);
  return view;
}

bool is_gap_record(const Transfer& transfer) {
  return transfer.get_generation() != nullptr && !transfer.get_generation()->reader;
}

// Only a size that was read after `request_time` covers the lines before a request.
SpoolFileView make_view(const Transfer& transfer, TimePoint request_time = {}) {
  FileStatus status = !transfer.is_finished() ? FileStatus::kOpen
                      : transfer.lacks_link() ? FileStatus::kQueued
                                              : FileStatus::kUploading;
  const Generation* log = transfer.get_generation();
  if (log != nullptr && transfer.is_idle() &&
      transfer.get_committed_bytes() >= log->get_header().stat.size)
    status = FileStatus::kCaughtUp;
  SpoolFileView view = make_view(transfer.get_path(), transfer.get_name(), transfer.get_file(),
                                 transfer.is_backing_off() ? FileStatus::kFailed : status);
  view.may_change = !transfer.is_finished();
  if (log == nullptr) return view;
  view.log_number = transfer.get_record_number();
  view.size = log->get_header().stat.size;
  view.modification_time_ns = log->get_header().stat.modification_time_ns;
  view.birth_time_ns = log->get_header().creation_time_ns;
  const bool completes_soon = !transfer.is_idle() && (transfer.is_finished() ||
                                                      (transfer.is_closed() && log->is_rotated()));
  const bool is_size_current = log->read_time > request_time && !log->is_opening &&
                               !log->state.is_behind && !log->state.error && log->state.source;
  if (!completes_soon && is_size_current && !log->get_header().is_updated)
    view.confirmed_size = transfer.get_confirmed_bytes();
  return view;
}

}  // namespace

Expected<> SpoolInventory::set_requests(const upload::TruckDocument& document) {
  HAUL_TRY(context_.requests.set_requests(document, read_clocks()));
  request_time_ = context_.now;
  next_update_time_ = {};
  apply_requests();
  for (Transfer* transfer : dispatcher_.list_transfers()) {
    if (transfer->get_file().is_requested) transfer->reopen_idle_log();
  }
  context_.requests.update_progress(std::bind_front(&SpoolInventory::visit_files, this),
                                    /*is_complete=*/false, read_clocks());
  return {};
}

bool SpoolInventory::is_requested(const std::string& path, const QueuedFile& file) const {
  if (!context_.requests.has_open_request()) return false;
  SpoolFileView view = make_view(path, path, file, FileStatus::kQueued);
  view.log_number = find_log_number(context_.instances, path, file);
  return context_.requests.is_requested(add_writer_state(view, file), read_clocks());
}

void SpoolInventory::handle_saved_file(const Transfer& transfer) {
  SpoolFileView view = make_view(transfer);
  view.growth = append_probe_.find_growth(view.path, transfer.get_file().stat);
  if (is_gap_record(transfer) || !context_.requests.record_saved_file(view, read_clocks())) return;
  // In the same write as the file's completion.
  context_.store.set_requests(context_.requests.get_state());
}

// A gap record follows its log.
void SpoolInventory::apply_requests(Transfer& transfer) const {
  if (is_gap_record(transfer)) return;
  transfer.set_requested(
      context_.requests.has_open_request() &&
      context_.requests.is_requested(add_writer_state(make_view(transfer), transfer.get_file()),
                                     read_clocks()));
}

void SpoolInventory::update(TimePoint scan_start_time, bool is_settled,
                            const std::vector<control::UnreadDirectory>& unread_directories) {
  if (context_.now < next_update_time_) return;
  next_update_time_ = context_.now + kIntervalPerFile * std::ssize(backlog_.get_entries());
  const auto walker = std::bind_front(&SpoolInventory::visit_files, this);
  start_writer_probes(is_settled ? scan_start_time : TimePoint::min());
  summary_ = control::summarize_spool(walker);
  const bool has_new_writer = writer_probe_.take_new_writer();
  if (!context_.requests.has_open_request()) return;
  if (has_new_writer) apply_requests();
  const bool is_scanned =
      scan_start_time >= request_time_ && (!context_.requests.has_open_request_with_since() ||
                                           writer_probe_.has_covered(request_time_));
  const control::Clocks clocks = read_clocks();
  // The dates of a log change as it grows.
  for (Transfer* transfer : dispatcher_.list_transfers()) {
    if (transfer->get_generation() != nullptr) apply_requests(*transfer);
  }
  const auto count_scanned_selections = [this] {
    return std::ranges::count_if(context_.requests.get_state().records,
                                 [](const auto& record) { return record.selection.is_scanned; });
  };
  const std::ptrdiff_t scanned_count = count_scanned_selections();
  if (context_.requests.update_progress(walker, is_scanned && is_settled, clocks,
                                        unread_directories, is_scanned))
    apply_requests();
  // Otherwise a stop within the next second would let the request select later files.
  if (count_scanned_selections() > scanned_count)
    context_.store.set_requests(context_.requests.get_state());
}

// Listings need the writers of the held files too, which no transfer inspects.
void SpoolInventory::start_writer_probes(TimePoint scan_start_time) {
  const bool needs_all_files = context_.requests.has_open_request_with_since();
  for (const auto& [path, entry] : backlog_.get_entries()) {
    if (needs_all_files || entry.file.rule->is_on_request || entry.file.is_requested)
      writer_probe_.add_file(path, entry.file);
    if (entry.file.is_requested) append_probe_.add_file(path, entry.file);
  }
  for (const Transfer* transfer : dispatcher_.list_transfers()) {
    if (needs_all_files && transfer->get_generation() == nullptr && !transfer->has_record())
      writer_probe_.add_file(transfer->get_path(), transfer->get_file());
    if (transfer->get_file().is_requested && transfer->get_generation() == nullptr)
      append_probe_.add_file(transfer->get_path(), transfer->get_file());
  }
  append_probe_.start_round();
  writer_probe_.start_round(needs_all_files ? scan_start_time : TimePoint::min());
}

SpoolFileView SpoolInventory::add_writer_state(SpoolFileView view, const QueuedFile& file) const {
  view.has_writer = writer_probe_.has_writer(view.path, file.stat);
  view.may_change &= context_.now < file.modification_time + file.settle_time ||
                     writer_probe_.may_have_writer(view.path, file);
  view.growth = append_probe_.find_growth(view.path, file.stat);
  if (!view.has_writer && !view.log_number &&
      file.stat.modification_time_ns < upload::kMinSetClockTimeNs)
    view.latest_write_time_ns = find_latest_write_time_ns(view.path, file.stat);
  return view;
}

// The first call for a file records its discovery.
std::optional<std::int64_t> SpoolInventory::find_latest_write_time_ns(const std::string& path,
                                                                      const FileStat& stat) const {
  const ClockReading clock = read_clocks_();
  const Duration age = compute_persistent_age(context_.store, path, stat, clock);
  if (!clock.is_confirmed) return std::nullopt;
  return (std::chrono::seconds(clock.unix_seconds.value()) - age + kWriteTimeMargin).count();
}

void SpoolInventory::apply_requests() {
  const control::Clocks clocks = read_clocks();
  for (const auto& [path, entry] : backlog_.get_entries()) {
    QueuedFile file = entry.file;
    file.is_requested = context_.requests.is_requested(
        add_writer_state(make_view(path, entry, context_), file), clocks);
    if (file.is_requested == entry.file.is_requested) continue;
    if (file.is_requested) file.failure_count = 0;
    const bool is_due = entry.state == FileState::kReady || entry.state == FileState::kHeld ||
                        (entry.state == FileState::kFailed && file.is_requested);
    FileState state = is_due ? FileState::kSettling : entry.state;
    // A saved file is removed even if its request has ended.
    if (file.is_held() && context_.instances.is_saved(path, file.stat))
      state = FileState::kRetained;
    backlog_.put_file(path, file, state, is_due ? compute_ready_time(file) : entry.timer);
  }
  for (Transfer* transfer : dispatcher_.list_transfers()) apply_requests(*transfer);
}

void SpoolInventory::visit_files(const control::FileVisitor& visitor) const {
  // After a start, a saved file is queued again for its removal. A request has already counted it.
  const auto is_counted = [this](const std::string& path, const QueuedFile& file) {
    return file.is_requested && context_.instances.is_saved(path, file.stat);
  };
  for (const auto& [path, entry] : backlog_.get_entries()) {
    if (entry.state == FileState::kRetained) continue;
    if (!is_counted(path, entry.file))
      visitor(add_writer_state(make_view(path, entry, context_), entry.file));
  }
  for (const Transfer* transfer : dispatcher_.list_transfers()) {
    if (transfer->is_saved() || is_gap_record(*transfer) ||
        is_counted(transfer->get_path(), transfer->get_file()))
      continue;
    // One that has ended without returning to the backlog is gone, or will be observed again.
    if (!transfer->get_outcome() || transfer->get_outcome()->state)
      visitor(add_writer_state(make_view(*transfer, request_time_), transfer->get_file()));
  }
}

control::Clocks SpoolInventory::read_clocks() const {
  const ClockReading reading = read_clocks_();
  control::Clocks clocks{reading.system_time, reading.run_time};
  if (reading.is_confirmed) clocks.server_time = std::chrono::seconds(reading.unix_seconds.value());
  return clocks;
}

}  // namespace haul::agent
