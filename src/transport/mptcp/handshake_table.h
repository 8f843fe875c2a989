// A listener's handshakes that await their third ACK, outside any connection.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "base/ring_queue.h"
#include "transport/mptcp/context.h"
#include "transport/tcp/handshake.h"

namespace haul::mptcp {

struct PendingHandshake {
  tcp::PeerOffer peer;
  std::uint32_t initial_sequence = 0;
  TimePoint start_time;
  std::optional<std::uint64_t> local_key;  // Of a new multipath connection.
  // Of a join. Tokens are reused, so the serial identifies the connection.
  wire::MpJoinSyn join;
  std::uint32_t local_nonce = 0;
  std::uint64_t connection_serial = 0;
};

// Bounded in size and in age.
class HandshakeTable {
 public:
  static constexpr Duration kLifetime = 10s;

  explicit HandshakeTable(std::size_t capacity) : capacity_(capacity) {}

  [[nodiscard]] bool is_full() const { return order_.size() >= capacity_; }
  PendingHandshake* find(const FlowKey& flow) {
    const auto entry = entries_.find(flow);
    return entry == entries_.end() ? nullptr : &entry->second;
  }
  void erase(const FlowKey& flow) { entries_.erase(flow); }
  PendingHandshake& insert(const FlowKey& flow, const PendingHandshake& handshake) {
    order_.push_back({flow, handshake.start_time});
    return entries_[flow] = handshake;
  }

  // Removes the expired entries, and with `needs_slot` the oldest if the table is full. Returns the
  // number of handshakes that it abandoned.
  std::size_t remove_old_entries(TimePoint now, bool needs_slot) {
    std::size_t count = 0;
    for (; !order_.empty(); order_.pop_front()) {
      const auto& [flow, start_time] = order_.front();
      if (now < start_time + kLifetime && !(needs_slot && is_full())) return count;
      const auto entry = entries_.find(flow);
      if (entry == entries_.end() || entry->second.start_time != start_time) continue;
      entries_.erase(entry);
      ++count;
    }
    order_.clear();
    entries_ = {};
    return count;
  }
  // Late by one second, so that entries expire in batches.
  [[nodiscard]] TimePoint get_next_deadline() const {
    return order_.empty() ? kNever : order_.front().second + kLifetime + 1s;
  }

 private:
  std::size_t capacity_;
  absl::flat_hash_map<FlowKey, PendingHandshake> entries_;
  RingQueue<std::pair<FlowKey, TimePoint>> order_;  // By age; includes completed handshakes.
};

}  // namespace haul::mptcp
