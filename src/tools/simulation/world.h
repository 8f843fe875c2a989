// What the hosts of one simulated run share: time, the network, the files and the findings.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/network.h"
#include "base/random.h"
#include "tools/emulator/network.h"
#include "tools/history/history.h"
#include "tools/simulation/file_library.h"
#include "tools/simulation/host_timing.h"
#include "tools/simulation/scheduler.h"

namespace haul::simulation {

// The workload's times count from time 0.
class World final : private emulator::PacketReceiver {
 public:
  explicit World(const emulator::Workload& workload);

  Scheduler& get_scheduler() { return scheduler_; }
  [[nodiscard]] TimePoint get_time() const { return scheduler_.get_time(); }
  // Includes the skipped time, which passes only for wall clocks and oscillators.
  [[nodiscard]] TimePoint get_calendar_time() const { return get_time() + skipped_time_; }
  void skip_time(Duration duration) { skipped_time_ += duration; }
  // The seed of a new, independent generator.
  std::uint64_t draw_seed() { return random_.draw_u64(); }
  FileLibrary& get_files() { return files_; }
  history::History& get_history() { return history_; }

  // Call refresh_network() after sending through this directly.
  emulator::Network& get_network() { return network_; }
  void refresh_network() { network_task_.refresh_deadline(); }
  void attach_client(std::size_t path_index, PacketHandler handler);
  void attach_server(const IpAddress& address, PacketHandler handler);
  // Servers then get their packets through a ReceiveRing.
  void add_receive_ring(const PauseSchedule& pauses);
  // Gets each delivered packet first, and returns true to consume it.
  void set_interceptor(std::function<bool(Bytes packet)> interceptor);
  // Gets each packet that a client sends or receives.
  void add_client_tap(PacketHandler tap) { client_taps_.push_back(std::move(tap)); }
  void send_from_client(std::size_t path_index, Bytes packet);
  void send_from_server(std::size_t path_index, Bytes packet);

  // Records a broken promise. A run stops at its first one.
  void report_violation(const std::string& message);
  // Reports the violations of the recorded history, and returns its observation count.
  std::size_t check_history();
  [[nodiscard]] const std::vector<std::string>& get_violations() const { return violations_; }

 private:
  void deliver_to_client(TimePoint time, std::size_t path_index, Bytes packet) override;
  void deliver_to_server(TimePoint time, std::size_t path_index, Bytes packet) override;
  void dispatch_to_server(std::size_t path_index, Bytes packet);

  Scheduler scheduler_;
  Duration skipped_time_{};
  SeededRandom random_;
  FileLibrary files_;
  history::History history_;
  emulator::Network network_;
  ScheduledTask network_task_{scheduler_, network_};
  std::vector<PacketHandler> clients_;
  std::map<IpAddress, PacketHandler> servers_;
  std::optional<ReceiveRing> receive_ring_;
  std::function<bool(Bytes)> interceptor_;
  std::vector<PacketHandler> client_taps_;
  std::vector<std::string> violations_;
};

// Passes each packet of an endpoint to a function.
class ForwardingSink final : public PacketSink {
 public:
  explicit ForwardingSink(std::function<void(const Route&, Bytes)> forward)
      : forward_(std::move(forward)) {}
  MutableBytes reserve_packet(const Route& route, std::size_t size) override {
    route_ = route;
    packet_.resize(size);
    return packet_;
  }
  void commit_packet() override { forward_(route_, packet_); }

 private:
  std::function<void(const Route&, Bytes)> forward_;
  Route route_;
  Buffer packet_;
};

}  // namespace haul::simulation
