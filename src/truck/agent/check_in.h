// Reports to a server once an hour while no upload does, so that a filling spool is noticed.
#pragma once

#include <memory>

#include "upload/client/client.h"

namespace haul::agent {

// Performs no I/O and reads no clock.
class CheckIn {
 public:
  // The first report is due soon after `now`. `driver` and `config` must outlive this object.
  // `start_handler` may be null, and can add requests to each new client.
  CheckIn(TimePoint now, upload::ClientDriver& driver, const upload::ClientConfig& config,
          std::function<void(upload::Client&)> start_handler = nullptr);

  // Call it about once a second. Returns its client while that is connected, and otherwise null.
  const upload::Client* update(TimePoint now, const upload::TruckReport& report,
                               const mptcp::InterfacePolicy& policy);
  // Another connection is carrying the report.
  void postpone(TimePoint now);

 private:
  upload::ClientDriver& driver_;
  const upload::ClientConfig& config_;
  std::function<void(upload::Client&)> start_handler_;
  std::unique_ptr<upload::Client> client_;
  TimePoint start_time_;
  TimePoint end_time_;
  bool has_connected_ = false;
};

}  // namespace haul::agent
