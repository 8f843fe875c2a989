#include "server/exporter/export_queue.h"

#include "server/exporter/upload_export.h"

namespace haul::exporter {
namespace {

using storage::RecordSet;

constexpr std::size_t kMaxQueueLength = 10'000;
constexpr std::uint32_t kPageSize = 500;
// Retries that fall due close together share a scan.
constexpr Duration kScanGranularity = 500ms;

RecordSet get_record_set(const storage::UploadRecord& record) {
  const bool is_partial = record.state.is_live() && !record.state.is_complete();
  return is_partial ? RecordSet::kPartial : RecordSet::kUnprocessed;
}

}  // namespace

void ExportQueue::handle_record_change(const storage::UploadRecord& record) {
  if (get_record_set(record) == RecordSet::kPartial) {
    return request_scan(RecordSet::kPartial,
                        context_.jobs.get_time() + context_.config.partial_idle_time);
  }
  const auto running = running_.find(record.identity);
  if (running == running_.end()) return enqueue_upload(record.identity);
  running->second = true;
}

void ExportQueue::enqueue_upload(const storage::UploadIdentity& identity) {
  if (queue_.size() >= kMaxQueueLength) {
    return request_scan(RecordSet::kUnprocessed, context_.jobs.get_time());
  }
  if (queued_.insert(identity).second) queue_.push_back(identity);
}

void ExportQueue::request_scan(RecordSet set, TimePoint time) {
  Scan& scan = *std::ranges::find(scans_, set, &Scan::set);
  if (time < scan.start_time) scan.start_time = std::min(scan.start_time, time + kScanGranularity);
}

std::uint64_t ExportQueue::get_weight(const storage::UploadIdentity& identity) const {
  const bool is_small = identity.size <= context_.config.part_bytes / kSmallUploadsPerSlot;
  return is_small ? 1 : kSmallUploadsPerSlot;
}

bool ExportQueue::can_start_export() const {
  return !queue_.empty() && running_weight_ + get_weight(queue_.front()) <=
                                context_.config.concurrency * kSmallUploadsPerSlot;
}

TimePoint ExportQueue::get_page_time(const Scan& scan) const {
  if (is_reading_page_ || queue_.size() > kMaxQueueLength - kPageSize) return kNever;
  return scan.is_running ? TimePoint{} : scan.start_time;
}

TimePoint ExportQueue::get_next_deadline() const {
  const TimePoint time = can_start_export()
                             ? TimePoint{}
                             : std::min(get_page_time(scans_[0]), get_page_time(scans_[1]));
  return std::max(time, context_.export_backoff.get_retry_time());
}

void ExportQueue::process(TimePoint now) {
  if (now < get_next_deadline()) return;
  for (Scan& scan : scans_) {
    if (get_page_time(scan) <= now) read_page(scan);
  }
  while (can_start_export()) {
    const storage::UploadIdentity identity = std::move(queue_.front());
    queue_.pop_front();
    queued_.erase(identity);
    start_export(identity);
  }
}

void ExportQueue::read_page(Scan& scan) {
  if (!std::exchange(scan.is_running, true)) scan.start_time = kNever;
  is_reading_page_ = true;
  context_.store.scan_records({.set = scan.set, .after = scan.position, .limit = kPageSize},
                              [this, &scan](const Expected<storage::ScanPage>& page) {
                                is_reading_page_ = false;
                                if (!page) return context_.record_export_failure(page.error());
                                for (const storage::UploadRecord& record : page->records)
                                  enqueue_upload(record.identity);
                                scan.position = page->next;
                                scan.is_running = page->next.has_value();
                              });
}

void ExportQueue::start_export(const storage::UploadIdentity& identity) {
  if (const auto [running, is_new] = running_.try_emplace(identity, false); !is_new) {
    running->second = true;
    return;
  }
  running_weight_ += get_weight(identity);
  context_.store.find_unprocessed_record(
      identity, [this, identity](const Expected<std::optional<storage::UploadRecord>>& record) {
        if (!record) {
          context_.record_export_failure(record.error());
          return finish_export(identity, RecordSet::kUnprocessed, context_.jobs.get_time());
        }
        if (!*record) return finish_export(identity, RecordSet::kUnprocessed, kNever);
        export_upload(context_, **record,
                      [this, identity, set = get_record_set(**record)](TimePoint retry_time) {
                        finish_export(identity, set, retry_time);
                      });
      });
}

void ExportQueue::finish_export(const storage::UploadIdentity& identity, RecordSet set,
                                TimePoint retry_time) {
  const bool has_changed = running_.extract(identity).mapped();
  running_weight_ -= get_weight(identity);
  if (has_changed) enqueue_upload(identity);
  request_scan(set, retry_time);
}

}  // namespace haul::exporter
