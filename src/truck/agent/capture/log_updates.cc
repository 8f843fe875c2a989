// The part of LogReader that handles writes to bytes that it has already captured.
//
// Invariant: the first nonzero byte that was captured at an offset is uploaded, whatever the source
// does later. See journal/capture-overwrites-and-space.md.
#include <algorithm>
#include <array>

#include "truck/agent/capture/log_reader.h"
#include "truck/agent/capture/scan_budget.h"

namespace haul::agent {
namespace {

constexpr std::string_view kOverwrittenSuffix = ".overwritten";
constexpr std::uint64_t kMinDatabaseSize = 64 * kKibibyte;

CaptureHeader make_overwritten_header(const CaptureHeader& log, std::uint64_t id) {
  CaptureHeader header{.id = id,
                       .number = log.number,
                       .name = make_derived_name(log.name, kOverwrittenSuffix),
                       .path = log.name,
                       .stat = log.stat,
                       .creation_time_ns = log.creation_time_ns,
                       .first_modification_time_ns = log.first_modification_time_ns,
                       .is_complete = true,
                       .has_ended = true,
                       .has_overwritten_bytes = true};
  header.stat.size = 0;
  return header;
}

}  // namespace

// With an intact token, a difference is an update in place. Without a token, a difference at the
// end may be a truncation with regrowth, and counts as one unless the middle is unchanged.
Expected<> LogReader::check_samples() {
  const Buffer old_head = head_;
  const Buffer old_tail = tail_;
  HAUL_TRY(read_samples());
  if (head_ == old_head && tail_ == old_tail) return {};
  const std::size_t end_size = std::min<std::uint64_t>(tail_.size(), header_.stat.size / 2);
  const Bytes end_bytes = Bytes(tail_).last(end_size);
  if (!source_.watch->has_token() &&
      (is_zero(end_bytes) || !std::ranges::equal(end_bytes, Bytes(old_tail).last(end_size))) &&
      !has_unchanged_middle()) {
    state_.is_overwritten = !is_source_at(header_.name) && has_other_content();
    return make_truncation_error();
  }
  Expected<> result = patch_bytes(0, head_);
  if (result) result = patch_bytes(header_.stat.size - tail_.size(), tail_);
  if (result) begin_update();
  return result;
}

// Otherwise each transaction would upload a database again. A small log may be mostly its banner.
bool LogReader::has_unchanged_middle() {
  if (header_.captured_size < kMinDatabaseSize) return false;
  Buffer captured(kSampleSize);
  Buffer current(kSampleSize);
  return std::ranges::any_of(std::array{2, 3}, [&](int quarter_count) {
    const std::uint64_t offset = header_.captured_size / 4 * quarter_count;
    return state_.capture->read_bytes(offset, captured) && source_.read_bytes(offset, current) &&
           captured == current && !is_zero(current);
  });
}

// No notification has the offset of a write, so each modification needs a pass over the capture.
Expected<> LogReader::scan_for_updates(const ReadRequest& request) {
  std::uint64_t& unscanned_size = state_.unscanned_size;
  unscanned_size = std::min(unscanned_size, header_.captured_size);
  if (!state_.is_rereading &&
      !(state_.suspects_update ? request.may_scan_updated_log : request.may_scan_growing_log))
    return {};
  const auto patch_chunk = [this](std::uint64_t offset, Bytes bytes) -> Expected<> {
    if (!source_.watch->has_token()) HAUL_TRY(check_samples());
    return patch_bytes(offset, bytes);
  };
  while (unscanned_size > 0 && state_.scanned_size < kMaxScanSize) {
    if (scan_offset_ >= header_.captured_size) scan_offset_ = 0;
    const std::uint64_t count = std::min(
        {unscanned_size, header_.captured_size - scan_offset_, kMaxScanSize - state_.scanned_size});
    HAUL_TRY(source_.visit_chunks(scan_offset_, scan_offset_ + count, patch_chunk));
    scan_offset_ += count;
    state_.scanned_size += count;
    unscanned_size -= count;
    if (scan_offset_ >= reread_end_) state_.is_rereading = false;
  }
  return {};
}

Expected<> LogReader::patch_bytes(std::uint64_t offset, Bytes bytes) {
  if (offset >= header_.captured_size) return {};
  Buffer old_bytes(std::min<std::uint64_t>(bytes.size(), header_.captured_size - offset));
  bytes = bytes.first(old_bytes.size());
  // The source repairs a capture that cannot be read.
  const bool is_read = state_.capture->read_bytes(offset, old_bytes).has_value();
  if (is_read && to_string_view(bytes) == to_string_view(old_bytes)) return {};
  std::size_t first_index = is_read ? bytes.size() : 0;
  std::size_t end_index = is_read ? 0 : bytes.size();
  std::uint64_t overwritten_end = 0;
  for (std::size_t index = 0; is_read && index < bytes.size(); ++index) {
    if (bytes[index] == old_bytes[index]) continue;
    first_index = std::min(first_index, index);
    end_index = index + 1;
    if (old_bytes[index] != 0) overwritten_end = offset + end_index;
  }
  // A chain of overwrites is divided once, and once more after the rotation. That bounds the
  // upload.
  const bool may_end =
      !header_.follows_overwrite || (!header_.has_unknown_order && !is_source_at(header_.name));
  state_.is_overwritten = may_end && has_other_content();
  if (!state_.is_overwritten && overwritten_end > 0 &&
      !(fill_preserved_zeros(offset, old_bytes, bytes) && preserve_bytes(overwritten_end)))
    state_.is_overwritten = may_end;
  if (state_.is_overwritten) return make_truncation_error();
  begin_update();
  return state_.capture->write_patch(offset + first_index,
                                     bytes.subspan(first_index, end_index - first_index),
                                     ++header_.patch_count);
}

// A program that erases or reuses a file leaves hardly a byte of its first block, and one that
// updates a header leaves most of them. The result decides only the name of the captured bytes.
bool LogReader::has_other_content() {
  Buffer captured(std::min(kSampleSize, header_.captured_size));
  Buffer current(captured.size());
  if (captured.empty() || !state_.capture->read_bytes(0, captured) ||
      !source_.read_bytes(0, current))
    return false;
  std::size_t equal_count = 0;
  for (std::size_t index = 0; index < captured.size(); ++index)
    equal_count += captured[index] == current[index] ? 1 : 0;
  return equal_count <= captured.size() / 4;
}

// The capture's bytes beyond the end of `overwritten_capture_` have replaced only zeros.
Expected<> LogReader::preserve_bytes(std::uint64_t end_offset) {
  std::shared_ptr<CaptureFile>& target = overwritten_capture_;
  CaptureHeader header =
      target ? target->get_header() : make_overwritten_header(header_, spare_id_);
  const std::uint64_t old_size = header.captured_size;
  if (end_offset <= old_size) return {};
  // Each step costs a sync, so it doubles the size.
  const std::uint64_t size = std::clamp(2 * old_size, end_offset, header_.captured_size);
  if (size - old_size > read_capture_space().usable_bytes)
    return make_error(ErrorCause::kNoSpace, "no space for {} overwritten bytes", size - old_size);
  if (!target) {
    const auto capture =
        CaptureFile::create_file(settings_.spool, *settings_.captures, header, settings_.boot_id);
    HAUL_TRY(capture);
    target = *capture;
    header_.overwritten_id = header.id;
    store_header();
    std::ignore = state_.capture->sync();
  }
  HAUL_TRY(target->resize(size));
  for (std::uint64_t offset = old_size; offset < size; offset += kChunkSize) {
    Buffer bytes(std::min(kChunkSize, size - offset));
    HAUL_TRY(state_.capture->read_bytes(offset, bytes));
    if (!is_zero(bytes)) HAUL_TRY(target->write_bytes(offset, bytes));
  }
  header.stat.size = header.captured_size = size;
  ++header.stat.change_time_ns;
  HAUL_TRY(target->write_header(header));
  return target->sync();
}

Expected<> LogReader::fill_preserved_zeros(std::uint64_t offset, Bytes old_bytes, Bytes new_bytes) {
  const std::shared_ptr<CaptureFile>& target = overwritten_capture_;
  CaptureHeader header = target ? target->get_header() : CaptureHeader{};
  if (offset >= header.captured_size) return {};
  Buffer preserved(std::min<std::uint64_t>(old_bytes.size(), header.captured_size - offset));
  HAUL_TRY(target->read_bytes(offset, preserved));
  std::size_t first_index = preserved.size();
  std::size_t end_index = 0;
  for (std::size_t index = 0; index < preserved.size(); ++index) {
    if (preserved[index] != 0 || old_bytes[index] == 0 || old_bytes[index] == new_bytes[index])
      continue;
    preserved[index] = old_bytes[index];
    first_index = std::min(first_index, index);
    end_index = index + 1;
  }
  if (end_index == 0) return {};
  // It ends the id of an upload that has started before a power loss.
  ++header.stat.change_time_ns;
  HAUL_TRY(target->write_header(header));
  HAUL_TRY(target->write_bytes(offset + first_index,
                               Bytes(preserved).subspan(first_index, end_index - first_index)));
  return target->sync();
}

std::shared_ptr<CaptureFile> LogReader::take_overwritten_capture() {
  return header_.is_complete ? std::exchange(overwritten_capture_, nullptr) : nullptr;
}

// The new change time ends the upload id. It is durable before any byte changes.
void LogReader::begin_update() {
  header_.is_complete = false;
  header_.stat.modification_time_ns = state_.version.stat.modification_time_ns;
  if (std::exchange(header_.is_updated, true)) return;
  ++header_.stat.change_time_ns;
  store_header();
  if (state_.capture) std::ignore = state_.capture->sync();
}

}  // namespace haul::agent
