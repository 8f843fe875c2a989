// Drains the backlog: one lane per class, higher priorities first.
#pragma once

#include "truck/agent/lane.h"
#include "truck/agent/link_budget.h"
#include "truck/agent/status.h"

namespace haul::agent {

// Performs no I/O and reads no clock. The arguments of its constructor must outlive it, and the
// spool must not call a handler after its destruction.
class Dispatcher final : public Task, private LaneObserver {
 public:
  Dispatcher(upload::ClientDriver& driver, upload::ClientConfig client_config, Backlog& backlog,
             Spool& spool, const LinkBudget& budget);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;
  // Call it after a change of the backlog, the budget or the interfaces.
  void request_update() { next_update_time_ = {}; }
  void set_paused(bool is_paused);
  void set_truck_report(const upload::TruckReport& report);

  // No file can be uploaded or removed now: each is settling, has failed or has a suspended lane.
  [[nodiscard]] bool is_drained() const;
  // The cause, if a file or a lane is waiting after a failure.
  [[nodiscard]] std::optional<Error> find_failure() const;
  // From an authenticated connection, if there is one.
  [[nodiscard]] std::optional<std::int64_t> find_server_time(TimePoint now) const;
  // The lowest smoothed RTT of a working path, or zero without one.
  [[nodiscard]] Duration find_shortest_rtt() const;
  // Everything but `truck`.
  [[nodiscard]] AgentStatus get_status() const;

 private:
  void handle_saved_file(const TakenFile& file, const upload::UploadEvent& event) override;
  void handle_failed_file(const TakenFile& file, const Error& error, Duration delay) override;
  void handle_suspension(UploadClass upload_class, const Suspension& suspension) override;
  void handle_recovery(UploadClass upload_class) override;
  void record_error(Error error);
  void handle_removal(const TakenFile& file, const Expected<>& result);
  [[nodiscard]] std::vector<LinkStatus> list_links() const;

  LaneEnvironment environment_;
  const LinkBudget& budget_;
  std::map<UploadClass, Lane> lanes_;
  upload::TruckReport truck_report_;
  TimePoint now_;
  TimePoint next_update_time_{};
  bool is_paused_ = false;
  std::size_t pending_removal_count_ = 0;
  std::uint64_t saved_file_count_ = 0;
  std::uint64_t saved_bytes_ = 0;
  std::optional<Error> last_error_;
  TimePoint last_error_time_;
};

}  // namespace haul::agent
