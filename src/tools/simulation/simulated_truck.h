// One truck that uploads as `haul send` does.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tools/simulation/truck_host.h"

namespace haul::simulation {

// Records its uploads in the world's history. Methods take effect at the world's current time.
class SimulatedTruck {
 public:
  using EventHandler = std::function<void(const SeededFile& file, const upload::UploadEvent&)>;

  // Precondition: config.congestion_control names an algorithm.
  SimulatedTruck(World& world, TruckConfig config, EventHandler handler);

  // `file` belongs to the world's library. It is uploaded until it completes or fails.
  void enqueue_file(const SeededFile& file, upload::Priority priority = 0);
  // Ends the process as SIGKILL does. It forgets everything but its queue of files.
  void kill_process();
  // Precondition: no process runs.
  void clear_queue() { queue_.clear(); }
  // Does nothing while a process runs.
  void start_process();
  void set_link(std::size_t link_index, TruckLink link) {
    host_.set_link(link_index, std::move(link));
  }

  [[nodiscard]] const TruckConfig& get_config() const { return host_.get_config(); }
  [[nodiscard]] std::size_t get_queued_file_count() const { return queue_.size(); }
  // Each is null while no process runs.
  [[nodiscard]] upload::Client* get_client() const { return client_.get(); }
  [[nodiscard]] const mptcp::Endpoint* get_endpoint() const { return host_.get_endpoint(); }

 private:
  struct QueuedFile {
    const SeededFile* file = nullptr;
    upload::Priority priority = 0;
    std::size_t history_index = 0;

    upload::UploadId id = 0;
  };

  void handle_event(const upload::UploadEvent& event);
  void begin_upload(QueuedFile& queued);

  World& world_;
  EventHandler handler_;
  std::vector<QueuedFile> queue_;
  TruckHost host_;
  std::unique_ptr<upload::Client> client_;
};

}  // namespace haul::simulation
