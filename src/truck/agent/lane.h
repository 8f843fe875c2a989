// The uploads of one class, and the connections that carry them.
#pragma once

#include <map>
#include <memory>

#include "truck/agent/backlog.h"
#include "truck/agent/lane_suspension.h"
#include "truck/agent/spool.h"
#include "upload/client/client.h"

namespace haul::agent {

class LaneObserver {
 public:
  virtual ~LaneObserver() = default;
  virtual void handle_saved_file(const TakenFile& file, const upload::UploadEvent& event) = 0;
  // The file is retried after `delay`, or as soon as it changes.
  virtual void handle_failed_file(const TakenFile& file, const Error& error, Duration delay) = 0;
  // The first commit after a suspension.
  virtual void handle_recovery(UploadClass upload_class) = 0;
  virtual void handle_suspension(UploadClass upload_class, const Suspension& suspension) = 0;
};

// All of it must outlive the lanes.
struct LaneEnvironment {
  upload::ClientDriver& driver;
  Backlog& backlog;
  Spool& spool;
  LaneObserver& observer;
  upload::ClientConfig client_config;  // With the congestion group that all connections share.
};

// Files go over the main client, which uses every permitted link. A link that cannot join its
// connection gets a side client, which takes files from the end of the main client's queue.
// Performs no I/O and reads no clock.
class Lane final : private mptcp::StreamObserver {
 public:
  Lane(LaneEnvironment& environment, UploadClass upload_class);

  // Call it after each event, and at least every 250 ms while has_work().
  void update(TimePoint now, bool is_paused);
  void set_interface_policy(const mptcp::InterfacePolicy& policy);
  // Ends a suspension.
  void resume_uploads();
  void cancel_transfer(std::uint64_t ticket);
  void set_truck_report(const upload::TruckReport& report) {
    main_.client->set_truck_report(report);
  }

  [[nodiscard]] std::size_t get_file_count() const;
  [[nodiscard]] bool has_work() const { return get_file_count() > 0; }
  // It has work, and is neither paused nor suspended.
  [[nodiscard]] bool is_busy() const { return is_busy_; }
  // It is busy, with a working path or a connection attempt that has just begun.
  [[nodiscard]] bool is_sending(TimePoint now) const;
  // The cause of the suspension, if there is one.
  [[nodiscard]] const std::optional<Error>& get_suspension_error() const {
    return suspension_.get_error();
  }
  // The suspension followed a time in which no permitted link answered.
  [[nodiscard]] bool is_unreachable() const { return suspension_.is_unreachable(); }
  // The main client's, with the paths of the side clients.
  [[nodiscard]] upload::ClientStatus get_status() const;
  [[nodiscard]] std::optional<std::int64_t> get_server_time(TimePoint now) const {
    return main_.client->get_server_unix_seconds(now);
  }
  // An event has happened since the last update().
  [[nodiscard]] bool needs_update() const { return needs_update_; }

 private:
  struct Carrier {
    std::unique_ptr<upload::Client> client;
    std::map<upload::UploadId, std::uint64_t> tickets;
  };

  struct Transfer {
    TakenFile file;
    std::shared_ptr<upload::Source> source;  // Null while the file is hashed.
    Carrier* carrier = nullptr;
    upload::UploadId upload_id = 0;
  };

  void handle_stream_event(TimePoint, mptcp::Stream&) override { needs_update_ = true; }
  void create_client(Carrier& carrier, upload::ClientConfig config);

  void take_files(const upload::ClientStatus& status);
  void handle_opened_file(std::uint64_t ticket, Expected<std::shared_ptr<upload::Source>> source);
  void assign_transfer(Transfer& transfer, Carrier* carrier);
  void return_transfers(Carrier& side);
  void handle_event(TimePoint now, Carrier& carrier, const upload::UploadEvent& event);
  void fail_transfer(TimePoint now, Transfer& transfer, const Error& error);

  void suspend_uploads(TimePoint now, const Error& error, bool is_unreachable);
  void await_link(TimePoint now);

  void update_side_clients(const upload::ClientStatus& status);
  void balance_side_client(Carrier& side);

  LaneEnvironment& environment_;
  UploadClass upload_class_;
  mptcp::InterfacePolicy policy_{.default_use = mptcp::InterfaceUse::kDisabled};
  std::map<std::uint64_t, Transfer> transfers_;  // By ticket.
  Carrier main_;
  std::map<InterfaceId, Carrier> sides_;
  std::size_t hashing_count_ = 0;
  std::uint64_t hashing_bytes_ = 0;
  TimePoint now_;
  TimePoint last_working_time_;  // Or the start of the current attempt.
  bool is_busy_ = false;
  bool needs_update_ = false;

  unsigned file_failure_count_ = 0;  // Since the last commit.
  LaneSuspension suspension_{environment_.driver, environment_.client_config.servers, policy_,
                             *this};
};

}  // namespace haul::agent
