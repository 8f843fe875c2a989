// Answers the admin API and the monitoring endpoints.
#pragma once

#include "os/runtime/worker_pool.h"
#include "server/api/http_server.h"
#include "server/api/protocol.h"
#include "server/service/fleet_view.h"

namespace haul::server {

// Runs on the thread of the catalog.
class AdminService {
 public:
  // Both must outlive the service.
  AdminService(storage::Catalog& catalog, const FleetView& fleet)
      : catalog_(catalog), fleet_(fleet) {}

  void handle_request(const HttpRequest& request, const HttpResponder& respond);

 private:
  void handle_monitoring_request(const std::string& path, const HttpResponder& respond);
  // Returns false if the request's path is not that of Call.
  template <typename Call>
  bool dispatch_call(const HttpRequest& request, const HttpResponder& respond);

  void run_call(admin::FindCall call, storage::Callback<storage::CatalogEntry> callback);
  void run_call(admin::ReadCall call, storage::Callback<SharedBytes> callback);
  void run_call(admin::ListCall call, storage::Callback<storage::ListPage> callback);
  void run_call(admin::RemoveCall call, storage::Callback<> callback);
  void run_call(admin::StatusCall call, const storage::Callback<admin::ServerStatus>& callback);
  void run_call(const admin::TrucksCall& call, storage::Callback<admin::TruckPage> callback);

  storage::Catalog& catalog_;
  const FleetView& fleet_;
  runtime::WorkerPool format_pool_{1, "haul-metrics"};  // Formatting must not delay commits.
};

}  // namespace haul::server
