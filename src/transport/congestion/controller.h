// The interface between a TCP sender and its congestion control.
#pragma once

#include <cmath>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/network.h"
#include "base/random.h"
#include "base/time.h"

namespace haul::congestion {

// One ACK, or one expiry of the RACK timer (then `acked_bytes` is 0). Sizes are payload bytes.
struct AckSample {
  TimePoint now;
  std::uint32_t mss = 0;
  std::uint64_t acked_bytes = 0;  // Newly acknowledged, cumulatively or by SACK.
  std::uint64_t lost_bytes = 0;   // Newly declared lost, retransmissions included.
  int new_hole_count = 0;         // Runs of lost original segments that begin in `lost_bytes`.
  std::uint64_t prior_bytes_in_flight = 0;
  std::uint64_t bytes_in_flight = 0;
  TimePoint acked_send_time;  // Of the most recently sent segment in `acked_bytes`.
  TimePoint lost_send_time;   // Of the most recently sent segment in `lost_bytes`.
  // Of the newest segment in `acked_bytes` that arrived before its retransmission.
  TimePoint original_send_time;
  std::optional<Duration> rtt;
  Duration smoothed_rtt{};

  // The delivery rate is (delivered_bytes - prior_delivered_bytes) / delivery_interval. The
  // interval is the longer of the send and the ACK interval, and zero if there is no sample.
  std::uint64_t delivered_bytes = 0;        // Total so far.
  std::uint64_t prior_delivered_bytes = 0;  // Total when the newest acknowledged segment was sent.
  Duration delivery_interval{};
  // The sample was taken while the scheduler, the receive window or the application left the
  // congestion window unused.
  bool is_application_limited = false;
  // Without SACK: one segment of unknown size and send time has arrived.
  bool is_duplicate_ack = false;
};

// Controls one subflow. The sender transmits while its bytes in flight are below get_window(), at
// get_pacing_rate(), in loss recovery too.
class Controller {
 public:
  virtual ~Controller() = default;

  // `bytes_in_flight` excludes this segment; 0 means a start from idle.
  virtual void handle_send(TimePoint now, std::uint32_t size, std::uint64_t bytes_in_flight) = 0;
  virtual void handle_ack(const AckSample& sample) = 0;
  // The first retransmission timeout of a silence. What was in flight and turns out lost is
  // not reported in `lost_bytes`. The sender sends only probes until the next handle_ack(), and the
  // subflow takes no part in coupling until then.
  virtual void handle_timeout(TimePoint now) = 0;
  // The latest timeout or loss episode was spurious: the original segments arrived.
  virtual void handle_spurious_loss(TimePoint now) = 0;

  [[nodiscard]] virtual std::uint64_t get_window() const = 0;
  // The sender requests an immediate ACK after this many bytes.
  [[nodiscard]] virtual std::uint64_t get_max_ack_size() const { return get_window() / 2; }
  // A larger burst, after a late turn of the sender, would overflow the queue.
  [[nodiscard]] virtual double get_max_burst_size() const { return HUGE_VAL; }
  // Bytes that may be sent beyond the window, at get_bandwidth_estimate(), while the ACKs pause.
  [[nodiscard]] virtual std::uint64_t get_outage_allowance() const { return 0; }
  // The time that one segment takes on a link whose rate has collapsed, which the RTT does not
  // show yet; otherwise zero.
  [[nodiscard]] virtual Duration get_segment_time() const { return {}; }
  // Other flows are known to share the bottleneck, so each ACK counts.
  [[nodiscard]] virtual bool has_competitors() const { return false; }
  // Payload bytes per second; always positive.
  [[nodiscard]] virtual double get_pacing_rate() const = 0;
  // The payload rate that this subflow is expected to deliver, in bytes per second; positive.
  [[nodiscard]] virtual double get_bandwidth_estimate() const = 0;
};

struct PathInfo {
  InterfaceId interface_id = 0;  // Subflows with the same value certainly share a link.
  std::uint32_t mss = 0;
  Duration handshake_rtt{};
};

// Couples the subflows of all connections that share it: those of one truck. It must outlive its
// controllers. Not thread-safe.
class Group {
 public:
  virtual ~Group() = default;
  virtual std::unique_ptr<Controller> create_controller(TimePoint now, const PathInfo& path) = 0;
};

inline constexpr std::string_view kDefaultAlgorithm = "adaptive";

std::vector<std::string> get_algorithm_names();

// Fails with ErrorCause::kInvalidArgument for an unknown name. `random` must outlive the group.
Expected<std::shared_ptr<Group>> create_group(std::string_view algorithm, RandomSource& random);

}  // namespace haul::congestion
