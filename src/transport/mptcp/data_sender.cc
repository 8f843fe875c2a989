#include "transport/mptcp/data_sender.h"

#include <absl/container/inlined_vector.h>

#include <bit>

#include "transport/wire/checksum.h"

namespace haul::mptcp {
namespace {

// MP_CAPABLE with data is this much longer than the usual DSS option.
constexpr std::size_t kFirstMappingExtraSize = 4;
constexpr std::size_t kWritableThreshold = 32 * kKibibyte;
// Segmentation offload repeats the TCP options, so the segments of a burst share a mapping. The
// receiver cannot use an incomplete one, which is therefore short compared to the subflow's rate.
constexpr double kMinBurstRate = 8'000'000;  // Bytes per second.
constexpr Duration kMaxBurstTime = 1ms;
constexpr double kMaxBurstSize = 60 * kKibibyte;

// Only segments that leave at once, so their timing is that of single mappings.
std::size_t count_burst_segments(TimePoint now, const Subflow& subflow, std::uint64_t data_size) {
  if (!subflow.has_segmentation_offload) return 1;
  const tcp::Sender& sender = subflow.get_sender();
  const double rate = sender.get_controller().get_bandwidth_estimate();
  if (rate < kMinBurstRate) return 1;
  const auto max_size =
      static_cast<std::uint64_t>(std::min(rate * to_seconds(kMaxBurstTime), kMaxBurstSize));
  const std::uint64_t size =
      std::min({data_size, max_size, sender.compute_burst_size(now) + sender.get_mss() - 1});
  return std::max<std::size_t>(size / sender.get_mss(), 1);
}

// Silly window avoidance (RFC 9293 section 3.8.6.2.1).
tl::expected<DataRange, FillResult> fit_window(const tcp::Sender& sender, DataRange range,
                                               std::uint64_t window_space) {
  if (window_space < std::min<std::uint64_t>(range.size(), sender.get_mss()) &&
      (window_space == 0 || !sender.get_scoreboard().empty())) {
    return tl::unexpected(FillResult::kWindowBlocked);
  }
  return DataRange{range.begin, std::min(range.end, range.begin + window_space)};
}

}  // namespace

DataSender::DataSender(const StreamConfig& config, const Key& local_key)
    : config_(config), local_key_(local_key), backlog_target_(get_backlog_target({})) {}

std::size_t DataSender::compute_write_capacity() const {
  const DataOffset end_offset =
      std::min(sent_offset_ + std::min<std::size_t>(backlog_target_, backlog_limit_),
               acked_offset_ + config_.send_buffer_size);
  return end_offset - std::min(end_offset, get_written_offset());
}

std::size_t DataSender::get_write_capacity() const {
  const std::size_t capacity = compute_write_capacity();
  if (capacity == 0) is_write_blocked_ = true;
  return capacity;
}

bool DataSender::is_writable() const {
  return is_write_blocked_ &&
         compute_write_capacity() >=
             std::min<std::size_t>(
                 {kWritableThreshold, config_.send_buffer_size / 2, backlog_limit_ / 2});
}

bool DataSender::poll_writable(const SubflowSelection& usable) {
  if (get_written_offset() > sent_offset_) backlog_target_ = get_backlog_target(usable);
  if (!is_writable()) return false;
  is_write_blocked_ = false;
  return true;
}

void DataSender::schedule_fin(TimePoint now) {
  if (acked_offset_ == get_written_offset() && !is_fin_acked_ && fin_deadline_ == kNever) {
    fin_deadline_ = now;
  }
}

bool DataSender::handle_data_ack(const wire::WireDataSequence& data_ack, std::uint64_t window,
                                 const Subflows& subflows) {
  DataOffset offset = local_key_.decode_offset(data_ack, acked_offset_);
  const bool is_fin_sent = fin_deadline_ != kNever || is_fin_acked_;
  if (offset > sent_offset_ + (is_fin_sent ? 1 : 0)) return false;
  if (offset == acked_offset_ && has_window_) peer_repeats_data_acks_ = true;
  if (offset > sent_offset_) {
    is_fin_acked_ = true;
    fin_deadline_ = kNever;
    offset = sent_offset_;
  }
  window_end_ =
      std::max(std::exchange(has_window_, true) ? window_end_ : DataOffset(0), offset + window);
  release_data(offset, subflows);
  return true;
}

void DataSender::handle_plain_ack(const Subflows& subflows) {
  const tcp::Sender& sender = subflows.front()->get_sender();
  release_data(std::min(to_fallback_offset(sender.get_acked_offset()), sent_offset_), subflows);
  is_fin_acked_ = sender.is_fin_acked();
}

void DataSender::release_data(DataOffset offset, const Subflows& subflows) {
  if (offset <= acked_offset_) return;
  HAUL_CHECK(offset <= sent_offset_);
  acked_offset_ = offset;
  for (const auto& subflow : subflows) subflow->carried.remove_below(offset);
  buffer_.discard_below(offset.value);
}

// Another peer must send one only when the oldest data has reached it (RFC 8684 section 3.3.2).
bool DataSender::expects_data_ack(const Subflow& subflow) const {
  if (fin_deadline_ != kNever) return true;
  if (peer_repeats_data_acks_) return sent_offset_ > acked_offset_;
  return subflow.carried.find(acked_offset_) && !subflow.holds_offset(acked_offset_);
}

DataSender::Selection DataSender::select_new_data(const Subflow& subflow,
                                                  const SubflowSelection& usable,
                                                  const Fallback& fallback) const {
  DataRange range{sent_offset_, get_written_offset()};
  const tcp::Sender& sender = subflow.get_sender();
  if (range.size() < sender.get_mss() && is_writable())
    return tl::unexpected(FillResult::kAwaitingWrite);
  if (range.size() == 0) return tl::unexpected(FillResult::kNoData);
  std::uint64_t window_space = sender.get_window_space();
  if (fallback.must_send_keys()) {
    if (first_mapping_size_ > 0) return tl::unexpected(FillResult::kDeclined);
    range.end = std::min(range.end, DataOffset(sender.get_mss() - kFirstMappingExtraSize));
  } else if (!fallback.has_fallen_back()) {
    const Backlog backlog{
        .unsent_bytes = range.size(),
        .has_more = is_write_blocked_,
        .has_unacked_data = sent_offset_ > acked_offset_,
        .window_size = std::min(window_end_ - acked_offset_, config_.send_buffer_size)};
    if (!should_send_new_data(subflow, usable, backlog))
      return tl::unexpected(FillResult::kDeclined);
    window_space = std::min(window_space, window_end_ - std::min(window_end_, sent_offset_));
  }
  return fit_window(sender, range, window_space);
}

FillResult DataSender::fill_subflow(TimePoint now, Subflow& subflow, const SubflowSelection& usable,
                                    const Fallback& fallback) {
  const Selection selection = select_new_data(subflow, usable, fallback);
  const auto reinjection =
      fallback.is_confirmed() && !subflow.get_sender().has_outage_allowance()
          ? reinjector_.select_range(subflow, usable, acked_offset_, selection.has_value())
          : std::nullopt;
  if (reinjection) return enqueue_copy(now, subflow, *reinjection);
  if (!selection) return selection.error();

  const DataRange range = enqueue_mapping(now, subflow, *selection);
  HAUL_CHECK(range.begin == sent_offset_);
  sent_offset_ = range.end;
  if (fallback.must_send_keys()) first_mapping_size_ = range.size();
  return FillResult::kFilled;
}

bool DataSender::enqueue_overdue_copy(TimePoint now, Subflow& subflow,
                                      const SubflowSelection& usable) {
  const tcp::Sender& sender = subflow.get_sender();
  if (usable.empty()) return false;
  if (sender.get_sent_offset() < sender.get_enqueued_offset()) {
    // Any other unsent segment waits for every retransmission, so it must not delay this copy.
    const tcp::Scoreboard& scoreboard = sender.get_scoreboard();
    const tcp::MappingLabel& label = scoreboard[scoreboard.size() - 1].label;
    if (label.is_copy && label.get_range().overlaps(get_blocking_range())) return false;
  }
  const auto range = reinjector_.select_overdue_range(subflow, usable, acked_offset_);
  return range && enqueue_copy(now, subflow, *range) == FillResult::kFilled;
}

FillResult DataSender::enqueue_copy(TimePoint now, Subflow& subflow, DataRange range) {
  const tcp::Sender& sender = subflow.get_sender();
  const Selection selection = fit_window(sender, range, sender.get_window_space());
  if (!selection) return selection.error();
  range = enqueue_mapping(now, subflow, *selection);
  reinjector_.handle_range_sent(range);
  subflow.totals.reinjected_bytes += range.size();
  return FillResult::kFilled;
}

DataRange DataSender::enqueue_mapping(TimePoint now, Subflow& subflow, DataRange range) {
  tcp::Sender& sender = subflow.get_sender();
  const bool is_copy = range.begin < sent_offset_;  // It must be usable at once.
  const std::size_t segment_count = std::max<std::size_t>(
      subflow.segments_per_mapping, is_copy ? 1 : count_burst_segments(now, subflow, range.size()));
  // Only later segments reveal the loss of an MTU probe without a timeout (RFC 4821 section 7.4).
  const std::size_t probe_size = sender.get_next_segment_size(now);
  const std::size_t first_size = range.size() > probe_size ? probe_size : sender.get_mss();
  const std::size_t max_size =
      std::min<std::size_t>(UINT16_MAX - 1, first_size + (segment_count - 1) * sender.get_mss());
  const SharedBytes data = buffer_.get_slice(range.begin.value, std::min(range.size(), max_size));
  HAUL_CHECK(data.size() > 0);
  range.end = range.begin + data.size();
  subflow.carried.add(range);

  // At least two segments, or a merge could remove the mapping's only copy.
  const std::size_t max_part_size =
      subflow.segments_per_mapping > 1 ? (data.size() + 1) / 2 : data.size();
  absl::InlinedVector<std::pair<std::uint16_t, std::uint16_t>, 64> sizes_and_sums;
  std::uint16_t mapping_sum = 0;
  for (std::size_t offset = 0; offset < data.size();) {
    const std::size_t size = std::min<std::size_t>(
        {offset == 0 ? first_size : sender.get_mss(), max_part_size, data.size() - offset});
    const std::uint16_t sum = wire::compute_sum(data.view.subspan(offset, size));
    sizes_and_sums.emplace_back(size, sum);
    // At an odd offset, the bytes of each word change places (RFC 1071 section 2(B)).
    mapping_sum = wire::add_sums(mapping_sum, offset % 2 == 0 ? sum : std::rotl(sum, 8));
    offset += size;
  }
  tcp::MappingLabel label{.data_offset = range.begin,
                          .size = static_cast<std::uint16_t>(data.size()),
                          .is_copy = is_copy};
  label.checksum = wire::compute_dss_checksum(
      local_key_.get_data_sequence(range.begin),
      static_cast<std::uint32_t>(sender.get_enqueued_offset()), label.size, mapping_sum);
  for (const auto& [size, sum] : sizes_and_sums) {
    sender.enqueue_segment(data.slice(label.offset_in_mapping, size), sum, label);
    label.offset_in_mapping += size;
  }
  return range;
}

}  // namespace haul::mptcp
