// The connections of one link policy, and the uploads that they carry.
#pragma once

#include <map>
#include <set>

#include "truck/agent/core/rules.h"
#include "truck/agent/state/instance_table.h"
#include "upload/client/client.h"

namespace haul::agent {

// Performs no I/O and reads no clock.
class PolicyClient {
 public:
  // `is_outage` marks a timeout while no link worked, which is not the fault of the file.
  using UploadHandler = std::function<void(const upload::UploadEvent& event, bool is_outage)>;
  using ErrorHandler = std::function<void(const Error& error)>;

  // The references must outlive the client. `event_observer` may be null. `error_handler` receives
  // the failures that are not the fault of one file.
  PolicyClient(upload::ClientDriver& driver, const upload::ClientConfig& config,
               InstanceTable& instances, LinkPolicy link_policy,
               upload::EventHandler event_observer, ErrorHandler error_handler);

  // Uploads are named by their source. `handler` must not call the client.
  void start_upload(const std::shared_ptr<upload::Source>& source, upload::Priority priority,
                    UploadHandler handler);
  // Ignores an upload that has ended.
  void cancel_upload(const upload::Source& source);
  // An upload is about to start, so the connection and the epoch need not wait for it.
  void prepare_upload() { start_reservation({}); }
  // Cancels the order checks that no upload awaits, and an epoch's reservation that has had no
  // upload since the previous call.
  void cancel_unused_reservation();
  void set_interface_policy(const mptcp::InterfacePolicy& policy);
  void clear_failures() { failure_count_ = 0; }

  [[nodiscard]] upload::Client& get_client() { return client_; }
  [[nodiscard]] const upload::Client& get_client() const { return client_; }
  // From a timeout without a working link until a server answers again.
  [[nodiscard]] std::optional<Error> get_outage_error() const {
    return uploads_.empty() ? std::nullopt : outage_error_;
  }
  // Its files need an unmetered link, and the truck has none with quota left.
  [[nodiscard]] bool lacks_unmetered_link() const {
    return link_policy_ == LinkPolicy::kUnmeteredOnly && interface_policy_.overrides.empty();
  }
  // So many files in a row have failed that the cause is probably shared, such as a full server.
  [[nodiscard]] bool is_failing() const;

 private:
  struct Upload {
    const upload::Source* source = nullptr;
    UploadHandler handler;
  };

  void handle_event(TimePoint now, const upload::UploadEvent& event);
  // Asks a server for what the upload `name` needs before it can take an ordinal. One name's check
  // may wait for the archive or a replica, so the other reservations run beside it.
  void start_reservation(const std::string& name);
  // `name` is empty for an epoch.
  void handle_reservation(const std::string& name, const Expected<upload::Ordinal>& ordinal);
  void report_outage(TimePoint now, const Error& error);

  InstanceTable& instances_;
  LinkPolicy link_policy_;
  upload::EventHandler event_observer_;
  ErrorHandler error_handler_;
  mptcp::InterfacePolicy interface_policy_;
  upload::Client client_;
  std::map<upload::UploadId, Upload> uploads_;
  std::set<std::string> reserving_names_;  // Empty for an epoch.
  bool is_reservation_unused_ = false;
  std::optional<Error> outage_error_;
  TimePoint next_outage_log_time_;
  std::size_t failure_count_ = 0;  // Since the last commit.
};

[[nodiscard]] Error make_unmetered_link_error();
[[nodiscard]] bool has_working_path(const upload::ClientStatus& status);

}  // namespace haul::agent
