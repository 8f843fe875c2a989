// Feeds a WorkQueue from the store's sets, whenever it asks for a scan.
#pragma once

#include "server/exporter/work/work_queue.h"
#include "server/storage/record_store.h"

namespace haul::exporter {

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

  void handle_page(const Expected<storage::ScanPage>& page, TimePoint now);

  storage::RecordStore& store_;
  WorkQueue& queue_;
  std::vector<storage::RecordSet> sets_;
  std::optional<Position> position_;  // Empty between scans.
  TimePoint read_time_;               // The earliest for the next page; kNever during a read.
  std::optional<Expected<storage::ScanPage>> page_;
};

}  // namespace haul::exporter
