// Combines what all servers know, so that `haul status` has one answer from any of them.
#pragma once

#include <functional>

#include "server/cluster/io/server_queries.h"
#include "server/fleet/truck_registry.h"

namespace haul::server {

using StatusCallback = std::function<void(admin::ServerStatus)>;

// Runs on the ingest thread. It sends nothing until an operator asks.
class FleetView {
 public:
  // Yields this server's own status, whose members have no summary.
  using StatusCollector = std::function<void(StatusCallback)>;
  using QuerySender = std::function<void(const std::vector<std::string>& servers, Buffer request,
                                         std::function<void(cluster_runtime::QueryAnswers)>)>;

  // `trucks` must outlive the view.
  FleetView(const TruckRegistry& trucks, StatusCollector collect_local_status,
            QuerySender send_query);

  [[nodiscard]] const TruckRegistry& get_local_trucks() const { return trucks_; }
  void collect_local_status(StatusCallback callback) const {
    collect_local_status_(std::move(callback));
  }
  // Adds the summary of each member that answers.
  void collect_status(StatusCallback callback) const;
  // Fails with kTemporary if one of call.servers does not answer.
  void list_trucks(const admin::TrucksCall& call,
                   storage::Callback<admin::TruckPage> callback) const;
  // A cluster_runtime::QueryHandler.
  void answer_query(Bytes request, std::function<void(Buffer)> respond) const;

 private:
  const TruckRegistry& trucks_;
  StatusCollector collect_local_status_;
  QuerySender send_query_;
};

}  // namespace haul::server
