// Gives an agent stamps that exceed all earlier ones of its truck. See journal/report-order.md.
#pragma once

#include <optional>

#include "base/time.h"
#include "upload/protocol/report_stamp.h"

namespace haul::control {

// Performs no I/O and reads no clock. It stores nothing, since a restored state would set it back.
class ReportStamper {
 public:
  // `system_time` orders only the provisional stamps of runs that no server has told of each other.
  ReportStamper(TimePoint now, Duration system_time)
      : date_offset_ms_((system_time - now.time_since_epoch()) / 1ms),
        base_stamp_{0, date_offset_ms_, /*is_provisional=*/true} {}

  // Each control connection needs a new grant: the truck may have returned to a snapshot.
  void handle_connection(TimePoint now);
  // If it returns a value, the caller must request a session number above that.
  std::optional<std::uint64_t> poll_request(TimePoint now);
  void handle_refusal(TimePoint now);
  // Both return true if the last report and listing must be sent again.
  bool handle_grant(TimePoint now, std::uint64_t session_number);
  bool handle_highest_stamp(TimePoint now, upload::ReportStamp stamp);

  // Reports wait briefly for a connection's grant, so that they are sent only once.
  [[nodiscard]] bool is_waiting(TimePoint now) const { return now < wait_deadline_; }
  // The sender adds the monotonic time to its `time_ms`.
  [[nodiscard]] const upload::ReportStamp& get_base_stamp() const { return base_stamp_; }
  [[nodiscard]] upload::ReportStamp get_stamp(TimePoint now) const;

 private:
  std::int64_t date_offset_ms_;  // From the monotonic time.
  upload::ReportStamp base_stamp_;
  bool is_request_pending_ = false;
  TimePoint request_time_ = kNever;  // Of the next request.
  TimePoint wait_deadline_;
  std::uint32_t failure_count_ = 0;
};

}  // namespace haul::control
