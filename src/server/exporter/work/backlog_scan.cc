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
  return std::min(get_deadline(full_scan_), get_deadline(refill_scan_));
}

TimePoint BacklogScan::get_deadline(const Scan& scan) const {
  if (scan.page) return TimePoint{};
  if (!scan.is_refill)
    return scan.position ? scan.read_time : std::max(scan.read_time, queue_.get_scan_time());
  const bool is_needed = scan.position || queue_.needs_refill();
  return is_needed && queue_.has_room(kBacklogPageSize) ? scan.read_time : kNever;
}

void BacklogScan::process(TimePoint now) {
  advance_scan(full_scan_, now);
  advance_scan(refill_scan_, now);
}

void BacklogScan::advance_scan(Scan& scan, TimePoint now) {
  if (scan.page) handle_page(scan, *std::exchange(scan.page, std::nullopt), now);
  if (now < get_deadline(scan)) return;
  if (!scan.position) {
    scan.position = Position{.start_time = now};
    scan.is_refill ? queue_.begin_refill() : queue_.begin_scan();
  }
  scan.read_time = kNever;
  store_.scan_records({.set = sets_[scan.position->set_index],
                       .after = scan.position->after,
                       .limit = kBacklogPageSize},
                      [&scan](Expected<storage::ScanPage> page) { scan.page = std::move(page); });
}

void BacklogScan::handle_page(Scan& scan, const Expected<storage::ScanPage>& page, TimePoint now) {
  if (!page) {
    spdlog::warn("cannot read the export backlog: {}", page.error().message);
    scan.read_time = now + kScanRetryInterval;
    return;
  }
  scan.read_time = now;
  for (const storage::UploadRecord& record : page->records) queue_.handle_record(record, now);
  Position& position = *scan.position;
  position.record_count += page->records.size();
  position.after = page->next;
  if (page->next || ++position.set_index < sets_.size()) return;
  scan.read_time =
      position.start_time + kMinScanInterval + position.record_count * kScanIntervalPerRecord;
  scan.position.reset();
  if (!scan.is_refill) queue_.end_scan();
}

}  // namespace haul::exporter
