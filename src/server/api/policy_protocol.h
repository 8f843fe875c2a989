// The requests and responses of `haul hold` and `haul retention`, which docs/openapi.yaml
// specifies.
#pragma once

#include "server/api/http_message.h"
#include "server/catalog/policy.h"

namespace haul::admin {

inline constexpr std::string_view kHoldsPath = "/v1/holds";
inline constexpr std::string_view kRetentionPath = "/v1/retention";

// A command first sends its request with reserve=true, and then with the tag from that response.
struct ChangeCondition {
  bool is_reservation = false;
  catalog::Policy::Tag expected_tag;
};

// Each fails with kInvalidArgument.
// Removes its parameters. Only an addition, which deletes nothing, may have neither.
Expected<ChangeCondition> extract_change_condition(server::QueryParameters& parameters,
                                                   bool needs_tag);
Expected<catalog::Hold> parse_hold_request(server::QueryParameters parameters);
// These return the value of `case`.
Expected<std::optional<std::string>> parse_case_request(server::QueryParameters parameters);
Expected<std::string> parse_release_request(server::QueryParameters parameters);
Expected<catalog::RetentionRules> parse_retention_request(server::QueryParameters parameters,
                                                          std::string_view body);
// `file_name` is for errors.
Expected<catalog::RetentionRules> parse_retention_file(std::string_view text,
                                                       const std::string& file_name,
                                                       bool allows_short_ages);

// Such as "30d" or "1h30m", as a retention file has it.
std::string format_max_age(std::chrono::milliseconds max_age);

server::HttpResponse make_reservation_response(const std::string& tag);
server::HttpResponse make_hold_response(const catalog::HoldResult& result);
server::HttpResponse make_holds_response(const std::vector<catalog::Hold>& holds);
server::HttpResponse make_retention_response(const catalog::RetentionRules& rules);

}  // namespace haul::admin
