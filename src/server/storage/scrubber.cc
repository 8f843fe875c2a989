#include "server/storage/scrubber.h"

namespace haul::storage {
namespace {

constexpr Duration kStartDelay = 10s;
constexpr Duration kIndexStartDelay = 1min;
// The index is verified at full speed, and then waits for this multiple of its time at the rate.
constexpr std::uint64_t kIndexPauseFactor = 10;
constexpr Duration kPassInterval = 10min;
constexpr Duration kSaveInterval = 10min;
constexpr std::uint32_t kPageSize = 256;
// What one step counts against the rate at least, for its fixed cost.
constexpr std::uint64_t kMinStepBytes = 64 * kKibibyte;
// Damaged copies are read again, whatever the rate, since a read error may end.
constexpr Duration kFirstDamagedCheckDelay = 500ms;
constexpr Duration kDamagedCheckInterval = 10s;
constexpr std::uint32_t kDamagedPageSize = 64;

}  // namespace

void Scrubber::start(TimePoint now) {
  if (const Buffer saved = metadata_.get_metadata(kScrubPositionKey); !saved.empty()) {
    position_ = decode_tagged<upload::VersionKey>(Bytes(saved));
  }
  step_time_ = now + kStartDelay;
  index_time_ = now + kIndexStartDelay;
  save_time_ = now + kSaveInterval;
}

TimePoint Scrubber::get_next_deadline() const {
  return std::min({get_data_deadline(), get_index_deadline(), get_damaged_deadline()});
}

TimePoint Scrubber::get_damaged_deadline() const {
  return parts_.records.get_totals().damaged_count > 0 ? damaged_time_ : kNever;
}

TimePoint Scrubber::get_index_deadline() const {
  if (parts_.config.scrub_bytes_per_second == 0 || index_time_ == kNever) return kNever;
  return std::max(index_time_, index_time_ - kPassInterval +
                                   compute_read_duration(kIndexPauseFactor * index_bytes_));
}

TimePoint Scrubber::get_data_deadline() const {
  const bool has_work =
      parts_.config.scrub_bytes_per_second > 0 && parts_.records.get_totals().stored_bytes > 0;
  return has_work && step_time_ != kNever ? step_time_ + compute_read_duration(step_bytes_)
                                          : kNever;
}

void Scrubber::process(TimePoint now) {
  if (now >= get_index_deadline()) scrub_index();
  if (parts_.records.get_totals().damaged_count == 0) damaged_time_ = now + kFirstDamagedCheckDelay;
  if (now >= get_damaged_deadline()) check_damaged_copies();
  if (now < get_data_deadline()) return;
  step_time_ = kNever;
  step_bytes_ = 0;
  if (!records_.empty()) return read_next_bytes();
  if (now >= save_time_ && !metadata_.is_disk_full()) {
    save_time_ = now + kSaveInterval;
    metadata_.put_metadata(kScrubPositionKey, position_ ? encode_tagged(*position_) : Buffer(),
                           [](const Expected<>&) {});
  }
  if (std::exchange(is_pass_finished_, false)) {
    step_time_ = now + kPassInterval;
    return;
  }
  scan_next_page();
}

void Scrubber::scrub_index() {
  index_time_ = kNever;
  parts_.index.scrub_files([this](std::uint64_t byte_count) {
    index_time_ = parts_.jobs.get_time() + kPassInterval;
    index_bytes_ = byte_count;
  });
}

void Scrubber::check_damaged_copies() {
  damaged_time_ = kNever;
  parts_.records.scan_records(
      {.set = RecordSet::kDamaged, .after = damaged_position_, .limit = kDamagedPageSize},
      [this](const Expected<ScanPage>& page) {
        damaged_time_ = parts_.jobs.get_time() + kDamagedCheckInterval;
        if (!page) return;
        damaged_position_ = page->next;
        for (const UploadRecord& record : page->records) repair_.request_check(record.key);
      });
}

void Scrubber::scan_next_page() {
  parts_.records.scan_records({.after = position_, .limit = kPageSize},
                              [this](const Expected<ScanPage>& page) {
                                position_ = page ? page->next : std::nullopt;
                                is_pass_finished_ = !position_;
                                const ScanPage found = page.value_or(ScanPage());
                                for (const UploadRecord& record : found.records) {
                                  if (record.copy.get_intact_size() > 0) {
                                    records_.push_back(record);
                                  }
                                }
                                schedule_next_step(0);
                              });
}

// The reader records any damage.
void Scrubber::read_next_bytes() {
  const UploadRecord& record = records_.front();
  reader_.read_copy(record.key, offset_, [this](const Expected<CopyRange>& bytes) {
    const std::uint64_t byte_count = bytes ? bytes->data.size() : 0;
    offset_ += byte_count;
    if (!bytes || offset_ >= records_.front().copy.get_intact_size()) {
      records_.pop_front();
      offset_ = 0;
    }
    schedule_next_step(byte_count);
  });
}

void Scrubber::schedule_next_step(std::uint64_t byte_count) {
  step_time_ = parts_.jobs.get_time();
  step_bytes_ = std::max(byte_count, kMinStepBytes);
}

Duration Scrubber::compute_read_duration(std::uint64_t byte_count) const {
  constexpr double kMaxSeconds = 1e9;  // A Duration overflows at 9e9.
  const auto rate = static_cast<double>(parts_.config.scrub_bytes_per_second);
  return from_seconds(std::min(static_cast<double>(byte_count) / rate, kMaxSeconds));
}

}  // namespace haul::storage
