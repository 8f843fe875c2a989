// Feeds a WorkQueue from the store's sets, whenever it asks for a scan.
#pragma once

#include "server/exporter/work/work_queue.h"
#include "server/storage/record_store.h"

namespace haul::exporter {

// Retries and takeovers depend on the full scan, so it never waits for the queue. Its rate is
// limited, and it finds room for only a few thousand records. A second scan therefore refills the
// queue from a larger backlog: it waits whenever the queue is full.
class BacklogScan final : public Task {
 public:
  BacklogScan(storage::RecordStore& store, WorkQueue& queue, std::vector<storage::RecordSet> sets)
      : store_(store), queue_(queue), sets_(std::move(sets)) {}

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

 private:
  struct Position {
    std::size_t set_index = 0;
    std::optional<upload::VersionKey> after;
    std::size_t record_count = 0;
    TimePoint start_time;
  };
  struct Scan {
    bool is_refill = false;
    std::optional<Position> position;  // Empty between scans.
    TimePoint read_time;               // The earliest for the next page; kNever during a read.
    std::optional<Expected<storage::ScanPage>> page;
  };

  [[nodiscard]] TimePoint get_deadline(const Scan& scan) const;
  void advance_scan(Scan& scan, TimePoint now);
  void handle_page(Scan& scan, const Expected<storage::ScanPage>& page, TimePoint now);

  storage::RecordStore& store_;
  WorkQueue& queue_;
  std::vector<storage::RecordSet> sets_;
  Scan full_scan_;
  Scan refill_scan_{.is_refill = true};
};

}  // namespace haul::exporter
