#include "upload/protocol/version.h"

#include <algorithm>

namespace haul::upload {

VersionId derive_upload_id(const Seal& seal) {
  VersionId id;
  std::copy_n(compute_sha256(encode(seal)).begin(), id.size(), id.begin());
  return id;
}

Expected<Ordinal> Ordinal::create(std::uint64_t epoch, std::uint64_t counter) {
  if (epoch == 0 || epoch > kMaxEpoch || counter > kMaxCounter) {
    return make_error(ErrorCause::kLimitExceeded,
                      "no ordinal has epoch={} counter={}: the ranges are 1 to {} and 0 to {}",
                      epoch, counter, kMaxEpoch, kMaxCounter);
  }
  return Ordinal{((epoch << kCounterBits) | counter) << kStepBits};
}

Expected<Ordinal> Ordinal::get_next_step() const {
  const int step_bits = get_epoch() == 0 ? kCounterBits + kStepBits : kStepBits;
  const std::uint64_t max_step = (std::uint64_t{1} << step_bits) - 1;
  if ((value & max_step) == max_step) {
    return make_error(ErrorCause::kLimitExceeded,
                      "completion_sequence={} has the highest step, {}; use another name", value,
                      max_step);
  }
  return Ordinal{value + 1};
}

}  // namespace haul::upload
