// Answers the admin API and the monitoring endpoints.
#pragma once

#include "runtime/worker_pool.h"
#include "server/admin_protocol.h"
#include "server/fleet_view.h"
#include "server/http_server.h"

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

  void run_call(FindCall call, storage::Callback<storage::CatalogEntry> callback);
  void run_call(ReadCall call, storage::Callback<SharedBytes> callback);
  void run_call(ListCall call, storage::Callback<storage::ListPage> callback);
  void run_call(RemoveCall call, storage::Callback<> callback);
  void run_call(StatusCall call, const storage::Callback<ServerStatus>& callback);
  void run_call(const TrucksCall& call, storage::Callback<TruckPage> callback);

  storage::Catalog& catalog_;
  const FleetView& fleet_;
  runtime::WorkerPool format_pool_{1, "haul-metrics"};  // Formatting must not delay commits.
};

}  // namespace haul::server
