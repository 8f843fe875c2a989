#include "admin/client/retrieval.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "admin/client/json_fields.h"
#include "base/text.h"
#include "base/time.h"
#include "server/api/fleet_requests.h"

namespace haul::admin {
namespace {

constexpr std::string_view kSpoolRow = "{:10}  {:>12}  {:20}  {}\n";
constexpr std::string_view kRequestRow = "{:16}  {:16}  {:9}  {:>11}  {:>9}  {:20}  {}\n";
constexpr Duration kPollInterval = 250ms;
constexpr Duration kListingPollInterval = 1s;
// For a new listing, and for a server that fails while a request is awaited.
constexpr Duration kWaitTimeout = 60s;

Expected<std::string> fetch_new_listing(Client& client, const std::string& truck,
                                        const QueryParameters& parameters) {
  std::uint64_t order_version = 0;
  const auto read_version = [&](const Json& response) -> Expected<> {
    order_version = response.at("order_version");
    return {};
  };
  HAUL_TRY(Client::read_json(client.send_request("POST", kSpoolRefreshPath, {{"truck", truck}}),
                             read_version));
  const std::uint64_t expected_version = order_version;
  const auto deadline = std::chrono::steady_clock::now() + kWaitTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kListingPollInterval);
    Expected<std::string> response = client.send_request("GET", kSpoolPath, parameters);
    if (!response && response.error().cause == ErrorCause::kNotFound) continue;
    HAUL_TRY(Client::read_json(response, read_version));
    if (order_version >= expected_version) return response;
  }
  return make_error(ErrorCause::kTimeout,
                    "truck '{}' sent no listing within {} s; it will when it is next online", truck,
                    to_seconds(kWaitTimeout));
}

std::string format_spool_table(const Json& spool) {
  std::string text = fmt::format(kSpoolRow, "STATE", "SIZE", "MODIFIED", "NAME");
  for (const Json& file : spool.at("files")) {
    text += fmt::format(kSpoolRow, format_field(file, "state"), format_field(file, "size"),
                        format_field(file, "modification_time"), format_name_field(file));
  }
  return text;
}

Expected<> write_request(const Json& request, const RequestOutput& output) {
  if (output.is_json) return output.write(dump_json(request) + '\n');
  std::string text =
      fmt::format("request {}: {}", format_field(request, "id"), format_field(request, "state"));
  if (request.at("matched_file_count") > 0) {
    text += fmt::format(
        ", {} of {} files saved ({} in all)", format_field(request, "saved_file_count"),
        format_field(request, "matched_file_count"), format_size_field(request, "matched_bytes"));
  }
  return output.write(text + '\n');
}

std::string format_request_row(const Json& request) {
  std::string selection = format_field(request, "pattern");
  for (const char* bound : {"since", "until"}) {
    if (!request.at(bound).is_null())
      selection += fmt::format(" {} {}", bound, format_field(request, bound));
  }
  return fmt::format(
      kRequestRow, format_field(request, "truck"), format_field(request, "id"),
      format_field(request, "state"),
      format_field(request, "saved_file_count") + "/" + format_field(request, "matched_file_count"),
      format_size_field(request, "matched_bytes"), format_field(request, "creation_time"),
      selection);
}

Expected<> check_request_result(const Json& request) {
  const std::uint64_t matched_count = request.at("matched_file_count");
  const std::uint64_t saved_count = request.at("saved_file_count");
  if (request.at("state") != "done") {
    return make_error(ErrorCause::kFailed, "the request is {}", format_field(request, "state"));
  }
  if (matched_count == 0) {
    return make_error(
        ErrorCause::kNotFound,
        "no file on the truck matches; `haul list` shows those that are already saved");
  }
  if (saved_count >= matched_count) return {};
  return make_error(ErrorCause::kFailed, "the truck could not save {} of the matching files",
                    matched_count - saved_count);
}

