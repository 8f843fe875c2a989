// This server's links to all others.
//
// A write to a socket costs both servers about the same for one message as for a hundred. Above a
// rate of writes, all links therefore wait for a common flush. See
// journal/peer-write-coalescing.md.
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

  // Limits the flush interval, since few uploads would each wait without sharing a write. During a
  // backlog, throughput matters more than a few milliseconds.
  void set_load(std::uint64_t active_upload_count, bool has_backlog);
  void send_frames(TimePoint now, const ServerCondition& condition);
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] std::uint64_t get_sent_frame_count() const { return sent_frame_count_; }
  // So many frames were sent lately that they should be shared.
  [[nodiscard]] bool is_busy(TimePoint now) const;
  // Between the last flush and the next; 0 while messages leave at once.
  [[nodiscard]] Duration get_flush_interval() const { return flush_interval_; }

 private:
  struct Entry {
    PeerLink link;
    bool is_used = false;
    TimePoint deadline = kNever;  // In deadlines_; never later than the link's own.
  };

  void schedule_flush(TimePoint now, std::size_t write_count);

  const Incarnation own_incarnation_;
  RandomSource& random_;
  PeerSink sink_;
  std::map<ServerId, Entry> entries_;
  std::vector<ServerId> used_peers_;
  std::set<std::pair<TimePoint, ServerId>> deadlines_;
  std::uint64_t sent_frame_count_ = 0;
  TimePoint budget_time_;        // Of a token bucket: each frame advances it.
  TimePoint write_budget_time_;  // The same for writes: a flush has one for each channel in use.
  Duration write_interval_{};
  Duration max_flush_interval_{};
  Duration flush_interval_{};
  TimePoint flush_time_;
};

}  // namespace haul::cluster
