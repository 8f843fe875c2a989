// One thread's share of the trucks, and the schedule that drives them.
#pragma once

#include "tools/load/fleet_network.h"
#include "tools/load/truck.h"
#include "transport/tls/context.h"

namespace haul::load {

using CredentialsFactory = std::function<Expected<tls::CredentialsPtr>(std::uint64_t truck_index)>;

// Owns the connections whose index modulo the thread count is `thread_index`. It connects them
// after open(). Everything in the schedule happens on time, whether or not the server keeps up.
class Fleet final : private Task {
 public:
  // `loop`, `options` and `content` must outlive the fleet.
  Fleet(runtime::EventLoop& loop, const Options& options, const Content& content,
        std::size_t thread_index, std::uint64_t seed);
  Expected<> open(const CredentialsFactory& create_credentials);

  [[nodiscard]] std::uint64_t get_connected_count() const {
    return trucks_.size() - connecting_trucks_.size();
  }
  // No join and no scheduled file is unfinished.
  [[nodiscard]] bool is_idle();
  void start_interval(TimePoint start_time);
  [[nodiscard]] const Counts& get_counts() const { return statistics_.counts; }
  Statistics finish_measurement();

 private:
  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override { return next_tick_time_; }

  [[nodiscard]] std::uint64_t get_share(std::uint64_t total_count) const;
  [[nodiscard]] std::uint64_t get_due_count(double rate, TimePoint now) const;
  void open_connections();
  void run_schedule(TimePoint now);
  void enqueue_due_files(TimePoint now);
  void start_next_join();
  void end_interval(TimePoint now);

  runtime::EventLoop& loop_;
  const Options& options_;
  std::size_t thread_index_;
  SecureRandom random_;
  SeededRandom workload_random_;  // Draws the trucks, and then the arrivals.
  Statistics statistics_;
  TruckContext truck_context_;
  FleetNetwork network_;
  std::vector<std::shared_ptr<tls::Context>> tls_contexts_;
  std::vector<std::unique_ptr<Truck>> trucks_;
  std::vector<Truck*> connecting_trucks_;

  TimePoint next_tick_time_;
  std::optional<TimePoint> start_time_;  // Set during the interval.
  TimePoint next_file_time_ = kNever;
  TimePoint next_expiry_time_;
  std::uint64_t issued_join_count_ = 0;
  std::uint64_t initial_connection_count_ = 0;
  bool has_reset_connections_ = false;
  runtime::EventLoop::Registration registration_;
};

}  // namespace haul::load
