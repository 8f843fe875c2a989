// Decides which sent data to send again on another subflow, or under a new mapping.
#pragma once

#include <optional>

#include "transport/mptcp/subflow.h"

namespace haul::mptcp {

// Data that is certainly needed is urgent. Data that its own subflow
// may still deliver is deferred: it takes only a part of the capacity while there is new data.
class Reinjector {
 public:
  // With `is_untrusted`, data that the subflow has acknowledged is reinjected too.
  void handle_subflow_closed(const Subflow& subflow, bool is_untrusted);
  void handle_subflow_silent(const Subflow& subflow);
  // A silent subflow answered, and will deliver its own data.
  void handle_subflow_resumed(const Subflow& subflow);

  // A joined subflow gets the data that stalls the stream before any other: the rest of its first
  // flight may overflow the path's queue.
  void handle_subflow_joined(TimePoint now, DataRange unacked, const Subflows& subflows,
                             const SubflowSelection& usable);

  // Looks for lost mappings and late data. `idle_subflow`, if not null, has room but nothing to
  // send. Returns true if it has data to send.
  bool check_progress(TimePoint now, DataRange unacked, const Subflows& subflows,
                      const SubflowSelection& usable, const Subflow* idle_subflow);
  [[nodiscard]] TimePoint get_next_check_time() const { return next_check_time_; }

  // The range that `subflow` should send next, if any. `has_new_data` says that it could send new
  // data instead.
  std::optional<DataRange> select_range(const Subflow& subflow, const SubflowSelection& usable,
                                        DataOffset acked_offset, bool has_new_data);
  void handle_range_sent(DataRange range);
  void handle_new_data_sent(std::size_t size);

 private:
  void recover_lost_mapping(TimePoint now, DataRange unacked, const SubflowSelection& usable);
  bool detect_stall(TimePoint now, DataOffset acked_offset);
  // Returns true if `holder` has to retransmit.
  bool copy_blocking_data(TimePoint now, Subflow& holder, const SubflowSelection& usable,
                          bool may_repeat);
  void copy_late_data(TimePoint now, const Subflow& holder, const SubflowSelection& usable);
  void copy_to_idle_subflow(TimePoint now, const Subflow& holder, const Subflow& idle_subflow);

  DataRangeSet urgent_;
  DataRangeSet deferred_;
  std::uint64_t deferred_debt_ = 0;  // New bytes to send in return for the deferred ones sent.
  std::uint64_t deferral_ratio_ = 1;
  TimePoint next_check_time_ = kNever;
  // When the DATA_ACK last passed a milestone, or a stall was last handled.
  TimePoint progress_time_ = kNever;
  DataOffset progress_offset_;
  // Lasts until the next milestone, since a subflow that can take the copies may appear at any
  // time.
  bool is_stalled_ = false;
  // Since when no subflow has held the unacknowledged offset `unheld_offset_`.
  TimePoint unheld_time_ = kNever;
  DataOffset unheld_offset_;
  std::uint64_t unheld_subflow_offset_ = 0;  // The first usable subflow's ACK at that time.
};

}  // namespace haul::mptcp
