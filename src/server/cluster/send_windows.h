// Limits the appended bytes that each replica has not yet acknowledged, over all uploads.
#pragma once

#include <map>
#include <set>
#include <utility>

#include "server/cluster/messages.h"

namespace haul::cluster {

// The counts are cumulative, so any later reply also settles the bytes of lost messages.
class SendWindows {
 public:
  explicit SendWindows(std::uint64_t window_size) : window_size_(window_size) {}

  [[nodiscard]] std::uint64_t get_sent_byte_count(ServerId peer) {
    return peers_[peer].sent_byte_count;
  }

  // If the window is full, returns false and remembers `operation`.
  bool reserve_bytes(ServerId peer, std::uint64_t byte_count, OperationId operation) {
    Peer& window = peers_[peer];
    if (is_full(window)) {
      window.blocked_operations.insert(operation);
      return false;
    }
    window.sent_byte_count += byte_count;
    return true;
  }

  void acknowledge_bytes(ServerId peer, std::uint64_t byte_count) {
    Peer& window = peers_[peer];
    window.acknowledged_byte_count =
        std::clamp(byte_count, window.acknowledged_byte_count, window.sent_byte_count);
  }

  // The oldest operation that waits for `peer`, if the window has room.
  std::optional<OperationId> pop_unblocked_operation(ServerId peer) {
    Peer& window = peers_[peer];
    if (is_full(window) || window.blocked_operations.empty()) return std::nullopt;
    return window.blocked_operations.extract(window.blocked_operations.begin()).value();
  }

  void forget_operation(ServerId peer, OperationId operation) {
    peers_[peer].blocked_operations.erase(operation);
  }

 private:
  struct Peer {
    std::uint64_t sent_byte_count = 0;
    std::uint64_t acknowledged_byte_count = 0;
    std::set<OperationId> blocked_operations;
  };

  [[nodiscard]] bool is_full(const Peer& window) const {
    return window.sent_byte_count - window.acknowledged_byte_count >= window_size_;
  }

  std::uint64_t window_size_;
  std::map<ServerId, Peer> peers_;
};

}  // namespace haul::cluster
