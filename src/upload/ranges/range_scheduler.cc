#include "upload/ranges/range_scheduler.h"

#include <algorithm>
#include <limits>

namespace haul::upload {
namespace {

// A range is one TLS record, which is useless until all of it has arrived. It is short where it may
// have to be copied, and otherwise long enough to cost the receiver little.
constexpr Duration kStripedRangeTime = 20ms;
constexpr Duration kSingleRangeTime = 125ms;
constexpr double kMinRangeSize = kKibibyte;
// A striped bulk range may be as long as a single connection's, up to this size.
constexpr double kMaxStripedBulkRangeSize = 4 * kKibibyte;
// Each of a connection's first ranges costs a receipt and its ACK, which is a fifth of the smallest
// range. A small stream on one multipath connection therefore has ranges that a working path just
// delivers within 1 s.
constexpr std::uint64_t kMaxSmallStreamSize = 16 * kKibibyte;
constexpr double kMinSmallStreamRangeSize = 3.5 * kKibibyte;
// The end of a stream is never bulk: this size, and this time at the rate of all connections.
constexpr std::uint64_t kMinBulkRemainingSize = 64 * kKibibyte;
constexpr Duration kMinBulkRemainingTime = 1s;
// What the timeouts below already allow between the receipts of a striped connection.
constexpr Duration kMaxStripedReceiptInterval = 100ms;
constexpr double kMaxRecordRangeSize = 16 * kKibibyte - 64;  // Leaves room for the Data frame.
// The rate may collapse after a record is written, and 50 kbit/s must still deliver it within the
// 2 s failover limit. Only rates at which the processor time matters get full records.
constexpr double kMaxSlowRangeSize = 8 * kKibibyte - 64;
constexpr double kMinFullRecordRate = 8'000'000;  // Bytes per second.
// How long a range may block the prefix before it is copied.
constexpr Duration kPrefixTimeout = 200ms;
// A range is copied ahead of new ones if it has taken, and will take, this much longer than a copy.
constexpr Duration kMaxExtraDelay = 1s;
// The round trips for which TCP may delay a range or a receipt while it repairs losses.
constexpr int kRecoveryRttCount = 3;
// The rate is measured over two round trips and this.
constexpr Duration kRateHorizon = 200ms;
// What a proxy may hold, beyond the bytes that were receipted within that horizon.
constexpr std::uint64_t kProxyAllowance = 8 * kKibibyte;
// Until it has been measured, a connection that takes over is limited to this and twice its
// receipts. One that may have a proxy grows by a larger factor.
constexpr std::uint64_t kInitialWindow = 4 * kKibibyte;
constexpr std::uint64_t kInitialGrowthFactor = 6;
// A proxy that has forwarded this much without a backlog gets a retransmission timeout to catch up.
constexpr std::uint64_t kFastProxySize = 128 * kKibibyte;
constexpr Duration kProxyRepairTime = 1s;
constexpr std::uint64_t kLargeStreamSize = 256 * kKibibyte;
constexpr std::uint64_t kMeasuredSize = 32 * kKibibyte;
// One range of kMinRangeSize per interval is half the rate of the slowest path that works.
constexpr Duration kProbeInterval = 500ms;

}  // namespace

double RangeScheduler::Connection::predict_delay(std::uint64_t end_position, Duration age) const {
  if (rate.get_recent_bytes() == 0) return std::numeric_limits<double>::infinity();
  return std::max(to_seconds(get_rtt() - age), static_cast<double>(end_position - receipted_bytes) /
                                                   rate.get_bytes_per_second());
}

double RangeScheduler::Connection::predict_new_delay(std::uint64_t size) const {
  return receipted_bytes == 0 ? to_seconds(get_rtt()) : predict_delay(sent_bytes + size);
}

Duration RangeScheduler::Connection::get_bulk_delay() const {
  return receipted_bytes < bulk_end_position ? kBulkReceiptInterval - kMaxStripedReceiptInterval
                                             : 0s;
}

std::uint64_t RangeScheduler::Connection::find_acked_position() const {
  const std::size_t acked_count = sent_ranges.find_partition_point(
      [this](const SentRange& sent) { return sent.stream_offset <= state.acked_offset; });
  return acked_count == 0 ? receipted_bytes : sent_ranges[acked_count - 1].end_position;
}

// Receipts pause while TCP repairs a loss, so unacknowledged bytes count only behind a proxy that
// has recently been full. It would otherwise take a round trip's worth at its own rate.
bool RangeScheduler::Connection::check_proxy_limit(TimePoint now) {
  if (!state.may_have_proxy) return false;
  const std::uint64_t window =
      rate.get_recent_bytes() +
      std::clamp(rate.get_recent_bytes(), kProxyAllowance / 4, kProxyAllowance);
  const bool is_full = find_acked_position() >= delivered_bytes + window;
  proxy_full_time = is_full ? std::min(proxy_full_time, now) : kNever;
  // On a long path, lost receipts look like a proxy until they have been retransmitted.
  Duration timeout = has_end_to_end_acks() ? kRecoveryRttCount * state.min_rtt : 0s;
  // A proxy that has kept up is probably repairing a loss of its own, and will then catch up.
  if (delivered_bytes > proxy_limit_position + kFastProxySize)
    timeout = std::max(timeout, kProxyRepairTime);
  if (proxy_full_time <= now - timeout) {
    proxy_limit_position = sent_bytes + window;
  }
  return delivered_bytes < proxy_limit_position && sent_bytes >= delivered_bytes + window;
}

bool RangeScheduler::Connection::has_end_to_end_acks() const {
  return state.min_rtt >= kPrefixTimeout && min_receipt_delay &&
         state.min_rtt >= *min_receipt_delay * 4 / 5;
}

OutgoingStream& RangeScheduler::add_stream(Handle handle, StreamRank rank) {
  const auto entry = streams_.emplace(rank, Stream{handle}).first;
  streams_by_handle_.emplace(handle, entry);
  return entry->second.ranges;
}

void RangeScheduler::set_rank(Handle handle, StreamRank rank) {
  Streams::iterator& entry = streams_by_handle_.at(handle);
  if (entry->first == rank) return;
  auto node = streams_.extract(entry);
  node.key() = rank;
  entry = streams_.insert(std::move(node)).position;
}

void RangeScheduler::remove_stream(Handle handle) {
  streams_.erase(streams_by_handle_.extract(handle).mapped());
}

void RangeScheduler::update_connections(TimePoint now, std::span<const ConnectionState> states) {
  std::erase_if(connections_, [&](const Connection& connection) {
    const ConnectionId id = connection.state.id;
    if (std::ranges::count(states, id, &ConnectionState::id) > 0) return false;
    for (auto& [rank, stream] : streams_) stream.ranges.record_loss({0, UINT64_MAX}, id);
    return true;
  });
  for (const ConnectionState& state : states) {
    Connection* connection = find_connection(state.id);
    if (connection == nullptr) connection = &connections_.emplace_back();
    connection->state = state;
    connection->rate.advance_clock(now, !connection->sent_ranges.empty());
    connection->rate.expire_samples(2 * connection->get_rtt() + kRateHorizon +
                                    connection->get_bulk_delay());
  }
  std::ranges::sort(connections_, {}, [](const Connection& connection) {
    return std::pair(connection.get_rtt(), connection.state.id);
  });
}

bool RangeScheduler::handle_receipt(TimePoint now, ConnectionId id, std::uint64_t processed_bytes) {
  Connection* connection = find_connection(id);
  for (auto& [rank, stream] : streams_) record_deliveries(now, stream);
  if (connection == nullptr) return processed_bytes == 0;
  if (processed_bytes > connection->sent_bytes) return false;
  if (processed_bytes <= connection->receipted_bytes) return true;
  connection->receipted_bytes = processed_bytes;
  connection->delivered_bytes = std::max(connection->delivered_bytes, processed_bytes);
  connection->receipt_time = connection->delivery_time = now;
  connection->rate.advance_clock(now, true);
  connection->rate.record_receipt(processed_bytes);
  auto& sent_ranges = connection->sent_ranges;
  for (; !sent_ranges.empty() && sent_ranges.front().end_position <= processed_bytes;
       sent_ranges.pop_front()) {
    const SentRange& sent = sent_ranges.front();
    connection->min_receipt_delay =
        std::min(now - sent.time, connection->min_receipt_delay.value_or(Duration::max()));
    const auto entry = streams_by_handle_.find(sent.handle);
    if (entry == streams_by_handle_.end()) continue;
    entry->second->second.ranges.record_receipt(sent.range, id, sent.end_position);
  }
  return true;
}

void RangeScheduler::record_deliveries(TimePoint now, Stream& stream) {
  for (const OutgoingStream::Transmission& transmission : stream.ranges.take_deliveries()) {
    Connection* carrier = find_connection(transmission.connection_id);
    if (carrier == nullptr || transmission.end_position <= carrier->delivered_bytes) continue;
    carrier->delivered_bytes = transmission.end_position;
    carrier->delivery_time = now;
  }
}

void RangeScheduler::handle_rejection(ConnectionId id, const Rejected& rejected) {
  const auto entry = streams_by_handle_.find(rejected.handle);
  if (entry == streams_by_handle_.end()) return;
  entry->second->second.ranges.record_loss({rejected.offset, rejected.offset + rejected.size}, id);
}

void RangeScheduler::assign_ranges(TimePoint now, RangeWriter& writer) {
  ++turn_;
  track_first_flight(now);
  for (Connection& connection : connections_) fill_connection(now, connection, writer);
  track_first_flight(now);
}

void RangeScheduler::track_first_flight(TimePoint now) {
  const auto entry = std::ranges::find_if(
      streams_, [](const auto& other) { return !other.second.ranges.get_flights().empty(); });
  std::pair<Handle, std::uint64_t> flight;
  if (entry != streams_.end()) {
    flight = {entry->second.handle, entry->second.ranges.get_flights().begin()->first};
  }
  if (std::exchange(first_flight_, flight) != flight) first_flight_time_ = now;
}

void RangeScheduler::fill_connection(TimePoint now, Connection& connection, RangeWriter& writer) {
  const ConnectionId id = connection.state.id;
  while (true) {
    connection.limit = connection.check_proxy_limit(now) ? SendLimit::kProxy : SendLimit::kNetwork;
    const bool is_striped = connections_.size() > 1;
    const bool awaits_receipt = connection.state.is_stalled ||
                                connection.limit == SendLimit::kProxy ||
                                (is_striped && is_initial_window_full(connection));
    if (connection.state.is_draining || (awaits_receipt && !is_probe_due(now, connection)) ||
        !writer.has_room(id) || (is_striped && connection.state.has_no_path)) {
      return;
    }
    auto [stream, range, is_bulk] = select_range(now, connection);
    if (stream == nullptr) return;
    is_bulk &= !awaits_receipt;
    if (awaits_receipt)
      range.end = std::min(range.end, range.begin + static_cast<std::uint64_t>(kMinRangeSize));
    const auto [size, stream_offset, encoded_size, expansion] =
        writer.write_range(now, id, stream->handle, range, is_bulk);
    if (size == 0) {
      stream->blocked_turn = turn_;
      continue;
    }
    const Range sent_range{range.begin, range.begin + size};
    stream->expansion = expansion;
    connection.sent_bytes += encoded_size > 0 ? encoded_size : size;
    if (is_bulk) connection.bulk_end_position = connection.sent_bytes;
    connection.sent_ranges.push_back(
        {stream->handle, sent_range, connection.sent_bytes, stream_offset, now});
    stream->ranges.record_transmission(sent_range, {id, connection.sent_bytes, now});
  }
}

RangeScheduler::Assignment RangeScheduler::select_range(TimePoint now, Connection& connection) {
  using Transmission = OutgoingStream::Transmission;
  if (connections_.size() == 1) return select_unsent_range(connection);

  Assignment assignment = select_blocking_range(now, connection);
  if (assignment.stream != nullptr) return assignment;
  if (is_held_back(connection) && !has_unsent_gap()) {
    connection.limit = SendLimit::kBackup;
    return {};
  }

  assignment = select_overdue_range(now, connection);
  // The ranges of a closed connection are unsent again, and may precede those of a stalled one.
  const Assignment unsent = select_unsent_range(connection);
  if (assignment.stream == nullptr ||
      (unsent.stream == assignment.stream && unsent.range.begin < assignment.range.begin)) {
    assignment = unsent;
  }
  const bool is_idle = connection.limit == SendLimit::kIdle;
  if (assignment.stream != nullptr || (!is_idle && connection.limit != SendLimit::kServer)) {
    return assignment;
  }

  // Without a margin, steady links would send the end of every file twice.
  const double margin = is_idle ? 2 * to_seconds(connection.get_rtt()) : 0;
  return select_copy(connection, [&](const Transmission& transmission, std::uint64_t size) {
    return connection.predict_new_delay(size) + margin <
           find_connection(transmission.connection_id)
               ->predict_delay(transmission.end_position, now - transmission.time);
  });
}

RangeScheduler::Assignment RangeScheduler::select_overdue_range(TimePoint now,
                                                                const Connection& connection) {
  // On a long path there is no time to wait until a silent connection has stalled.
  const bool is_urgent = is_taking_over(connection) ||
                         connection.predict_new_delay(0) >= to_seconds(2 * kPrefixTimeout);
  const double max_delay = connection.predict_new_delay(0) + to_seconds(kMaxExtraDelay);
  const auto is_overdue = [&](const Connection& carrier, std::uint64_t end_position, Duration age) {
    return carrier.state.is_stalled || (carrier.state.has_no_path && is_urgent) ||
           std::min(carrier.predict_delay(end_position, age), to_seconds(age)) >
               max_delay + to_seconds(kRecoveryRttCount * carrier.state.min_rtt);
  };
  if (std::ranges::none_of(connections_, [&](const Connection& other) {
        return &other != &connection && !other.sent_ranges.empty() &&
               is_overdue(other, other.sent_bytes, now - other.sent_ranges.front().time);
      })) {
    return {};
  }
  return select_copy(connection, [&](const OutgoingStream::Transmission& sent, std::uint64_t) {
    return is_overdue(*find_connection(sent.connection_id), sent.end_position, now - sent.time);
  });
}

RangeScheduler::Assignment RangeScheduler::select_blocking_range(TimePoint now,
                                                                 const Connection& connection) {
  const Duration timeout =
      kPrefixTimeout +
      (is_held_back(connection) ? std::max(2 * kPrefixTimeout, connection.get_rtt()) : 0s);
  const auto [handle, offset] = first_flight_;
  if (handle == 0) return {};
  auto& entry = *streams_by_handle_.at(handle);
  const OutgoingStream::Flight& flight = entry.second.ranges.get_flights().at(offset);
  // The ranges of a connection that delivers nothing do not each wait for the timeout.
  const OutgoingStream::Transmission& first = flight.transmissions.front();
  const TimePoint silence_time =
      std::max(first.time + find_connection(first.connection_id)->get_rtt(),
               find_connection(first.connection_id)->receipt_time);
  // A short path can afford to copy one range per timeout, while the silence may still end.
  const bool is_urgent = is_taking_over(connection) || connection.state.min_rtt >= kPrefixTimeout;
  // A late receipt restarts both times, so an idle backup goes by the age of the range.
  const TimePoint due_time =
      is_held_back(connection) && connection.sent_ranges.empty()
          ? first.time +
                std::max(connection.get_rtt(), find_connection(first.connection_id)->get_rtt())
          : silence_time + (is_urgent ? 0s : kProxyRepairTime);
  const Connection& carrier = *find_connection(first.connection_id);
  const Duration bulk_delay = carrier.is_failing() ? 0s : carrier.get_bulk_delay();
  if (now - std::min(first_flight_time_, due_time) < timeout + bulk_delay ||
      !is_eligible(connection, entry) || flight.find_transmission(connection.state.id) != nullptr) {
    return {};
  }
  return make_assignment(connection, entry.second, {offset, flight.end});
}

RangeScheduler::Assignment RangeScheduler::select_unsent_range(Connection& connection) {
  connection.limit = SendLimit::kIdle;
  Priority finishing_priority = 0;
  for (auto& entry : streams_) {
    auto& [rank, stream] = entry;
    if (rank.priority < finishing_priority) break;
    const std::optional<Range> range = stream.ranges.find_unsent_range();
    if (!range) {
      // The end of a large stream gets the links to itself, as if nothing else were queued.
      const auto& flights = stream.ranges.get_flights();
      if (!flights.empty() && flights.rbegin()->second.end > kLargeStreamSize)
        finishing_priority = rank.priority;
      continue;
    }
    if (!is_eligible(connection, entry)) {
      connection.limit = stream.blocked_turn == turn_ ? SendLimit::kSource : SendLimit::kPriority;
      continue;
    }
    const Assignment assignment =
        make_assignment(connection, stream, *range, is_bulk_stream(connection, entry));
    if (assignment.stream == nullptr) {
      connection.limit = SendLimit::kServer;
    } else if (stream.ranges.count_assignable_bytes() > 0 &&
               has_faster_alternative(connection, assignment.range.size())) {
      connection.limit = SendLimit::kFasterLink;
      return {};
    } else {
      return assignment;
    }
  }
  return {};
}

template <typename Predicate>
RangeScheduler::Assignment RangeScheduler::select_copy(const Connection& connection,
                                                       const Predicate& predicate) {
  for (auto& entry : streams_) {
    if (!is_eligible(connection, entry)) continue;
    std::optional<Range> first_range;
    for (const auto& [offset, flight] : entry.second.ranges.get_flights()) {
      if (flight.find_transmission(connection.state.id) != nullptr) continue;
      const Range range{offset, flight.end};
      first_range = first_range.value_or(range);
      if (!std::ranges::all_of(
              flight.transmissions,
              [&](const auto& transmission) { return predicate(transmission, range.size()); }) ||
          has_probably_arrived(connection, flight)) {
        continue;
      }
      Assignment assignment = make_assignment(connection, entry.second, range);
      // Without credit, it must first copy everything below the range.
      if (assignment.stream == nullptr)
        assignment = make_assignment(connection, entry.second, *first_range);
      if (assignment.stream != nullptr) return assignment;
      break;
    }
  }
  return {};
}

bool RangeScheduler::has_probably_arrived(const Connection& connection,
                                          const OutgoingStream::Flight& flight) const {
  return std::ranges::any_of(flight.transmissions, [&](const auto& transmission) {
    const Connection& carrier = *find_connection(transmission.connection_id);
    return connection.receipt_time <= carrier.receipt_time &&
           transmission.end_position <= carrier.find_acked_position();
  });
}

RangeScheduler::Assignment RangeScheduler::make_assignment(const Connection& connection,
                                                           Stream& stream, Range range,
                                                           bool is_bulk) const {
  const Duration range_time = connections_.size() > 1 ? kStripedRangeTime : kSingleRangeTime;
  const double rate = connection.rate.get_bytes_per_second();
  double min_size = kMinRangeSize;
  if (is_bulk) {
    min_size = std::clamp(rate * to_seconds(kSingleRangeTime), min_size, kMaxStripedBulkRangeSize);
  } else if (connections_.size() == 1 && !connection.state.may_have_proxy &&
             stream.ranges.get_total_size() <= kMaxSmallStreamSize) {
    min_size = kMinSmallStreamRangeSize;
  }
  const double size =
      std::clamp(rate * to_seconds(range_time), min_size,
                 rate < kMinFullRecordRate ? kMaxSlowRangeSize : kMaxRecordRangeSize);
  range.end =
      std::min(range.end, range.begin + static_cast<std::uint64_t>(size * stream.expansion));
  range = stream.ranges.fit_credit(range, connection.state.id);
  return {range.size() > 0 ? &stream : nullptr, range, is_bulk};
}

bool RangeScheduler::is_bulk_stream(const Connection& connection,
                                    const Streams::value_type& entry) const {
  const auto& [rank, stream] = entry;
  if (!connection.state.is_server_busy || rank.priority > 0 || rank.group == 0 ||
      connection.receipted_bytes < kMeasuredSize) {
    return false;
  }
  double rate = 0;
  for (const Connection& other : connections_) {
    if (other.is_failing()) return false;
    rate += other.rate.get_bytes_per_second();
  }
  const std::uint64_t remaining_size = stream.ranges.count_unsent_bytes();
  return remaining_size >= kMinBulkRemainingSize &&
         static_cast<double>(remaining_size) >= rate * to_seconds(kMinBulkRemainingTime);
}

bool RangeScheduler::is_eligible(const Connection& connection,
                                 const Streams::value_type& entry) const {
  return entry.second.blocked_turn != turn_ &&
         entry.first.get_link_priority() >= connection.state.min_priority;
}

bool RangeScheduler::is_taking_over(const Connection& connection) const {
  return connection.receipted_bytes < kMeasuredSize &&
         std::ranges::any_of(connections_, [&](const Connection& other) {
           return &other != &connection && other.is_failing();
         });
}

bool RangeScheduler::is_initial_window_full(const Connection& connection) const {
  // The first copies may repeat bytes whose receipts were lost, and a long path has no time to
  // retry.
  const std::uint64_t factor = 1 + 2 * (connection.state.min_rtt / kPrefixTimeout);
  return connection.sent_bytes >=
             factor * kInitialWindow + (is_taking_over(connection) ? 2 : kInitialGrowthFactor) *
                                           connection.receipted_bytes &&
         (is_taking_over(connection) ||
          (connection.state.may_have_proxy && !connection.has_end_to_end_acks()));
}

// Receipts can wait for seconds behind the peer's own data, while this direction still works.
bool RangeScheduler::is_probe_due(TimePoint now, const Connection& connection) const {
  return !connection.sent_ranges.empty() &&
         now - connection.sent_ranges.back().time >= kProbeInterval &&
         connection.find_acked_position() == connection.sent_bytes &&
         std::ranges::none_of(connections_, [&](const Connection& other) {
           return &other != &connection && other.is_usable();
         });
}

bool RangeScheduler::is_held_back(const Connection& connection) const {
  return connection.state.is_backup && std::ranges::any_of(connections_, [](const auto& other) {
           return other.is_usable() && !other.state.is_backup;
         });
}

bool RangeScheduler::has_faster_alternative(const Connection& connection,
                                            std::uint64_t size) const {
  double delay = connection.predict_new_delay(size);
  // The rate of receipts collapses during each loss recovery, although the link keeps its rate.
  if (connection.has_end_to_end_acks())
    delay = std::min(delay, to_seconds(kRecoveryRttCount * connection.get_rtt()));
  return std::ranges::any_of(connections_, [&](const Connection& other) {
    if (&other == &connection || !other.is_usable() || other.state.has_no_path ||
        is_held_back(other) || other.state.min_priority > connection.state.min_priority) {
      return false;
    }
    std::uint64_t assignable_bytes = upcoming_bytes_;
    return std::ranges::all_of(streams_, [&](const auto& entry) {
      assignable_bytes += entry.second.ranges.count_assignable_bytes();
      return other.predict_delay(other.sent_bytes + std::max(assignable_bytes, size)) < delay;
    });
  });
}

bool RangeScheduler::has_unsent_bytes(std::uint64_t min_size) const {
  std::uint64_t size = 0;
  return std::ranges::any_of(streams_, [&](const auto& entry) {
    size += entry.second.ranges.count_unsent_bytes();
    return size >= min_size;
  });
}

Priority RangeScheduler::get_highest_priority() const {
  for (const auto& [rank, stream] : streams_) {
    const Priority priority = rank.get_link_priority();
    if (priority == 0 || (stream.blocked_turn != turn_ && stream.ranges.find_unsent_range())) {
      return priority;
    }
  }
  return 0;
}

double RangeScheduler::get_bytes_per_second(ConnectionId id) const {
  const Connection* connection = find_connection(id);
  return connection == nullptr ? 0 : connection->rate.get_bytes_per_second();
}

std::uint64_t RangeScheduler::count_unreceipted_bytes(ConnectionId id) const {
  const Connection* connection = find_connection(id);
  return connection == nullptr ? 0 : connection->sent_bytes - connection->receipted_bytes;
}

bool RangeScheduler::is_obstructed(ConnectionId id, Duration duration) const {
  const Connection* connection = find_connection(id);
  if (connection == nullptr) return false;
  const auto min_size = static_cast<std::uint64_t>(
      kProxyAllowance + connection->rate.get_bytes_per_second() * to_seconds(duration));
  for (std::size_t index = 0; index < connection->sent_ranges.size(); ++index) {
    const SentRange& sent = connection->sent_ranges[index];
    const auto entry = streams_by_handle_.find(sent.handle);
    if (entry != streams_by_handle_.end() &&
        sent.range.end > entry->second->second.ranges.get_prefix_size()) {
      return false;
    }
    if (sent.end_position > connection->delivered_bytes + min_size) return true;
  }
  return false;
}

TimePoint RangeScheduler::get_delivery_time(ConnectionId id) const {
  const Connection* connection = find_connection(id);
  return connection == nullptr ? TimePoint{} : connection->delivery_time;
}

TimePoint RangeScheduler::get_wait_start_time(ConnectionId id,
                                              std::uint64_t received_offset) const {
  const Connection* connection = find_connection(id);
  if (connection == nullptr || connection->delivered_bytes == connection->sent_bytes ||
      connection->sent_ranges.front().stream_offset <= received_offset)
    return kNever;
  const TimePoint time = std::max(connection->delivery_time, connection->sent_ranges.front().time);
  const auto [handle, offset] = first_flight_;
  const auto entry = streams_by_handle_.find(handle);
  if (entry == streams_by_handle_.end()) return time;
  if (has_unsent_gap())
    return std::min(time, std::max(first_flight_time_, connection->sent_ranges.back().time));
  const OutgoingStream::Flights& flights = entry->second->second.ranges.get_flights();
  const auto flight = flights.find(offset);
  const auto* copy = flight == flights.end() ? nullptr : flight->second.find_transmission(id);
  return copy == nullptr ? time : std::min(time, std::max(first_flight_time_, copy->time));
}

bool RangeScheduler::has_unsent_gap() const {
  const auto entry = streams_by_handle_.find(first_flight_.first);
  if (entry == streams_by_handle_.end()) return false;
  const std::optional<Range> range = entry->second->second.ranges.find_unsent_range();
  return range && range->begin < first_flight_.second;
}

SendLimit RangeScheduler::get_limit(ConnectionId id) const {
  const Connection* connection = find_connection(id);
  return connection == nullptr ? SendLimit::kIdle : connection->limit;
}

ConnectionId RangeScheduler::find_fastest_connection() const {
  const auto fastest = std::ranges::min_element(connections_, {}, [&](const Connection& other) {
    const double delay =
        other.sent_ranges.empty() ? to_seconds(other.get_rtt()) : other.predict_new_delay(0);
    return std::tuple(!other.is_usable(), other.state.has_no_path, is_held_back(other), delay);
  });
  return fastest == connections_.end() ? 0 : fastest->state.id;
}

RangeScheduler::Connection* RangeScheduler::find_connection(ConnectionId id) {
  return const_cast<Connection*>(std::as_const(*this).find_connection(id));
}

const RangeScheduler::Connection* RangeScheduler::find_connection(ConnectionId id) const {
  const auto connection = std::ranges::find_if(
      connections_, [id](const Connection& other) { return other.state.id == id; });
  return connection == connections_.end() ? nullptr : &*connection;
}

}  // namespace haul::upload
