// The JSON responses of the admin API, which docs/openapi.yaml specifies.
#pragma once

#include "server/api/fleet_protocol.h"
#include "server/api/group_protocol.h"
#include "server/api/http_message.h"
#include "server/api/protocol.h"
#include "server/catalog/catalog.h"

namespace haul::admin {

struct UploadPage : catalog::ListPage {
  std::uint64_t next_page_id = 0;
};

server::HttpResponse make_json_response(const ServerStatus& status);
server::HttpResponse make_json_response(const FleetPage& page);
server::HttpResponse make_json_response(const catalog::CatalogEntry& entry);
server::HttpResponse make_json_response(const UploadPage& page);
server::HttpResponse make_json_response(const catalog::RemoveResult& result);
server::HttpResponse make_json_response(const catalog::LockReport& report);
server::HttpResponse make_json_response(const RequestRecord& record);
server::HttpResponse make_json_response(const RequestPage& page);
server::HttpResponse make_json_response(const Configuration& configuration);
server::HttpResponse make_json_response(const SpoolReport& report);
server::HttpResponse make_json_response(const ListingOrder& order);
server::HttpResponse make_json_response(const CertificateDelivery& delivery);
// "results" has each element's value or error.
server::HttpResponse make_json_response(
    const std::vector<Expected<catalog::RemoveResult>>& results);
server::HttpResponse make_json_response(const std::vector<Expected<RequestRecord>>& results);
server::HttpResponse make_error_response(const Error& error);

// The inverse of make_error_response(). Only a body that names the cause gives kNotFound.
Error parse_error_response(long status, std::string_view body);

}  // namespace haul::admin
