// Parses arbitrary bytes as the query, the Range header and the error body of the admin API.
#include "server/api/fleet_requests.h"
#include "server/api/responses.h"

namespace haul::admin {
namespace {

template <typename Request>
void check_round_trip(const QueryParameters& parameters,
                      Expected<Request> (*parse)(QueryParameters)) {
  const Expected<Request> first = parse(parameters);
  if (!first) return;
  const Expected<Request> second = parse(to_parameters(*first));
  HAUL_CHECK(second && to_parameters(*second) == to_parameters(*first));
}

void check_input(std::string_view text) {
  if (const auto range = server::parse_range_header(text, 1000)) {
    HAUL_CHECK(range->begin <= range->end && range->end <= 1000);
  }
  make_error_response(parse_error_response(500, text));
  const auto parameters = server::parse_query(text);
  if (!parameters) return;
  HAUL_CHECK(server::parse_query(server::format_query(*parameters)) == *parameters);
  check_round_trip(*parameters, parse_trucks_request);
  check_round_trip(*parameters, parse_version_query);
  check_round_trip(*parameters, parse_remove_query);
  if (const auto request = parse_list_request(*parameters)) to_parameters(*request);
  if (const auto request = parse_spool_query(*parameters)) to_parameters(*request);
  if (const auto record = parse_new_request(*parameters)) make_json_response(*record);
  if (const auto key = parse_request_key(*parameters)) HAUL_CHECK(!key->truck.empty());
}

}  // namespace
}  // namespace haul::admin

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  haul::admin::check_input(haul::to_string_view({data, size}));
  return 0;
}
