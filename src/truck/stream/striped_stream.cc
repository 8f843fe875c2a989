#include "truck/stream/striped_stream.h"

namespace haul::library {
namespace {

constexpr upload::Handle kStreamHandle = 1;
// Bytes that the application has not read, once it has begun to read.
constexpr std::uint64_t kMaxUnreadSize = upload::Reassembler::kMaxCredit;
// The scheduler must see the end of the stream early, to keep its last bytes off a slow link.
constexpr std::uint64_t kMaxUnsentSize = 4 * kMebibyte;
// For a finished side to tell its peer, over a new connection if necessary.
constexpr Duration kLingerTime = 5s;
constexpr Duration kMinIdleInterval = 100ms;
constexpr Duration kMaxIdleInterval = 15s;
constexpr std::size_t kInputBlockSize = 64 * kKibibyte;

}  // namespace

StripedStream::StripedStream(TimePoint now, std::uint64_t stream_id, Duration progress_timeout)
    : StreamSession(now, progress_timeout),
      stream_id_(stream_id),
      local_{.input_limit = upload::kMaxSpeculativeSize},
      peer_(local_),
      ranges_(scheduler_.add_stream(kStreamHandle, {})),
      budget_{.capacity = 2 * kMaxUnreadSize},
      reassembler_(kStreamHandle, stream_id, budget_),
      idle_interval_(std::clamp(progress_timeout / 4, kMinIdleInterval, kMaxIdleInterval)) {
  reassembler_.start_delivery([](std::uint64_t, const SharedBytes&) {});
  reassembler_.raise_credit(kMaxUnreadSize);
}

void StripedStream::read(Buffer& output, std::size_t max_size) {
  for (const std::size_t start_size = output.size();
       !input_.empty() && output.size() - start_size < max_size; input_.pop_front()) {
    output.insert(output.end(), input_.front().begin(), input_.front().end());
    read_size_ += input_.front().size();
  }
  // In steps, since each change is reported on every connection.
  if (local_.input_limit - read_size_ < kMaxUnreadSize / 8 * 7) {
    local_.input_limit = read_size_ + kMaxUnreadSize;
  }
}

std::size_t StripedStream::get_write_capacity() const {
  const std::uint64_t unsent_size = output_.get_end_offset() - sent_size_;
  return local_.final_size ? 0 : kMaxUnsentSize - std::min(unsent_size, kMaxUnsentSize);
}

// Without the bytes beyond the peer's input limit, which wait for its application, not for a path.
bool StripedStream::has_undelivered_output() const {
  const std::uint64_t delivered_size = ranges_.get_prefix_size();
  return delivered_size < std::min(output_.get_end_offset(), peer_.input_limit) ||
         (local_.final_size == delivered_size && !peer_.has_all_input);
}

TimePoint StripedStream::request_idle_reports(TimePoint now) {
  TimePoint next_time = now + idle_interval_;
  for (auto& [id, reports] : reports_) {
    if (reports.send_time <= now - idle_interval_) {
      reports.reported_position.reset();
    } else if (reports.send_time != kNever) {
      next_time = std::min(next_time, reports.send_time + idle_interval_);
    }
  }
  return next_time;
}

void StripedStream::handle_data(TimePoint now, ConnectionId id, std::uint64_t offset,
                                Bytes payload) {
  const std::uint64_t limit = std::min(local_.input_limit, peer_.final_size.value_or(UINT64_MAX));
  if (offset + payload.size() > limit) {
    peer_error_ = {ErrorCause::kProtocolViolation,
                   fmt::format("the peer sent offset={} size={} beyond limit={}", offset,
                               payload.size(), limit)};
    return;
  }
  ConnectionReports& reports = reports_[id];
  const auto append_input = [this](std::uint64_t, const SharedBytes& data) {
    if (input_.empty() || input_.back().size() + data.size() > kInputBlockSize)
      input_.emplace_back();
    input_.back().insert(input_.back().end(), data.view.begin(), data.view.end());
  };
  if (!reassembler_.add_range(offset, {nullptr, payload}, append_input)) {
    // The report precedes the receipt that covers these bytes.
    queue_report(id,
                 {.stream_id = stream_id_, .rejected = {{kStreamHandle, offset, payload.size()}}});
  }
  reassembler_.raise_credit(kMaxUnreadSize);
  reports.receipts.add_processed_bytes(payload.size());
  report_time_ = std::min(report_time_, now + kReportInterval);
}

void StripedStream::handle_report(TimePoint now, ConnectionId id,
                                  const upload::StreamReport& report) {
  has_heard_peer_ = true;
  if (report.idle_interval_ms > 0) {
    const Duration interval = std::chrono::milliseconds(report.idle_interval_ms);
    idle_interval_ = std::clamp(interval, kMinIdleInterval, idle_interval_);
    peer_report_time_ = now + std::min(interval, kMaxIdleInterval);
  }
  // Reports overtake each other on different connections.
  const upload::StreamPosition& position = report.position;
  peer_.input_limit = std::max(peer_.input_limit, position.input_limit);
  if (!peer_.final_size) peer_.final_size = position.final_size;
  peer_.has_all_input |= position.has_all_input && local_.final_size;
  peer_.is_finished |= position.is_finished;
  if (report.is_aborted) peer_error_ = {ErrorCause::kUnavailable, "the peer reset the stream"};
  if (report.rejected) scheduler_.handle_rejection(id, *report.rejected);
  if (!report.receipt) return;
  const auto apply_window = [this](const upload::Window& window) {
    return window.prefix_size <= sent_size_ && ranges_.set_window(window);
  };
  if (!std::ranges::all_of(report.receipt->windows, apply_window) ||
      !scheduler_.handle_receipt(now, id, report.receipt->processed_bytes)) {
    peer_error_ = {ErrorCause::kProtocolViolation,
                   "the peer's receipt covers bytes that were not sent"};
  }
  output_.discard_below(ranges_.get_prefix_size());
}

Expected<StreamSession::TurnResult> StripedStream::send_ranges(
    TimePoint now, std::span<const upload::ConnectionState> states) {
  if (peer_error_) return make_unexpected(*peer_error_);
  local_.has_all_input = has_all_input();
  local_.is_finished = local_.has_all_input && peer_.has_all_input;
  if (is_finished()) {
    linger_deadline_ = std::min(linger_deadline_, now + kLingerTime);
    if (peer_.is_finished || now >= linger_deadline_)
      return make_error(ErrorCause::kCancelled, "the stream is closed");
  }
  send_reports(now, states);
  ranges_.set_size(std::min(output_.get_end_offset(), peer_.input_limit));
  // A writer that keeps the buffer full has more to send, so these are not the last bytes.
  const bool is_writer_ahead = !local_.final_size && get_write_capacity() < kMaxUnsentSize / 2;
  scheduler_.set_upcoming_bytes(is_writer_ahead ? kMaxUnsentSize : 0);
  scheduler_.update_connections(now, states);
  scheduler_.assign_ranges(now, *this);

  const bool has_flights = !ranges_.get_flights().empty();
  return TurnResult{
      .delivered_size = ranges_.get_prefix_size(),
      .received_size = reassembler_.get_window().prefix_size,
      .wait_start_time = has_undelivered_output() ? now : kNever,
      .next_turn_time =
          std::min(report_time_, has_flights || is_finished() ? now + kReportInterval : kNever)};
}

void StripedStream::send_reports(TimePoint now, std::span<const upload::ConnectionState> states) {
  std::erase_if(reports_, [&](const auto& entry) {
    return std::ranges::count(states, entry.first, &upload::ConnectionState::id) == 0;
  });
  const bool is_due = report_time_ <= now;
  if (is_due) report_time_ = kNever;
  for (const upload::ConnectionState& state : states) {
    ConnectionReports& reports = reports_[state.id];
    if (std::exchange(reports.reported_position, local_) != local_) {
      reports.receipts.set_window(reassembler_.get_window());
    } else if (!is_due && !reports.receipts.is_due()) {
      continue;
    }
    std::optional<upload::Receipt> receipt = reports.receipts.take_receipt();
    if (!receipt) continue;
    receipt->windows = {reassembler_.get_window()};
    reports.send_time = now;
    queue_report(state.id, {.stream_id = stream_id_,
                            .is_known = has_heard_peer_,
                            .position = local_,
                            .receipt = std::move(receipt),
                            .idle_interval_ms = static_cast<std::uint32_t>(idle_interval_ / 1ms)});
  }
}

upload::StreamReport StripedStream::make_last_report() const {
  return {
      .stream_id = stream_id_, .is_known = true, .position = local_, .is_aborted = !is_finished()};
}

upload::RangeWriter::Result StripedStream::write_range(TimePoint now, ConnectionId id,
                                                       upload::Handle handle, tcp::Range range,
                                                       bool /*is_bulk*/) {
  const SharedBytes payload = output_.get_slice(range.begin, range.size());
  sent_size_ = std::max(sent_size_, range.begin + payload.size());
  const upload::Data data{handle, range.begin, static_cast<std::uint32_t>(payload.size())};
  return {.size = payload.size(), .stream_offset = send_range(now, id, data, payload.view)};
}

}  // namespace haul::library
