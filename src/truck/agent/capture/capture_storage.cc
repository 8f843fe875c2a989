// The part of CaptureTable that loads, syncs and removes the captures.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "truck/agent/capture/capture_table.h"
#include "truck/agent/core/spool_path.h"
#include "truck/agent/state/backup_path.h"

namespace haul::agent {
namespace {

// Each sync of appends writes one block, and delays their upload; see journal/flash-wear.md.
constexpr Duration kSyncInterval = 900ms;
constexpr Duration kCleanupRetryInterval = 10s;

// Whether `header` differs from `old_header` only by further bytes, or further updates.
bool is_append(const CaptureHeader& old_header, CaptureHeader header) {
  if (header.captured_size < old_header.captured_size) return false;
  header.stat.size = old_header.stat.size;
  header.stat.modification_time_ns = old_header.stat.modification_time_ns;
  header.captured_size = old_header.captured_size;
  header.uncaptured_state = old_header.uncaptured_state;
  header.written_back_size = old_header.written_back_size;
  header.patch_count = old_header.patch_count;
  return header == old_header;
}

bool needs_sync(const Generation& generation) {
  const std::optional<CaptureHeader>& published = generation.published_header;
  const CaptureHeader& header = generation.get_header();
  return !generation.is_opening && !generation.is_removed &&
         (!published || published->stat != header.stat || !is_append(*published, header) ||
          published->captured_size != header.captured_size ||
          published->patch_count != header.patch_count);
}

// A complete backup of a deleted log continues its record as an ordinary file.
bool has_backup(SpoolFileSystem& spool, const FileRecord& record) {
  const auto entries = spool.list_directory(get_directory(record.name));
  return entries && std::ranges::any_of(*entries, [&](const DirectoryEntry& entry) {
           return is_backup_path(entry.base_name, record) ||
                  is_backup_path(get_restored_name(entry.base_name), record);
         });
}

// Of a generation whose bytes are all uncaptured. The hash then identifies the log or its copy.
CaptureHeader make_uncaptured_header(const FileRecord& record) {
  CaptureHeader header{.name = record.name,
                       .path = record.path,
                       .moved_path = record.moved_path,
                       .stat = record.stat,
                       .creation_time_ns = record.stat.birth_time_ns,
                       .first_modification_time_ns = record.stat.modification_time_ns,
                       .uncaptured_state = record.hashed_state.value()};
  header.stat.size = header.uncaptured_state.byte_count;
  if (!record.is_truncated) header.source_stat = record.stat;
  return header;
}

// Null unless the source is a copy outside the spool, and the capture has all of its bytes.
std::shared_ptr<SpoolFile> find_captured_copy(const GenerationState& state) {
  const CaptureHeader& header = state.header;
  const bool is_captured = header.captured_size == header.stat.size &&
                           header.start_offset + header.captured_size == state.version.stat.size;
  return header.has_outside_copy && is_captured ? state.source : nullptr;
}

bool is_predecessor(const Generation& earlier, const Generation& later) {
  return earlier.get_header().name == later.get_header().name &&
         earlier.get_header().number < later.get_header().number;
}

struct CaptureRemoval {
  bool is_gone = false;
  bool needs_unlink = false;
};

CaptureRemoval remove_capture(SpoolFileSystem& spool, const std::string& path,
                              CaptureFile* capture) {
  // A failed CaptureFile::create_file() may have left a file without a header.
  if (capture == nullptr) return {false, spool.read_stat(path) && !spool.remove_file(path)};
  const bool is_unlinked =
      spool.remove_file(path) && spool.sync_directory(std::string(kCaptureDirectory));
  const bool is_erased = !is_unlinked && capture->erase_content();
  return {is_unlinked || is_erased, is_erased};
}

}  // namespace

struct CaptureTable::LoadResult {
  Expected<std::vector<std::shared_ptr<CaptureFile>>> captures;
  std::vector<std::pair<OpenLog, FileStat>> logs;
  std::vector<FileRecord> uncaptured_records;  // Of partly sent logs, as release 0.2 leaves them.
  std::vector<std::string> erased_paths;
  VolumeIdentity volume;
  std::uint64_t device = 0;
};

void CaptureTable::start_loading() {
  if (is_stopping_) return;
  if (is_loading_ && !load_error_ && context_.now >= load_time_ + kStallTimeout) {
    load_error_ = {ErrorCause::kTimeout, "the spool directory does not respond"};
    observer_->record_error(*load_error_);
  }
  if (!is_loading_) load_time_ = context_.now;
  if (!load_error_) schedule_update(load_time_ + kStallTimeout);
  if (std::exchange(is_loading_, true)) return;
  std::vector<FileRecord> records;
  for (const auto& [number, record] : context_.store.get_state().records) {
    if (record.is_followed && !record.is_complete && !record.path.starts_with(kCaptureDirectory))
      records.push_back(record);
  }
  jobs_.submit_job(
      [journal = journal_, settings = make_settings(), recover_logs = context_.config.recover_logs,
       records, logs = std::exchange(inherited_logs_, {})]() mutable {
        SpoolFileSystem& spool = *settings.spool;
        LoadResult result{.volume = spool.read_volume("").value_or(VolumeIdentity{}),
                          .device = spool.read_space().value_or(SpoolSpace{}).device};
        result.captures = journal->load_captures(spool, *settings.captures, settings.boot_id,
                                                 result.erased_paths);
        std::vector<LogLocation> locations;
        std::set<std::string> captured_names;
        for (const auto& capture :
             result.captures.value_or(decltype(result.captures)::value_type{})) {
          const CaptureHeader header = capture->get_header();
          captured_names.insert(header.name);
          if (!header.source_stat || (header.is_complete && header.path != header.name)) continue;
          locations.push_back({header.name, header.path, header.moved_path, *header.source_stat});
        }
        if (recover_logs && logs.empty()) logs = recover_logs(std::move(locations), records);
        for (const OpenLog& log : logs)
          result.logs.emplace_back(log, log.file->read_stat().value_or(FileStat{}));
        std::ranges::copy_if(
            records, std::back_inserter(result.uncaptured_records), [&](const FileRecord& record) {
              return record.hashed_state && record.hashed_state->byte_count > 0 &&
                     !captured_names.contains(record.name) && !has_backup(spool, record);
            });
        return result;
      },
      std::bind_front(&CaptureTable::finish_loading, this));
}

void CaptureTable::finish_loading(LoadResult result) {
  is_loaded_ = true;
  load_error_.reset();
  volume_id_ = result.volume.id;
  if (volume_id_ != 0) context_.volumes.handle_reading("", result.volume);
  device_ = result.device;
  erased_paths_ = std::move(result.erased_paths);
  if (context_.config.find_copies) request_copy_searches();
  schedule_update();
  if (const auto error = result.captures ? journal_->get_skip_error() : result.captures.error()) {
    skip_error_ = {ErrorCause::kUnavailable,
                   fmt::format("cannot load the captures: {}; repair or delete that file, and "
                               "restart the agent",
                               error->message)};
    spdlog::error("{}", skip_error_->message);
    observer_->record_error(*skip_error_);
  }
  if (!result.captures) {
    result.captures = {};
    cleanup_time_ = kNever;
  }
  // An incomplete generation continues its capture of overwritten bytes.
  std::map<std::uint64_t, std::shared_ptr<CaptureFile>> overwritten_captures;
  for (const std::shared_ptr<CaptureFile>& capture : *result.captures) {
    const CaptureHeader header = capture->get_header();
    if (header.overwritten_id != 0 && !header.is_complete)
      overwritten_captures[header.overwritten_id];
  }
  for (const std::shared_ptr<CaptureFile>& capture : *result.captures) {
    const CaptureHeader header = capture->get_header();
    next_number_ = header.number + 1;
    overwritten_captures.contains(header.id) ? void(overwritten_captures[header.id] = capture)
                                             : add_stored_generation({header, capture});
  }
  for (const Generation& generation : generations_) {
    const auto entry = overwritten_captures.find(generation.get_header().overwritten_id);
    if (entry != overwritten_captures.end())
      generation.reader->set_overwritten_capture(entry->second);
  }
  for (const FileRecord& record : result.uncaptured_records) {
    // An absent volume claims its records.
    if (!context_.store.get_state().records.contains(record.number) ||
        context_.instances.is_claimed(record.number) || !has_room())
      continue;
    CaptureHeader header = make_uncaptured_header(record);
    header.id = context_.random.draw_u64();
    header.number = next_number_++;
    add_stored_generation({std::move(header)}, record.number);
  }
  // A later start may load those captures, after their successors have been saved.
  for (const std::uint64_t number : context_.instances.list_unclaimed_records()) {
    if (skip_error_ && context_.instances.get_record(number).path.starts_with(kCaptureDirectory)) {
      context_.instances.mark_superseded(number);
      context_.instances.claim_record(number, [] {});
    }
  }
  for (const auto& [log, stat] : result.logs) {
    candidates_.push_back({.path = log.path,
                           .stat = stat,
                           .file = log.file,
                           .observation_time = context_.now,
                           .modification_time = context_.now,
                           .log_name = log.name,
                           .is_recovered = true,
                           .may_start_generation = !log.has_capture});
  }
}

// A change other than an append is rare, and is synced at once.
void CaptureTable::sync_captures() {
  if (is_syncing_) return;
  const auto is_urgent = [this](const Generation& generation) {
    return needs_sync(generation) &&
           (is_stopping_ || !generation.published_header ||
            !is_append(*generation.published_header, generation.get_header()));
  };
  if (generations_.empty()) return remove_directory();
  const auto get_sync_time = [&, append_time = next_sync_time_](const Generation& generation) {
    return !needs_sync(generation) ? kNever : is_urgent(generation) ? TimePoint{} : append_time;
  };
  const TimePoint time = std::ranges::min(generations_ | std::views::transform(get_sync_time));
  if (context_.now < time) return schedule_update(time);
  std::vector<CaptureSync> syncs;
  std::vector<std::shared_ptr<SpoolFile>> captured_copies;  // For each of `syncs`.
  std::vector<std::pair<Generation*, GenerationState>> snapshots;
  for (Generation& generation : generations_) {
    if (context_.now < get_sync_time(generation)) continue;
    const CaptureHeader& header = generation.get_header();
    const bool is_appended = generation.published_header && generation.is_durable &&
                             is_append(*generation.published_header, header);
    if (!is_urgent(generation)) next_sync_time_ = context_.now + kSyncInterval;
    snapshots.emplace_back(&generation, GenerationState{header, generation.state.capture});
    // The upload makes uncaptured bytes durable.
    if (!generation.state.capture ||
        (is_appended && header.patch_count == generation.published_header->patch_count &&
         header.captured_size == generation.durable_size)) {
      snapshots.back().second.capture.reset();
      continue;
    }
    syncs.push_back({generation.state.capture, header.id,
                     is_appended ? std::optional(generation.durable_size) : std::nullopt,
                     header.captured_size, header.stat.modification_time_ns});
    captured_copies.push_back(find_captured_copy(generation.state));
  }
  is_syncing_ = true;
  jobs_.submit_job(
      [journal = journal_, settings = make_settings(), syncs = std::move(syncs),
       captured_copies = std::move(captured_copies),
       remove_redundant_backup = context_.config.remove_redundant_backup] {
        std::vector<bool> results =
            journal->sync_captures(*settings.spool, *settings.captures, syncs);
        for (std::size_t index = 0; index < results.size(); ++index) {
          if (results[index] && captured_copies[index] && remove_redundant_backup)
            remove_redundant_backup(*captured_copies[index]);
        }
        return results;
      },
      [this, snapshots = std::move(snapshots)](const std::vector<bool>& results) {
        is_syncing_ = false;
        schedule_update();
        auto result = results.begin();
        for (const auto& [generation, state] : snapshots) {
          if (state.capture) generation->is_durable = *result++;
          if (generation->is_removed) continue;
          generation->durable_size = generation->is_durable ? state.header.captured_size : 0;
          generation->published_header = state.header;
          generation->file->set_stat(state.header.stat);
          generation->notify_transfer();
        }
      });
}

void CaptureTable::remove_directory() {
  if (context_.now < cleanup_time_) return schedule_update(cleanup_time_);
  cleanup_time_ = kNever;
  is_syncing_ = true;
  jobs_.submit_job([journal = journal_, spool = context_.config.file_system,
                    paths = erased_paths_] { return journal->remove_files(*spool, paths); },
                   [this](bool is_removed) {
                     is_syncing_ = false;
                     if (is_removed) erased_paths_.clear();
                     if (!is_removed)
                       cleanup_time_ =
                           std::min(cleanup_time_, context_.now + kCleanupRetryInterval);
                     schedule_update();
                   });
}

// A capture that cannot be written must not stop the later ones, and its record has the mark too.
bool CaptureTable::supersede_predecessors(Generation& generation) {
  const CaptureHeader& header = generation.get_header();
  if (header.has_unknown_order) return true;
  std::vector<std::shared_ptr<CaptureFile>> captures;
  for (const Generation& other : generations_) {
    if (!is_predecessor(other, generation) || !other.state.capture || other.is_superseded) continue;
    if (!other.is_removed) captures.push_back(other.state.capture);
    // Until its removal job ends, which resets `file`, the next run would load the capture.
    if (other.is_removed && other.file) return false;
  }
  if (captures.empty()) return true;
  if (std::exchange(generation.is_superseding, true)) return false;
  jobs_.submit_job(
      [captures] {
        for (const auto& capture : captures) std::ignore = capture->mark_superseded();
        return captures;
      },
      [this, id = header.id](const auto& marked_captures) {
        for (Generation& other : generations_) {
          other.is_superseded |= std::ranges::count(marked_captures, other.state.capture) > 0;
          if (other.get_header().id != id) continue;
          other.is_superseding = false;
          other.notify_transfer();
        }
      });
  return false;
}

void CaptureTable::remove_generation(Generation& generation, std::function<void(bool)> completion) {
  generation.is_removed = true;
  cover_copies_of_generation(generation);
  generation.change_handler = nullptr;
  generation.rule = nullptr;
  if (generation.gap_record != nullptr) {
    generation.gap_record->parent = nullptr;
    generation.gap_record->notify_transfer();
  }
  if (generation.parent != nullptr) {
    generation.parent->is_gap_saved = true;
    generation.parent->gap_record = nullptr;
  }
  generation.removal = [this, &generation, completion = std::move(completion)] {
    const std::string path = make_capture_path(generation.get_header().id);
    jobs_.submit_job(
        [spool = context_.config.file_system, path, capture = generation.state.capture,
         saved_source = generation.is_saved ? generation.state.source : nullptr,
         remove_redundant_backup = context_.config.remove_redundant_backup] {
          const CaptureRemoval removal = remove_capture(*spool, path, capture.get());
          // A capture that remains needs its source at the next start.
          if (saved_source && remove_redundant_backup && (removal.is_gone || !capture))
            remove_redundant_backup(*saved_source);
          return removal;
        },
        [this, &generation, path, completion](CaptureRemoval result) {
          const auto [is_gone, needs_unlink] = result;
          if (needs_unlink && erased_paths_.size() < kMaxGenerationCount)
            erased_paths_.push_back(path);
          generation.file.reset();
          schedule_update();
          completion(is_gone);
          // supersede_predecessors() may have delayed their Seals.
          for (const Generation& other : generations_) {
            if (is_predecessor(generation, other)) other.notify_transfer();
          }
        });
  };
  schedule_update();
}

bool CaptureTable::is_flushed() const {
  return !is_syncing_ && std::ranges::none_of(generations_, [](const Generation& generation) {
    return generation.is_busy || needs_sync(generation) ||
           (!generation.is_removed && generation.pending_poll_count > 0);
  });
}

}  // namespace haul::agent
