// Spreads a document for the whole fleet over time. Each truck tries a configuration on a new
// connection, and all their handshakes at once would delay uploads. See journal/fleet-orders.md.
#pragma once

#include <deque>

#include "upload/server/session_messages.h"

namespace haul::upload {

class BroadcastSchedule {
 public:
  static constexpr Duration kMaxInterval = 20ms;
  static constexpr Duration kMaxDuration = 45s;

  BroadcastSchedule() = default;
  explicit BroadcastSchedule(std::deque<SessionId> sessions)
      : interval_(std::min(kMaxInterval, kMaxDuration / (std::ssize(sessions) + 1))),
        sessions_(std::move(sessions)) {}

  // The first call starts the schedule. A late one does not delay the sessions after it.
  std::optional<SessionId> take_due_session(TimePoint now) {
    if (now < get_next_deadline()) return std::nullopt;
    due_time_ = due_time_.value_or(now) + interval_;
    const SessionId id = sessions_.front();
    sessions_.pop_front();
    return id;
  }

  [[nodiscard]] TimePoint get_next_deadline() const {
    return sessions_.empty() ? kNever : due_time_.value_or(TimePoint{});
  }

 private:
  Duration interval_{};
  std::deque<SessionId> sessions_;
  std::optional<TimePoint> due_time_;
};

}  // namespace haul::upload
