// Compares a standby connection's rate with the active one's, by sending padding over the standby
// while the upload continues. See journal/upload-path-selection.md.
#pragma once

#include <optional>

#include "upload/connection.h"

namespace haul::upload {

class RateProbe {
 public:
  // True if `standby` is due for a measurement, and `unsent_bytes` could repay it.
  static bool is_worthwhile(TimePoint now, const Connection& active, const Connection& standby,
                            std::uint64_t unsent_bytes);

  // Both connections must outlive the probe.
  RateProbe(TimePoint now, Connection& active, Connection& standby);

  // Returns the number of bytes written.
  std::uint64_t send_padding(TimePoint now);
  // Returns nullopt until the measurement ends, and then whether the standby is clearly faster.
  std::optional<bool> evaluate(TimePoint now);

  [[nodiscard]] Connection& get_standby() const { return standby_; }

 private:
  struct Sample {
    StallDetector::Confirmation active;
    StallDetector::Confirmation standby;
  };

  [[nodiscard]] Sample take_sample() const;

  Connection& active_;
  Connection& standby_;
  TimePoint start_time_;
  Duration duration_;
  std::optional<Sample> first_sample_;  // Taken after the standby's slow start.
};

}  // namespace haul::upload
