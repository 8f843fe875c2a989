// This server's links to all others.
#pragma once

#include <map>
#include <set>

#include "server/cluster/core/peer_link.h"

namespace haul::cluster {

// May drop frames. Never receives one for this server itself.
using PeerSink = std::function<void(ServerId recipient, PeerFrame frame)>;

class PeerLinks {
 public:
  PeerLinks(Incarnation own_incarnation, RandomSource& random, PeerSink sink)
      : own_incarnation_(own_incarnation), random_(random), sink_(std::move(sink)) {}

  // Creates the link if necessary. The next send_frames() examines it.
  PeerLink& use_link(ServerId peer);
  [[nodiscard]] const PeerLink* find_link(ServerId peer) const;
  // Ascending.
  [[nodiscard]] std::vector<ServerId> list_peers() const;

  void send_frames(TimePoint now, const ServerCondition& condition);
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] std::uint64_t get_sent_frame_count() const { return sent_frame_count_; }
  // So many frames were sent lately that they should be shared.
  [[nodiscard]] bool is_busy(TimePoint now) const;

 private:
  struct Entry {
    PeerLink link;
    bool is_used = false;
    TimePoint deadline = kNever;  // In deadlines_; never later than the link's own.
  };

  const Incarnation own_incarnation_;
  RandomSource& random_;
  PeerSink sink_;
  std::map<ServerId, Entry> entries_;
  std::vector<ServerId> used_peers_;
  std::set<std::pair<TimePoint, ServerId>> deadlines_;
  std::uint64_t sent_frame_count_ = 0;
  TimePoint budget_time_;  // Of a token bucket: each frame advances it.
};

}  // namespace haul::cluster
