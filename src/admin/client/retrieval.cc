#include "admin/client/retrieval.h"

#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "admin/client/client_pool.h"
#include "admin/client/json_fields.h"
#include "admin/client/truck_pages.h"
#include "base/path_pattern.h"
#include "base/text.h"
#include "base/time.h"
#include "server/api/fleet_requests.h"

namespace haul::admin {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::string_view kSpoolRow = "{:10}  {:>12}  {:20}  {}\n";
constexpr std::string_view kRequestRow = "{:16}  {:16}  {:16}  {:>11}  {:>9}  {:20}  {}\n";
constexpr Duration kPollInterval = 250ms;
constexpr Duration kPollIntervalPerRequest = 2ms;
constexpr std::size_t kPollsPerReport = 8;
constexpr std::size_t kMaxRequestedTruckCount = 20'000;
constexpr std::size_t kRetrievalConnectionCount = 32;
// The servers rewrite up to 256 files for a batch, within a timeout of 2 s. The first batch
// measures their disks.
constexpr std::size_t kMinBatchCount = 32;
constexpr std::size_t kDocumentFileCount = 256;
constexpr Duration kBatchDuration = 1s;
constexpr Duration kListingPollInterval = 1s;
// For a new listing, and for a server that fails while a request is awaited.
constexpr Duration kWaitTimeout = 60s;

Expected<std::string> fetch_new_listing(Client& client, const std::string& truck,
                                        const QueryParameters& parameters,
                                        bool is_repeated = false) {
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
    // It may answer an order that a restore has lost. The next order exceeds that one.
    if (order_version > expected_version && !is_repeated)
      return fetch_new_listing(client, truck, parameters, /*is_repeated=*/true);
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

bool is_open_request(const Json& request) {
  return request.at("state") == "pending" || request.at("state") == "uploading";
}

// Sets the member "blocked_by" of each. The requests are right without it, so a failure leaves it
// unchanged, or null.
void add_blocking_causes(Client& client, const std::vector<Json*>& requests) {
  std::set<std::string> trucks;
  for (Json* request : requests) {
    request->emplace("blocked_by", nullptr);
    if (is_open_request(*request)) trucks.insert(request->at("truck"));
  }
  auto causes = fetch_blocking_causes(client, trucks);
  if (!causes) return;
  for (Json* request : requests) {
    const std::string& cause = (*causes)[request->at("truck")];
    // A requested file may use any link.
    const bool is_blocked =
        is_open_request(*request) && !cause.empty() && cause != "no_unmetered_link";
    (*request)["blocked_by"] = is_blocked ? Json(cause) : Json();
  }
}

// The member "state" keeps the values of release 0.2, whose programs take any other for the end.
std::string format_request_state(const Json& request) {
  if (request.value("blocked_by", Json()).is_null()) return format_field(request, "state");
  return fmt::format("{}: {}", request.at("state") == "pending" ? "pending" : "blocked",
                     format_field(request, "blocked_by"));
}

Expected<> write_request(const Json& request, const RequestOutput& output) {
  if (output.is_json) return output.write(dump_json(request) + '\n');
  std::string text =
      fmt::format("request {}: {}", format_field(request, "id"), format_request_state(request));
  if (output.names_truck) text = fmt::format("{}: {}", format_field(request, "truck"), text);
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
      format_request_state(request),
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

// The request to one of the trucks.
struct TruckRequest {
  std::string truck;
  Json state;  // Null until it is created.
  Expected<> result;
  Clock::time_point answer_time = Clock::now();
  Json written_state;

  [[nodiscard]] bool is_open() const { return result && is_open_request(state); }
};

Expected<> read_request(const Expected<std::string>& response, TruckRequest& request) {
  return Client::read_json(response, [&](const Json& state) {
    const Json cause = request.state.is_null() || !is_open_request(state)
                           ? Json()
                           : request.state.at("blocked_by");
    request.state = state;
    request.state["blocked_by"] = cause;
    request.answer_time = Clock::now();
    if (!request.is_open()) request.result = check_request_result(state);
    return Expected<>();
  });
}

void send_requests(Client& client, const QueryParameters& parameters,
                   std::span<TruckRequest> requests) {
  for (std::size_t batch_count = kMinBatchCount; !requests.empty();) {
    QueryParameters batch = parameters;
    std::size_t count = 0;
    for (std::size_t size = 0;
         count < std::min(batch_count, requests.size()) && size < kMaxBatchQuerySize; ++count) {
      size += server::format_query({{"truck", requests[count].truck}}).size() + 1;
      batch.emplace("truck", requests[count].truck);
    }
    const Clock::time_point start_time = Clock::now();
    const auto responses = client.send_batch("POST", kRequestBatchPath, batch, count);
    for (std::size_t index = 0; index < count; ++index)
      requests[index].result = read_request(responses[index], requests[index]);
    requests = requests.subspan(count);
    if (!responses.front() && responses.front().error().cause == ErrorCause::kUnavailable) break;
    const auto file_count = static_cast<std::size_t>(
        std::min(count, kDocumentFileCount) * kBatchDuration / (Clock::now() - start_time + 1ms));
    batch_count =
        file_count >= kDocumentFileCount ? kMaxBatchCount : std::max(file_count, kMinBatchCount);
  }
  for (TruckRequest& request : requests)
    request.result =
        make_error(ErrorCause::kUnavailable, "not sent, since the server is unavailable");
}

void poll_request(Client& client, TruckRequest& request) {
  const Expected<> result =
      read_request(client.send_request("GET", kRequestPath,
                                       {{"truck", request.truck}, {"id", request.state.at("id")}}),
                   request);
  if (!result &&
      (!result.error().is_temporary() || Clock::now() > request.answer_time + kWaitTimeout))
    request.result = result;
}

// Reads the trucks' reports for the requests that have changed, or for all if `reads_all_reports`.
Expected<> write_changes(Client& client, std::vector<TruckRequest>& requests,
                         bool reads_all_reports, const RequestOutput& output) {
  std::vector<Json*> states;
  for (TruckRequest& request : requests) {
    if (request.is_open() && (reads_all_reports || request.state != request.written_state))
      states.push_back(&request.state);
  }
  add_blocking_causes(client, states);
  for (TruckRequest& request : requests) {
    if (std::exchange(request.written_state, request.state) != request.state)
      HAUL_TRY(write_request(request.state, output));
  }
  return {};
}

// An agent of release 0.2 reads a name without a wildcard only as that of a file, and one glob
// cannot give it both meanings without selecting other files.
void check_unmatched_requests(Client& client, const std::string& pattern_text,
                              std::vector<TruckRequest>& requests) {
  const Expected<PathPattern> pattern = PathPattern::parse(pattern_text);
  if (!pattern || pattern->list_equivalent_globs(false) == pattern->list_equivalent_globs(true))
    return;
  std::set<std::string> trucks;
  for (const TruckRequest& request : requests) {
    if (!request.result && request.result.error().cause == ErrorCause::kNotFound)
      trucks.insert(request.truck);
  }
  auto versions = fetch_truck_texts(client, trucks, "agent_version");
  for (TruckRequest& request : requests) {
    if (!trucks.contains(request.truck)) continue;
    if (!versions) {
      request.result = make_unexpected(versions.error());
    } else if ((*versions)[request.truck].starts_with("0.2.")) {
      request.result = make_error(ErrorCause::kFailed,
                                  "no file has that name, but an agent of release 0.2 does not "
                                  "look for a directory; for one, end the pattern with a slash");
    }
  }
}

// A truck without a match fails only if no other has one.
Expected<> combine_results(const std::vector<TruckRequest>& requests) {
  if (requests.size() == 1) return requests.front().result;
  std::size_t failure_count = 0;
  bool is_temporary = true;
  for (const TruckRequest& request : requests) {
    if (request.result || request.result.error().cause == ErrorCause::kNotFound) continue;
    ++failure_count;
    is_temporary &= request.result.error().is_temporary();
    fmt::print(stderr, "truck '{}': {}\n", escape_unprintable(request.truck),
               escape_unprintable(request.result.error().message));
  }
  if (failure_count > 0) {
    return make_error(is_temporary ? ErrorCause::kUnavailable : ErrorCause::kFailed,
                      "the request has failed for {} of {} trucks", failure_count, requests.size());
  }
  if (std::ranges::any_of(requests,
                          [](const TruckRequest& request) { return request.result.has_value(); }))
    return {};
  return make_error(
      ErrorCause::kNotFound,
      "no file on the {} trucks matches; `haul list` shows those that are already saved",
      requests.size());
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

Expected<> create_requests(Client& client, const std::vector<std::string>& trucks,
                           const QueryParameters& parameters, bool should_wait,
                           const RequestOutput& output) {
  if (trucks.size() > kMaxRequestedTruckCount) {
    return make_error(ErrorCause::kInvalidArgument,
                      "{} trucks exceed the limit of {} for one request", trucks.size(),
                      kMaxRequestedTruckCount);
  }
  std::vector<TruckRequest> requests;
  for (const std::string& truck : std::set(trucks.begin(), trucks.end())) {
    QueryParameters truck_parameters = parameters;
    truck_parameters.emplace("truck", truck);
    HAUL_TRY(parse_new_request(truck_parameters));
    requests.push_back({truck});
  }
  send_requests(client, parameters, requests);
  ClientPool pool(client, kRetrievalConnectionCount);
  for (std::size_t round = 1;; ++round) {
    HAUL_TRY(write_changes(client, requests, round % kPollsPerReport == 0, output));
    std::vector<TruckRequest*> open_requests;
    for (TruckRequest& request : requests) {
      if (request.is_open()) open_requests.push_back(&request);
    }
    if (!should_wait || open_requests.empty()) {
      if (const auto pattern = parameters.find("pattern"); pattern != parameters.end())
        check_unmatched_requests(client, pattern->second, requests);
      return combine_results(requests);
    }
    std::this_thread::sleep_for(kPollInterval + kPollIntervalPerRequest * open_requests.size());
    pool.run_jobs(open_requests.size(), [&](Client& worker, std::size_t index) {
      poll_request(worker, *open_requests[index]);
    });
  }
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
    Json requests = page.at("requests");
    std::vector<Json*> pointers;
    for (Json& request : requests) pointers.push_back(&request);
    add_blocking_causes(client, pointers);
    for (const Json& request : requests) {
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
