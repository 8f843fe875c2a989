#include "transport/mptcp/fallback.h"

#include <algorithm>

#include "base/error.h"

namespace haul::mptcp {

void Fallback::handle_plain_handshake() {
  HAUL_CHECK(state_ == State::kUnconfirmed);
  state_ = State::kPlain;
}

bool Fallback::confirm() {
  if (state_ != State::kUnconfirmed) return false;
  state_ = State::kConfirmed;
  return true;
}

void Fallback::handle_join() {
  HAUL_CHECK(!has_fallen_back());
  state_ = State::kJoined;
}

void Fallback::start(TimePoint now, DataOffset sent_offset) {
  HAUL_CHECK(can_start());
  state_ = State::kAnnouncing;
  start_time_ = now;
  infinite_mapping_offset_ = sent_offset;
}

void Fallback::handle_infinite_mapping() {
  HAUL_CHECK(!has_joined());
  state_ = State::kPlain;
}

void Fallback::handle_unmapped_data(TimePoint now) {
  // Without new data, only an ACK can tell the peer.
  constexpr Duration kMinAnnouncementTime = 1s;
  if (is_announcing() && is_authenticated_ && now - start_time_ >= kMinAnnouncementTime) {
    state_ = State::kPlain;
  }
}

bool Fallback::detect_repetition(TimePoint now, Bytes payload, DataOffset acked_offset) {
  // Half of Linux's minimum RTO. It spares the short streams of a listener that sends nothing.
  constexpr Duration kMinOpenerDelay = 100ms;
  if (is_authenticated_ ||
      !(can_start() || (is_announcing() && acked_offset <= *infinite_mapping_offset_))) {
    return false;
  }
  if (first_unmapped_bytes_.empty()) {
    first_unmapped_bytes_.assign(payload.begin(), payload.end());
    first_unmapped_time_ = now;
    return false;
  }
  if (!is_opener_ && now - first_unmapped_time_ < kMinOpenerDelay) return false;
  const std::size_t size = std::min(payload.size(), first_unmapped_bytes_.size());
  return std::ranges::equal(payload.first(size), Bytes(first_unmapped_bytes_).first(size));
}

}  // namespace haul::mptcp
