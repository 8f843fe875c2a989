// Routes the requests of the admin API and the monitoring endpoints.
#pragma once

#include "os/runtime/worker_pool.h"
#include "server/api/http_message.h"
#include "server/catalog/catalog.h"
#include "server/service/access_log.h"
#include "server/service/fleet_view.h"

namespace haul::server {

// Uses the catalog and the fleet view only on their thread, and formats and hashes on its own, so
// that operators delay no commit.
class AdminService {
 public:
  // Runs a callback on the thread of the catalog and the fleet view. Thread-safe.
  using CallbackPoster = std::function<void(runtime::Callback)>;

  // `catalog` and `fleet` must outlive the service.
  AdminService(catalog::Catalog& catalog, const FleetView& fleet, CallbackPoster post_callback,
               std::filesystem::path access_log_path)
      : catalog_(catalog),
        fleet_(fleet),
        post_callback_(std::move(post_callback)),
        access_log_(std::move(access_log_path)) {}

  // Thread-safe.
  void handle_request(HttpRequest request, HttpResponder respond);

 private:
  struct Exchange {
    HttpRequest request;
    QueryParameters parameters;
    HttpResponder respond;
  };
  struct Route {
    // Only a method other than GET may change anything. It needs the operator role, and is logged.
    std::string_view method;
    std::string_view path;
    // Responds, unless it returns an error.
    Expected<> (AdminService::*handle)(const Exchange&);
    bool needs_certificate = true;
  };
  static std::span<const Route> get_routes();
  void dispatch_request(const Route& route, HttpRequest request, HttpResponder respond);

  Expected<> check_health(const Exchange& exchange);
  Expected<> check_readiness(const Exchange& exchange);
  Expected<> get_metrics(const Exchange& exchange);
  Expected<> get_status(const Exchange& exchange);
  Expected<> list_trucks(const Exchange& exchange);
  Expected<> list_uploads(const Exchange& exchange);
  Expected<> find_upload(const Exchange& exchange);
  Expected<> get_content(const Exchange& exchange);
  Expected<> remove_upload(const Exchange& exchange);

  template <typename Value>
  catalog::Callback<Value> make_json_responder(HttpResponder respond);
  void read_block(const catalog::CatalogEntry& entry, std::uint64_t offset, BlockCallback callback);

  catalog::Catalog& catalog_;
  const FleetView& fleet_;
  CallbackPoster post_callback_;
  AccessLog access_log_;  // The workers' responders use it.
  runtime::WorkerPool worker_pool_{2, "haul-admin"};
};

}  // namespace haul::server
