// Selects the uploads to export: at once when their records change, and by scanning the store's
// sets for the rest. Its memory is bounded however long the backlog is.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <set>

#include "server/exporter/context.h"

namespace haul::exporter {

class ExportQueue {
 public:
  explicit ExportQueue(Context& context) : context_(context) {}

  void handle_record_change(const storage::UploadRecord& record);
  void process(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  // Repeated scans of one set.
  struct Scan {
    storage::RecordSet set;
    TimePoint start_time;  // Of the next scan.
    bool is_running = false;
    std::optional<storage::UploadIdentity> position;
  };

  [[nodiscard]] std::uint64_t get_weight(const storage::UploadIdentity& identity) const;
  [[nodiscard]] bool can_start_export() const;
  [[nodiscard]] TimePoint get_page_time(const Scan& scan) const;
  void enqueue_upload(const storage::UploadIdentity& identity);
  void request_scan(storage::RecordSet set, TimePoint time);
  void read_page(Scan& scan);
  void start_export(const storage::UploadIdentity& identity);
  void finish_export(const storage::UploadIdentity& identity, storage::RecordSet set,
                     TimePoint retry_time);

  Context& context_;
  std::array<Scan, 2> scans_{{{storage::RecordSet::kUnprocessed}, {storage::RecordSet::kPartial}}};
  bool is_reading_page_ = false;
  std::deque<storage::UploadIdentity> queue_;
  std::set<storage::UploadIdentity> queued_;
  std::map<storage::UploadIdentity, bool> running_;  // True if its record has changed meanwhile.
  std::uint64_t running_weight_ = 0;
};

}  // namespace haul::exporter
