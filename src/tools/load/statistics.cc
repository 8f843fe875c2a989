#include "tools/load/statistics.h"

#include <algorithm>
#include <cmath>

namespace haul::load {

void Samples::merge(const Samples& other) {
  values_.insert(values_.end(), other.values_.begin(), other.values_.end());
}

double Samples::compute_quantile(double fraction) const {
  if (values_.empty()) return 0;
  std::vector<double> values = values_;
  const auto rank = static_cast<std::ptrdiff_t>(std::ceil(fraction * values.size())) - 1;
  std::ranges::nth_element(values, values.begin() + rank);
  return values[rank];
}

void Counts::merge(const Counts& other) {
  committed_bytes += other.committed_bytes;
  saved_file_count += other.saved_file_count;
  failed_file_count += other.failed_file_count;
  opened_connection_count += other.opened_connection_count;
  accepted_join_count += other.accepted_join_count;
  refused_join_count += other.refused_join_count;
  unanswered_join_count += other.unanswered_join_count;
  forged_join_count += other.forged_join_count;
  attached_forged_join_count += other.attached_forged_join_count;
}

void Statistics::merge(Statistics other) {
  counts.merge(other.counts);
  live_connection_count += other.live_connection_count;
  join_seconds.merge(other.join_seconds);
  for (std::size_t index = 0; index < kSizeClassNames.size(); ++index) {
    saved_seconds[index].merge(other.saved_seconds[index]);
    saved_ratios[index].merge(other.saved_ratios[index]);
  }
  commit_gap_seconds.merge(other.commit_gap_seconds);
  resume_seconds.merge(other.resume_seconds);
  std::ranges::move(other.saved_files, std::back_inserter(saved_files));
  std::ranges::move(other.file_records, std::back_inserter(file_records));
  std::ranges::move(other.gap_records, std::back_inserter(gap_records));
  if (silent_servers.empty()) silent_servers = std::move(other.silent_servers);
  if (first_error.empty()) first_error = std::move(other.first_error);
}

}  // namespace haul::load
