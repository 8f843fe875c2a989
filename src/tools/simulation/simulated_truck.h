// One truck: the production endpoint, TLS and upload client on emulated paths.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tools/simulation/world.h"
#include "transport/mptcp/endpoint.h"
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
};

// Records its uploads in the world's history. Methods take effect at the world's current time.
class SimulatedTruck final : private Task {
 public:
  using EventHandler = std::function<void(const SeededFile& file, const upload::UploadEvent&)>;

  // Precondition: config.congestion_control names an algorithm.
  SimulatedTruck(World& world, TruckConfig config, EventHandler handler);
  ~SimulatedTruck() override;

  // `file` belongs to the world's library. It is uploaded until it completes or fails.
  void enqueue_file(const SeededFile& file);
  // Ends the process as SIGKILL does. It forgets everything but its queue of files.
  void kill_process();
  // Does nothing while a process runs.
  void start_process();
  void set_link(std::size_t link_index, TruckLink link);

  [[nodiscard]] const TruckConfig& get_config() const { return config_; }
  [[nodiscard]] std::size_t get_queued_file_count() const { return queue_.size(); }
  // Each is null while no process runs.
  [[nodiscard]] upload::Client* get_client() const;
  [[nodiscard]] const mptcp::Endpoint* get_endpoint() const;

 private:
  struct Process;
  struct QueuedFile {
    const SeededFile* file = nullptr;
    std::size_t history_index = 0;

    upload::UploadId id = 0;
  };

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;
  void handle_packet(std::size_t link_index, Bytes packet);
  void handle_event(const upload::UploadEvent& event);
  void begin_upload(QueuedFile& queued);
  void update_interfaces();

  World& world_;
  TruckConfig config_;
  EventHandler handler_;
  SeededRandom random_;
  ForwardingSink sink_;
  std::vector<QueuedFile> queue_;
  std::unique_ptr<Process> process_;
  ScheduledTask task_;
};

}  // namespace haul::simulation
