#include "admin/client/truck_pages.h"

#include <deque>
#include <future>
#include <nlohmann/json.hpp>

namespace haul::admin {
namespace {

constexpr std::size_t kConnectionCount = 6;
// Bounds the memory if a range is longer than the server has estimated.
constexpr std::size_t kMaxBufferedPageCount = 8;

// The consecutive pages that one thread has read.
struct PageRun {
  std::vector<std::pair<std::string, Client::ResponseReader>> pages;  // With their headers.
  TrucksRequest request;                                              // For the next page.
  bool has_next_page = true;
  Expected<> result;  // Of the page after `pages`.
};

// Returns false after the last page.
bool advance_request(TrucksRequest& request, const Json& page) {
  for (const Json& server : page.at("unreachable_servers")) request.skipped_servers.insert(server);
  if (page.at("next_cursor").is_null()) return false;
  request.cursor = page.at("next_cursor");
  return true;
}

// The members that precede "trucks". No JSON string contains this text, since its quotes are bare.
std::string extract_header(const std::string& response) {
  const std::size_t size = response.find(R"(,"trucks":[)");
  return size == std::string::npos ? response : response.substr(0, size) + '}';
}

PageRun read_pages(Client& client, TrucksRequest request, const PageParser& parse_page,
                   std::size_t max_count) {
  PageRun run{.request = std::move(request)};
  while (run.result && run.has_next_page && run.pages.size() < max_count) {
    Expected<std::string> response =
        client.send_request("GET", kTrucksPath, to_parameters(run.request));
    const Expected<std::string> header = response.map(extract_header);
    run.result = Client::read_json(header, [&](const Json& page) {
      run.has_next_page = advance_request(run.request, page);
      return parse_page(std::move(*response)).map([&](Client::ResponseReader reader) {
        run.pages.emplace_back(*header, std::move(reader));
      });
    });
  }
  return run;
}

}  // namespace

Expected<> visit_trucks(Client& client, TrucksRequest request,
                        const Client::ResponseReader& read_page) {
  for (bool has_next_page = true; has_next_page;) {
    const auto response = client.send_request("GET", kTrucksPath, to_parameters(request));
    HAUL_TRY(Client::read_json(response, [&](const Json& page) {
      has_next_page = advance_request(request, page);
      return read_page(page);
    }));
  }
  return {};
}

Expected<std::map<std::string, std::string>> fetch_blocking_causes(
    Client& client, const std::set<std::string>& trucks) {
  return fetch_truck_texts(client, trucks, "blocked_by");
}

Expected<std::map<std::string, std::string>> fetch_truck_texts(Client& client,
                                                               const std::set<std::string>& trucks,
                                                               const char* member) {
  std::map<std::string, std::string> texts;
  TrucksRequest request;
  const auto read_page = [&](const Json& page) -> Expected<> {
    if (!is_page_complete(page))
      return make_error(ErrorCause::kUnavailable, "too few servers answer to know the trucks");
    for (const Json& server : page.at("unreachable_servers"))
      request.skipped_servers.insert(server);
    for (const Json& truck : page.at("trucks")) {
      const Json& text = truck.at(member);
      texts[truck.at("name")] = text.is_null() ? "" : text.get<std::string>();
    }
    return {};
  };
  for (auto truck = trucks.begin(); truck != trucks.end(); request.names.clear()) {
    for (std::size_t size = 0; truck != trucks.end() && size < kMaxBatchQuerySize &&
                               request.names.size() < kMaxBatchCount;
         ++truck) {
      size += server::format_query({{"name", *truck}}).size() + 1;
      request.names.insert(*truck);
    }
    HAUL_TRY(visit_trucks(client, request, read_page));
  }
  return texts;
}

Expected<> read_truck_pages(Client& client, const TrucksRequest& request,
                            const PageParser& parse_page) {
  std::set<std::string> skipped_servers;
  std::deque<std::string> cursors;  // At which the ranges start that have no thread yet.
  const auto deliver_pages = [&](const PageRun& run) -> Expected<> {
    skipped_servers.insert(run.request.skipped_servers.begin(), run.request.skipped_servers.end());
    for (const auto& [header, reader] : run.pages) {
      HAUL_TRY(Client::read_json(header, [&, &reader = reader](const Json& page) {
        for (const Json& cursor : page.value("split_cursors", Json::array()))
          cursors.push_back(cursor);
        return reader(page);
      }));
    }
    return run.result;
  };
  const PageRun first_run = read_pages(client, request, parse_page, 1);
  HAUL_TRY(deliver_pages(first_run));
  if (!first_run.has_next_page) return {};
  cursors.push_front(first_run.request.cursor);

  // The range with index i uses the client i % kConnectionCount.
  std::deque<Client> clients(kConnectionCount, client);
  std::deque<std::future<PageRun>> runs;
  const auto start_run = [&](std::size_t index, TrucksRequest range) {
    range.skipped_servers = skipped_servers;
    return std::async(std::launch::async, read_pages, std::ref(clients[index % kConnectionCount]),
                      std::move(range), std::cref(parse_page), kMaxBufferedPageCount);
  };
  for (std::size_t index = 0; !runs.empty() || !cursors.empty();) {
    while (!cursors.empty() && runs.size() < kConnectionCount) {
      TrucksRequest range = request;
      range.cursor = std::move(cursors.front());
      cursors.pop_front();
      if (!cursors.empty()) range.end_cursor = cursors.front();
      runs.push_back(start_run(index + runs.size(), std::move(range)));
    }
    const PageRun run = runs.front().get();
    HAUL_TRY(deliver_pages(run));
    if (run.has_next_page) {
      runs.front() = start_run(index, run.request);
    } else {
      runs.pop_front();
      ++index;
    }
  }
  return {};
}

Expected<> format_trucks(
    Client& client, const TrucksRequest& request,
    const std::function<std::string(const JsonValue&)>& format_truck,
    const std::function<Expected<>(const Json& page, std::string_view text)>& write_page) {
  return read_truck_pages(
      client, request, [&](std::string response) -> Expected<Client::ResponseReader> {
        rapidjson::Document document;
        const JsonValue& trucks = get_member(document.ParseInsitu(response.data()), "trucks");
        if (!trucks.IsArray())
          return make_error(ErrorCause::kProtocolViolation,
                            "the server's page of trucks is malformed");
        std::string text;
        for (const JsonValue& truck : trucks.GetArray()) text += format_truck(truck);
        return [&write_page, text = std::move(text)](const Json& page) {
          return write_page(page, text);
        };
      });
}

bool is_page_complete(const Json& page) { return page.at("complete"); }

}  // namespace haul::admin
