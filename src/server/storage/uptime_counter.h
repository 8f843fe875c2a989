// Counts how long the store has been open, over all its starts. Every fault makes it count less.
#pragma once

#include "server/storage/record_table.h"
#include "server/storage/store.h"

namespace haul::storage {

class UptimeCounter {
 public:
  UptimeCounter(const Index& index, RecordTable& records, Store::RawClock raw_clock,
                Duration max_advance, TimePoint now);

  // Call it before each use of RecordTable::get_uptime().
  void process(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const { return deadline_; }
  // The next process() writes the uptime, unless the disk is full or failing.
  void request_save() { deadline_ = save_time_ = {}; }
  [[nodiscard]] bool is_save_requested() const { return save_time_ == TimePoint(); }

 private:
  const Index& index_;
  RecordTable& records_;
  Store::RawClock raw_clock_;
  Duration max_advance_;
  Duration reading_;
  TimePoint deadline_;
  TimePoint save_time_;
};

}  // namespace haul::storage
