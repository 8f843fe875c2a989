// Reads the pages of the fleet's trucks. A server that does not answer is not asked again.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "admin/client/client.h"

namespace haul::admin {

Expected<> visit_trucks(Client& client, TrucksRequest request,
                        const Client::ResponseReader& read_page);

// Calls `format_truck` on several threads while it requests the next pages. `write_page` receives
// the pages in order, each without its trucks, and their joined texts.
Expected<> format_trucks(
    Client& client, TrucksRequest request,
    const std::function<std::string(const Json&)>& format_truck,
    const std::function<Expected<>(const Json& page, std::string_view text)>& write_page);

// False if a page of trucks may lack a truck or its latest report.
bool is_page_complete(const Json& page);

}  // namespace haul::admin
