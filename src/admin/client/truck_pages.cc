#include "admin/client/truck_pages.h"

#include <deque>
#include <future>
#include <nlohmann/json.hpp>

namespace haul::admin {
namespace {

// Parsing a page takes about five times as long as the server needs for it.
constexpr std::size_t kMaxParsedPageCount = 8;

struct ParsedPage {
  std::string header;
  std::future<Expected<std::string>> text;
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

Expected<std::string> format_page(const Expected<std::string>& response,
                                  const std::function<std::string(const Json&)>& format_truck) {
  std::string text;
  HAUL_TRY(Client::read_json(response, [&](const Json& page) {
    for (const Json& truck : page.at("trucks")) text += format_truck(truck);
    return Expected<>();
  }));
  return text;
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

Expected<> format_trucks(
    Client& client, TrucksRequest request,
    const std::function<std::string(const Json&)>& format_truck,
    const std::function<Expected<>(const Json& page, std::string_view text)>& write_page) {
  std::deque<ParsedPage> pages;
  Expected<> result;
  for (bool has_next_page = true; has_next_page;) {
    Expected<std::string> response =
        client.send_request("GET", kTrucksPath, to_parameters(request));
    Expected<std::string> header = response.map(extract_header);
    result = Client::read_json(header, [&](const Json& page) {
      has_next_page = advance_request(request, page);
      return Expected<>();
    });
    has_next_page &= result.has_value();
    if (result) {
      pages.push_back(
          {std::move(*header), std::async(std::launch::async, format_page, std::move(response),
                                          std::cref(format_truck))});
    }
    for (; pages.size() >= (has_next_page ? kMaxParsedPageCount : 1); pages.pop_front()) {
      const Expected<std::string> text = pages.front().text.get();
      HAUL_TRY(text);
      HAUL_TRY(Client::read_json(pages.front().header,
                                 [&](const Json& page) { return write_page(page, *text); }));
    }
  }
  return result;
}

bool is_page_complete(const Json& page) { return page.at("complete"); }

}  // namespace haul::admin
