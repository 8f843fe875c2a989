// Decides when the control connection carries the truck's report.
#pragma once

#include "truck/control/update_limiter.h"
#include "upload/protocol/truck_report.h"

namespace haul::control {

// Performs no I/O and reads no clock.
class ReportSchedule {
 public:
  // The server may lack every earlier report, or not show it.
  void repeat_report() { last_report_.reset(); }
  // Returns true if the caller must send `report`. A change of a document, a request or a quota's
  // state is due at once. Other reports are left to the upload connections while `is_uploading`.
  bool poll_report(TimePoint now, const upload::TruckReport& report, bool is_metered,
                   bool is_uploading, bool has_udp_headers = false);
  // Of the present connection.
  [[nodiscard]] const std::optional<upload::TruckReport>& get_last_report() const {
    return last_report_;
  }

 private:
  std::optional<upload::TruckReport> last_report_;
  TimePoint last_time_;
  UpdateLimiter limiter_;
};

}  // namespace haul::control
