// The requests and the response of `haul archive`, which docs/openapi.yaml specifies.
#pragma once

#include "server/api/http_message.h"
#include "server/catalog/archive_report.h"

namespace haul::admin {

inline constexpr std::string_view kArchivePath = "/v1/archive";
inline constexpr std::string_view kArchiveMovePath = "/v1/archive/move";
inline constexpr std::string_view kArchiveObjectsPath = "/v1/archive/objects";
inline constexpr std::string_view kArchiveVerificationPath = "/v1/archive/verify";

// Returns the value of `accept_loss`. Fails with kInvalidArgument.
Expected<bool> parse_verification_request(server::QueryParameters parameters);
Expected<catalog::ObjectQuery> parse_object_query(server::QueryParameters parameters);

server::HttpResponse make_object_response(const catalog::ObjectPage& page);
server::HttpResponse make_archive_response(const std::vector<catalog::MemberReport>& members);

}  // namespace haul::admin
