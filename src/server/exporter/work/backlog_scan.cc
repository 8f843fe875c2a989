#include "server/exporter/work/backlog_scan.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace haul::exporter {
namespace {

constexpr std::uint32_t kBacklogPageSize = 500;
// The time between the starts of two scans grows with the backlog, which bounds their share of a
// core.
constexpr Duration kMinScanInterval = 250ms;
constexpr Duration kScanIntervalPerRecord = 50us;
constexpr Duration kScanRetryInterval = 10s;

}  // namespace

TimePoint BacklogScan::get_next_deadline() const {
  if (page_) return TimePoint{};
  if (!queue_.has_room(kBacklogPageSize)) return kNever;
  return position_ ? read_time_ : std::max(read_time_, queue_.get_scan_time());
}

void BacklogScan::process(TimePoint now) {
  if (page_) handle_page(*std::exchange(page_, std::nullopt), now);
  if (now < get_next_deadline()) return;
  if (!position_) {
    position_ = Position{.start_time = now};
    queue_.begin_scan();
  }
  read_time_ = kNever;
  store_.scan_records(
      {.set = sets_[position_->set_index], .after = position_->after, .limit = kBacklogPageSize},
      [this](Expected<storage::ScanPage> page) { page_ = std::move(page); });
}

void BacklogScan::handle_page(const Expected<storage::ScanPage>& page, TimePoint now) {
  if (!page) {
    spdlog::warn("cannot read the export backlog: {}", page.error().message);
    read_time_ = now + kScanRetryInterval;
    return;
  }
  read_time_ = now;
  for (const storage::UploadRecord& record : page->records) queue_.handle_record(record, now);
  position_->record_count += page->records.size();
  position_->after = page->next;
  if (page->next || ++position_->set_index < sets_.size()) return;
  read_time_ =
      position_->start_time + kMinScanInterval + position_->record_count * kScanIntervalPerRecord;
  position_.reset();
  queue_.end_scan();
}

}  // namespace haul::exporter
