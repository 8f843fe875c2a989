#include "admin/console/console.h"

#include <absl/strings/ascii.h>
#include <absl/time/clock.h>

#include "admin/client/truck_pages.h"
#include "admin/console/fleet_monitor.h"
#include "admin/console/request_guard.h"
#include "base/path_pattern.h"
#include "base/random.h"
#include "base/text.h"
#include "os/runtime/event_loop.h"
#include "os/runtime/worker_pool.h"
#include "server/api/content_response.h"
#include "server/api/http_server.h"
#include "server/api/responses.h"

namespace haul::console {
namespace {

using admin::Client;
using admin::QueryParameters;
using server::HttpRequest;
using server::HttpResponder;
using server::HttpResponse;
using TextMap = std::map<std::string_view, std::string_view>;

constexpr std::size_t kTokenSize = 16;
constexpr std::size_t kWorkerCount = 8;
constexpr std::size_t kSharedWorkerCount = 48;
constexpr std::uint64_t kBlockSize = 4 * kMebibyte;
constexpr Duration kMinRetriedReadDuration = 10s;
// With one more timeout of the client, it stays below the 60 s that HttpServer allows a response.
constexpr Duration kReadRetryPeriod = 40s;
constexpr std::string_view kApiPrefix = "api";
// The page may call only these operations directly. It cannot remove a file or configure a truck.
constexpr std::array kForwardedOperations{
    "GET /v1/holds",    "GET /v1/retention", "GET /v1/upload",
    "GET /v1/uploads",  "GET /v1/spool",     "POST /v1/spool/refresh",
    "GET /v1/requests", "POST /v1/requests", "DELETE /v1/request"};
constexpr std::string_view kPagePolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
    "media-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; "
    "frame-ancestors 'none'; require-trusted-types-for 'script'";

std::string create_token() {
  std::array<std::uint8_t, kTokenSize> bytes{};
  SecureRandom().fill_bytes(bytes);
  return to_hex(bytes);
}

std::string_view select_content_type(const TextMap& types, const std::string& name) {
  const auto type =
      types.find(absl::AsciiStrToLower(std::filesystem::path(name).extension().string()));
  return type == types.end() ? "application/octet-stream" : type->second;
}

HttpResponse make_json_response(const Expected<std::string>& text) {
  if (!text) return admin::make_error_response(text.error());
  HttpResponse response = server::make_text_response(HttpResponse().status, *text);
  response.content_type = "application/json";
  return response;
}

HttpResponse make_web_file_response(const std::string& name) {
  static const TextMap kFiles{
#include "web_files.inc"
  };
  static const TextMap kTypes{{".css", "text/css; charset=utf-8"},
                              {".html", "text/html; charset=utf-8"},
                              {".js", "text/javascript; charset=utf-8"}};
  const auto file = kFiles.find(name);
  if (file == kFiles.end()) {
    return admin::make_error_response({ErrorCause::kNotFound, "the console has no such path"});
  }
  return {.content_type = select_content_type(kTypes, name),
          .body = {nullptr, to_bytes(file->second)}};
}

// A truck chooses a file's name and bytes, so the browser must never take it for a page or script.
// Two cameras' clips may have one base name. The last directories stay, as far as a name has room.
std::string make_download_name(std::string name) {
  constexpr std::size_t kMaxSize = 200;
  while (name.size() > kMaxSize && name.find('/') != std::string::npos)
    name.erase(0, name.find('/') + 1);
  std::ranges::replace(name, '/', '_');
  return name;
}

void mark_as_download(HttpResponse& response, const catalog::CatalogEntry& entry) {
  // A browser ignores a name that is not UTF-8. dump_json() replaces such bytes.
  const std::string name = Json::parse(dump_json(Json(entry.key.name)));
  static const TextMap kTypes{
      {".mov", "video/quicktime"}, {".mp4", "video/mp4"}, {".webm", "video/webm"}};
  response.content_type = select_content_type(kTypes, name);
  response.headers["Content-Security-Policy"] = "sandbox; default-src 'none'";
  response.headers["Content-Disposition"] = "attachment; filename*=UTF-8''" +
                                            server::encode_component(make_download_name(name)) +
                                            (entry.is_complete() ? "" : ".partial");
}

// The first range of an object without a hash list can outlast the client's timeout. The server
// continues to hash the object, and a repeated request waits for that result.
Expected<std::string> read_range_with_retries(Client& client, const catalog::CatalogEntry& entry,
                                              server::ByteRange range) {
  const TimePoint deadline = runtime::read_clock() + kReadRetryPeriod;
  while (true) {
    const TimePoint start_time = runtime::read_clock();
    Expected<std::string> bytes = client.read_range(entry.key, range, entry.is_seal_compared);
    if (bytes || !bytes.error().is_temporary()) return bytes;
    const TimePoint now = runtime::read_clock();
    if (now - start_time < kMinRetriedReadDuration || now >= deadline) return bytes;
  }
}

// Whether a request with the parameter `pattern` selects the file `name`.
Expected<std::string> match_pattern(const QueryParameters& parameters) {
  const auto pattern = parameters.find("pattern");
  const auto name = parameters.find("name");
  if (pattern == parameters.end() || name == parameters.end())
    return make_error(ErrorCause::kInvalidArgument, "pattern and name are required");
  return PathPattern::parse(pattern->second).map([&](const PathPattern& parsed) {
    return dump_json(Json(parsed.matches_name(name->second)));
  });
}

class HttpConsole final : public Console {
 public:
  HttpConsole(const Client& client, AccessPolicy policy)
      : client_(client), policy_(std::move(policy)) {}
  ~HttpConsole() override { http_.stop(); }

