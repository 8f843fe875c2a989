#include "transport/tcp/scoreboard.h"

#include "base/error.h"
#include "transport/wire/checksum.h"

namespace haul::tcp {

std::size_t Scoreboard::find_index(std::uint64_t offset) const {
  return segments_.find_partition_point(
      [&](const SentSegment& segment) { return segment.get_range().end <= offset; });
}

void Scoreboard::append(SentSegment segment) {
  HAUL_CHECK(segments_.empty() || segments_.back().get_range().end == segment.offset);
  segments_.push_back(std::move(segment));
  ++unsent_count_;
}

void Scoreboard::pop_front() {
  set_state(segments_.front(), SegmentState::kSacked);
  segments_.pop_front();
  if (lost_search_index_ > 0) --lost_search_index_;
  if (original_search_index_ > 0) --original_search_index_;
  if (segments_.empty()) {
    HAUL_CHECK(bytes_in_flight_ == 0 && !has_sendable());
    segments_.clear();
    retransmissions_.clear();
  }
}

void Scoreboard::pop_back() {
  HAUL_CHECK(unsent_count_ > 0);
  --unsent_count_;
  segments_.pop_back();
}

SentSegment& Scoreboard::get_next_sendable() {
  if (lost_count_ == 0) return segments_[get_sent_count()];
  while (segments_[lost_search_index_].state != SegmentState::kLost) ++lost_search_index_;
  return segments_[lost_search_index_];
}

SentSegment* Scoreboard::find_oldest_in_flight() {
  if (bytes_in_flight_ == 0) return nullptr;
  SentSegment* original = nullptr;
  for (; original_search_index_ < get_sent_count(); ++original_search_index_) {
    SentSegment& segment = segments_[original_search_index_];
    if (segment.state == SegmentState::kInFlight && !segment.is_retransmitted) {
      original = &segment;
      break;
    }
  }
  for (; !retransmissions_.empty(); retransmissions_.pop_front()) {
    const Retransmission& retransmission = retransmissions_.front();
    SentSegment& segment = segments_[find_index(retransmission.offset)];
    if (segment.offset == retransmission.offset && segment.state == SegmentState::kInFlight &&
        segment.send_time == retransmission.send_time) {
      return original != nullptr && original->send_time < segment.send_time ? original : &segment;
    }
  }
  return original;
}

void Scoreboard::mark_sent(SentSegment& segment, TimePoint now) {
  if (segment.state == SegmentState::kUnsent) {
    segment.first_send_time = now;
    segment.state = SegmentState::kInFlight;
    bytes_in_flight_ += segment.get_size();
    --unsent_count_;
  } else {
    segment.is_retransmitted = true;
    if (segment.retransmission_count < UINT8_MAX) ++segment.retransmission_count;
    retransmissions_.push_back({segment.offset, now});
    set_state(segment, SegmentState::kInFlight);
  }
  segment.send_time = now;
}

void Scoreboard::set_state(SentSegment& segment, SegmentState state) {
  HAUL_CHECK(segment.state != SegmentState::kUnsent && state != SegmentState::kUnsent);
  if (segment.state == SegmentState::kInFlight) bytes_in_flight_ -= segment.get_size();
  if (segment.state == SegmentState::kLost) --lost_count_;
  segment.state = state;
  if (state == SegmentState::kInFlight) {
    bytes_in_flight_ += segment.get_size();
    if (!segment.is_retransmitted) original_search_index_ = 0;
  } else if (state == SegmentState::kLost) {
    const auto index = static_cast<std::uint32_t>(find_index(segment.offset));
    lost_search_index_ = lost_count_++ == 0 ? index : std::min(lost_search_index_, index);
  }
}

void Scoreboard::split_segments(std::size_t max_size) {
  RingQueue<SentSegment> result;
  for (std::size_t index = 0; index < segments_.size(); ++index) {
    SentSegment& segment = segments_[index];
    const bool is_lost = segment.state == SegmentState::kLost;
    while ((is_lost || segment.state == SegmentState::kUnsent) && segment.get_size() > max_size) {
      SentSegment& first = result.push_back(segment);
      first.payload = segment.payload.slice(0, max_size);
      first.payload_sum = wire::compute_sum(first.payload.view);
      segment.payload = segment.payload.slice(max_size);
      segment.payload_sum = wire::compute_sum(segment.payload.view);
      segment.offset += max_size;
      segment.label.offset_in_mapping += max_size;
      ++(is_lost ? lost_count_ : unsent_count_);
    }
    result.push_back(std::move(segment));
  }
  segments_ = std::move(result);
  lost_search_index_ = original_search_index_ = 0;
}

}  // namespace haul::tcp
