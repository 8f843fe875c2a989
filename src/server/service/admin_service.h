// Routes the requests of the admin API and the monitoring endpoints.
#pragma once

#include "os/runtime/worker_pool.h"
#include "server/api/responses.h"
#include "server/catalog/catalog.h"
#include "server/service/access_log.h"
#include "server/service/fleet_view.h"
#include "server/service/page_prefetcher.h"
#include "server/service/response_memory.h"

namespace haul::server {

// Uses the catalog and the fleet view only on their thread, and formats and hashes on its own, so
// that operators delay no commit.
class AdminService {
 public:
  // Runs a callback on the thread of the catalog and the fleet view. Thread-safe.
  using CallbackPoster = std::function<void(runtime::Callback)>;
  // Decides, on that thread, whether a certificate that this server has accepted is still valid.
  using Authorizer = std::function<void(const tls::Identity&, fleet::ResultCallback)>;

  struct Exchange {
    HttpRequest request;
    QueryParameters parameters;
    HttpResponder respond;
  };
  struct Route {
    // Only a method other than GET may change anything. It needs the operator role, and is logged.
    std::string_view method;
    std::string_view path;
    // Runs on the catalog's thread. Responds, unless it returns an error.
    std::function<Expected<>(const Exchange&)> handle;
    bool needs_certificate = true;
    bool allows_dispatcher = false;  // To change something.
  };

  // `catalog` and `fleet` must outlive the service.
  AdminService(catalog::Catalog& catalog, const FleetView& fleet, CallbackPoster post_callback,
               Authorizer authorize, std::filesystem::path access_log_path,
               std::uint64_t response_memory);

  // Only before the first request.
  void add_route(Route route) { routes_.push_back(std::move(route)); }

  // The following are thread-safe.
  void handle_request(HttpRequest request, HttpResponder respond);
  void run_on_worker(runtime::Callback job) { worker_pool_.submit(std::move(job)); }
  void post_callback(runtime::Callback callback) { post_callback_(std::move(callback)); }
  template <typename Value>
  catalog::Callback<Value> make_json_responder(HttpResponder respond) {
    return [this, respond = std::move(respond)](Expected<Value> result) {
      run_on_worker([respond, result = std::move(result)] {
        respond(result ? admin::make_json_response(*result)
                       : admin::make_error_response(result.error()));
      });
    };
  }

 private:
  void dispatch_request(const Route& route, HttpRequest request, HttpResponder respond);

  Expected<> check_health(const Exchange& exchange);
  Expected<> check_readiness(const Exchange& exchange);
  Expected<> get_metrics(const Exchange& exchange);
  Expected<> get_status(const Exchange& exchange);
  Expected<> list_trucks(const Exchange& exchange);
  Expected<> list_uploads(const Exchange& exchange);
  Expected<> find_upload(const Exchange& exchange);
  Expected<> get_content(const Exchange& exchange);
  Expected<> check_locks(const Exchange& exchange);
  Expected<> remove_upload(const Exchange& exchange);
  Expected<> remove_batch(const Exchange& exchange);

  void read_block(const std::string& client_name, const catalog::CatalogEntry& entry,
                  std::uint64_t offset, bool is_client_slow, std::function<bool()> is_needed,
                  BlockCallback callback);
  // Runs `handler` on the catalog's thread.
  void request_lease(const std::string& group, std::uint64_t byte_count,
                     std::function<void(const ResponseLease&)> handler);

  catalog::Catalog& catalog_;
  PagePrefetcher prefetcher_{catalog_};
  const FleetView& fleet_;
  CallbackPoster post_callback_;
  Authorizer authorize_;
  std::vector<Route> routes_;
  AccessLog access_log_;  // The workers' responders use it.
  ResponseMemory memory_;
  runtime::WorkerPool worker_pool_{2, "haul-admin"};
};

}  // namespace haul::server
