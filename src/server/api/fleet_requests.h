// The paths and query parameters of the admin API for orders to trucks.
#pragma once

#include "server/api/fleet_protocol.h"
#include "server/api/requests.h"

namespace haul::admin {

inline constexpr std::string_view kSpoolPath = "/v1/spool";
inline constexpr std::string_view kSpoolRefreshPath = "/v1/spool/refresh";
inline constexpr std::string_view kRequestsPath = "/v1/requests";
inline constexpr std::string_view kRequestBatchPath = "/v1/requests/batch";
inline constexpr std::string_view kRequestPath = "/v1/request";
inline constexpr std::string_view kConfigurationPath = "/v1/configuration";
inline constexpr std::string_view kCertificatesPath = "/v1/certificates";

struct RequestKey {
  std::string truck;
  std::uint64_t id = 0;
};

struct RequestsQuery {
  std::string truck;  // Empty for all.
  std::string cursor;
};

// Each fails with kInvalidArgument, also for a parameter that is unknown or repeated.
Expected<std::string> parse_truck_parameter(QueryParameters parameters, bool is_required);
Expected<ListRequest> parse_spool_query(QueryParameters parameters);
// Sets only `truck`, and `request` without its id.
Expected<RequestRecord> parse_new_request(QueryParameters parameters);
Expected<std::vector<RequestRecord>> parse_request_batch(QueryParameters parameters);
Expected<RequestKey> parse_request_key(QueryParameters parameters);
Expected<RequestsQuery> parse_requests_query(QueryParameters parameters);

}  // namespace haul::admin
