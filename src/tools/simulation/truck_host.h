// One process on a truck: the production endpoint and client driver, on emulated paths.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tools/simulation/world.h"
#include "upload/client/client.h"

namespace haul::simulation {

struct TruckLink {
  std::string name;
  std::size_t path_index = 0;
  IpAddress address;
  bool is_up = true;
};

struct TruckConfig {
  std::string name = "truck";
  std::vector<TruckLink> links;  // The index of a link is its InterfaceId.
  std::string congestion_control{congestion::kDefaultAlgorithm};
  upload::ClientConfig client;  // Without its TLS context and congestion group.
  Duration timer_resolution = tcp::kDefaultTimerResolution;
  std::optional<emulator::HostPauses> pauses;
  bool throttles_turns = false;  // As runtime::TurnThrottle does.
};

class TruckHost final : private Task {
 public:
  // Precondition: config.congestion_control names an algorithm.
  TruckHost(World& world, TruckConfig config);
  ~TruckHost() override;

  // Returns the complete configuration for the clients of the new process.
  upload::ClientConfig start_process();
  // `application` runs in each turn of the current process.
  void set_application(Task& application) { application_ = &application; }
  // The turn interval follows the links of `client`, until the process ends.
  void set_client(const upload::Client& client);
  // Destroy the driver's clients first.
  void kill_process();
  void set_link(std::size_t link_index, TruckLink link);
  void wake() { task_.wake(); }

  [[nodiscard]] const TruckConfig& get_config() const { return config_; }
  // Precondition: a process runs.
  upload::ClientDriver& get_driver();
  // Null while no process runs.
  [[nodiscard]] const mptcp::Endpoint* get_endpoint() const;

 private:
  struct Process;

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;
  void handle_packet(std::size_t link_index, Bytes packet);
  void deliver_packet(std::size_t link_index, Bytes packet);
  void throttle_turns(TimePoint now);
  void update_interfaces();

  World& world_;
  TruckConfig config_;
  SeededRandom random_;
  PauseSchedule pauses_;
  ForwardingSink sink_;
  std::unique_ptr<Process> process_;
  Task* application_ = nullptr;
  ScheduledTask task_;
};

}  // namespace haul::simulation
