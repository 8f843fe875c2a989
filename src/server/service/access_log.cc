#include "server/service/access_log.h"

#include <absl/time/clock.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/file.h"
#include "base/sha256.h"
#include "base/text.h"
#include "server/api/requests.h"
#include "server/api/responses.h"

namespace haul::server {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kMaxFileSize = 32 * kMebibyte;
constexpr std::size_t kOldFileCount = 7;
constexpr unsigned kFirstErrorStatus = 400;
constexpr Duration kWriteTimeout = 5s;

Json describe_request(const HttpRequest& request) {
  const tls::Identity client = request.client.value_or(tls::Identity{});
  Json entry{{"name", client.name},     {"role", to_string(client.role)},
             {"serial", client.serial}, {"method", request.method},
             {"path", request.path},    {"query", request.query}};
  if (const auto user = request.headers.find(admin::kUserHeader); user != request.headers.end()) {
    entry["user"] = user->second.substr(0, admin::kMaxUserSize);
  }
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

std::string format_failure(Json fields, const HttpResponse& response) {
  const auto& elements = response.failed_elements;
  fields["status"] = elements.empty() ? response.status : elements.begin()->second;
  for (const auto& [index, status] : elements)
    fields["elements"].push_back({{"index", index}, {"status", status}});
  return format_entry("failed", fields);
}

// A full disk or a power loss can leave one.
bool has_unfinished_line(const std::filesystem::path& path) {
  char last_byte = '\n';
  std::ifstream(path, std::ios::binary).seekg(-1, std::ios::end).get(last_byte);
  return last_byte != '\n';
}

}  // namespace

void AccessLog::record_request(const HttpRequest& request, HttpResponder respond,
                               std::function<void(HttpResponder)> handle) {
  const Json fields = describe_request(request);
  auto log_and_respond = [this, fields, respond](HttpResponse response) {
    if (response.status < kFirstErrorStatus && response.failed_elements.empty())
      return respond(std::move(response));
    wait_for_line(format_failure(fields, response),
                  [respond, response](bool /*is_finished*/) { respond(response); });
  };
  wait_for_line(format_entry("requested", fields), [this, fields, log_and_respond,
                                                    respond = std::move(respond),
                                                    handle = std::move(handle)](bool is_finished) {
    if (is_finished) return handle(log_and_respond);
    HttpResponse response = admin::make_error_response(
        {ErrorCause::kUnavailable, fmt::format("the disk has not synced {} within {} s",
                                               path_.string(), kWriteTimeout / 1s)});
    submit_line(format_failure(fields, response));
    respond(std::move(response));
  });
}

std::future<void> AccessLog::submit_line(std::string text) {
  const std::lock_guard lock(mutex_);
  if (pending_lines_.empty()) writer_.submit([this] { write_pending_lines(); });
  return pending_lines_.emplace_back(PendingLine{std::move(text)}).completion.get_future();
}

void AccessLog::wait_for_line(std::string text, std::function<void(bool is_finished)> callback) {
  waiter_.submit([completion = submit_line(std::move(text)).share(),
                  deadline = std::chrono::steady_clock::now() + kWriteTimeout,
                  callback = std::move(callback)] {
    callback(completion.wait_until(deadline) == std::future_status::ready);
  });
}

void AccessLog::write_pending_lines() {
  std::vector<PendingLine> lines;
  {
    const std::lock_guard lock(mutex_);
    lines.swap(pending_lines_);
  }
  const Expected<> result = write_lines(lines);
  for (PendingLine& line : lines) {
    if (!result) {
      spdlog::error("cannot write the access log ({}): {}", result.error().message, line.text);
    }
    line.completion.set_value();
  }
}

// Opens the path each time, since a log shipper may have moved or replaced the file.
Expected<> AccessLog::write_lines(const std::vector<PendingLine>& lines) const {
  Expected<> result;
  spdlog::file_event_handlers handlers;
  // Also runs at a rotation.
  handlers.before_close = [&](const spdlog::filename_t& name, std::FILE* file) {
    if (std::fflush(file) != 0 || ::fdatasync(::fileno(file)) != 0)
      result = make_system_error(ErrorCause::kIo, "cannot sync {}", name);
  };
  try {
    spdlog::sinks::rotating_file_sink_st sink(path_, kMaxFileSize, kOldFileCount,
                                              /*rotate_on_open=*/false, handlers);
    sink.set_pattern("%v");
    if (has_unfinished_line(path_)) sink.log({"", spdlog::level::info, ""});
    for (const PendingLine& line : lines) sink.log({"", spdlog::level::info, line.text});
  } catch (const spdlog::spdlog_ex& error) {
    return make_error(ErrorCause::kIo, "{}", error.what());
  }
  if (!result || sync_directory(path_.parent_path())) return result;
  return make_system_error(ErrorCause::kIo, "cannot sync the directory of {}", path_.string());
}

}  // namespace haul::server
