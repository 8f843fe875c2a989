#include "server/cluster/core/backlog_detector.h"

#include <algorithm>

namespace haul::cluster {
namespace {

constexpr Duration kUsualLoadAveragingTime = 5min;
// Sessions per server, beyond twice the usual count.
constexpr double kSurgeStartMargin = 256;
constexpr double kSurgeEndMargin = 32;
constexpr std::size_t kMaxUrgentVersionCount = 100'000;

std::size_t hash_urgent_version(const upload::VersionKey& key) {
  return absl::HashOf(key.truck, key.name, key.upload_id);
}

}  // namespace

void BacklogDetector::add_sample(TimePoint now, double session_count) {
  const Duration elapsed = now - std::min(now, std::exchange(sample_time_, now));
  const bool had_backlog = has_backlog();
  surge_duration_ = std::clamp<Duration>(surge_duration_ + (is_surging_ ? elapsed : -elapsed / 2),
                                         0s, kMaxDuration);
  is_surging_ = session_count >=
                2 * usual_session_count_ + (is_surging_ ? kSurgeEndMargin : kSurgeStartMargin);
  if (has_backlog()) return;
  if (had_backlog) urgent_hashes_ = {};
  const double weight = std::min(to_seconds(elapsed) / to_seconds(kUsualLoadAveragingTime), 1.0);
  usual_session_count_ += weight * (session_count - usual_session_count_);
}

void BacklogDetector::add_urgent_version(const upload::VersionKey& key) {
  if (urgent_hashes_.size() == kMaxUrgentVersionCount) urgent_hashes_.clear();
  urgent_hashes_.insert(hash_urgent_version(key));
}

bool BacklogDetector::is_urgent(const upload::VersionKey& key) const {
  return urgent_hashes_.contains(hash_urgent_version(key));
}

}  // namespace haul::cluster
