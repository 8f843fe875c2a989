// Bounds the TLS handshakes that hold memory at once. See journal/receive-memory.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>

#include "base/time.h"
#include "upload/server/session_messages.h"

namespace haul::upload {

class HandshakeSlots {
 public:
  // While others wait, a handshake keeps its slot for this long after the server's reply: two
  // round trips of the slowest working path.
  static constexpr Duration kContendedTimeout = 2s;

  explicit HandshakeSlots(std::size_t capacity) : capacity_(capacity) {}

  // At most this many further sessions get a slot, until the next call.
  void set_start_budget(std::size_t count) { start_budget_ = count; }
  // Returns true if the session has a slot; otherwise it waits.
  bool acquire_slot(SessionId id, Duration rtt);
  // Starts the timeout of a slot's holder, unless it has started: further bytes do not extend it.
  void start_timeout(TimePoint now, SessionId id);
  // Also ends a wait.
  void release_slot(SessionId id);
  // Gives free slots in turn to the waiting session with the lowest RTT, which returns its slot
  // soonest, and to the newest one, since an old one may be about to give up.
  std::optional<SessionId> admit_waiting_session();
  // The holder that must give its slot to a waiting session.
  [[nodiscard]] std::optional<SessionId> find_expired_holder(TimePoint now) const;
  [[nodiscard]] std::optional<SessionId> find_oldest_waiting_session() const;
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  [[nodiscard]] bool has_free_slot() const {
    return holders_.size() < capacity_ && start_budget_ > 0;
  }
  void add_holder(SessionId id);

  std::size_t capacity_;
  std::size_t start_budget_ = SIZE_MAX;
  absl::btree_map<SessionId, TimePoint> holders_;  // With their deadlines.
  absl::btree_set<std::pair<TimePoint, SessionId>> deadlines_;
  absl::btree_map<SessionId, Duration> waiting_sessions_;  // With their RTTs.
  absl::btree_set<std::pair<Duration, SessionId>> waiting_rtts_;
  bool admits_by_rtt_ = true;
};

}  // namespace haul::upload
