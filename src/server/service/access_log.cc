#include "server/service/access_log.h"

#include <absl/time/clock.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/sha256.h"
#include "base/text.h"

namespace haul::server {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kMaxFileSize = 32 * kMebibyte;
constexpr std::size_t kOldFileCount = 7;
constexpr unsigned kFirstErrorStatus = 400;

Json describe_request(const HttpRequest& request) {
  const tls::Identity client = request.client.value_or(tls::Identity{});
  Json entry{{"name", client.name},     {"role", to_string(client.role)},
             {"serial", client.serial}, {"method", request.method},
             {"path", request.path},    {"query", request.query}};
  if (const auto range = request.headers.find("range"); range != request.headers.end()) {
    entry["range"] = range->second;
  }
  if (!request.body.empty()) entry["body_sha256"] = to_hex(compute_sha256(to_bytes(request.body)));
  return entry;
}

std::string format_entry(std::string_view event, const Json& fields) {
  Json entry{{"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::Now(), absl::UTCTimeZone())},
             {"event", event}};
  entry.update(fields);
  return dump_json(entry);
}

}  // namespace

void AccessLog::record_request(const HttpRequest& request, HttpResponder respond,
                               std::function<void(HttpResponder)> handle) {
  const Json fields = describe_request(request);
  auto log_and_respond = [this, fields, respond = std::move(respond)](HttpResponse response) {
    if (response.status < kFirstErrorStatus) return respond(std::move(response));
    Json failure = fields;
    failure["status"] = response.status;
    writer_.submit([this, line = format_entry("failed", failure), respond, response] {
      write_line(line);
      respond(response);
    });
  };
  writer_.submit([this, line = format_entry("requested", fields), log_and_respond,
                  handle = std::move(handle)] {
    write_line(line);
    handle(log_and_respond);
  });
}

void AccessLog::write_line(const std::string& line) {
  try {
    if (!sink_) {
      sink_ = std::make_shared<spdlog::sinks::rotating_file_sink_st>(path_, kMaxFileSize,
                                                                     kOldFileCount);
      sink_->set_pattern("%v");
    }
    sink_->log({"", spdlog::level::info, line});
    sink_->flush();
  } catch (const spdlog::spdlog_ex& error) {
    sink_.reset();
    spdlog::error("cannot write the access log ({}): {}", error.what(), line);
  }
}

}  // namespace haul::server
