#include "server/api/fleet_requests.h"

#include <charconv>

#include "server/api/parameter_reader.h"

namespace haul::admin {
namespace {

Expected<std::string> parse_truck_name(std::string_view text) {
  HAUL_TRY(tls::validate_name(text));
  return std::string(text);
}

Expected<std::uint64_t> parse_request_id(std::string_view text) {
  std::uint64_t id = 0;
  const char* end = text.data() + text.size();
  if (text.size() == 16 && std::from_chars(text.data(), end, id, 16).ptr == end) return id;
  return make_error(ErrorCause::kInvalidArgument,
                    "{:?} is not a request id of 16 hexadecimal digits", text);
}

Expected<std::int64_t> parse_nanoseconds(std::string_view text) {
  return parse_time(text).map(absl::ToUnixNanos);
}

}  // namespace

Expected<std::string> parse_truck_parameter(QueryParameters parameters, bool is_required) {
  std::string truck;
  ParameterReader reader(std::move(parameters));
  is_required ? reader.read_required("truck", truck, parse_truck_name)
              : reader.read_optional("truck", truck, parse_truck_name);
  HAUL_TRY(reader.finish_reading());
  return truck;
}

Expected<ListRequest> parse_spool_query(QueryParameters parameters) {
  ListRequest request;
  ParameterReader reader(std::move(parameters));
  reader.read_required("truck", request.query.truck, parse_truck_name);
  reader.read_optional("prefix", request.query.name_prefix, parse_text);
  reader.read_optional("since", request.since, parse_time);
  reader.read_optional("until", request.until, parse_time);
  HAUL_TRY(reader.finish_reading());
  return request;
}

Expected<RequestRecord> parse_new_request(QueryParameters parameters) {
  RequestRecord record;
  upload::FileRequest& request = record.request;
  ParameterReader reader(std::move(parameters));
  reader.read_required("truck", record.truck, parse_truck_name);
  reader.read_required("pattern", request.pattern, parse_text);
  reader.read_optional("since", request.since_ns, parse_nanoseconds);
  reader.read_optional("until", request.until_ns, parse_nanoseconds);
  reader.read_optional("modified_before", request.modified_before_ns, parse_nanoseconds);
  HAUL_TRY(reader.finish_reading());
  if (request.until_ns && request.since_ns >= request.until_ns) {
    return make_error(ErrorCause::kInvalidArgument, "since must be earlier than until");
  }
  HAUL_TRY(request.widen_for_old_agents());
  return record;
}

Expected<std::vector<RequestRecord>> parse_request_batch(QueryParameters parameters) {
  std::set<std::string> trucks;
  for (const auto& [name, value] : parameters) {
    if (name == "truck" && !trucks.insert(value).second)
      return make_error(ErrorCause::kInvalidArgument, "truck {:?} is repeated", value);
  }
  return parse_batch(std::move(parameters), {"truck"}, parse_new_request);
}

Expected<RequestKey> parse_request_key(QueryParameters parameters) {
  RequestKey key;
  ParameterReader reader(std::move(parameters));
  reader.read_required("truck", key.truck, parse_truck_name);
  reader.read_required("id", key.id, parse_request_id);
  HAUL_TRY(reader.finish_reading());
  return key;
}

Expected<RequestsQuery> parse_requests_query(QueryParameters parameters) {
  RequestsQuery query;
  ParameterReader reader(std::move(parameters));
  reader.read_optional("truck", query.truck, parse_truck_name);
  reader.read_optional("cursor", query.cursor, parse_text);
  HAUL_TRY(reader.finish_reading());
  return query;
}

}  // namespace haul::admin
