#include "server/exporter/io/upload_window.h"

#include <algorithm>

namespace haul::exporter {
namespace {

constexpr std::uint64_t kMinWindowSize = 8 * kMebibyte;
// The window is half of what was sent in this time. A body without progress in it does not count,
// so that a stalled connection delays no other.
constexpr Duration kWindowTime = 5s;
constexpr Duration kIntervalLength = 1s;

}  // namespace

bool UploadWindow::is_open(TimePoint now) const {
  std::uint64_t sent_size = 0;
  for (const Interval& interval : intervals_) {
    if (now - interval.start_time < kWindowTime) sent_size += interval.sent_size;
  }
  std::uint64_t unsent_size = 0;
  for (const auto& [request_id, body] : bodies_) {
    if (now - body.progress_time < kWindowTime) unsent_size += body.unsent_size;
  }
  return unsent_size < std::max(kMinWindowSize, sent_size / 2);
}

void UploadWindow::add_request(std::uint64_t request_id, std::uint64_t body_size, TimePoint now) {
  if (body_size > 0) bodies_[request_id] = {body_size, now};
}

void UploadWindow::record_unsent_size(std::uint64_t request_id, std::uint64_t unsent_size,
                                      TimePoint now) {
  const auto body = bodies_.find(request_id);
  if (body == bodies_.end()) return;
  if (intervals_.empty() || now - intervals_.back().start_time >= kIntervalLength) {
    intervals_.push_back({now});
  }
  while (now - intervals_.front().start_time >= kWindowTime) intervals_.pop_front();
  // The size grows if the request starts again on another connection.
  intervals_.back().sent_size += std::max(body->second.unsent_size, unsent_size) - unsent_size;
  body->second = {unsent_size, now};
  if (unsent_size == 0) bodies_.erase(body);
}

}  // namespace haul::exporter
