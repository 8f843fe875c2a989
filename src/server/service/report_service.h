// Makes the trucks' reports outlive this server: copies them to each truck's replicas and to disk.
#pragma once

#include "os/runtime/worker_pool.h"
#include "server/fleet/truck_registry.h"
#include "server/service/peer_query.h"

namespace haul::server {

// Use it on the thread of `loop`. The arguments must outlive it.
class ReportService {
 public:
  // Receives the trucks that have just contacted this server.
  using ChangeHandler = std::function<void(const std::vector<admin::TruckStatus>&)>;

  // Blocks while it reads the snapshot.
  ReportService(runtime::EventLoop& loop, std::filesystem::path snapshot_path, Peers peers,
                TruckRegistry& trucks, ChangeHandler handle_changes);

  void start_snapshot() {
    file_pool_.submit([this] { save_snapshot(); });
  }
  // Blocks. Thread-safe.
  void save_snapshot();

 private:
  void forward_changes();
  void forward_next_page();
  void queue_trucks(const std::vector<admin::TruckStatus>& trucks);
  void send_next_updates();

  std::filesystem::path snapshot_path_;
  Peers peers_;
  TruckRegistry& trucks_;
  ChangeHandler handle_changes_;
  std::string page_cursor_;
  // By server, then by truck.
  std::map<std::string, std::map<std::string, admin::TruckStatus>> unsent_trucks_;
  std::string last_server_;
  runtime::EventLoop::Registration change_timer_;
  runtime::EventLoop::Registration page_timer_;
  runtime::EventLoop::Registration snapshot_timer_;
  runtime::WorkerPool file_pool_{1, "haul-reports"};
};

}  // namespace haul::server
