#include "server/service/admin_service.h"

#include <spdlog/spdlog.h>

#include "server/api/content_response.h"
#include "server/api/requests.h"
#include "server/api/responses.h"
#include "server/service/metrics.h"

namespace haul::server {
namespace {

constexpr unsigned kHttpOk = 200;
constexpr unsigned kHttpNotFound = 404;
constexpr unsigned kHttpMethodNotAllowed = 405;
constexpr unsigned kHttpGone = 410;
constexpr unsigned kHttpUnavailable = 503;
// A client waits 15 s for a response. A change that began later could undo what it has done since.
constexpr Duration kMaxChangeDelay = 5s;
// The replicas' records of one version, their merged state, and its JSON text.
constexpr std::uint64_t kListedVersionMemory = 8 * kKibibyte;
// The state of a read, also if its connection is closed.
constexpr std::uint64_t kMinBlockMemory = 256 * kKibibyte;
// The commands of release 0.1 report every status 404 as an absent upload.
constexpr std::array<std::string_view, 4> kRemovedPaths{"/v1/find", "/v1/read", "/v1/list",
                                                        "/v1/remove"};

// Its cause is not kNotFound, which a client would report as a missing upload.
HttpResponse make_routing_error(const HttpRequest& request,
                                const std::vector<std::string_view>& allowed_methods) {
  if (std::ranges::count(kRemovedPaths, request.path) > 0) {
    return make_text_response(kHttpGone,
                              "this command is from haul 0.1; upgrade it to " HAUL_VERSION);
  }
  HttpResponse response = admin::make_error_response(
      {ErrorCause::kInvalidArgument,
       fmt::format("this listener does not serve {} {:?}", request.method, request.path)});
  response.status = allowed_methods.empty() ? kHttpNotFound : kHttpMethodNotAllowed;
  if (!allowed_methods.empty()) {
    response.headers["Allow"] = fmt::to_string(fmt::join(allowed_methods, ", "));
  }
  return response;
}

Expected<> check_change_delay(const HttpRequest& request) {
  const Duration delay = std::chrono::steady_clock::now() - request.receive_time;
  if (request.method == "GET" || delay <= kMaxChangeDelay) return {};
  return make_error(ErrorCause::kUnavailable,
                    "the request has waited {:.1f} s in this server, and is not executed",
                    to_seconds(delay));
}

void log_removal(const HttpRequest& request, const catalog::RemoveQuery& query) {
  if (query.is_dry_run) return;
  spdlog::info("operator {:?} requests the removal of {}{}", request.client->name,
               catalog::describe_filter(query.filter),
               query.keep_exported ? ", keeping its exported objects" : "");
}

// A read that waits for the archive keeps its lease, so such reads must leave room for the others.
// A slow client keeps each lease for a second, which must delay no fast one. Until it is known to
// be slow, it must delay no other holder of a certificate, and no small file.
std::string select_memory_group(const std::string& client_name, const catalog::CatalogEntry& entry,
                                bool is_client_slow) {
  if (is_client_slow) return entry.export_key.empty() ? "slow from disks" : "slow from archive";
  const std::string prefix = entry.committed_offset <= kMinBlockMemory ? "small files of " : "";
  return prefix + (entry.export_key.empty() ? "disks for " + client_name : "archive");
}

}  // namespace

AdminService::AdminService(catalog::Catalog& catalog, const FleetView& fleet,
                           CallbackPoster post_callback, Authorizer authorize,
                           std::filesystem::path access_log_path, std::uint64_t response_memory)
    : catalog_(catalog),
      fleet_(fleet),
      post_callback_(std::move(post_callback)),
      authorize_(std::move(authorize)),
      access_log_(std::move(access_log_path)),
      memory_(response_memory) {
  routes_ = {
      {"GET", "/healthz", std::bind_front(&AdminService::check_health, this), false},
      {"GET", "/readyz", std::bind_front(&AdminService::check_readiness, this), false},
      {"GET", "/metrics", std::bind_front(&AdminService::get_metrics, this), false},
      {"GET", admin::kStatusPath, std::bind_front(&AdminService::get_status, this)},
      {"GET", admin::kTrucksPath, std::bind_front(&AdminService::list_trucks, this)},
      {"GET", admin::kUploadsPath, std::bind_front(&AdminService::list_uploads, this)},
      {"GET", admin::kUploadPath, std::bind_front(&AdminService::find_upload, this)},
      {"GET", admin::kContentPath, std::bind_front(&AdminService::get_content, this)},
      {"GET", admin::kLockPath, std::bind_front(&AdminService::check_locks, this)},
      {"DELETE", admin::kUploadPath, std::bind_front(&AdminService::remove_upload, this)},
      {"DELETE", admin::kUploadsPath, std::bind_front(&AdminService::remove_batch, this)},
  };
}

void AdminService::handle_request(HttpRequest request, HttpResponder respond) {
  const Route* selected_route = nullptr;
  std::vector<std::string_view> allowed_methods;
  for (const Route& route : routes_) {
    if (route.path != request.path || (route.needs_certificate && !request.client)) continue;
    allowed_methods.push_back(route.method);
    if (route.method == request.method) selected_route = &route;
  }
  if (selected_route == nullptr) return respond(make_routing_error(request, allowed_methods));
  if (request.method == "GET" && request.path != admin::kContentPath) {
    return dispatch_request(*selected_route, std::move(request), std::move(respond));
  }
  access_log_.record_request(
      request, std::move(respond),
      std::bind_front(&AdminService::dispatch_request, this, *selected_route, request));
}

void AdminService::dispatch_request(const Route& route, HttpRequest request,
                                    HttpResponder respond) {
  const tls::Role role = request.client ? request.client->role : tls::Role::kViewer;
  if (route.method != "GET" && role != tls::Role::kOperator &&
      !(role == tls::Role::kDispatcher && route.allows_dispatcher)) {
    return respond(admin::make_error_response(
        {ErrorCause::kPermissionDenied,
         fmt::format("{} {} needs the role operator; a {} may only read{}", route.method,
                     route.path, to_string(role),
                     role == tls::Role::kDispatcher ? " and request" : "")}));
  }
  auto parameters = parse_query(request.query);
  if (!parameters) return respond(admin::make_error_response(parameters.error()));
  // `haul status` must explain a server that has no contact with the others. list_trucks() has its
  // own answer for that case.
  const bool needs_authorization = route.needs_certificate && route.path != admin::kStatusPath &&
                                   route.path != admin::kTrucksPath;
  post_callback_(
      [this, needs_authorization, handle = route.handle,
       exchange = Exchange{std::move(request), std::move(*parameters), std::move(respond)}] {
        const auto run_handler = [handle, exchange](const Expected<>& authorization) {
          const Expected<> result =
              authorization.and_then([&] { return check_change_delay(exchange.request); })
                  .and_then([&] { return handle(exchange); });
          if (!result) exchange.respond(admin::make_error_response(result.error()));
        };
        needs_authorization ? authorize_(*exchange.request.client, run_handler) : run_handler({});
      });
}

Expected<> AdminService::check_health(const Exchange& exchange) {
  // The status passes through every packet thread, so a blocked one prevents the answer.
  fleet_.collect_local_status([respond = exchange.respond](const admin::ServerStatus&) {
    respond(make_text_response(kHttpOk, "ok\n"));
  });
  return {};
}

Expected<> AdminService::check_readiness(const Exchange& exchange) {
  fleet_.collect_local_status([respond = exchange.respond](const admin::ServerStatus& status) {
    respond(status.unready_cause.empty()
                ? make_text_response(kHttpOk, "ready\n")
                : make_text_response(kHttpUnavailable, status.unready_cause + "\n"));
  });
  return {};
}

Expected<> AdminService::get_metrics(const Exchange& exchange) {
  // A server without contact to the others must stay monitored, but its client may be revoked.
  const auto handle_authorization = [this, respond = exchange.respond](const Expected<>& result) {
    if (!result && !result.error().is_temporary())
      return respond(admin::make_error_response(result.error()));
    const TruckRegistry* trucks = result ? &fleet_.get_local_trucks() : nullptr;
    fleet_.collect_local_status([this, respond, trucks](admin::ServerStatus status) {
      worker_pool_.submit([respond, trucks, status = std::move(status)] {
        HttpResponse response = make_text_response(kHttpOk, format_prometheus_text(status, trucks));
        response.content_type = "text/plain; version=0.0.4; charset=utf-8";
        respond(std::move(response));
      });
    });
  };
  exchange.request.client ? authorize_(*exchange.request.client, handle_authorization)
                          : handle_authorization({});
  return {};
}

Expected<> AdminService::get_status(const Exchange& exchange) {
  HAUL_TRY(admin::parse_status_request(exchange.parameters));
  fleet_.collect_status(make_json_responder<admin::ServerStatus>(exchange.respond));
  return {};
}

Expected<> AdminService::list_trucks(const Exchange& exchange) {
  const auto request = admin::parse_trucks_request(exchange.parameters);
  HAUL_TRY(request);
  const auto send_page = [this, respond = exchange.respond](FleetView::PageBuilder build_page) {
    run_on_worker([respond, build_page = std::move(build_page)] {
      respond(admin::make_json_response(build_page()));
    });
  };
  const auto handle_authorization = [this, request = *request, send_page,
                                     respond = exchange.respond](const Expected<>& result) {
    if (result) return fleet_.list_trucks(request, send_page);
    // A client that has skipped no server can get a complete answer from another one. For the
    // others, an error would keep `haul status` from explaining this server.
    if (!result.error().is_temporary() || request.skipped_servers.empty())
      return respond(admin::make_error_response(result.error()));
    send_page([] { return admin::FleetPage{.is_complete = false}; });
  };
  if (fleet_.get_local_trucks().is_access_current()) {
    authorize_(exchange.request.client.value(), handle_authorization);
  } else {
    handle_authorization(make_error(ErrorCause::kUnavailable,
                                    "this server is starting, and too few others have answered"));
  }
  return {};
}

Expected<> AdminService::list_uploads(const Exchange& exchange) {
  const auto request = admin::parse_list_request(exchange.parameters);
  HAUL_TRY(request);
  // One truck's segments may be slow to read.
  request_lease(
      "pages of " + request->query.truck.value_or(""), request->query.limit * kListedVersionMemory,
      [this, exchange, request = *request](const ResponseLease& lease) {
        if (exchange.request.is_abandoned()) return;
        // The prefetcher may keep the callback after its call.
        auto respond = [respond = exchange.respond,
                        held = std::make_shared<ResponseLease>(lease)](HttpResponse response) {
          response.body = attach_lease(std::move(response.body), std::move(*held));
          respond(std::move(response));
        };
        prefetcher_.list_uploads(runtime::read_clock(), request.query, request.page_id,
                                 make_json_responder<admin::UploadPage>(std::move(respond)));
      });
  return {};
}

Expected<> AdminService::find_upload(const Exchange& exchange) {
  const auto query = admin::parse_version_query(exchange.parameters);
  HAUL_TRY(query);
  catalog_.find_version(*query, make_json_responder<catalog::CatalogEntry>(exchange.respond));
  return {};
}

Expected<> AdminService::get_content(const Exchange& exchange) {
  const auto request = admin::parse_content_request(exchange.parameters);
  HAUL_TRY(request);
  catalog_.find_version(
      request->query, [this, exchange, request](Expected<catalog::CatalogEntry> entry) {
        if (!entry) return exchange.respond(admin::make_error_response(entry.error()));
        entry->is_seal_compared = request->is_seal_compared;
        respond_with_content(
            exchange.request, std::move(*entry),
            {std::bind_front(&AdminService::read_block, this, exchange.request.client->name),
             std::bind_front(&ResponseMemory::has_waiting_request, &memory_)},
            exchange.respond);
      });
  return {};
}

// A block may begin before `offset`.
void AdminService::read_block(const std::string& client_name, const catalog::CatalogEntry& entry,
                              std::uint64_t offset, bool is_client_slow,
                              std::function<bool()> is_needed, BlockCallback callback) {
  request_lease(
      select_memory_group(client_name, entry, is_client_slow),
      std::clamp<std::uint64_t>(entry.committed_offset, kMinBlockMemory, storage::kMaxReadSize),
      [this, entry, offset, is_needed = std::move(is_needed),
       callback = std::move(callback)](const ResponseLease& lease) {
        if (!is_needed())
          return callback(make_error(ErrorCause::kCancelled, "the client has left"));
        catalog_.read_data(entry, offset,
                           [this, callback, held = std::make_shared<ResponseLease>(lease)](
                               Expected<SharedBytes> block) {
                             ResponseLease block_lease = std::move(*held);
                             if (block)
                               *block = attach_lease(std::move(*block), std::move(block_lease));
                             worker_pool_.submit([callback, block = std::move(block)]() mutable {
                               callback(std::move(block));
                             });
                           });
      });
}

void AdminService::request_lease(const std::string& group, std::uint64_t byte_count,
                                 std::function<void(const ResponseLease&)> handler) {
  memory_.request_lease(group, byte_count,
                        [this, handler = std::move(handler)](ResponseLease lease) mutable {
                          post_callback_(std::bind_front(std::move(handler), std::move(lease)));
                        });
}

Expected<> AdminService::check_locks(const Exchange& exchange) {
  const auto query = admin::parse_version_query(exchange.parameters);
  HAUL_TRY(query);
  const catalog::VersionFilter& filter = query->filter;
  if (!filter.upload_id) {
    return make_error(ErrorCause::kInvalidArgument, "{} needs the parameter upload_id",
                      admin::kLockPath);
  }
  catalog_.check_locks({filter.truck, filter.name, *filter.upload_id},
                       make_json_responder<catalog::LockReport>(exchange.respond));
  return {};
}

Expected<> AdminService::remove_upload(const Exchange& exchange) {
  const auto query = admin::parse_remove_query(exchange.parameters);
  HAUL_TRY(query);
  log_removal(exchange.request, *query);
  catalog_.remove_versions(*query, make_json_responder<catalog::RemoveResult>(exchange.respond));
  return {};
}

Expected<> AdminService::remove_batch(const Exchange& exchange) {
  auto queries = admin::parse_remove_batch(exchange.parameters);
  HAUL_TRY(queries);
  for (const catalog::RemoveQuery& query : *queries) log_removal(exchange.request, query);
  catalog_.remove_batch(
      std::move(*queries),
      make_json_responder<std::vector<Expected<catalog::RemoveResult>>>(exchange.respond));
  return {};
}

}  // namespace haul::server