// Throws as a Client::ResponseReader may.
Expected<> wait_for_request(Client& client, Json request, const RequestOutput& output) {
  const QueryParameters key{{"truck", request.at("truck")}, {"id", request.at("id")}};
  auto answer_time = std::chrono::steady_clock::now();
  while (request.at("state") == "pending" || request.at("state") == "uploading") {
    std::this_thread::sleep_for(kPollInterval);
    Expected<> result =
        Client::read_json(client.send_request("GET", kRequestPath, key), [&](const Json& current) {
          answer_time = std::chrono::steady_clock::now();
          return std::exchange(request, current) == current ? Expected<>()
                                                            : write_request(current, output);
        });
    if (!result && (!result.error().is_temporary() ||
                    std::chrono::steady_clock::now() > answer_time + kWaitTimeout)) {
      return result;
    }
  }
  return check_request_result(request);
}

}  // namespace

Expected<> write_spool_list(Client& client, const ListRequest& request, bool should_refresh,
                            bool is_json, const OutputWriter& write) {
  QueryParameters parameters = to_parameters(request);
  parameters.erase("limit");
  const Expected<std::string> response =
      should_refresh ? fetch_new_listing(client, *request.query.truck, parameters)
                     : client.send_request("GET", kSpoolPath, parameters);
  return Client::read_json(response, [&](const Json& spool) {
    if (spool.at("omitted_file_count") > 0) {
      fmt::print(stderr, "the listing omits {} further files\n",
                 format_field(spool, "omitted_file_count"));
    }
    if (!is_json) {
      fmt::print(stderr, "as reported at {}{}\n", format_field(spool, "report_time"),
                 spool.value("ordered", true) ? "" : " (unordered)");
      return write(format_spool_table(spool));
    }
    std::string text;
    for (Json file : spool.at("files")) {
      file["ordered"] = spool.value("ordered", true);
      text += dump_json(file) + '\n';
    }
    return write(text);
  });
}

void add_spool_hint(Client& client, const std::string& truck, const std::string& name,
                    Error& error) {
  const auto response =
      client.send_request("GET", kSpoolPath, {{"truck", truck}, {"prefix", name}});
  // `error` is right without the hint too.
  std::ignore = Client::read_json(response, [&](const Json& spool) -> Expected<> {
    const Json& files = spool.at("files");
    if (files.empty() || format_name_field(files.front()) != escape_unprintable(name)) return {};
    error.message += fmt::format("; it was on the truck at {}, and `haul request` fetches it",
                                 format_field(spool, "report_time"));
    return {};
  });
}

Expected<> create_request(Client& client, const QueryParameters& parameters, bool should_wait,
                          const RequestOutput& output) {
  return Client::read_json(client.send_request("POST", kRequestsPath, parameters),
                           [&](const Json& request) -> Expected<> {
                             HAUL_TRY(write_request(request, output));
                             return should_wait ? wait_for_request(client, request, output)
                                                : Expected<>();
                           });
}

Expected<> cancel_request(Client& client, const QueryParameters& parameters,
                          const RequestOutput& output) {
  return Client::read_json(client.send_request("DELETE", kRequestPath, parameters),
                           [&](const Json& request) -> Expected<> {
                             if (request.at("state") == "cancelled")
                               return write_request(request, output);
                             return make_error(ErrorCause::kFailed, "the request is already {}",
                                               format_field(request, "state"));
                           });
}

Expected<> write_request_list(Client& client, QueryParameters parameters,
                              const RequestOutput& output) {
  std::string text = output.is_json ? ""
                                    : fmt::format(kRequestRow, "TRUCK", "ID", "STATE", "SAVED",
                                                  "SIZE", "CREATED", "PATTERN");
  std::string& cursor = parameters.emplace("cursor", "")->second;
  const auto write_page = [&](const Json& page) {
    cursor = page.at("next_cursor").is_null() ? "" : page.at("next_cursor").get<std::string>();
    for (const Json& request : page.at("requests")) {
      text += output.is_json ? dump_json(request) + '\n' : format_request_row(request);
    }
    return output.write(std::exchange(text, {}));
  };
  do {
    HAUL_TRY(Client::read_json(client.send_request("GET", kRequestsPath, parameters), write_page));
  } while (!cursor.empty());
  return {};
}

}  // namespace haul::admin
