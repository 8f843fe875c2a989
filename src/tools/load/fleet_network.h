// One thread's truck hosts. The trucks of a depot share one public address per path.
#pragma once

#include <optional>
#include <queue>

#include "tools/load/join_forger.h"
#include "tools/load/options.h"
#include "tools/load/truck_host.h"
#include "transport/io/network.h"

namespace haul::load {

inline constexpr int kThreadPrefixHostBitCount = 10;
inline constexpr std::size_t kMaxPathCount = 4;

class FleetNetwork final : private Task, private PacketSink {
 public:
  // `loop`, `options`, `random` and `statistics` must outlive the network.
  FleetNetwork(runtime::EventLoop& loop, const Options& options, RandomSource& random,
               Statistics& statistics);
  ~FleetNetwork() override;
  Expected<> open(std::size_t thread_index, std::size_t host_count);

  // Hosts have consecutive indexes from 0. `link_random` draws the properties of the links.
  TruckHost& add_host(RandomSource& link_random);
  // Call it after changing the host's client from outside its turn.
  void wake_host(std::size_t host_index) { schedule_host(host_index, loop_.get_time()); }
  [[nodiscard]] JoinMonitor& get_join_monitor() { return monitor_; }
  [[nodiscard]] std::uint64_t count_opened_connections() const;
  void send_forged_join();
  // While set, every third host sends and receives nothing.
  void set_outage(bool has_outage) { has_outage_ = has_outage; }

  // Sends a SYN to each server that has sent nothing since `time`.
  void probe_silent_servers(TimePoint time);
  [[nodiscard]] std::vector<SocketAddress> list_silent_servers(TimePoint time) const;

 private:
  struct ScheduledHost {
    std::unique_ptr<TruckHost> host;
    TimePoint deadline = kNever;
  };
  using Timer = std::pair<TimePoint, std::size_t>;  // Stale unless it has its host's deadline.

  [[nodiscard]] IpAddress get_address(std::size_t host_index, std::size_t path_index) const;
  // Returns nullopt if no host has this address, or the host is cut off.
  [[nodiscard]] std::optional<std::size_t> find_host_index(const SocketAddress& address) const;
  [[nodiscard]] emulator::Workload create_links(RandomSource& random) const;
  void receive_packet(Bytes packet);
  void schedule_host(std::size_t host_index, TimePoint deadline);

  MutableBytes reserve_packet(const Route& route, std::size_t size) override;
  void commit_packet() override;
  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

  runtime::EventLoop& loop_;
  const Options& options_;
  RandomSource& random_;
  Statistics& statistics_;
  IpAddress base_address_;
  std::uint16_t mtu_ = 0;
  std::size_t ports_per_host_ = 0;
  std::size_t hosts_per_depot_ = 0;
  absl::flat_hash_map<SocketAddress, TimePoint> last_answer_times_;  // Of each listed server.
  JoinMonitor monitor_;
  std::unique_ptr<runtime::Network> network_;
  MutableBytes reserved_packet_;
  std::optional<JoinForger> forger_;
  bool has_outage_ = false;
  std::vector<ScheduledHost> hosts_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  runtime::EventLoop::Registration registration_;
};

}  // namespace haul::load
