// One connection of the production upload client, and the measurement of its files.
#pragma once

#include "tools/load/content.h"
#include "tools/load/options.h"
#include "tools/load/statistics.h"
#include "tools/load/truck_host.h"

namespace haul::load {

// What the trucks of one thread share.
struct TruckContext {
  const Options& options;
  const Content& content;
  Statistics& statistics;
  std::string file_name_prefix;  // Unique to the run and the thread.
  std::uint64_t file_count = 0;
  std::uint64_t scheduled_file_count = 0;  // Unfinished files, without those of busy trucks.
  TimePoint start_time;
  TimePoint end_time = kNever;  // Of the interval; later commits are not counted.
};

class Truck {
 public:
  Truck(TruckContext& context, TruckHost& host, const upload::ClientConfig& config,
        std::uint64_t seed);

  [[nodiscard]] mptcp::Stream* get_stream() const { return client_.get_active_stream(); }
  // The client's side of the handshake ends before the server has verified its certificate.
  [[nodiscard]] bool has_server_answered() const {
    return get_stream() != nullptr && get_status().server &&
           (subscriber_ == nullptr || subscriber_->is_ready());
  }
  [[nodiscard]] upload::ClientStatus get_status() const { return client_.get_status(); }

  // `arrival_time` is the scheduled time of the file, so a slow generator hides no delay.
  void enqueue_scheduled_file(TimePoint arrival_time);
  // Keeps files queued until stop_busy_files().
  void start_busy_files(TimePoint now);
  void stop_busy_files(TimePoint now);
  void set_interface_policy(mptcp::InterfacePolicy policy) {
    client_.set_interface_policy(std::move(policy));
  }
  void reset_connection(TimePoint now);
  // Records the files that are still unsaved, and the longest commit gap.
  void finish_measurement(TimePoint now);

 private:
  struct File {
    upload::UploadId id = 0;
    std::shared_ptr<upload::Source> source;
    bool is_scheduled = false;
    TimePoint arrival_time;
    Duration ideal_duration{};
    std::uint64_t committed_offset = 0;
  };

  void reserve_epoch();
  void set_epoch(upload::Ordinal ordinal);
  void restart_files();
  File& enqueue_file(TimePoint arrival_time);
  void refill_busy_files(TimePoint now);
  void handle_event(TimePoint now, const upload::UploadEvent& event);
  void record_progress(TimePoint now);
  void record_time_to_saved(const File& file, double seconds);

  TruckContext& context_;
  SeededRandom random_;  // Its own, so that its files do not depend on the timing of other trucks.
  std::string name_;
  std::vector<File> files_;
  bool is_busy_ = false;
  TimePoint ideal_idle_time_;  // When the truck's rate would have sent all scheduled files.
  TimePoint last_progress_time_;
  SocketAddress last_progress_server_;
  std::optional<Duration> longest_commit_gap_;
  std::optional<TimePoint> reset_time_;
  SharedOrdinal ordinal_;
  std::uint64_t epoch_ = 1;  // The latest; above 0, as for an agent that has its state.
  bool has_requested_epoch_ = false;
  upload::Client client_;
  Subscriber* subscriber_ = nullptr;
};

}  // namespace haul::load
