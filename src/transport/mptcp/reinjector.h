// Decides which sent data to send again on another subflow, or under a new mapping.
#pragma once

#include <optional>

#include "transport/mptcp/subflow.h"

namespace haul::mptcp {

// Data that will never arrive is sent again at once. Other data is copied if the copy is predicted
// to arrive sooner. Its subflow must still deliver the original, so such a copy displaces new data
// only within a budget, which accrues while the DATA_ACK advances slowly. See
// journal/reinjection.md.
class Reinjector {
 public:
  // The bytes above the DATA_ACK that the peer's application awaits: more than one TLS record.
  static constexpr std::uint64_t kBlockingSize = 20 * kKibibyte;

  // With `is_untrusted`, data that the subflow has acknowledged is reinjected too.
  void handle_subflow_closed(const Subflow& subflow, bool is_untrusted);

  // Renews the predictions. `idle_subflow`, if not null, has room but nothing to send. Returns true
  // if there is data to send again.
  bool check_data(TimePoint now, DataRange unacked, const Subflows& subflows,
                  const SubflowSelection& usable, const Subflow* idle_subflow);
  // Calls check_data() at intervals while data is unacknowledged.
  bool check_periodically(TimePoint now, DataRange unacked, const Subflows& subflows,
                          const SubflowSelection& usable, const Subflow* idle_subflow);
  [[nodiscard]] TimePoint get_next_check_time() const { return next_check_time_; }

  // The range that `subflow` should send next, if any. `has_new_data` says that it could send new
  // data instead.
  std::optional<DataRange> select_range(const Subflow& subflow, const SubflowSelection& usable,
                                        DataOffset acked_offset, bool has_new_data);
  // The same for a subflow whose congestion window is full: only what has long blocked the stream.
  std::optional<DataRange> select_overdue_range(const Subflow& subflow,
                                                const SubflowSelection& usable,
                                                DataOffset acked_offset);
  void handle_range_sent(DataRange range);

 private:
  void detect_discarded_sacks(DataOffset acked_offset);
  void update_budget(TimePoint now, DataOffset acked_offset, const Subflows& subflows);
  void recover_lost_mapping(TimePoint now, DataRange unacked, const SubflowSelection& usable);

  DataRangeSet lost_;
  DataRangeSet sacked_;  // On subflows that have closed. The peer probably still holds it.
  DataRangeSet late_;
  double budget_ = 0;  // Bytes.
  TimePoint budget_time_;
  DataOffset budget_offset_;  // The DATA_ACK at `budget_time_`.
  TimePoint next_check_time_ = kNever;
  // Since when no subflow has held the unacknowledged offset `unheld_offset_`.
  TimePoint unheld_time_ = kNever;
  DataOffset unheld_offset_;
  std::uint64_t unheld_subflow_offset_ = 0;  // The first usable subflow's ACK at that time.
};

}  // namespace haul::mptcp
