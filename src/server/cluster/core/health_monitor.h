// Measures this server's health, which every frame carries, and keeps the router's view of the
// others up to date. It pings one server at a time, so idle traffic is linear in the server count.
#pragma once

#include "server/cluster/core/context.h"
#include "server/cluster/core/router.h"

namespace haul::cluster {

class HealthMonitor {
 public:
  HealthMonitor(Context& context, Router& router)
      : context_(context), router_(router), check_time_(context.now), commit_time_(context.now) {}

  // Call it a few times a second.
  void check_health();
  void add_busy_time(Duration time) { busy_time_ += time; }
  void publish_routes();
  // A server of this cluster has reached this one, which it does at the address in the map.
  void note_contact() { contact_time_ = context_.now; }

  // Its store commits, and its peers reach it.
  [[nodiscard]] bool is_working() const { return !is_store_failing_ && describe_failure().empty(); }
  // Empty if there is none, or if the store's statistics describe it.
  [[nodiscard]] std::string describe_failure() const;
  [[nodiscard]] bool is_down(ServerId peer) const;
  // The servers that are down, once two have been silent for longer than a restart takes.
  [[nodiscard]] std::set<ServerId> list_peers_of_outage() const;
  // Those that have just reported that they work, but cannot renew their lease.
  [[nodiscard]] std::set<ServerId> list_peers_without_etcd() const;
  void describe_health(NodeStatus& status) const;

 private:
  void ping_next_server();
  void probe_after_failure();
  [[nodiscard]] std::set<ServerId> list_down_peers(Duration min_silence) const;
  void check_store();
  void measure_load(Duration elapsed);
  void measure_delay();
  [[nodiscard]] std::size_t count_down_members() const;

  Context& context_;
  Router& router_;
  TimePoint check_time_;
  std::optional<TimePoint> contact_time_;
  std::optional<std::size_t> ping_index_;
  std::size_t down_member_count_ = 0;
  std::uint64_t change_sequence_ = 0;
  TimePoint commit_time_;  // When the store last committed, or had nothing to commit.
  bool is_store_failing_ = false;
  Duration busy_time_{};  // Not yet in cpu_share_.
  SessionCounts session_seconds_;
  std::uint64_t committed_byte_count_ = 0;
  // Moving averages.
  double cpu_share_ = 0;
  SessionCounts session_counts_;
  double entry_bytes_per_second_ = 0;
  std::deque<Duration> recent_delays_;
};

}  // namespace haul::cluster
