// Keeps a recent copy of the fleet's state, so that a page, a search or a sort asks no server.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "admin/console/truck_table.h"

namespace haul::console {

struct FleetSnapshot {
  std::shared_ptr<const Json> status;  // Null until the server has answered.
  std::shared_ptr<const TruckTable> trucks = std::make_shared<TruckTable>();
  bool is_complete = false;     // False during the first read, which publishes growing tables.
  absl::Time read_time;         // By this host's clock.
  bool has_all_trucks = true;   // False if too few servers answered.
  absl::Duration clock_offset;  // Of the server's clock from this host's.
  std::optional<Error> error;   // Of the last read, after which the other fields are older.
};

// Reads on its own thread: at the start, and then periodically while get_snapshot() is called.
class FleetMonitor {
 public:
  explicit FleetMonitor(const admin::Client& client);

  // Thread-safe, and never waits for a server.
  FleetSnapshot get_snapshot();

 private:
  void run_reads(const std::stop_token& stop_token);
  Expected<> read_fleet(const std::stop_token& stop_token);
  void publish_snapshot(FleetSnapshot snapshot);

  admin::Client client_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  FleetSnapshot snapshot_;
  bool is_requested_ = false;
  std::jthread thread_;
};

}  // namespace haul::console
