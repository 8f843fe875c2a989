// Decides which connection sends which range of which byte stream, and when a range is copied to a
// second connection. See docs/upload-protocol.md and journal/striping.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <span>
#include <vector>

#include "upload/ranges/delivery_rate.h"
#include "upload/ranges/outgoing_stream.h"
#include "upload/ranges/send_limit.h"

namespace haul::upload {

// The lesser is sent first.
struct StreamRank {
  Priority priority = 0;
  std::uint8_t group = 0;
  std::uint64_t sequence = 0;  // Unique.

  // Orders the streams of different schedulers: by `priority`, and within one, group 0 first.
  [[nodiscard]] Priority get_link_priority() const {
    return static_cast<Priority>(std::min(2 * priority + (group == 0 ? 1 : 0), UINT8_MAX));
  }
  // The link priority that the same stream would have outside group 0.
  static Priority remove_group(Priority link_priority) { return link_priority & ~1U; }

  std::strong_ordering operator<=>(const StreamRank& other) const {
    return std::tie(other.priority, group, sequence) <=>
           std::tie(priority, other.group, other.sequence);
  }
  bool operator==(const StreamRank&) const = default;
};

struct ConnectionState {
  ConnectionId id = 0;
  Duration min_rtt{};              // As the transport measures it, so possibly only to a proxy.
  std::uint64_t acked_offset = 0;  // Of the transport's stream. Any middlebox can forge it.
  bool may_have_proxy = false;
  bool is_stalled = false;      // Takes only probe ranges, and its ranges are copied.
  bool has_no_path = false;     // Takes no range. The transport gets no answer at present.
  bool is_draining = false;     // Takes no range.
  bool is_backup = false;       // Takes new ranges only while no other does.
  Priority min_priority = 0;    // See StreamRank::get_link_priority().
  bool is_server_busy = false;  // May take bulk ranges.
};

class RangeWriter {
 public:
  struct Result {
    std::uint64_t size = 0;           // Of the start of the range that was written; may be 0.
    std::uint64_t stream_offset = 0;  // After the write; see ConnectionState::acked_offset.
    std::uint64_t encoded_size = 0;   // 0 unless the range was compressed.
    double expansion = 1;  // The stream's next range should have this many bytes per link byte.
  };

  // Few bytes are unsent in the connection's transport.
  virtual bool has_room(ConnectionId id) = 0;
  // Must not add or remove a stream. See Data::is_bulk.
  virtual Result write_range(TimePoint now, ConnectionId id, Handle handle, Range range,
                             bool is_bulk) = 0;

 protected:
  ~RangeWriter() = default;
};

// Performs no I/O and has no timer. After input, and every 50 ms while ranges are in flight,
// call update_connections() and then assign_ranges().
class RangeScheduler {
 public:
  // The stream stays at its address until it is removed.
  OutgoingStream& add_stream(Handle handle, StreamRank rank);
  void set_rank(Handle handle, StreamRank rank);
  void remove_stream(Handle handle);
  // The bytes of the streams that will be added before these run out.
  void set_upcoming_bytes(std::uint64_t byte_count) { upcoming_bytes_ = byte_count; }

  // The ranges of a connection that is no longer listed become unsent.
  void update_connections(TimePoint now, std::span<const ConnectionState> states);
  // Apply the receipt's windows first. Returns false if it covers bytes that were never sent.
  [[nodiscard]] bool handle_receipt(TimePoint now, ConnectionId id, std::uint64_t processed_bytes);
  void handle_rejection(ConnectionId id, const Rejected& rejected);
  void assign_ranges(TimePoint now, RangeWriter& writer);

  // In the last turn, the writer did not have the stream's next bytes.
  [[nodiscard]] bool is_blocked(Handle handle) const {
    return streams_by_handle_.at(handle)->second.blocked_turn == turn_;
  }
  [[nodiscard]] bool has_unsent_bytes(std::uint64_t min_size) const;
  // The link priority of the first stream with unsent bytes; 0 if there is none.
  [[nodiscard]] Priority get_highest_priority() const;
  // Each has its zero value for an unknown connection.
  [[nodiscard]] double get_bytes_per_second(ConnectionId id) const;
  [[nodiscard]] std::uint64_t count_unreceipted_bytes(ConnectionId id) const;
  // The connection's next `duration` goes to bytes that the receiver no longer needs.
  [[nodiscard]] bool is_obstructed(ConnectionId id, Duration duration) const;
  // When a receipt on any connection last showed that this one delivers.
  [[nodiscard]] TimePoint get_delivery_time(ConnectionId id) const;
  // Since when it has delivered no range, or not the one that the prefix awaits. kNever if it is
  // idle, or if the peer has a range within `received_offset` and is late with the receipt.
  [[nodiscard]] TimePoint get_wait_start_time(ConnectionId id, std::uint64_t received_offset) const;
  [[nodiscard]] SendLimit get_limit(ConnectionId id) const;
  // The connection on which a message sent now is answered first; 0 if there is none.
  [[nodiscard]] ConnectionId find_fastest_connection() const;

