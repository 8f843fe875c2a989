// Compares the rates of two connections while both send the same uploads. The server keeps
// whichever copy of a byte arrives first, so the comparison costs no time. See
// journal/upload-path-selection.md.
#pragma once

#include <optional>

#include "upload/client/connection.h"

namespace haul::upload {

class RateProbe {
 public:
  // True if `standby` is due for a comparison, and the bytes left could repay it:
  // `unsent_bytes` and those that `active` has yet to deliver.
  static bool is_worthwhile(TimePoint now, const Connection& active, const Connection& standby,
                            std::uint64_t unsent_bytes);

  // Both connections must outlive the probe.
  RateProbe(TimePoint now, Connection& active, Connection& duplicate);

  // Returns nullopt until the measurement ends, and then whether the duplicate is clearly faster.
  std::optional<bool> evaluate(TimePoint now);

  [[nodiscard]] Connection& get_duplicate() const { return duplicate_; }

 private:
  struct Sample {
    StallDetector::Confirmation active;
    StallDetector::Confirmation duplicate;
  };

  [[nodiscard]] Sample take_sample() const;

  Connection& active_;
  Connection& duplicate_;
  TimePoint start_time_;
  Duration duration_;
  std::uint32_t extension_count_ = 0;
  std::optional<Sample> first_sample_;  // Taken after the duplicate's slow start.
};

}  // namespace haul::upload
