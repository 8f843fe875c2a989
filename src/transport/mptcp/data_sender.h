// The sending direction of a connection: cuts the stream into mappings and assigns them to
// subflows.
#pragma once

#include <cstdint>

#include "transport/mptcp/config.h"
#include "transport/mptcp/fallback.h"
#include "transport/mptcp/reinjector.h"
#include "transport/mptcp/scheduler.h"
#include "transport/mptcp/send_buffer.h"

namespace haul::mptcp {

enum class FillResult : std::uint8_t {
  kFilled,
  kNoData,
  kAwaitingWrite,  // The application has more, and writes it before the next turn.
  kDeclined,
  kWindowBlocked
};

class DataSender {
 public:
  // The arguments must outlive the sender.
  DataSender(const StreamConfig& config, const Key& local_key);

  [[nodiscard]] DataOffset get_written_offset() const {
    return DataOffset(buffer_.get_end_offset());
  }
  [[nodiscard]] DataOffset get_sent_offset() const { return sent_offset_; }
  [[nodiscard]] DataOffset get_acked_offset() const { return acked_offset_; }
  [[nodiscard]] DataRange get_unacked_range() const { return {acked_offset_, sent_offset_}; }
  [[nodiscard]] bool is_window_half_open() const {
    return sent_offset_ + get_unacked_range().size() <= window_end_;
  }
  // The end of the data that MP_CAPABLE has mapped.
  [[nodiscard]] DataOffset get_first_mapping_end() const { return DataOffset(first_mapping_size_); }
  [[nodiscard]] std::size_t get_write_capacity() const;
  void set_backlog_limit(std::uint32_t size) { backlog_limit_ = size; }
  void write(Bytes data) { buffer_.append(data); }
  // True once after the application saw no capacity and a useful amount has returned.
  bool poll_writable(const SubflowSelection& usable);

  void close_write() { is_write_closed_ = true; }
  [[nodiscard]] bool is_write_closed() const { return is_write_closed_; }
  // Makes the DATA_FIN due once all data is acknowledged, because Linux refuses joins after it.
  void schedule_fin(TimePoint now);
  // The time of the DATA_FIN's next transmission.
  [[nodiscard]] TimePoint get_fin_deadline() const { return fin_deadline_; }
  void set_fin_deadline(TimePoint deadline) { fin_deadline_ = deadline; }
  [[nodiscard]] bool is_fin_acked() const { return is_fin_acked_; }

  // Returns false, and ignores `data_ack`, if it covers unsent data.
  bool handle_data_ack(const wire::WireDataSequence& data_ack, std::uint64_t window,
                       const Subflows& subflows);
  // After fallback, the first subflow's ACK replaces the DATA_ACK.
  void handle_plain_ack(const Subflows& subflows);
  // True if the peer would put a DATA_ACK on an ACK of `subflow`.
  [[nodiscard]] bool expects_data_ack(const Subflow& subflow) const;
  // Enqueues one mapping on `subflow`, whose sender can accept data.
  FillResult fill_subflow(TimePoint now, Subflow& subflow, const SubflowSelection& usable,
                          const Fallback& fallback);

  // For a subflow that cannot accept data. Returns true if it got a copy nevertheless.
  bool enqueue_overdue_copy(TimePoint now, Subflow& subflow, const SubflowSelection& usable);
  [[nodiscard]] DataRange get_blocking_range() const {
    return {acked_offset_, acked_offset_ + Reinjector::kBlockingSize};
  }
  Reinjector& get_reinjector() { return reinjector_; }

 private:
  using Selection = tl::expected<DataRange, FillResult>;

  [[nodiscard]] Selection select_new_data(const Subflow& subflow, const SubflowSelection& usable,
                                          const Fallback& fallback) const;
  [[nodiscard]] std::size_t compute_write_capacity() const;
  [[nodiscard]] bool is_writable() const;
  void release_data(DataOffset offset, const Subflows& subflows);
  // Returns the part of `range` that was enqueued.
  FillResult enqueue_copy(TimePoint now, Subflow& subflow, DataRange range);
  DataRange enqueue_mapping(TimePoint now, Subflow& subflow, DataRange range);

  const StreamConfig& config_;
  const Key& local_key_;
  SendBuffer buffer_;
  Reinjector reinjector_;
  DataOffset acked_offset_;
  DataOffset sent_offset_;
  DataOffset window_end_{UINT16_MAX};  // Until the first DATA_ACK, the subflow's window governs.
  TimePoint fin_deadline_ = kNever;
  std::uint16_t first_mapping_size_ = 0;
  bool is_write_closed_ = false;
  bool is_fin_acked_ = false;
  bool peer_repeats_data_acks_ = false;
  bool has_window_ = false;
  mutable bool is_write_blocked_ = false;
  std::uint32_t backlog_limit_ = UINT32_MAX;
  std::size_t backlog_target_;
};

}  // namespace haul::mptcp
