// Reads the pages of the fleet's trucks. A server that does not answer is not asked again.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "admin/client/client.h"
#include "admin/client/json_values.h"

namespace haul::admin {

Expected<> visit_trucks(Client& client, TrucksRequest request,
                        const Client::ResponseReader& read_page);

// The `blocked_by` of each of `trucks` that a server has heard from; empty if it is null. Fails
// with kUnavailable if too few servers answer.
Expected<std::map<std::string, std::string>> fetch_blocking_causes(
    Client& client, const std::set<std::string>& trucks);
// Likewise, another text member of each truck.
Expected<std::map<std::string, std::string>> fetch_truck_texts(Client& client,
                                                               const std::set<std::string>& trucks,
                                                               const char* member);

// Reads several ranges of the fleet at once. `parse_page` receives each response on some thread.
// Its results are called in the order of the pages, on this thread, with each page without its
// trucks.
using PageParser = std::function<Expected<Client::ResponseReader>(std::string response)>;
Expected<> read_truck_pages(Client& client, const TrucksRequest& request,
                            const PageParser& parse_page);

// Likewise calls `format_truck` on several threads, and `write_page` with each page's joined texts.
Expected<> format_trucks(
    Client& client, const TrucksRequest& request,
    const std::function<std::string(const JsonValue&)>& format_truck,
    const std::function<Expected<>(const Json& page, std::string_view text)>& write_page);

// False if a page of trucks may lack a truck or its latest report.
bool is_page_complete(const Json& page);

}  // namespace haul::admin
