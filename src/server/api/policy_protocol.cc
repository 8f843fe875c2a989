#include "server/api/policy_protocol.h"

#include <absl/time/time.h>

#include "os/config/reader.h"
#include "server/api/json_writer.h"
#include "server/api/parameter_reader.h"
#include "server/api/requests.h"
#include "transport/tls/identity.h"

namespace haul::admin {
namespace {

constexpr Duration kLongestMaxAge = 36'500 * 24h;

Expected<std::string> parse_case_id(std::string_view text) {
  return catalog::validate_case_id(std::string(text)).map([&] { return std::string(text); });
}

Expected<std::string> parse_truck(std::string_view text) {
  return tls::validate_name(text).map([&] { return std::string(text); });
}

Expected<std::string> parse_name_prefix(std::string_view text) {
  if (text.size() <= storage::kMaxNameLength) return std::string(text);
  return make_error(ErrorCause::kInvalidArgument, "it has {} bytes, and the limit is {}",
                    text.size(), storage::kMaxNameLength);
}

Expected<std::int64_t> parse_unix_nanoseconds(std::string_view text) {
  return parse_time(text).map(absl::ToUnixNanos);
}

// The bound is inclusive, so a date stands for the last instant of that day.
Expected<std::int64_t> parse_hold_end(std::string_view text) {
  if (absl::CivilDay day; absl::ParseCivilTime(std::string(text), &day) && parse_time(text)) {
    return absl::ToUnixNanos(absl::FromCivil(day + 1, absl::UTCTimeZone()) - absl::Nanoseconds(1));
  }
  return parse_unix_nanoseconds(text);
}

catalog::RetentionRule read_rule(config::Table table, bool allows_short_ages) {
  table.require_key("pattern");
  table.require_key("max_age");
  catalog::RetentionRule rule;
  std::string text = "*";
  table.read("pattern", text);
  if (Expected<PathPattern> pattern = PathPattern::parse(text)) {
    rule.pattern = std::move(*pattern);
  } else {
    table.report_error("pattern", pattern.error().message);
  }
  Duration max_age = kLongestMaxAge;
  table.read("max_age", max_age, 1s, kLongestMaxAge);
  if (max_age < catalog::kShortMaxAge && !allows_short_ages) {
    table.report_error("max_age",
                       "is less than a day; write months as days, such as \"180d\", or confirm it "
                       "with --allow-short");
  }
  rule.max_age = std::chrono::ceil<std::chrono::milliseconds>(max_age);
  return rule;
}

void add_optional_time(JsonWriter& json, std::string_view key,
                       std::optional<std::int64_t> time_ns) {
  json.add_text_or_null(
      key, time_ns ? absl::FormatTime("%Y-%m-%dT%H:%M:%E*SZ", absl::FromUnixNanos(*time_ns),
                                      absl::UTCTimeZone())
                   : "");
}

}  // namespace

Expected<catalog::Hold> parse_hold_request(QueryParameters parameters) {
  catalog::Hold hold;
  ParameterReader reader(std::move(parameters));
  reader.read_required("case", hold.case_id, parse_case_id);
  reader.read_required("truck", hold.truck, parse_truck);
  reader.read_optional("prefix", hold.name_prefix, parse_name_prefix);
  reader.read_optional("since", hold.since_ns, parse_unix_nanoseconds);
  reader.read_optional("until", hold.until_ns, parse_hold_end);
  HAUL_TRY(reader.finish_reading());
  if (hold.since_ns && hold.until_ns && *hold.since_ns > *hold.until_ns) {
    return make_error(ErrorCause::kInvalidArgument, "since is later than until");
  }
  return hold;
}

Expected<std::optional<std::string>> parse_case_request(QueryParameters parameters) {
  std::optional<std::string> case_id;
  ParameterReader reader(std::move(parameters));
  reader.read_optional("case", case_id, parse_case_id);
  HAUL_TRY(reader.finish_reading());
  return case_id;
}

Expected<ChangeCondition> extract_change_condition(QueryParameters& parameters, bool needs_tag) {
  QueryParameters own_parameters;
  for (const char* name : {"reserve", "if_tag"}) {
    while (auto parameter = parameters.extract(name)) own_parameters.insert(std::move(parameter));
  }
  ChangeCondition condition;
  ParameterReader reader(std::move(own_parameters));
  reader.read_optional("reserve", condition.is_reservation, parse_flag);
  reader.read_optional("if_tag", condition.expected_tag, parse_text);
  HAUL_TRY(reader.finish_reading());
  if (condition.is_reservation ? !condition.expected_tag : condition.expected_tag || !needs_tag)
    return condition;
  return make_error(
      ErrorCause::kInvalidArgument,
      "send the request with reserve=true, and then with the tag from its response as "
      "if_tag instead, so that it cannot undo a later change if it is delayed");
}

Expected<std::string> parse_release_request(QueryParameters parameters) {
  std::string case_id;
  ParameterReader reader(std::move(parameters));
  reader.read_required("case", case_id, parse_case_id);
  HAUL_TRY(reader.finish_reading());
  return case_id;
}

Expected<catalog::RetentionRules> parse_retention_request(QueryParameters parameters,
                                                          std::string_view body) {
  bool allows_short_ages = false;
  ParameterReader reader(std::move(parameters));
  reader.read_optional("allow_short", allows_short_ages, parse_flag);
  HAUL_TRY(reader.finish_reading());
  return parse_retention_file(body, "the request's body", allows_short_ages);
}

Expected<catalog::RetentionRules> parse_retention_file(std::string_view text,
                                                       const std::string& file_name,
                                                       bool allows_short_ages) {
  if (text.size() > catalog::kMaxRetentionFileSize) {
    return make_error(ErrorCause::kInvalidArgument, "{} has {} bytes, and the limit is {}",
                      file_name, text.size(), catalog::kMaxRetentionFileSize);
  }
  catalog::RetentionRules rules;
  HAUL_TRY(config::read_config_text(text, file_name, [&](config::Table root) {
    for (config::Table& table : root.get_tables("rule")) {
      if (rules.rules.size() == catalog::kMaxRetentionRuleCount) {
        table.report_error("pattern", fmt::format("exceeds the limit of {} rules",
                                                  catalog::kMaxRetentionRuleCount));
      }
      catalog::RetentionRule rule = read_rule(table, allows_short_ages);
      // An exception that follows the general rule would not protect its files.
      const std::string& pattern = rule.pattern.get_text();
      for (const catalog::RetentionRule& earlier : rules.rules) {
        const std::string& earlier_pattern = earlier.pattern.get_text();
        if (pattern.empty() ||
            (earlier_pattern != pattern && earlier_pattern != "*" && earlier_pattern != "**")) {
          continue;
        }
        table.report_error("pattern",
                           fmt::format("never applies, since the earlier rule {:?} matches first",
                                       earlier_pattern));
        break;
      }
      rules.rules.push_back(std::move(rule));
    }
  }));
  return rules;
}

std::string format_max_age(std::chrono::milliseconds max_age) {
  if (max_age % 24h == 0ms) return fmt::format("{}d", max_age / 24h);
  return absl::FormatDuration(absl::FromChrono(max_age));
}

server::HttpResponse make_reservation_response(const std::string& tag) {
  JsonWriter json;
  json.add_text("tag", tag);
  return json.finish_response();
}

server::HttpResponse make_hold_response(const catalog::HoldResult& result) {
  JsonWriter json;
  json.add_number("version_count", result.version_count);
  json.add_number("byte_count", result.byte_count);
  json.add_number("earlier_removal_count", result.earlier_removal_count);
  json.add_objects("deleted_uploads", result.deleted_keys,
                   [](JsonWriter& upload, const upload::VersionKey& key) {
                     upload.add_text("truck", key.truck);
                     upload.add_name(key.name);
                     upload.add_text("upload_id", to_hex(key.upload_id));
                   });
  return json.finish_response();
}

server::HttpResponse make_holds_response(const std::vector<catalog::Hold>& holds) {
  JsonWriter json;
  json.add_text("tag", catalog::compute_hold_tag(holds));
  json.add_objects("holds", holds, [](JsonWriter& member, const catalog::Hold& hold) {
    member.add_text("case", hold.case_id);
    member.add_text("truck", hold.truck);
    member.add_name(hold.name_prefix, "prefix");
    add_optional_time(member, "since", hold.since_ns);
    add_optional_time(member, "until", hold.until_ns);
    member.add_text("operator", hold.operator_name);
    member.add_unix_time("creation_time", hold.unix_seconds);
  });
  return json.finish_response();
}

server::HttpResponse make_retention_response(const catalog::RetentionRules& rules) {
  JsonWriter json;
  json.add_number("revision", catalog::get_policy_round(rules.revision));
  json.add_text("tag", std::to_string(rules.revision));
  json.add_text_or_null("operator", rules.operator_name);
  json.add_unix_time("change_time", rules.unix_seconds);
  json.add_objects("rules", rules.rules,
                   [](JsonWriter& member, const catalog::RetentionRule& rule) {
                     member.add_text("pattern", rule.pattern.get_text());
                     member.add_text("max_age", format_max_age(rule.max_age));
                     member.add_number("max_age_ms", rule.max_age.count());
                   });
  return json.finish_response();
}

}  // namespace haul::admin
