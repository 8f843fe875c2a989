// Moves files from the backlog into transfers, and runs those.
#pragma once

#include "truck/agent/links/policy_client_set.h"
#include "truck/agent/transfer/log_transfer.h"

namespace haul::agent {

// Performs no I/O and reads no clock. The references must outlive it.
class Dispatcher {
 public:
  using EndHandler = std::function<void(const std::string& path, const FileStat& stat)>;

  // `end_handler` receives the file of each transfer that has ended.
  Dispatcher(SpoolContext& context, CaptureTable& captures, Backlog& backlog,
             PolicyClientSet& policy_clients, TransferObserver& observer, EndHandler end_handler)
      : context_(context),
        captures_(captures),
        backlog_(backlog),
        policy_clients_(policy_clients),
        observer_(observer),
        end_handler_(std::move(end_handler)) {}

  // Returns when it must be called again, unless the observer is asked for an update.
  TimePoint update_transfers();
  // The next update reaches every transfer, as after a pause or a change of the clients.
  void request_full_update() { updates_all_ = true; }
  // Returns true if a transfer is responsible for the file at `path`.
  bool route_observation(const std::string& path, const std::optional<FileStat>& stat);
  // Returns true if the file is now followed, or may continue a followed log.
  bool offer_file(const std::string& path, const QueuedFile& file);
  Transfer& add_log_transfer(Generation& generation, const QueuedFile& file);
  // It gives up the unsaved file, and reports no end.
  void cancel_transfer(Transfer& transfer);
  void handle_scan_end() { has_scanned_spool_ = true; }

  [[nodiscard]] std::vector<Transfer*> list_transfers() const;
  // Null unless an ordinary file at `path` has one.
  [[nodiscard]] const Transfer* find_transfer(const std::string& path) const {
    const auto entry = transfers_.find(path);
    return entry == transfers_.end() ? nullptr : entry->second.get();
  }
  [[nodiscard]] std::size_t get_transfer_count() const {
    return transfers_.size() + log_transfers_.size();
  }

 private:
  struct QueueLoad {
    std::size_t active_count = 0;
    std::size_t idle_count = 0;
    std::uint64_t unsent_bytes = 0;

    void add_transfer(const Transfer& transfer);
    [[nodiscard]] bool has_room(bool is_bulk) const;
  };

  // Returns true if it has ended.
  bool update_transfer(Transfer& transfer);
  // Lets finished files complete before an earlier one of their name that cannot.
  void supersede_stalled_instances();
  void take_files(QueueKey key, QueueLoad load);
  [[nodiscard]] bool is_paused() const { return context_.store.get_state().truck.is_paused; }

  SpoolContext& context_;
  CaptureTable& captures_;
  Backlog& backlog_;
  PolicyClientSet& policy_clients_;
  TransferObserver& observer_;
  EndHandler end_handler_;
  bool has_scanned_spool_ = false;
  bool updates_all_ = false;
  TimePoint deadline_;
  // By record: since when it waits for a predecessor.
  std::map<std::uint64_t, TimePoint> wait_start_times_;
  std::map<const PolicyClient*, TimePoint> next_probe_times_;   // Of failing clients.
  std::map<std::string, std::unique_ptr<Transfer>> transfers_;  // By path.
  std::list<std::unique_ptr<LogTransfer>> log_transfers_;
};

}  // namespace haul::agent
