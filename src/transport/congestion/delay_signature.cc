#include "transport/congestion/delay_signature.h"

#include <algorithm>
#include <cmath>

namespace haul::congestion {
namespace {

constexpr int kMinimumBinCount = 6;
constexpr double kMinimumDeviation = 0.003;
// The deviation of the RTTs' difference over that of the RTTs.
constexpr double kMaxSharedNoise = 0.35;
constexpr double kMinSeparateNoise = 0.85;

class Deviation {
 public:
  void add_sample(double value) {
    sum_ += value;
    square_sum_ += value * value;
  }
  [[nodiscard]] double compute_mean(int count) const { return sum_ / count; }
  [[nodiscard]] double compute(int count) const {
    return std::sqrt(std::max(0.0, square_sum_ / count - sum_ * sum_ / count / count));
  }

 private:
  double sum_ = 0;
  double square_sum_ = 0;
};

}  // namespace

void DelaySignature::add_sample(TimePoint send_time, double rtt) {
  const std::int64_t number = send_time.time_since_epoch() / kBinDuration;
  Bin& bin = bins_[static_cast<std::size_t>(number) % bins_.size()];
  if (bin.number != number) bin = {number, rtt};
  bin.min_rtt = std::min(bin.min_rtt, rtt);
}

std::optional<DelaySignature::Comparison> DelaySignature::compare(
    const DelaySignature& other) const {
  Deviation own_rtt;
  Deviation other_rtt;
  Deviation difference;
  int bin_count = 0;
  for (std::size_t index = 0; index < bins_.size(); ++index) {
    const Bin& own_bin = bins_[index];
    const Bin& other_bin = other.bins_[index];
    if (own_bin.number != other_bin.number || own_bin.number < 0) continue;
    own_rtt.add_sample(own_bin.min_rtt);
    other_rtt.add_sample(other_bin.min_rtt);
    difference.add_sample(own_bin.min_rtt - other_bin.min_rtt);
    ++bin_count;
  }
  if (bin_count < kMinimumBinCount) return std::nullopt;
  const double signal = std::max(own_rtt.compute(bin_count), other_rtt.compute(bin_count));
  const double noise = difference.compute(bin_count);
  if (signal > kMinimumDeviation && noise < kMaxSharedNoise * signal) {
    return Comparison{true, difference.compute_mean(bin_count) + noise + kMinimumDeviation};
  }
  if (signal > 2 * kMinimumDeviation && noise > kMinSeparateNoise * signal) return Comparison{};
  return std::nullopt;
}

}  // namespace haul::congestion
