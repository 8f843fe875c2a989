// The requests and responses of `haul hold` and `haul retention`, which docs/openapi.yaml
// specifies.
#pragma once

#include "server/api/http_message.h"
#include "server/catalog/policy.h"

namespace haul::admin {

inline constexpr std::string_view kHoldsPath = "/v1/holds";
inline constexpr std::string_view kRetentionPath = "/v1/retention";

struct ReleaseRequest {
  std::string case_id;
  std::optional<std::string> expected_tag;
};

struct RetentionRequest {
  catalog::RetentionRules rules;
  std::optional<catalog::RetentionTag> expected_tag;
};

// Each fails with kInvalidArgument.
Expected<catalog::Hold> parse_hold_request(server::QueryParameters parameters);
// Returns the value of `case`.
Expected<std::optional<std::string>> parse_case_request(server::QueryParameters parameters);
Expected<ReleaseRequest> parse_release_request(server::QueryParameters parameters);
Expected<RetentionRequest> parse_retention_request(server::QueryParameters parameters,
                                                   std::string_view body);
// `file_name` is for errors.
Expected<catalog::RetentionRules> parse_retention_file(std::string_view text,
                                                       const std::string& file_name,
                                                       bool allows_short_ages);

// Such as "30d" or "1h30m", as a retention file has it.
std::string format_max_age(std::chrono::milliseconds max_age);

server::HttpResponse make_hold_response(const catalog::HoldResult& result);
server::HttpResponse make_holds_response(const std::vector<catalog::Hold>& holds);
server::HttpResponse make_retention_response(const catalog::RetentionRules& rules);

}  // namespace haul::admin
