// One thread's depots: endpoints whose trucks share one public address per path.
#pragma once

#include <deque>
#include <optional>

#include "tools/load/join_forger.h"
#include "tools/load/options.h"
#include "transport/io/endpoint_driver.h"
#include "upload/client/client_driver.h"

namespace haul::load {

inline constexpr int kThreadPrefixHostBitCount = 10;
inline constexpr std::size_t kMaxPathCount = 4;
// Leaves most of an address's source ports free.
inline constexpr std::size_t kMaxDepotConnectionCount = 16'384;

class FleetNetwork final : private Task {
 public:
  // `loop`, `options`, `random` and `statistics` must outlive the network.
  FleetNetwork(runtime::EventLoop& loop, const Options& options, RandomSource& random,
               Statistics& statistics);
  ~FleetNetwork() override;
  Expected<> open_depots(std::size_t thread_index, std::size_t connection_count);

  [[nodiscard]] upload::ClientDriver& get_driver(std::size_t connection_index);
  [[nodiscard]] JoinMonitor& get_join_monitor() { return monitor_; }
  [[nodiscard]] std::uint64_t count_opened_connections() const;
  void send_forged_join();
  // While set, every third depot sends and receives nothing.
  void set_outage(bool has_outage) { has_outage_ = has_outage; }

 private:
  class Depot;
  struct DelayedPacket {
    TimePoint delivery_time;
    Buffer data;
  };

  void receive_packet(Bytes packet);
  void deliver_packet(Bytes packet);
  [[nodiscard]] bool is_cut_off(std::size_t depot_index) const;
  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

  runtime::EventLoop& loop_;
  const Options& options_;
  RandomSource& random_;
  Statistics& statistics_;
  IpAddress base_address_;
  absl::flat_hash_set<SocketAddress> servers_;
  JoinMonitor monitor_;
  std::unique_ptr<runtime::Network> network_;
  std::optional<JoinForger> forger_;
  // The whole round-trip time is added on the downlink, whose packets are few and small.
  std::deque<DelayedPacket> delayed_packets_;
  bool has_outage_ = false;
  runtime::EventLoop::Registration registration_;
  std::vector<std::unique_ptr<Depot>> depots_;
};

}  // namespace haul::load