  Expected<> listen(const SocketAddress& address) {
    return http_.listen(address, /*uses_tls=*/false)
        .map([this](const SocketAddress& bound_address) {
          address_ = bound_address;
          http_.start();
        });
  }

  [[nodiscard]] std::string get_url() const override {
    return fmt::format("http://{}/{}/", address_.to_string(), policy_.token);
  }

 private:
  void handle_request(const HttpRequest& request, HttpResponder send_response) {
    const HttpResponder respond = [send_response =
                                       std::move(send_response)](HttpResponse response) {
      response.headers.insert({{"Cache-Control", "no-store"},
                               {"Content-Security-Policy", std::string(kPagePolicy)},
                               {"Cross-Origin-Resource-Policy", "same-origin"},
                               {"Referrer-Policy", "same-origin"}});
      send_response(std::move(response));
    };
    const Expected<> result = route_request(request, respond);
    if (!result) respond(admin::make_error_response(result.error()));
  }

  // Responds, unless it returns an error.
  Expected<> route_request(const HttpRequest& request, const HttpResponder& respond) {
    const Expected<Authorization> authorization = authorize_request(request, policy_);
    HAUL_TRY(authorization);
    const std::string& path = authorization->path;
    const std::string& user = authorization->user;
    const Expected<QueryParameters> parameters = server::parse_query(request.query);
    HAUL_TRY(parameters);
    if (!path.starts_with(kApiPrefix)) {
      respond(make_web_file_response(path.empty() ? "index.html" : path));
      return {};
    }
    const std::string api_path = path.substr(kApiPrefix.size());
    const std::string operation = request.method + " " + api_path;
    if (operation == "GET /fleet") {
      respond(make_json_response(describe_fleet(*parameters, user)));
    } else if (operation == "GET /truck") {
      submit_job(user, [=, this](Client& client) {
        respond(make_json_response(fetch_truck(client, *parameters)));
      });
    } else if (operation == "GET /match") {
      respond(make_json_response(match_pattern(*parameters)));
    } else if (operation == "GET /content") {
      const Expected<catalog::VersionQuery> query = admin::parse_version_query(*parameters);
      HAUL_TRY(query);
      submit_job(user, [=, this](Client& client) {
        send_content(client, user, *query, request, respond);
      });
    } else if (std::ranges::count(kForwardedOperations, operation) > 0) {
      submit_job(user, [=, method = request.method](Client& client) {
        respond(make_json_response(client.send_request(method.c_str(), api_path, *parameters)));
      });
    } else {
      return make_error(ErrorCause::kPermissionDenied, "the console does not serve {:?}",
                        operation);
    }
    return {};
  }

