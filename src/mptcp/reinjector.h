// Decides which sent data to send again on another subflow, or under a new mapping.
#pragma once

#include <optional>

#include "mptcp/subflow.h"

namespace haul::mptcp {

// All offsets are data offsets.
class Reinjector {
 public:
  // Queues the data of a subflow that became silent or closed. With `is_untrusted`, that includes
  // data that the subflow has acknowledged.
  void reinject_subflow(const Subflow& subflow, bool is_untrusted);
  // A silent subflow answered, and will deliver its own data.
  void cancel_subflow(const Subflow& subflow);

  // Looks for lost mappings and late data. `idle_subflow`, if not null, has room but nothing to
  // send. Returns true if it has data to send.
  bool check_progress(TimePoint now, tcp::Range unacked, const Subflows& subflows,
                      const SubflowSelection& usable, const Subflow* idle_subflow);
  [[nodiscard]] TimePoint get_next_check_time() const { return next_check_time_; }

  // The range that `subflow` should send next, if any.
  std::optional<tcp::Range> select_range(const Subflow& subflow, const SubflowSelection& usable,
                                         std::uint64_t acked_offset);
  void handle_range_sent(tcp::Range range) { queue_.remove(range); }

 private:
  void recover_lost_mapping(TimePoint now, tcp::Range unacked, const Subflows& subflows);
  void reinject_late_data(TimePoint now, Subflow& holder, const tcp::SentSegment& head,
                          const SubflowSelection& usable);
  void copy_to_idle_subflow(TimePoint now, Subflow& holder, const Subflow& idle_subflow);
  void reinject_segment(tcp::SentSegment& segment);

  tcp::RangeSet queue_;
  TimePoint next_check_time_ = kNever;
  // Since when no subflow has held the unacknowledged offset `unheld_offset_`.
  TimePoint unheld_time_ = kNever;
  std::uint64_t unheld_offset_ = 0;
};

}  // namespace haul::mptcp
