#include "upload/ranges/outgoing_stream.h"

#include <algorithm>

namespace haul::upload {

const OutgoingStream::Transmission* OutgoingStream::Flight::find_transmission(
    ConnectionId id) const {
  const auto* entry = std::ranges::find(transmissions, id, &Transmission::connection_id);
  return entry == transmissions.end() ? nullptr : entry;
}

bool OutgoingStream::set_window(const Window& window) {
  if (!reassembler_id_) {
    reassembler_id_ = window.reassembler_id;
    limit_ = 0;
  }
  if (reassembler_id_ != window.reassembler_id) return false;
  // Windows overtake each other on different connections.
  limit_ = std::max(limit_, window.get_limit());
  if (window.prefix_size <= prefix_size_) return true;
  prefix_size_ = window.prefix_size;
  next_offset_ = std::max(next_offset_, prefix_size_);
  lost_ranges_.remove_below(prefix_size_);
  split_flight(prefix_size_);
  auto flight = flights_.begin();
  for (; flight != flights_.end() && flight->first < prefix_size_; ++flight) {
    if (flight->second.transmissions.size() > 1) continue;
    const Transmission& sole = flight->second.transmissions.front();
    const auto entry =
        std::ranges::find(deliveries_, sole.connection_id, &Transmission::connection_id);
    (entry == deliveries_.end() ? deliveries_.emplace_back() : *entry) = sole;
  }
  flights_.erase(flights_.begin(), flight);
  return true;
}

void OutgoingStream::record_transmission(Range range, const Transmission& transmission) {
  if (flights_.contains(range.begin)) {
    split_flight(range.end);
    flights_.at(range.begin).transmissions.push_back(transmission);
    return;
  }
  if (transmission.connection_id != sequential_id_) sequential_id_ = 0;
  lost_ranges_.remove(range);
  next_offset_ = std::max(next_offset_, range.end);
  flights_.emplace(range.begin, Flight{range.end, {transmission}});
}

void OutgoingStream::record_receipt(Range range, ConnectionId id, std::uint64_t end_position) {
  for (auto flight = flights_.lower_bound(range.begin);
       flight != flights_.end() && flight->first < range.end;) {
    // A rejected range has lost this transmission, and may have a later one.
    const Transmission* transmission = flight->second.find_transmission(id);
    const bool is_received = transmission != nullptr && transmission->end_position == end_position;
    flight = is_received ? flights_.erase(flight) : std::next(flight);
  }
}

void OutgoingStream::record_loss(Range range, ConnectionId id) {
  split_flight(range.begin);
  for (auto flight = flights_.lower_bound(range.begin);
       flight != flights_.end() && flight->first < range.end;) {
    auto& transmissions = flight->second.transmissions;
    if (const Transmission* lost = flight->second.find_transmission(id)) {
      transmissions.erase(lost);
      sequential_id_ = 0;
    }
    if (transmissions.empty()) lost_ranges_.add({flight->first, flight->second.end});
    flight = transmissions.empty() ? flights_.erase(flight) : std::next(flight);
  }
}

std::optional<Range> OutgoingStream::find_unsent_range() const {
  Range range = lost_ranges_.empty() ? Range{next_offset_, size_} : lost_ranges_.front();
  range.end = std::min(range.end, size_);
  return range.begin < range.end ? std::optional(range) : std::nullopt;
}

std::uint64_t OutgoingStream::count_unsent_below(std::uint64_t offset) const {
  std::uint64_t byte_count = offset - std::min(offset, next_offset_);
  for (const Range& range : lost_ranges_.get_ranges()) {
    byte_count += std::min(offset, range.end) - std::min(offset, range.begin);
  }
  return byte_count;
}

Range OutgoingStream::fit_credit(Range range, ConnectionId id) {
  range.end = std::clamp(size_, range.begin, range.end);
  const bool is_next = range.begin == next_offset_;
  if (range.end <= limit_ || (is_next && sequential_id_ == id)) return range;
  if (!is_in_sequence(range.begin, id)) return {range.begin, std::max(range.begin, limit_)};
  if (is_next) sequential_id_ = id;
  return range;
}

bool OutgoingStream::is_in_sequence(std::uint64_t offset, ConnectionId id) const {
  if (!lost_ranges_.empty() && lost_ranges_.front().begin < offset) return false;
  std::uint64_t last_position = 0;
  for (const auto& [begin, flight] : flights_) {
    if (begin >= offset) break;
    const Transmission* transmission = flight.find_transmission(id);
    if (transmission == nullptr) return false;
    if (flight.end > limit_ && transmission->end_position < last_position) return false;
    last_position = std::max(last_position, transmission->end_position);
  }
  return true;
}

void OutgoingStream::split_flight(std::uint64_t offset) {
  const auto next = flights_.lower_bound(offset);
  if (next == flights_.begin() || std::prev(next)->second.end <= offset) return;
  Flight upper_part = std::prev(next)->second;
  std::prev(next)->second.end = offset;
  flights_.emplace(offset, std::move(upper_part));
}

}  // namespace haul::upload