  Expected<std::string> describe_fleet(const QueryParameters& parameters, const std::string& user) {
    const FleetSnapshot snapshot = monitor_.get_snapshot();
    Expected<Json> page = snapshot.trucks->select_page(parameters);
    HAUL_TRY(page);
    page->update({{"status", snapshot.status ? *snapshot.status : Json()},
                  {"complete", snapshot.is_complete},
                  {"has_all_trucks", snapshot.has_all_trucks},
                  {"age_seconds", absl::ToDoubleSeconds(absl::Now() - snapshot.read_time)},
                  {"error", snapshot.error ? Json(snapshot.error->message) : Json()},
                  {"endpoint", client_.get_endpoint()},
                  {"user", user.empty() ? client_.get_identity().name : user},
                  {"role", to_string(client_.get_identity().role)}});
    return dump_json(*page);
  }

  Expected<std::string> fetch_truck(Client& client, const QueryParameters& parameters) {
    Json truck;
    const auto read_truck = [&](const Json& page) -> Expected<> {
      if (page.at("trucks").empty()) {
        return make_error(
            admin::is_page_complete(page) ? ErrorCause::kNotFound : ErrorCause::kUnavailable,
            "no server that answers has a report of this truck");
      }
      truck = page.at("trucks").front();
      const absl::Time server_time = absl::Now() + monitor_.get_snapshot().clock_offset;
      truck["problems"] = find_problems(truck, server_time);
      truck["server_time_ms"] = absl::ToUnixMillis(server_time);
      return {};
    };
    HAUL_TRY(
        Client::read_json(client.send_request("GET", admin::kTrucksPath, parameters), read_truck));
    return dump_json(truck);
  }

  void send_content(Client& client, const std::string& user, const catalog::VersionQuery& query,
                    const HttpRequest& request, const HttpResponder& respond) {
    const Expected<catalog::CatalogEntry> entry = client.find_version(query);
    if (!entry) return respond(admin::make_error_response(entry.error()));
    // Only a read of the content appears in the server's access log.
    if (entry->committed_offset == 0) {
      const admin::ContentRequest read{admin::make_exact_query(entry->key)};
      const auto bytes = client.send_request("GET", admin::kContentPath, to_parameters(read));
      if (!bytes) return respond(admin::make_error_response(bytes.error()));
    }
    server::respond_with_content(
        request, *entry,
        {[this, user](const catalog::CatalogEntry& version, std::uint64_t offset,
                      bool /*is_client_slow*/, const auto& /*is_needed*/,
                      const server::BlockCallback& callback) {
          read_block(user, version, offset, callback);
        }},
        [respond, entry = *entry](HttpResponse response) {
          if (response.headers.contains("ETag")) mark_as_download(response, entry);
          respond(std::move(response));
        });
  }

  void read_block(const std::string& user, const catalog::CatalogEntry& entry, std::uint64_t offset,
                  const server::BlockCallback& callback) {
    submit_job(user, [=](Client& client) {
      const server::ByteRange range{offset, std::min(offset + kBlockSize, entry.committed_offset)};
      callback(read_range_with_retries(client, entry, range).map([](std::string bytes) {
        const auto owner = std::make_shared<const std::string>(std::move(bytes));
        return SharedBytes{owner, to_bytes(*owner)};
      }));
    });
  }

  // Each worker keeps one connection to the server.
  void submit_job(const std::string& user, std::function<void(Client&)> job) {
    workers_.submit([this, user, job = std::move(job)] {
      thread_local Client client(client_);
      client.reload_credentials();
      client.set_user(user);
      job(client);
    });
  }

  const Client client_;
  const AccessPolicy policy_;
  SocketAddress address_;
  FleetMonitor monitor_{client_};
  server::HttpServer http_{nullptr, std::bind_front(&HttpConsole::handle_request, this)};
  runtime::WorkerPool workers_{policy_.user_header.empty() ? kWorkerCount : kSharedWorkerCount,
                               "haul-console"};  // Its jobs hold connections of http_.
};

}  // namespace

Expected<std::unique_ptr<Console>> Console::start(const Client& client,
                                                  const SocketAddress& address,
                                                  AccessPolicy policy) {
  if (policy.token.empty()) policy.token = create_token();
  HAUL_TRY(validate_policy(policy, address));
  auto console = std::make_unique<HttpConsole>(client, std::move(policy));
  HAUL_TRY(console->listen(address));
  return console;
}

}  // namespace haul::console
