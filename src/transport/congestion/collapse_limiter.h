// Limits a link whose rate has collapsed to what it still delivers.
#pragma once

#include <limits>

#include "transport/congestion/path_model.h"

namespace haul::congestion {

// Both windows react once per round trip, which takes many seconds behind the queue of a collapsed
// link. This reacts within a few ACKs: if they are late, evenly spaced, and further apart than
// their segments were sent, their spacing is the link's rate. A longer route or a stall does not
// spread ACKs. The limit then grows like slow start until it is measured again or removed, and
// leaves the windows intact. Times are in seconds, sizes in bytes and rates in bytes per second.
class CollapseLimiter {
 public:
  static constexpr double kMinRate = 4096;  // Of the slowest path that counts as working.

  // `model` must outlive this object, and handle each ACK first.
  CollapseLimiter(const PathModel& model, double mss) : model_(model), mss_(mss) {}

  void handle_ack(const AckSample& sample);

  [[nodiscard]] bool is_active() const { return rate_ != kNoLimit; }
  // These three are infinite unless is_active().
  [[nodiscard]] double get_rate() const { return rate_; }
  [[nodiscard]] double get_pacing_rate() const;
  [[nodiscard]] double get_window() const;

 private:
  static constexpr double kNoLimit = std::numeric_limits<double>::infinity();

  // Consecutive ACKs for half a segment or more.
  struct Interval {
    double size = 0;
    double ack_seconds = 0;
    double send_seconds = 0;

    [[nodiscard]] double get_rate() const {
      return ack_seconds > 0 ? size / ack_seconds : kNoLimit;
    }
  };

  void increase_rate(const AckSample& sample, bool is_late);
  void handle_interval(const Interval& interval, bool is_late);

  const PathModel& model_;
  double mss_;
  double rate_ = kNoLimit;
  double acked_bytes_ = 0;  // Since `start_ack_time_`.
  TimePoint start_ack_time_;
  TimePoint start_send_time_;
  Interval prior_interval_;
};

}  // namespace haul::congestion
