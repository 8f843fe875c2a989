#include "server/service/admin_service.h"

#include <spdlog/spdlog.h>

#include "server/service/metrics.h"

namespace haul::server {
namespace {

constexpr unsigned kHttpNotImplemented = 501;

HttpResponse make_text_response(unsigned status, std::string text) {
  const auto owner = std::make_shared<const std::string>(std::move(text));
  return {status, {owner, to_bytes(*owner)}};
}

template <typename Value>
HttpResponse make_call_response(const Expected<Value>& result) {
  if (!result)
    return make_text_response(admin::to_http_status(result.error().cause), result.error().message);
  HttpResponse response{.content_type = "application/octet-stream"};
  if constexpr (std::is_same_v<Value, SharedBytes>) {
    response.body = *result;
  } else if constexpr (!std::is_void_v<Value>) {
    response.body = SharedBytes::take(encode(*result));
  }
  return response;
}

}  // namespace

template <typename Call>
bool AdminService::dispatch_call(const HttpRequest& request, const HttpResponder& respond) {
  if (request.path != Call::kPath) return false;
  auto call = decode<Call>(to_bytes(request.body));
  if (!call) {
    respond(make_call_response<void>(make_error(
        ErrorCause::kInvalidArgument, "the request body of {} is malformed", Call::kPath)));
    return true;
  }
  if constexpr (std::is_same_v<Call, admin::RemoveCall>) {
    spdlog::info("operator {:?} requests the removal of {:?} of truck {:?} with SHA-256 {}",
                 request.operator_name, call->name, call->truck, to_hex(call->sha256));
  }
  run_call(std::move(*call), [respond](const Expected<typename Call::Response>& result) {
    respond(make_call_response(result));
  });
  return true;
}

void AdminService::handle_request(const HttpRequest& request, const HttpResponder& respond) {
  if (!request.is_post || request.operator_name.empty()) {
    return handle_monitoring_request(request.path, respond);
  }
  if (dispatch_call<admin::FindCall>(request, respond) ||
      dispatch_call<admin::ReadCall>(request, respond) ||
      dispatch_call<admin::ListCall>(request, respond) ||
      dispatch_call<admin::RemoveCall>(request, respond) ||
      dispatch_call<admin::StatusCall>(request, respond) ||
      dispatch_call<admin::TrucksCall>(request, respond)) {
    return;
  }
  // Not 404, which a client would report as a missing upload.
  respond(
      make_text_response(kHttpNotImplemented, "this server's version does not support the call"));
}

void AdminService::handle_monitoring_request(const std::string& path,
                                             const HttpResponder& respond) {
  if (path == "/healthz") {
    // The status passes through every packet thread, so a blocked one prevents the answer.
    fleet_.collect_local_status([respond](const admin::ServerStatus&) {
      respond(make_text_response(admin::kHttpOk, "ok\n"));
    });
  } else if (path == "/readyz") {
    fleet_.collect_local_status([respond](const admin::ServerStatus& status) {
      respond(status.unready_cause.empty()
                  ? make_text_response(admin::kHttpOk, "ready\n")
                  : make_text_response(admin::to_http_status(ErrorCause::kUnavailable),
                                       status.unready_cause + "\n"));
    });
  } else if (path == "/metrics") {
    fleet_.collect_local_status([this, respond](admin::ServerStatus status) {
      format_pool_.submit([this, respond, status = std::move(status)] {
        HttpResponse response = make_text_response(
            admin::kHttpOk, format_prometheus_text(status, fleet_.get_local_trucks()));
        response.content_type = "text/plain; version=0.0.4; charset=utf-8";
        respond(std::move(response));
      });
    });
  } else {
    respond(make_text_response(admin::to_http_status(ErrorCause::kNotFound),
                               "the paths are /metrics, /healthz and /readyz\n"));
  }
}

void AdminService::run_call(admin::FindCall call,
                            storage::Callback<storage::CatalogEntry> callback) {
  catalog_.find_version(std::move(call.query), std::move(callback));
}

void AdminService::run_call(admin::ReadCall call, storage::Callback<SharedBytes> callback) {
  if (call.offset >= call.entry.committed_offset ||
      call.entry.committed_offset > call.entry.identity.size) {
    return callback(make_error(ErrorCause::kInvalidArgument,
                               "expected offset={} < committed_offset={} <= size={}", call.offset,
                               call.entry.committed_offset, call.entry.identity.size));
  }
  catalog_.read_data(std::move(call.entry), call.offset, std::move(callback));
}

void AdminService::run_call(admin::ListCall call, storage::Callback<storage::ListPage> callback) {
  call.query.limit = std::clamp<std::uint32_t>(call.query.limit, 1, storage::kMaxPageSize);
  catalog_.list_uploads(std::move(call.query), std::move(callback));
}

void AdminService::run_call(admin::RemoveCall call, storage::Callback<> callback) {
  catalog_.remove_upload(std::move(call.truck), std::move(call.name), call.sha256,
                         std::move(callback));
}

void AdminService::run_call(admin::StatusCall /*call*/,
                            const storage::Callback<admin::ServerStatus>& callback) {
  fleet_.collect_status(callback);
}

void AdminService::run_call(const admin::TrucksCall& call,
                            storage::Callback<admin::TruckPage> callback) {
  fleet_.list_trucks(call, std::move(callback));
}

}  // namespace haul::server
