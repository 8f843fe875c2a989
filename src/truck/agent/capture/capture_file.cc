#include "truck/agent/capture/capture_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/rotated_name.h"
#include "truck/agent/core/spool_path.h"
#include "upload/protocol/protocol.h"

namespace haul::agent {
namespace {

constexpr std::size_t kFrameHeaderSize = sizeof(Sha256Digest) + sizeof(std::uint32_t);
// It fits three paths of the maximum length.
constexpr std::uint64_t kSlotSize = 16 * kKibibyte;
constexpr std::uint64_t kSlotCount = 3;
constexpr std::uint64_t kDataOffset = kSlotCount * kSlotSize;
// Of each slot, so that a header can be written on a full disk.
constexpr std::size_t kAllocatedSlotSize = 4 * kKibibyte;

}  // namespace

// The copy of an unread generation has the time of its rotation in its name.
std::string CaptureHeader::get_log_name() const {
  if (has_overwritten_bytes) return path;
  return has_outside_copy ? remove_rotation_time(name).value_or(name) : name;
}

Buffer encode_frame(Bytes payload) {
  Buffer frame(kFrameHeaderSize + payload.size());
  std::ranges::copy(compute_sha256(payload), frame.begin());
  store_big_endian<std::uint32_t>(&frame[sizeof(Sha256Digest)], payload.size());
  std::ranges::copy(payload, frame.begin() + kFrameHeaderSize);
  return frame;
}

std::optional<Bytes> decode_frame(Bytes bytes) {
  if (bytes.size() < kFrameHeaderSize) return std::nullopt;
  const auto size = load_big_endian<std::uint32_t>(&bytes[sizeof(Sha256Digest)]);
  if (size > bytes.size() - kFrameHeaderSize) return std::nullopt;
  const Bytes payload = bytes.subspan(kFrameHeaderSize, size);
  if (!std::ranges::equal(compute_sha256(payload), bytes.first(sizeof(Sha256Digest))))
    return std::nullopt;
  return payload;
}

std::size_t compute_journaled_size(const std::vector<CaptureWrite>& writes) {
  std::size_t size = 0;
  for (const CaptureWrite& write : writes) size += sizeof(write) + write.bytes.size();
  return size;
}

std::string make_capture_path(std::uint64_t id) {
  return fmt::format("{}{:016x}", kCaptureDirectory, id);
}

std::string make_derived_name(const std::string& log_name, std::string_view suffix) {
  const std::string name = get_directory(log_name) + add_suffix(get_base_name(log_name), suffix);
  return name.size() <= upload::kMaxNameSize ? name : get_base_name(name);
}

Expected<std::shared_ptr<WritableFile>> create_private_file(SpoolFileSystem& spool,
                                                            CaptureFileSystem& captures,
                                                            const std::string& path) {
  const Expected<bool> result = spool.create_directory(std::string(kCaptureDirectory));
  HAUL_TRY(result);
  return captures.open_file(path, /*creates_file=*/true);
}

Expected<std::shared_ptr<CaptureFile>> CaptureFile::create_file(
    const std::shared_ptr<SpoolFileSystem>& spool, CaptureFileSystem& captures,
    const CaptureHeader& header, const std::string& boot_id) {
  const std::string path = make_capture_path(header.id);
  const auto file = create_private_file(*spool, captures, path);
  HAUL_TRY(file);
  auto capture = std::make_shared<CaptureFile>();
  capture->file_ = *file;
  capture->unsynced_spool_ = spool;
  capture->slot_.boot_id = boot_id;
  Expected<> result = capture->resize(0);
  for (std::uint64_t index = 0; result && index < kSlotCount; ++index)
    result = (*file)->write(index * kSlotSize, Buffer(kAllocatedSlotSize));
  if (result) result = capture->write_header(header);
  if (!result) std::ignore = spool->remove_file(path);
  HAUL_TRY(result);
  return capture;
}

Expected<std::shared_ptr<CaptureFile>> CaptureFile::load_file(
    std::shared_ptr<WritableFile> file, const std::vector<CaptureWrite>& writes,
    const std::string& boot_id) {
  const Expected<FileStat> stat = file->read_stat();
  HAUL_TRY(stat);
  Buffer bytes(kDataOffset);
  HAUL_TRY(file->read(0, bytes));
  std::optional<Slot> latest;
  for (std::uint64_t offset = 0; offset < kDataOffset; offset += kSlotSize) {
    const std::optional<Bytes> payload = decode_frame(Bytes(bytes).subspan(offset, kSlotSize));
    std::optional<Slot> slot = payload ? decode_tagged<Slot>(*payload) : std::nullopt;
    if (slot && (!latest || slot->sequence > latest->sequence)) latest = std::move(slot);
  }
  if (!latest || latest->is_erased) return nullptr;
  // A killed process may not have synced that slot. An older one must not return after a power
  // loss, with bytes that this run has freed.
  if (latest->boot_id == boot_id) std::ignore = file->sync();
  auto capture = std::make_shared<CaptureFile>();
  capture->file_ = std::move(file);
  capture->slot_ = *latest;
  ++capture->slot_.sequence;
  capture->was_superseded_ = latest->is_superseded;
  capture->has_rebooted_ = latest->boot_id != boot_id;
  HAUL_TRY(capture->recover_bytes(writes, stat->size - std::min(stat->size, kDataOffset)));
  capture->recover_patches(writes);
  capture->slot_.boot_id = boot_id;
  // A failure leaves the bytes readable, and the next sync() reports it.
  if (capture->slot_.header != latest->header ||
      latest->synced_size < latest->header.captured_size ||
      latest->synced_patch_count < latest->header.patch_count || capture->needs_journal())
    std::ignore = capture->sync();
  return capture;
}

Expected<> CaptureFile::recover_bytes(const std::vector<CaptureWrite>& writes,
                                      std::uint64_t file_size) {
  CaptureHeader& header = slot_.header;
  std::uint64_t size =
      std::min(file_size, has_rebooted_ ? slot_.synced_size : header.captured_size);
  unwritten_offset_ = size;
  for (const CaptureWrite& append : writes) {
    if (append.id != header.id || append.patch_number > 0 || append.offset > size ||
        append.offset + append.bytes.size() <= size)
      continue;
    Encoder(unwritten_bytes_).write_raw(Bytes(append.bytes).subspan(size - append.offset));
    size = append.offset + append.bytes.size();
    if (size >= header.captured_size)
      header.stat.modification_time_ns = append.modification_time_ns;
  }
  // The journal may have bytes whose space the capture has given back.
  if (header.captured_size < header.stat.size) size = std::min(size, header.captured_size);
  if (size != header.captured_size) {
    header.stat.size = header.captured_size = size;
    header.uncaptured_state = {};
    header.is_complete = header.has_ended = false;
  }
  slot_.synced_size = std::min(slot_.synced_size, size);
  unwritten_offset_ = std::min(unwritten_offset_, size);
  unwritten_bytes_.resize(size - unwritten_offset_);
  if (unwritten_offset_ == file_size && !has_rebooted_) return {};
  return file_->resize(kDataOffset + unwritten_offset_);
}

// Without a reboot, the page cache has every patch, also those that the journal lacks.
void CaptureFile::recover_patches(const std::vector<CaptureWrite>& writes) {
  CaptureHeader& header = slot_.header;
  for (const CaptureWrite& patch : writes) {
    if (patch.id != header.id || patch.patch_number <= slot_.synced_patch_count) continue;
    header.patch_count = std::max(header.patch_count, patch.patch_number);
    if (!has_rebooted_) continue;
    const std::uint64_t end_offset =
        std::min(patch.offset + patch.bytes.size(), header.captured_size);
    for (std::uint64_t offset = std::max(patch.offset, unwritten_offset_); offset < end_offset;
         ++offset)
      unwritten_bytes_[offset - unwritten_offset_] = patch.bytes[offset - patch.offset];
    if (patch.offset >= unwritten_offset_) continue;
    std::ignore = file_->write(
        kDataOffset + patch.offset,
        Bytes(patch.bytes).first(std::min(end_offset, unwritten_offset_) - patch.offset));
  }
}

Expected<> CaptureFile::write_recovered_bytes() {
  const std::scoped_lock lock(unwritten_mutex_);
  if (!unwritten_bytes_.empty())
    HAUL_TRY(file_->write(kDataOffset + unwritten_offset_, unwritten_bytes_));
  unwritten_bytes_ = Buffer();
  return {};
}

Expected<> CaptureFile::read_bytes(std::uint64_t offset, MutableBytes output) {
  if (const std::scoped_lock lock(unwritten_mutex_);
      !unwritten_bytes_.empty() && offset + output.size() > unwritten_offset_ &&
      offset + output.size() <= unwritten_offset_ + unwritten_bytes_.size()) {
    const std::uint64_t start = std::max(offset, unwritten_offset_);
    const MutableBytes tail = output.subspan(start - offset);
    std::ranges::copy(Bytes(unwritten_bytes_).subspan(start - unwritten_offset_, tail.size()),
                      tail.begin());
    output = output.first(start - offset);
  }
  const Expected<std::size_t> size = file_->read(kDataOffset + offset, output);
  HAUL_TRY(size);
  if (*size == output.size()) return {};
  return make_error(ErrorCause::kCancelled, "the capture ends at offset={}", offset + *size);
}

Expected<> CaptureFile::write_bytes(std::uint64_t offset, Bytes bytes) {
  HAUL_TRY(write_recovered_bytes());
  return file_->write(kDataOffset + offset, bytes);
}

Expected<> CaptureFile::write_patch(std::uint64_t offset, Bytes bytes, std::uint64_t patch_number) {
  HAUL_TRY(write_bytes(offset, bytes));
  const std::scoped_lock lock(slot_mutex_);
  if (!patches_) return {};
  std::erase_if(*patches_, [&](const CaptureWrite& patch) {
    return patch.offset >= offset && patch.offset + patch.bytes.size() <= offset + bytes.size();
  });
  patches_->push_back(
      {slot_.header.id, offset, Buffer(bytes.begin(), bytes.end()), 0, patch_number});
  if (compute_journaled_size(*patches_) > kMaxJournaledSize) patches_.reset();
  return {};
}

std::optional<std::vector<CaptureWrite>> CaptureFile::take_patches() {
  const std::scoped_lock lock(slot_mutex_);
  return std::exchange(patches_, std::vector<CaptureWrite>{});
}

Expected<> CaptureFile::resize(std::uint64_t size) {
  {
    const std::scoped_lock lock(unwritten_mutex_);
    if (size <= unwritten_offset_) unwritten_bytes_ = Buffer();
  }
  HAUL_TRY(write_recovered_bytes());
  return file_->resize(kDataOffset + size);
}

Expected<> CaptureFile::write_header(const CaptureHeader& header) {
  const std::scoped_lock lock(slot_mutex_);
  slot_.header = header;
  slot_.synced_size = std::min(slot_.synced_size, header.captured_size);
  return write_slot();
}

// Linux reports a write error once, so the success of a later sync would prove nothing.
Expected<> CaptureFile::sync() {
  const std::scoped_lock sync_lock(sync_mutex_);
  if (std::exchange(has_sync_failed_, true))
    return make_error(ErrorCause::kIo, "an earlier sync of the capture has failed");
  const bool is_written = write_recovered_bytes().has_value();
  const CaptureHeader header = get_header();
  HAUL_TRY(file_->sync());
  {
    const std::scoped_lock lock(slot_mutex_);
    slot_.synced_size =
        std::min(is_written ? header.captured_size : unwritten_offset_, slot_.header.captured_size);
    if (is_written) slot_.synced_patch_count = header.patch_count;
    HAUL_TRY(write_slot());
    ++slot_.sequence;
  }
  HAUL_TRY(file_->sync());
  if (unsynced_spool_) {
    HAUL_TRY(unsynced_spool_->sync_directory(std::string(kCaptureDirectory)));
    HAUL_TRY(std::exchange(unsynced_spool_, nullptr)->sync_directory(""));
  }
  has_sync_failed_ = false;
  return {};
}

Expected<> CaptureFile::mark_superseded() {
  {
    const std::scoped_lock lock(slot_mutex_);
    slot_.is_superseded = true;
  }
  return sync();
}

Expected<> CaptureFile::erase_content() {
  const std::scoped_lock sync_lock(sync_mutex_);
  has_sync_failed_ = true;
  // A power loss may undo a part of the truncation, so no slot may describe the bytes by then.
  const std::scoped_lock lock(slot_mutex_);
  slot_.is_erased = true;
  for (std::uint64_t count = 0; count < kSlotCount && write_slot() && file_->sync(); ++count)
    ++slot_.sequence;
  HAUL_TRY(file_->resize(0));
  return file_->sync();
}

bool CaptureFile::needs_journal() const {
  const std::scoped_lock lock(unwritten_mutex_);
  return !unwritten_bytes_.empty();
}

CaptureHeader CaptureFile::get_header() const {
  const std::scoped_lock lock(slot_mutex_);
  return slot_.header;
}

Expected<> CaptureFile::write_slot() {
  return file_->write(slot_.sequence % kSlotCount * kSlotSize, encode_frame(encode_tagged(slot_)));
}

}  // namespace haul::agent
