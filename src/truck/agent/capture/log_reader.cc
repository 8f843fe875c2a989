#include "truck/agent/capture/log_reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "truck/agent/spool/file_monitor.h"
#include "truck/agent/state/instance_table.h"

namespace haul::agent {
namespace {

// Of one job, so that the upload of a large log starts soon.
constexpr std::uint64_t kMaxAppendSize = 16 * kMebibyte;
// How many zeros a search for the end of a preallocated log reads: after a write, and at a poll.
constexpr std::uint64_t kNearSearchSize = 16 * kKibibyte;
constexpr std::uint64_t kFarSearchSize = 4 * kMebibyte;
// Further zeros at the end of a log show a preallocation, even through a mapping or on FAT.
constexpr std::uint64_t kMaxWrittenZeroCount = kMebibyte;
constexpr std::uint64_t kWholeSource = std::numeric_limits<std::uint64_t>::max();
constexpr std::uint64_t kMaxSpaceMargin = 512 * kMebibyte;
constexpr std::uint64_t kSpaceMarginDivisor = 20;  // Of the capacity.
constexpr unsigned kWriteBackoffPollCount = 60;

// The end of the last nonzero byte, or 0.
std::size_t find_nonzero_end(Bytes bytes) {
  return to_string_view(bytes).find_last_not_of('\0') + 1;
}

Expected<Sha256State> hash_prefix(const LogSource& source) {
  return hash_range({source.file, source.watch}, 0, source.start_offset);
}

}  // namespace

Expected<Sha256State> hash_range(const LogSource& source, std::uint64_t offset,
                                 std::uint64_t end_offset) {
  Sha256State state;
  HAUL_TRY(source.visit_chunks(offset, end_offset, [&](std::uint64_t, Bytes bytes) {
    state.update(bytes);
    return Expected<>();
  }));
  return state;
}

bool is_zero(Bytes bytes) { return find_nonzero_end(bytes) == 0; }

LogReader::LogReader(GenerationState state, std::shared_ptr<GenerationFile> file)
    : state_(std::move(state)),
      stored_header_(state_.header),
      file_(std::move(file)),
      is_new_(!state_.capture) {
  file_->set_parts(state_.capture, {}, header_);
}

void LogReader::read_log(const CaptureSettings& settings, const ReadRequest& request) {
  state_.released_file.reset();
  state_.error.reset();
  state_.is_overwritten = false;
  state_.scanned_size = 0;
  settings_ = settings;
  spare_id_ = request.spare_id;
  state_.is_rereading |= request.starts_reread;
  if (request.starts_reread) reread_end_.reset();
  Expected<> result = is_new_ ? open_source(settings, request) : Expected<>();
  if (result && request.is_poll) result = find_path(*settings.spool, request.other_path);
  const bool was_captured = header_.captured_size == header_.stat.size;
  if (result) result = update_content(settings, request);
  if (result && state_.unscanned_size == 0 && !state_.is_behind) state_.is_rereading = false;
  if (was_captured && request.may_capture && header_.captured_size < header_.stat.size) {
    spdlog::warn("uploading {:?} without a capture, since {} has too little space or is unwritable",
                 header_.name, kCaptureDirectory);
  }
  if (!result && result.error().cause == ErrorCause::kCancelled) {
    if (!header_.is_source_short || header_.gap_cause != GapCause::kReboot)
      header_.source_stat.reset();
    if (header_.gap_cause == GapCause::kNone)
      header_.gap_cause = state_.is_overwritten ? GapCause::kOverwrite : GapCause::kTruncation;
    header_.is_complete = false;
    std::ignore = find_path(*settings.spool, request.other_path);
    state_.released_file = state_.source;
    return detach_source();
  }
  if (!result) {
    state_.error = result.error();
    state_.is_verified = false;
  }
  store_header();
}

Expected<> LogReader::open_source(const CaptureSettings& settings, const ReadRequest& request) {
  if (!state_.source) {
    const auto file =
        open_observed_file(*settings.spool, {header_.path, request.other_path}, header_.stat);
    HAUL_TRY(file);
    // The captures of a spool that has just been mounted are unknown.
    if (settings.spool->read_volume("").value_or(VolumeIdentity{}).id != settings.volume_id)
      return make_error(ErrorCause::kNotFound, "the spool is on another file system");
    state_.source = *file;
  }
  source_ = {state_.source, settings.captures->watch_log(state_.source), header_.start_offset};
  source_.watch->arm_token();
  HAUL_TRY(read_version(*state_.source).map([&](FileVersion version) {
    state_.version = version;
    header_.source_stat = make_persistent_stat(version.stat, state_.source->get_traits());
    header_.stat.modification_time_ns = version.stat.modification_time_ns;
    header_.stat.inode = header_.source_stat->inode;
    header_.stat.size = 0;
  }));
  is_new_ = false;
  return hash_prefix(source_).map([&](const Sha256State& state) { header_.prefix_state = state; });
}

Expected<> LogReader::find_path(SpoolFileSystem& spool, const std::string& other_path) {
  std::vector<std::string> paths;
  for (const std::string& path : {header_.path, other_path, header_.name}) {
    if (path.empty() || (!paths.empty() && (path != other_path || paths.front() == path))) continue;
    const Expected<FileStat> stat = spool.read_stat(path);
    if (!stat && stat.error().cause != ErrorCause::kNotFound && paths.empty()) HAUL_TRY(stat);
    if (stat && is_same_file(*stat, state_.version.stat)) paths.push_back(path);
  }
  state_.is_in_spool = !paths.empty();
  state_.has_link = paths.size() > 1;
  state_.is_deleted = paths.empty() && !state_.source->read_usage().value_or(FileUsage{}).is_linked;
  header_.moved_path = paths.empty() ? state_.source->read_path() : "";
  if (!paths.empty()) header_.path = paths.front();
  return {};
}

Expected<> LogReader::update_content(const CaptureSettings& settings, const ReadRequest& request) {
  // Both precede the stat, which then includes every earlier write and truncation.
  const bool is_armed = source_.watch->arm_token();
  const bool was_closed = std::exchange(
      state_.is_closed, request.probes_writers &&
                            probe_writers(*source_.file, settings.detects_writers).value_or(true));
  const Expected<FileVersion> version = read_version(*source_.file);
  HAUL_TRY(version);
  const FileStat& stat = version->stat;
  // Only a poll probes the writers. Between polls, its results hold until the source changes.
  const bool keeps_results = !request.is_poll && !request.was_written && state_.version == *version;
  if (keeps_results) state_.is_closed = was_closed;
  const std::uint64_t old_source_size = state_.version.stat.size;
  const bool is_modified = !is_unmodified(stat, std::exchange(state_.version, *version).stat);
  const bool was_verified = std::exchange(state_.is_verified, false);
  const bool is_finished =
      state_.is_closed && (keeps_results ? was_verified : request.settled_version == *version);
  if (!source_.watch->is_intact()) return make_truncation_error();
  if (header_.is_source_short) {
    if (is_modified) return make_truncation_error();
    // On FAT, a write may have left the stat unchanged.
    if (is_finished && !was_verified) {
      const Expected<Comparison> comparison = compare_file(settings, source_.file);
      HAUL_TRY(comparison);
      if (comparison->kind != Comparison::Kind::kPrefix) return make_truncation_error();
    }
    state_.is_verified = is_finished && state_.version == *version;
    if (state_.is_verified) mark_complete();
    return {};
  }
  // A write that has left the log empty was followed by a truncation.
  if (stat.size < header_.start_offset + header_.stat.size ||
      (stat.size == 0 && request.was_written && is_modified))
    return make_truncation_error();
  state_.is_behind = !is_armed && stat.size > 0;
  if (state_.is_behind) return {};
  if (is_modified || (request.probes_writers && !state_.is_closed)) header_.is_complete = false;
  header_.written_back_size = std::max(header_.written_back_size, request.written_back_size);
  if (request.is_poll && remaining_backoff_count_ > 0) --remaining_backoff_count_;
  HAUL_TRY(check_samples());
  const Expected<std::uint64_t> usable_bytes = adapt_to_space(settings, request.may_capture);
  HAUL_TRY(usable_bytes);
  if (is_finished) {
    state_.is_verified = was_verified && header_.is_complete;
    return state_.is_verified ? Expected<>() : verify_source(settings, *usable_bytes);
  }
  const auto size = find_written_size(stat.size - header_.start_offset, request.is_poll);
  HAUL_TRY(size);
  header_.fills_zeros |= is_modified && stat.size == old_source_size && *size > header_.stat.size;
  const std::uint64_t old_size = header_.captured_size;
  state_.suspects_update = header_.is_updated || (is_modified && *size == header_.stat.size) ||
                           (state_.suspects_update && state_.unscanned_size > 0);
  HAUL_TRY(append_bytes(*size, *usable_bytes, /*is_limited=*/true));
  const bool may_have_mapped_write = request.is_poll && may_have_dirty_pages_;
  may_have_dirty_pages_ =
      is_modified || !request.is_idle ||
      (may_have_dirty_pages_ && !(request.is_poll && source_.watch->write_back_pages()));
  if (state_.is_rereading && !reread_end_) {
    scan_offset_ = 0;
    reread_end_ = old_size;
    state_.unscanned_size = old_size;
  } else if (old_size > 0 &&
             (is_modified || request.may_have_hidden_write || may_have_mapped_write)) {
    state_.unscanned_size = header_.captured_size;
  } else if (state_.unscanned_size > 0) {
    state_.unscanned_size += header_.captured_size - old_size;
  }
  return scan_for_updates(request);
}

// Captures stop at twice the margin above min_free_space, and give their space back at the margin.
// Expendable files count as free space while half of min_free_space is left for their deletion.
LogReader::CaptureSpace LogReader::read_capture_space() const {
  const Expected<SpoolSpace> space = settings_.spool->read_space();
  if (!space) return {};
  const std::uint64_t margin =
      std::min(kMaxSpaceMargin, space->capacity_bytes / kSpaceMarginDivisor);
  const std::uint64_t writable_bytes =
      space->free_bytes - std::min(space->free_bytes, settings_.min_free_bytes / 2);
  const std::uint64_t available_bytes =
      space->free_bytes + (writable_bytes > 0 ? settings_.expendable_bytes : 0);
  const std::uint64_t spare_bytes =
      available_bytes - std::min(available_bytes, settings_.min_free_bytes);
  return {std::min(writable_bytes, spare_bytes - std::min(spare_bytes, 2 * margin)),
          spare_bytes<margin, space->free_bytes> kChunkSize};
}

Expected<std::uint64_t> LogReader::adapt_to_space(const CaptureSettings& settings,
                                                  bool may_capture) {
  const auto [usable_bytes, is_exhausted, has_space] = read_capture_space();
  // The end of a shortage ends the backoff that it has caused.
  if (!std::exchange(has_space_, has_space) && has_space) remaining_backoff_count_ = 0;
  if (!state_.capture && remaining_backoff_count_ == 0) {
    const auto capture =
        CaptureFile::create_file(settings.spool, *settings.captures, header_, settings.boot_id);
    state_.capture = capture.value_or(nullptr);
    if (!capture && capture.error().cause != ErrorCause::kNotFound)
      remaining_backoff_count_ = kWriteBackoffPollCount;
  }
  if (!state_.capture) return 0;
  // After a kill, only the capture would have the bytes of a log that has left the spool.
  if (header_.captured_size > 0 && (!may_capture || is_exhausted) && is_source_at(header_.path)) {
    HAUL_TRY(compare_all_bytes(0));
  }
  if (!may_capture || remaining_backoff_count_ > 0) return 0;
  const std::uint64_t uncaptured_size = header_.stat.size - header_.captured_size;
  if (uncaptured_size > usable_bytes) return 0;
  if (uncaptured_size > 0) HAUL_TRY(compare_all_bytes(header_.stat.size));
  return usable_bytes - uncaptured_size;
}

// The trailing zeros of a preallocated log wait for later bytes, or for its end. A reread takes
// them for written bytes, unless their number, a hole or an earlier write shows the preallocation.
Expected<std::uint64_t> LogReader::find_written_size(std::uint64_t source_size, bool searches_far) {
  std::uint64_t size = header_.stat.size;
  Buffer bytes(kSampleSize);
  if ((!is_preallocated_ || !header_.fills_zeros) && source_size >= size + kSampleSize) {
    HAUL_TRY(source_.read_bytes(source_size - kSampleSize, bytes));
    is_preallocated_ = is_zero(bytes);
  }
  if (!is_preallocated_) return source_size;
  if (state_.is_rereading && !reread_end_) {
    // The search may bring a hole into the page cache, where it counts as data.
    const std::uint64_t last_offset = source_size - std::min(source_size, kMaxWrittenZeroCount);
    const bool is_sparse =
        has_hole(std::max({size, nonzero_end_, last_offset}), source_size) ||
        (source_size > size && source_.watch->is_unwritten(header_.start_offset + source_size - 1));
    HAUL_TRY(search_zeros(size, source_size, kWholeSource));
    if (!header_.fills_zeros && !is_sparse && std::max(size, nonzero_end_) >= last_offset) {
      is_preallocated_ = false;
      return nonzero_end_ = source_size;
    }
  }
  // An append is found at once, however many zeros precede it.
  HAUL_TRY(search_zeros(std::max(size, source_size - std::min(source_size, kSampleSize)),
                        source_size, kSampleSize));
  const auto end_offset = search_zeros(std::max(size, nonzero_end_), source_size,
                                       searches_far ? kFarSearchSize : kNearSearchSize);
  HAUL_TRY(end_offset);
  if (searches_far) {
    const auto next_offset =
        search_zeros(std::max(search_offset_, *end_offset), source_size, kFarSearchSize);
    HAUL_TRY(next_offset);
    search_offset_ = *next_offset < source_size ? *next_offset : 0;
  }
  return std::clamp(nonzero_end_, size, source_size);
}

bool LogReader::has_hole(std::uint64_t offset, std::uint64_t end_offset) const {
  for (offset += kSampleSize; offset < end_offset; offset += kNearSearchSize) {
    if (source_.watch->find_data(header_.start_offset + offset) > header_.start_offset + offset)
      return true;
  }
  return false;
}

Expected<std::uint64_t> LogReader::search_zeros(std::uint64_t offset, std::uint64_t source_size,
                                                std::uint64_t max_zero_count) {
  Buffer bytes;
  for (std::uint64_t zero_count = 0;
       zero_count < max_zero_count && offset < source_size &&
       (max_zero_count == kWholeSource || nonzero_end_ <= header_.stat.size + kMaxAppendSize);
       offset += bytes.size()) {
    offset = source_.watch->find_data(header_.start_offset + offset) - header_.start_offset;
    if (offset >= source_size) break;
    bytes.resize(std::min(kNearSearchSize, source_size - offset));
    HAUL_TRY(source_.read_bytes(offset, bytes));
    const std::size_t count = find_nonzero_end(bytes);
    zero_count = count > 0 ? 0 : zero_count + bytes.size();
    if (count > 0) nonzero_end_ = std::max(nonzero_end_, offset + count);
  }
  return offset;
}

bool LogReader::is_source_at(const std::string& path) const {
  const Expected<FileStat> stat = settings_.spool->read_stat(path);
  return stat && is_same_file(*stat, state_.version.stat);
}

Expected<> LogReader::append_bytes(std::uint64_t size, std::uint64_t usable_bytes,
                                   bool is_limited) {
  std::uint64_t& offset = header_.stat.size;
  Buffer bytes;
  for (std::uint64_t read_size = 0; offset < size && (!is_limited || read_size < kMaxAppendSize);
       read_size += bytes.size()) {
    bytes.resize(std::min(kChunkSize, size - offset));
    bool is_captured = header_.captured_size == offset && bytes.size() <= usable_bytes;
    // A writer without O_APPEND leaves a hole as large as all earlier generations.
    const std::uint64_t data_offset =
        source_.watch->find_data(header_.start_offset + offset) - header_.start_offset;
    HAUL_TRY(source_.read_bytes(offset, bytes));
    if (!source_.watch->has_token()) HAUL_TRY(check_samples());
    std::uint64_t end_offset = offset + bytes.size();
    if (is_captured && is_zero(bytes)) {
      const std::uint64_t hole_end = std::clamp(data_offset, end_offset, size);
      is_captured = state_.capture->resize(hole_end).has_value();
      if (is_captured) end_offset = hole_end;
    } else if (is_captured) {
      usable_bytes -= bytes.size();
      is_captured = state_.capture->write_bytes(offset, bytes).has_value();
      if (!is_captured) remaining_backoff_count_ = kWriteBackoffPollCount;
    }
    is_captured ? void(header_.captured_size = end_offset) : header_.uncaptured_state.update(bytes);
    if (offset == 0) header_.first_modification_time_ns = state_.version.stat.modification_time_ns;
    head_.insert(head_.end(), bytes.begin(),
                 bytes.begin() +
                     std::min(std::ssize(bytes), std::ptrdiff_t{kSampleSize} - std::ssize(head_)));
    tail_.insert(tail_.end(), bytes.begin(), bytes.end());
    tail_ =
        Buffer(tail_.end() - std::min(std::ssize(tail_), std::ptrdiff_t{kSampleSize}), tail_.end());
    offset = end_offset;
    header_.stat.modification_time_ns = state_.version.stat.modification_time_ns;
    header_.is_complete = false;
  }
  state_.is_behind = offset < size;
  return {};
}

Expected<> LogReader::read_samples() {
  Buffer head(std::min(kSampleSize, header_.stat.size));
  Buffer tail(head.size());
  HAUL_TRY(source_.read_bytes(0, head));
  HAUL_TRY(source_.read_bytes(header_.stat.size - tail.size(), tail));
  head_ = std::move(head);
  tail_ = std::move(tail);
  return {};
}

Expected<> LogReader::compare_all_bytes(std::uint64_t captured_size) {
  const std::uint64_t old_size = header_.captured_size;
  Sha256State old_state;  // Of the bytes that were uncaptured, and of those that will be.
  Sha256State new_state;
  bool is_written = true;
  const auto visit_chunk = [&](std::uint64_t offset, Bytes bytes) -> Expected<> {
    if (!source_.watch->has_token()) HAUL_TRY(check_samples());
    if (offset >= captured_size) new_state.update(bytes);
    if (offset < old_size) return patch_bytes(offset, bytes);
    old_state.update(bytes);
    if (offset < captured_size && is_written && !is_zero(bytes))
      is_written = state_.capture->write_bytes(offset, bytes).has_value();
    return {};
  };
  if (captured_size > old_size)
    is_written = state_.capture->resize(old_size) && state_.capture->resize(captured_size);
  HAUL_TRY(source_.visit_chunks(0, old_size, visit_chunk));
  HAUL_TRY(source_.visit_chunks(old_size, header_.stat.size, visit_chunk));
  state_.unscanned_size = 0;
  if (old_state != header_.uncaptured_state) begin_update();
  header_.uncaptured_state = is_written ? new_state : old_state;
  header_.captured_size = is_written ? captured_size : old_size;
  if (!is_written) remaining_backoff_count_ = kWriteBackoffPollCount;
  if (captured_size != old_size) {
    // The hash must be durable before the bytes go, since some of them may have been sent.
    store_header();
    std::ignore = state_.capture->sync();
    std::ignore = state_.capture->resize(header_.captured_size);
  }
  return read_samples();
}

// The updates are durable before a header that calls them complete.
void LogReader::mark_complete() {
  if (std::exchange(header_.is_updated, false) && state_.capture)
    std::ignore = state_.capture->sync();
  header_.is_complete = true;
  header_.overwritten_id = 0;
}

Expected<> LogReader::verify_source(const CaptureSettings& settings, std::uint64_t usable_bytes) {
  const FileStat& stat = state_.version.stat;
  if (hash_prefix(source_) != header_.prefix_state) return make_truncation_error();
  HAUL_TRY(compare_all_bytes(header_.captured_size));
  HAUL_TRY(append_bytes(stat.size - header_.start_offset, usable_bytes, /*is_limited=*/false));
  // Otherwise a power loss could leave a part of the saved log, which would become the latest.
  if (state_.is_in_spool) std::ignore = source_.file->sync();
  if (!probe_writers(*source_.file, settings.detects_writers).value_or(true) ||
      read_version(*source_.file) != state_.version)
    return {};
  header_.stat.modification_time_ns = stat.modification_time_ns;
  state_.is_verified = true;
  mark_complete();
  return {};
}

Expected<Comparison> LogReader::compare_file(const CaptureSettings& settings,
                                             const std::shared_ptr<SpoolFile>& file) {
  Comparison result{.source = {file, settings.captures->watch_log(file), header_.start_offset}};
  result.source.watch->arm_token();
  const Expected<FileStat> stat = file->read_stat();
  HAUL_TRY(stat);
  if (hash_prefix(result.source) != header_.prefix_state) return result;
  const std::uint64_t size = stat->size - std::min(stat->size, header_.start_offset);
  bool is_equal = true;
  // It ends at the first nonzero byte after a difference.
  const auto compare_chunk = [&](std::uint64_t offset, Bytes bytes) -> Expected<> {
    if (is_equal) {
      Buffer captured(std::min<std::uint64_t>(bytes.size(), header_.captured_size - offset));
      HAUL_TRY(state_.capture->read_bytes(offset, captured));
      const std::size_t count = std::ranges::mismatch(captured, bytes).in1 - captured.begin();
      result.common_size += count;
      is_equal = count == captured.size();
      bytes = bytes.subspan(count);
    }
    if (result.common_size < header_.captured_size && is_zero(bytes)) return {};
    return make_truncation_error();
  };
  const Expected<> scan = header_.captured_size == 0
                              ? Expected<>()
                              : result.source.visit_chunks(0, size, compare_chunk);
  if (!scan && scan.error().cause != ErrorCause::kCancelled) HAUL_TRY(scan);
  if (result.common_size == header_.captured_size &&
      hash_range(result.source, result.common_size, header_.stat.size) ==
          header_.uncaptured_state) {
    result.kind = Comparison::Kind::kExtension;
  } else if (scan && result.common_size > 0 && result.common_size < header_.captured_size &&
             header_.captured_size == header_.stat.size) {
    result.kind = Comparison::Kind::kPrefix;
  } else if (Buffer head(std::min<std::uint64_t>(head_.size(), size));
             result.common_size == header_.captured_size && size < header_.stat.size &&
             result.source.read_bytes(0, head) && !is_zero(head) &&
             std::ranges::equal(head, Bytes(head_).first(head.size()))) {
    result.kind = Comparison::Kind::kPartial;
  }
  if (result.kind == Comparison::Kind::kPrefix && file->read_stat() != *stat)
    result.kind = Comparison::Kind::kDifferent;
  state_.version = {*stat, file->count_write_closes()};
  return result;
}

Expected<> LogReader::attach_source(const Comparison& comparison, const std::string& path,
                                    bool is_original) {
  source_ = comparison.source;
  nonzero_end_ = 0;
  is_new_ = false;
  if (comparison.kind == Comparison::Kind::kPartial) {
    header_.stat.size = header_.captured_size;
    header_.uncaptured_state = {};
    state_.is_behind = true;
  }
  const bool is_short = comparison.kind == Comparison::Kind::kPrefix;
  if (Expected<> result = is_short ? Expected<>() : read_samples(); !result) {
    source_ = {};
    return result;
  }
  if (header_.gap_cause == GapCause::kNone && (is_short || !is_original))
    header_.gap_cause = get_interruption_cause();
  header_.is_source_short = is_short;
  if (!is_original) header_.volume_id = 0;
  header_.source_stat = make_persistent_stat(state_.version.stat, source_.file->get_traits());
  header_.path = path;
  state_.source = source_.file;
  state_.released_file.reset();
  store_header();
  return {};
}

void LogReader::end_generation(const CaptureSettings& settings, const CopyScope& scope) {
  const bool may_lack_bytes = header_.may_lack_bytes();
  if (may_lack_bytes) attach_outside_copy(settings, scope);
  if (state_.source) return;
  if (header_.gap_cause == GapCause::kNone && may_lack_bytes)
    header_.gap_cause = get_interruption_cause();
  header_.lost_size = header_.stat.size - header_.captured_size;
  header_.stat.size = header_.captured_size;
  header_.uncaptured_state = {};
  header_.source_stat.reset();
  header_.has_ended = true;
  mark_complete();
  state_.released_file.reset();
  store_header();
}

void LogReader::release_source() {
  header_.source_stat.reset();
  mark_complete();
  state_.released_file = state_.source;
  detach_source();
}

void LogReader::detach_source() {
  source_ = {};
  state_.source.reset();
  state_.is_verified = state_.is_behind = state_.is_rereading = false;
  state_.unscanned_size = 0;
  store_header();
}

void LogReader::mark_gap_saved() {
  header_.is_gap_saved = true;
  store_header();
}

GapCause LogReader::get_interruption_cause() const {
  return state_.capture && state_.capture->has_rebooted() ? GapCause::kReboot
                                                          : GapCause::kAgentStop;
}

// After a failed write, the sync that precedes the upload of the bytes fails too.
void LogReader::store_header() {
  file_->set_parts(state_.capture, source_, header_);
  if (!state_.capture || header_ == stored_header_) return;
  stored_header_ = header_;
  std::ignore = state_.capture->write_header(header_);
}

}  // namespace haul::agent
