#include "upload/client/stall_detector.h"

#include <algorithm>

#include "transport/tls/record.h"

namespace haul::upload {
namespace {

constexpr Duration kFallbackSuspicionTime = 3 * kFallbackProgressInterval;
constexpr Duration kMultipathSuspicionTime = 3 * kMultipathProgressInterval;
constexpr Duration kStallTime = 4 * kMultipathProgressInterval;
// How long an advancing DATA_ACK, which can be forged, excuses the lack of replies.
constexpr Duration kMaxAckCredit = 1s;
// A multipath stream that replies but does not advance is the transport's to repair, this long.
constexpr Duration kMultipathRepairTime = 5s;
// Two Progress messages that do not confirm a DATA_ACK show that it was forged.
constexpr Duration kMaxConfirmationDelay = 7 * kMultipathProgressInterval / 4;
constexpr std::uint64_t kMinCommittableSize = 8 * kKibibyte;
constexpr Duration kMaxRtt = 1s;

Duration find_lowest_rtt(const mptcp::StreamStatus& status) {
  Duration lowest = Duration::max();
  for (const mptcp::PathStatus& path : status.paths) {
    if (path.state == mptcp::PathState::kActive) lowest = std::min(lowest, path.smoothed_rtt);
  }
  return lowest;
}

TimePoint find_last_receive_time(const mptcp::StreamStatus& status) {
  TimePoint last_time;
  for (const mptcp::PathStatus& path : status.paths) {
    last_time = std::max(last_time, path.last_receive_time.value_or(last_time));
  }
  return last_time;
}

}  // namespace

void StallDetector::restart(TimePoint now) {
  last_message_time_ = now;
  last_advance_time_ = now + rtt_ / 2;
  unconfirmed_ack_time_ = kNever;
  handle_commit();
}

void StallDetector::handle_commit() {
  commit_wait_time_ = kNever;
  offset_at_commit_ = confirmation_.offset;
}

void StallDetector::handle_progress(TimePoint now, const Progress& progress,
                                    std::uint64_t written_offset) {
  is_everything_confirmed_ = progress.received_offset >= written_offset;
  if (progress.received_offset > confirmation_.offset || progress.is_blocked ||
      is_everything_confirmed_) {
    last_advance_time_ = std::max(last_advance_time_, now);
    unconfirmed_ack_time_ = kNever;
  }
  // Bytes of an incomplete record cannot be committed, and are all that a very slow path delivers.
  if (is_everything_confirmed_ || progress.is_blocked ||
      progress.received_offset >= confirmation_.offset + kMinCommittableSize ||
      progress.received_offset >= offset_at_commit_ + tls::kMaxRecordSize) {
    commit_wait_time_ = std::min(commit_wait_time_, now);
  }
  confirmation_ = {progress.received_offset, now, progress.is_blocked};
}

void StallDetector::handle_write(TimePoint now) {
  // The first confirmation of new bytes takes a whole round trip.
  if (std::exchange(is_everything_confirmed_, false)) last_advance_time_ = now + rtt_ / 2;
}

void StallDetector::handle_status(TimePoint now, const mptcp::StreamStatus& status) {
  is_multipath_ = status.is_multipath;
  if (const Duration rtt = find_lowest_rtt(status); rtt != Duration::max()) {
    rtt_ = std::min(rtt, kMaxRtt);
  }
  if (status.acked_offset > std::exchange(acked_offset_, status.acked_offset)) {
    last_ack_time_ = find_last_receive_time(status);
  }
  if (acked_offset_ > confirmation_.offset) {
    unconfirmed_ack_time_ = std::min(unconfirmed_ack_time_, now);
  }
}

bool StallDetector::is_ack_forged() const {
  return unconfirmed_ack_time_ <= confirmation_.time - kMaxConfirmationDelay;
}

Health StallDetector::get_health(TimePoint now) const {
  const Duration stall_time = kStallTime + rtt_;
  const Duration time_since_advance = now - last_advance_time_;
  if (!is_multipath_) {
    if (time_since_advance >= stall_time) return Health::kStalled;
    const bool is_suspect = time_since_advance >= kFallbackSuspicionTime + rtt_ / 2;
    return is_suspect ? Health::kSuspect : Health::kWorking;
  }
  const TimePoint silence_start =
      std::clamp(last_ack_time_, last_message_time_, last_message_time_ + kMaxAckCredit);
  if (now - silence_start >= stall_time || is_ack_forged() ||
      time_since_advance >= kMultipathRepairTime) {
    return Health::kStalled;
  }
  const bool is_suspect = now - silence_start >= stall_time / 2 ||
                          time_since_advance >= kMultipathSuspicionTime + rtt_ / 2;
  return is_suspect ? Health::kSuspect : Health::kWorking;
}

}  // namespace haul::upload
