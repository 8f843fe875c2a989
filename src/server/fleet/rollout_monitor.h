// Stops a rollout that fails on too many trucks.
#pragma once

#include "server/fleet/document_replicator.h"
#include "server/fleet/group_index.h"
#include "server/fleet/truck_registry.h"

namespace haul::fleet {

// Sans-I/O. It counts the stored reports, so a restart changes no outcome.
class RolloutMonitor {
 public:
  // The arguments must outlive the monitor. `index` follows the table of `replicator`.
  RolloutMonitor(const GroupIndex& index, const server::TruckRegistry& trucks,
                 DocumentReplicator& replicator)
      : index_(index), trucks_(trucks), replicator_(replicator) {}

  // Call it for the reports that this server receives, from trucks or from other servers.
  void record_reports(const std::vector<admin::TruckStatus>& trucks);
  // Call it several times a second. After a report of a failure, each call counts some pages.
  void continue_count();

 private:
  struct Outcomes {
    admin::GroupLayer rollout;  // When the count began.
    std::size_t truck_count = 0;
    std::size_t failed_count = 0;
    std::string example;  // Of a failure.
  };

  void count_truck(const admin::TruckStatus& truck, tls::UnixTime now);
  void stop_rollout(const std::string& key, const Outcomes& outcomes);

  const GroupIndex& index_;
  const server::TruckRegistry& trucks_;
  DocumentReplicator& replicator_;
  bool needs_count_ = false;
  std::optional<std::string> cursor_;         // Set during a count.
  std::map<std::string, Outcomes> outcomes_;  // By the key of the rollout.
};

}  // namespace haul::fleet