 private:
  struct Stream {
    Handle handle = 0;
    OutgoingStream ranges;
    std::uint64_t blocked_turn = 0;  // The last in which the writer did not have its bytes.
    double expansion = 1;
  };
  using Streams = std::map<StreamRank, Stream>;
  struct SentRange {
    Handle handle = 0;
    Range range;
    std::uint64_t end_position = 0;
    std::uint64_t stream_offset = 0;
    TimePoint time;
  };
  struct Connection {
    ConnectionState state;
    RingQueue<SentRange> sent_ranges;  // Without a receipt.
    std::uint64_t sent_bytes = 0;
    std::uint64_t receipted_bytes = 0;
    // The `sent_bytes` that have arrived. Another connection's receipt can show it first.
    std::uint64_t delivered_bytes = 0;
    TimePoint delivery_time;
    std::uint64_t bulk_end_position = 0;  // The `sent_bytes` after the last bulk range.
    std::uint64_t proxy_limit_position = 0;
    TimePoint proxy_full_time = kNever;
    DeliveryRate rate;
    TimePoint receipt_time;
    std::optional<Duration> min_receipt_delay;
    SendLimit limit = SendLimit::kIdle;

    [[nodiscard]] bool is_usable() const { return !state.is_stalled && !state.is_draining; }
    [[nodiscard]] bool is_failing() const {
      return (state.is_stalled || state.has_no_path) && !sent_ranges.empty();
    }
    [[nodiscard]] Duration get_rtt() const {
      return std::max(state.min_rtt, min_receipt_delay.value_or(0s));
    }
    // How much later than usual the next receipt may arrive, because of bulk ranges.
    [[nodiscard]] Duration get_bulk_delay() const;
    // Seconds until the receipt for `end_position`, which was sent `age` ago.
    [[nodiscard]] double predict_delay(std::uint64_t end_position, Duration age = {}) const;
    // The same for `size` further bytes. Optimistic until the first receipt.
    [[nodiscard]] double predict_new_delay(std::uint64_t size) const;
    // The `sent_bytes` that the transport has acknowledged.
    [[nodiscard]] std::uint64_t find_acked_position() const;
    // The path is long, and its ACKs take about as long as receipts.
    [[nodiscard]] bool has_end_to_end_acks() const;
    // Returns true if a proxy holds too many bytes.
    bool check_proxy_limit(TimePoint now);
  };
  struct Assignment {
    Stream* stream = nullptr;  // Null if there is none.
    Range range;
    bool is_bulk = false;
  };

  Connection* find_connection(ConnectionId id);
  [[nodiscard]] const Connection* find_connection(ConnectionId id) const;
  void record_deliveries(TimePoint now, Stream& stream);
  void track_first_flight(TimePoint now);
  void fill_connection(TimePoint now, Connection& connection, RangeWriter& writer);
  Assignment select_range(TimePoint now, Connection& connection);
  Assignment select_blocking_range(TimePoint now, const Connection& connection);
  Assignment select_overdue_range(TimePoint now, const Connection& connection);
  Assignment select_unsent_range(Connection& connection);
  // The lowest flight that `connection` does not carry and that satisfies `predicate`.
  template <typename Predicate>
  Assignment select_copy(const Connection& connection, const Predicate& predicate);
  // The flight is acknowledged, and `connection` has no later receipt that would show it missing.
  [[nodiscard]] bool has_probably_arrived(const Connection& connection,
                                          const OutgoingStream::Flight& flight) const;
  Assignment make_assignment(const Connection& connection, Stream& stream, Range range,
                             bool is_bulk = false) const;
  // A delayed receipt of the stream's next range would not delay the stream's completion.
  [[nodiscard]] bool is_bulk_stream(const Connection& connection,
                                    const Streams::value_type& entry) const;
  [[nodiscard]] bool is_eligible(const Connection& connection,
                                 const Streams::value_type& entry) const;
  // The connection has not measured its link yet, and may have to replace another. Whatever it
  // queues would delay the copies that the prefix needs.
  [[nodiscard]] bool is_taking_over(const Connection& connection) const;
  [[nodiscard]] bool is_initial_window_full(const Connection& connection) const;
  // The connection may send one short range, although it has to wait for a receipt.
  [[nodiscard]] bool is_probe_due(TimePoint now, const Connection& connection) const;
  // The prefix waits for a range of a closed connection, which no other has taken yet.
  [[nodiscard]] bool has_unsent_gap() const;
  [[nodiscard]] bool is_held_back(const Connection& connection) const;
  [[nodiscard]] bool has_faster_alternative(const Connection& connection, std::uint64_t size) const;

  Streams streams_;
  absl::flat_hash_map<Handle, Streams::iterator> streams_by_handle_;
  std::vector<Connection> connections_;  // By RTT.
  // The lowest flight of the first stream that has any, and since when it has been that.
  std::pair<Handle, std::uint64_t> first_flight_;
  TimePoint first_flight_time_;
  std::uint64_t upcoming_bytes_ = 0;
  std::uint64_t turn_ = 1;
};

}  // namespace haul::upload
