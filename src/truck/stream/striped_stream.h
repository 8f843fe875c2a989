// Both directions of a library stream that is striped over several TLS connections.
#pragma once

#include <deque>

#include "base/random.h"
#include "transport/mptcp/send_buffer.h"
#include "truck/stream/stream_session.h"
#include "upload/protocol/protocol.h"
#include "upload/ranges/range_scheduler.h"
#include "upload/ranges/reassembler.h"
#include "upload/ranges/receipt_builder.h"

namespace haul::library {

// A subclass owns the connections. Only the peer's reports, inside TLS, free data or end the
// stream: an ACK may come from a proxy.
class StripedStream : public StreamSession, private upload::RangeWriter {
 public:
  static constexpr Duration kReportInterval = 50ms;

  void read(Buffer& output, std::size_t max_size) final;
  [[nodiscard]] bool has_peer_finished() const final { return has_all_input() && input_.empty(); }
  [[nodiscard]] std::size_t get_write_capacity() const final;
  void write(Bytes data) final { output_.append(data); }
  void close_write() final { local_.final_size = output_.get_end_offset(); }
  [[nodiscard]] bool is_finished() const final { return peer_.has_all_input && has_all_input(); }

 protected:
  using ConnectionId = upload::ConnectionId;

  StripedStream(TimePoint now, std::uint64_t stream_id, Duration progress_timeout);

  void handle_data(TimePoint now, ConnectionId id, std::uint64_t offset, Bytes payload);
  void handle_report(TimePoint now, ConnectionId id, const upload::StreamReport& report);
  // Sends ranges and reports on the connections of `states`. Fails also to end a finished session.
  Expected<TurnResult> send_ranges(TimePoint now, std::span<const upload::ConnectionState> states);
  // For every connection, before the session is destroyed.
  [[nodiscard]] upload::StreamReport make_last_report() const;
  [[nodiscard]] bool has_heard_peer() const { return has_heard_peer_; }
  // From then on, the peer's next idle report is overdue. kNever if the peer sends none.
  [[nodiscard]] TimePoint get_peer_report_time() const { return peer_report_time_; }
  // Makes the next send_ranges() report on every connection that has been silent for the idle
  // interval. The listener answers each report. Returns when to call this again.
  TimePoint request_idle_reports(TimePoint now);
  [[nodiscard]] const upload::RangeScheduler& get_scheduler() const { return scheduler_; }

  virtual void queue_report(ConnectionId id, const upload::StreamReport& report) = 0;
  // Returns the connection's written offset.
  virtual std::uint64_t send_range(TimePoint now, ConnectionId id, const upload::Data& data,
                                   Bytes payload) = 0;

 private:
  struct ConnectionReports {
    upload::ReceiptBuilder receipts;
    std::optional<upload::StreamPosition> reported_position;
    TimePoint send_time = kNever;
  };

  Result write_range(TimePoint now, ConnectionId id, upload::Handle handle, tcp::Range range,
                     bool is_bulk) final;
  [[nodiscard]] bool has_all_input() const {
    return peer_.final_size == reassembler_.get_window().prefix_size;
  }
  [[nodiscard]] bool has_undelivered_output() const;
  void send_reports(TimePoint now, std::span<const upload::ConnectionState> states);

  std::uint64_t stream_id_;
  upload::StreamPosition local_;
  upload::StreamPosition peer_;
  mptcp::SendBuffer output_;
  std::uint64_t sent_size_ = 0;  // No byte from here on has been sent.
  upload::RangeScheduler scheduler_;
  upload::OutgoingStream& ranges_;
  upload::CreditBudget budget_;
  upload::Reassembler reassembler_;
  std::deque<Buffer> input_;
  std::uint64_t read_size_ = 0;
  std::map<ConnectionId, ConnectionReports> reports_;
  Duration idle_interval_;  // The shorter one of the two sides.
  TimePoint peer_report_time_ = kNever;
  TimePoint report_time_ = kNever;
  TimePoint linger_deadline_ = kNever;
  std::optional<Error> peer_error_;
  bool has_heard_peer_ = false;
};

}  // namespace haul::library
