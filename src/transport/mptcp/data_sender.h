// The sending direction of a connection: cuts the stream into mappings and assigns them to
// subflows.
#pragma once

#include <cstdint>

#include "transport/mptcp/config.h"
#include "transport/mptcp/interface_history.h"
#include "transport/mptcp/reinjector.h"
#include "transport/mptcp/scheduler.h"
#include "transport/mptcp/send_buffer.h"

namespace haul::mptcp {

// How far the connection has come in learning that options cross its first path.
enum class SendMode : std::uint8_t {
  kFirstMapping,  // An opener before its first DATA_ACK sends only the MP_CAPABLE mapping.
  kContiguous,    // A listener before its first DATA_ACK reinjects nothing: the peer may fall back.
  kMultipath,
  kFallback,
};

enum class FillResult : std::uint8_t { kFilled, kNoData, kDeclined, kWindowBlocked };

class DataSender {
 public:
  DataSender(const StreamConfig& config, std::uint64_t first_data_sequence);

  [[nodiscard]] std::uint64_t get_written_offset() const { return buffer_.get_end_offset(); }
  [[nodiscard]] std::uint64_t get_sent_offset() const { return sent_offset_; }
  [[nodiscard]] std::uint64_t get_acked_offset() const { return acked_offset_; }
  [[nodiscard]] std::size_t get_write_capacity() const;
  void set_backlog_limit(std::uint32_t size) { backlog_limit_ = size; }
  void write(Bytes data) { buffer_.append(data); }
  // True once after the application saw no capacity and a useful amount has returned.
  bool poll_writable(const SubflowSelection& usable);

  // Precondition: `offset` is at most get_sent_offset().
  void handle_data_ack(std::uint64_t offset, std::uint64_t window, const Subflows& subflows);
  // Enqueues one mapping on `subflow`, whose sender can accept data.
  FillResult fill_subflow(TimePoint now, Subflow& subflow, const SubflowSelection& usable,
                          SendMode mode);

  Reinjector& get_reinjector() { return reinjector_; }
  bool copy_bytes(std::uint64_t offset, MutableBytes output) const;
  [[nodiscard]] const InterfaceHistory& get_history() const { return history_; }

 private:
  using Selection = tl::expected<tcp::Range, FillResult>;

  [[nodiscard]] Selection select_new_data(const Subflow& subflow, const SubflowSelection& usable,
                                          SendMode mode) const;
  [[nodiscard]] std::size_t compute_write_capacity() const;
  // Returns the part of `range` that was enqueued.
  tcp::Range enqueue_mapping(TimePoint now, Subflow& subflow, tcp::Range range);

  const StreamConfig& config_;
  std::uint64_t first_data_sequence_;
  SendBuffer buffer_;
  Reinjector reinjector_;
  InterfaceHistory history_;
  std::uint64_t acked_offset_ = 0;
  std::uint64_t sent_offset_ = 0;
  std::uint64_t window_end_ =
      UINT16_MAX;  // Until the first DATA_ACK, the subflow's window governs.
  bool has_window_ = false;
  mutable bool is_write_blocked_ = false;
  std::uint32_t backlog_limit_ = UINT32_MAX;
  std::size_t backlog_target_;
};

}  // namespace haul::mptcp
