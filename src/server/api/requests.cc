#include "server/api/requests.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>

#include "base/tagged_codec.h"
#include "base/time.h"
#include "server/api/group_protocol.h"
#include "server/api/parameter_reader.h"

namespace haul::admin {
namespace {

// Smaller numbers are more likely a date without dashes, such as 20270108, than a time in 1970.
constexpr std::int64_t kMinUnixSeconds = 100'000'000;
constexpr std::int64_t kMaxUnixSeconds = 9'000'000'000;

const std::initializer_list<std::string_view> kRemoveElementNames{
    "name", "upload_id", "completion_sequence", "max_attempt_sequence"};

struct Cursor : upload::VersionKey {
  std::uint64_t page_id = 0;
  HAUL_FIELDS(truck, name, upload_id, page_id)
};

Expected<Cursor> decode_cursor(std::string_view text) {
  if (std::string bytes; absl::WebSafeBase64Unescape(std::string(text), &bytes)) {
    if (auto cursor = decode_tagged<Cursor>(to_bytes(bytes))) return std::move(*cursor);
  }
  return make_error(ErrorCause::kInvalidArgument, "{:?} is not the next_cursor of a page", text);
}

Expected<std::chrono::milliseconds> parse_age(std::string_view text) {
  const Expected<std::uint64_t> count = parse_unsigned(text);
  HAUL_TRY(count);
  if (*count <= kMaxUnixSeconds * 1000) return std::chrono::milliseconds(*count);
  return make_error(ErrorCause::kInvalidArgument, "{} exceeds {}", *count, kMaxUnixSeconds * 1000);
}

Expected<std::int64_t> parse_unix_seconds(std::string_view text) {
  const Expected<absl::Time> time = parse_time(text);
  HAUL_TRY(time);
  return std::clamp<std::int64_t>(absl::ToUnixSeconds(*time), 0, kMaxUnixSeconds);
}

std::string format_unix_seconds(std::int64_t seconds) {
  return absl::FormatTime(absl::FromUnixSeconds(seconds), absl::UTCTimeZone());
}

Expected<std::uint32_t> parse_limit(std::string_view text) {
  std::uint32_t limit = 0;
  if (absl::SimpleAtoi(std::string(text), &limit) && limit >= 1 && limit <= storage::kMaxPageSize) {
    return limit;
  }
  return make_error(ErrorCause::kInvalidArgument, "{:?} is not a number from 1 to {}", text,
                    storage::kMaxPageSize);
}

Expected<std::vector<catalog::ChangePosition>> parse_positions(std::string_view text) {
  std::vector<catalog::ChangePosition> positions;
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), ',', absl::SkipEmpty());
  for (const std::string& part : parts) {
    catalog::ChangePosition& position = positions.emplace_back();
    const char* end = part.data() + part.size();
    const char* next = part.data();
    for (std::uint64_t* number :
         {&position.server_id, &position.incarnation, &position.change_sequence}) {
      next = std::from_chars(next, end, *number, 16).ptr;
      if (next != end) ++next;
    }
    if (format_position(position) != part)
      return make_error(ErrorCause::kInvalidArgument, "{:?} is not one of the positions of a page",
                        part);
  }
  return positions;
}

void read_filter(ParameterReader& reader, catalog::VersionFilter& filter) {
  reader.read_required("truck", filter.truck, parse_text);
  reader.read_required("name", filter.name, parse_text);
  reader.read_optional("sha256", filter.sha256, parse_sha256);
  reader.read_optional("upload_id", filter.upload_id, parse_upload_id);
}

QueryParameters make_filter_parameters(const catalog::VersionFilter& filter) {
  QueryParameters parameters{{"truck", filter.truck}, {"name", filter.name}};
  if (filter.sha256) parameters.emplace("sha256", to_hex(*filter.sha256));
  if (filter.upload_id) parameters.emplace("upload_id", to_hex(*filter.upload_id));
  return parameters;
}

}  // namespace

Expected<> parse_status_request(QueryParameters parameters) {
  return ParameterReader(std::move(parameters)).finish_reading();
}

Expected<TrucksRequest> parse_trucks_request(QueryParameters parameters) {
  TrucksRequest request;
  while (const auto parameter = parameters.extract("skip_server")) {
    request.skipped_servers.insert(parameter.mapped());
  }
  while (const auto parameter = parameters.extract("name"))
    request.names.insert(parameter.mapped());
  if (request.names.size() > kMaxBatchCount ||
      (!request.names.empty() &&
       (parameters.contains("truck") || parameters.contains("selector")))) {
    return make_error(
        ErrorCause::kInvalidArgument,
        R"(parameter "name": it may occur up to {} times, without "truck" and "selector")",
        kMaxBatchCount);
  }
  ParameterReader reader(std::move(parameters));
  reader.read_optional("cursor", request.cursor, parse_text);
  reader.read_optional("end_cursor", request.end_cursor, parse_text);
  reader.read_optional("truck", request.truck, parse_text);
  reader.read_optional("selector", request.selector, parse_selector);
  HAUL_TRY(reader.finish_reading());
  return request;
}

Expected<ListRequest> parse_list_request(QueryParameters parameters) {
  ListRequest request;
  std::vector<std::string> label_texts;
  while (const auto parameter = parameters.extract("label"))
    label_texts.push_back(parameter.mapped());
  Expected<upload::Labels> selector = upload::parse_labels(label_texts);
  HAUL_TRY(selector);
  request.query.selector = std::move(*selector);
  ParameterReader reader(std::move(parameters));
  reader.read_optional("changed_since", request.query.changed_since, parse_positions);
  reader.read_optional("after_root", request.query.filter.after_root_number, parse_unsigned);
  reader.read_optional("after_root_id", request.query.after_root_id, parse_unsigned);
  reader.read_optional("truck", request.query.truck, parse_text);
  reader.read_optional("prefix", request.query.name_prefix, parse_text);
  std::optional<Cursor> cursor;
  reader.read_optional("cursor", cursor, decode_cursor);
  request.query.after = cursor;
  request.page_id = cursor ? cursor->page_id : 0;
  reader.read_optional("limit", request.query.limit, parse_limit);
  reader.read_optional("hidden", request.query.includes_hidden, parse_flag);
  reader.read_optional("since", request.since, parse_time);
  reader.read_optional("until", request.until, parse_time);
  reader.read_optional("completed_since", request.completed_since, parse_time);
  HAUL_TRY(reader.finish_reading());
  if (request.until && request.since > request.until)
    return make_error(ErrorCause::kInvalidArgument, "since must not be later than until");
  catalog::ListFilter& filter = request.query.filter;
  if (request.since) filter.since_ns = absl::ToUnixNanos(*request.since);
  if (request.until) filter.until_ns = absl::ToUnixNanos(*request.until);
  if (request.completed_since)
    filter.completed_since_seconds = absl::ToUnixSeconds(*request.completed_since);
  return request;
}

Expected<catalog::VersionQuery> parse_version_query(QueryParameters parameters) {
  catalog::VersionQuery query;
  ParameterReader reader(std::move(parameters));
  read_filter(reader, query.filter);
  reader.read_optional("partial", query.allow_partial, parse_flag);
  HAUL_TRY(reader.finish_reading());
  return query;
}

Expected<ContentRequest> parse_content_request(QueryParameters parameters) {
  ContentRequest request;
  ParameterReader reader(std::move(parameters));
  read_filter(reader, request.query.filter);
  reader.read_optional("partial", request.query.allow_partial, parse_flag);
  reader.read_optional("compares_sha256", request.is_seal_compared, parse_flag);
  HAUL_TRY(reader.finish_reading());
  return request;
}

Expected<catalog::RemoveQuery> parse_remove_query(QueryParameters parameters) {
  catalog::RemoveQuery query;
  ParameterReader reader(std::move(parameters));
  read_filter(reader, query.filter);
  reader.read_optional("keep_exported", query.keep_exported, parse_flag);
  reader.read_optional("hidden", query.includes_hidden, parse_flag);
  reader.read_optional("completion_sequence", query.completion_sequence, parse_unsigned);
  reader.read_optional("append_time", query.append_unix_seconds, parse_unix_seconds);
  reader.read_optional("max_attempt_sequence", query.max_attempt_sequence, parse_unsigned);
  reader.read_optional("dry_run", query.is_dry_run, parse_flag);
  catalog::AgeLimit limit;
  std::optional<std::chrono::milliseconds> min_age;
  reader.read_optional("min_age_ms", min_age, parse_age);
  reader.read_optional("before", limit.before_unix_seconds, parse_unix_seconds);
  reader.read_optional("trust_dates", limit.trusts_dates, parse_flag);
  HAUL_TRY(reader.finish_reading());
  if (min_age || limit.before_unix_seconds) {
    limit.min_age = min_age.value_or(0ms);
    query.age_limit = limit;
  } else if ((query.completion_sequence || query.append_unix_seconds) && !limit.trusts_dates) {
    return make_error(ErrorCause::kInvalidArgument,
                      "a conditional removal needs the parameter min_age_ms, before or "
                      "trust_dates; if this is `haul erase`, upgrade it");
  }
  if (query.filter.sha256 || query.filter.upload_id) return query;
  return make_error(ErrorCause::kInvalidArgument,
                    "a removal needs the parameter sha256 or upload_id");
}

Expected<std::vector<catalog::RemoveQuery>> parse_remove_batch(QueryParameters parameters) {
  if (!parameters.contains("upload_id"))
    return make_error(ErrorCause::kInvalidArgument, "parameter \"upload_id\": it is required");
  return parse_batch(std::move(parameters), kRemoveElementNames, parse_remove_query);
}

QueryParameters to_parameters(const TrucksRequest& request) {
  QueryParameters parameters{{"cursor", request.cursor}};
  if (request.end_cursor) parameters.emplace("end_cursor", *request.end_cursor);
  if (request.truck) parameters.emplace("truck", *request.truck);
  if (!request.selector.empty())
    parameters.emplace("selector", upload::format_labels(request.selector));
  for (const std::string& name : request.skipped_servers) parameters.emplace("skip_server", name);
  for (const std::string& name : request.names) parameters.emplace("name", name);
  return parameters;
}

QueryParameters to_parameters(const ListRequest& request) {
  const catalog::ListQuery& query = request.query;
  QueryParameters parameters{{"prefix", query.name_prefix}, {"limit", std::to_string(query.limit)}};
  if (query.truck) parameters.emplace("truck", *query.truck);
  for (const auto& [key, value] : query.selector)
    parameters.emplace("label", fmt::format("{}={}", key, value));
  if (query.includes_hidden) parameters.emplace("hidden", "true");
  if (query.after) parameters.emplace("cursor", format_cursor(*query.after));
  for (const auto& [name, time] : {std::pair("since", request.since),
                                   {"until", request.until},
                                   {"completed_since", request.completed_since}}) {
    if (time) parameters.emplace(name, absl::FormatTime(*time, absl::UTCTimeZone()));
  }
  return parameters;
}

QueryParameters to_parameters(const catalog::VersionQuery& query) {
  QueryParameters parameters = make_filter_parameters(query.filter);
  if (query.allow_partial) parameters.emplace("partial", "true");
  return parameters;
}

QueryParameters to_parameters(const ContentRequest& request) {
  QueryParameters parameters = to_parameters(request.query);
  if (request.is_seal_compared) parameters.emplace("compares_sha256", "true");
  return parameters;
}

QueryParameters to_parameters(const catalog::RemoveQuery& query) {
  QueryParameters parameters = make_filter_parameters(query.filter);
  if (query.keep_exported) parameters.emplace("keep_exported", "true");
  if (query.includes_hidden) parameters.emplace("hidden", "true");
  if (query.completion_sequence) {
    parameters.emplace("completion_sequence", std::to_string(*query.completion_sequence));
  }
  if (query.max_attempt_sequence) {
    parameters.emplace("max_attempt_sequence", std::to_string(*query.max_attempt_sequence));
  }
  if (query.is_dry_run) parameters.emplace("dry_run", "true");
  if (query.append_unix_seconds) {
    parameters.emplace("append_time", format_unix_seconds(*query.append_unix_seconds));
  }
  if (const std::optional<catalog::AgeLimit>& limit = query.age_limit) {
    parameters.emplace("min_age_ms", std::to_string(limit->min_age.count()));
    if (limit->before_unix_seconds) {
      parameters.emplace("before", format_unix_seconds(*limit->before_unix_seconds));
    }
    if (limit->trusts_dates) parameters.emplace("trust_dates", "true");
  }
  return parameters;
}

QueryParameters to_parameters(std::span<const catalog::RemoveQuery> queries) {
  QueryParameters parameters = to_parameters(queries.front());
  for (const catalog::RemoveQuery& query : queries.subspan(1)) {
    for (auto& [name, value] : to_parameters(query)) {
      if (std::ranges::count(kRemoveElementNames, name) > 0)
        parameters.emplace(name, std::move(value));
    }
  }
  return parameters;
}

std::string format_position(const catalog::ChangePosition& position) {
  return fmt::format("{:x}-{:x}-{:x}", position.server_id, position.incarnation,
                     position.change_sequence);
}

std::string format_cursor(const upload::VersionKey& key, std::uint64_t page_id) {
  return absl::WebSafeBase64Escape(
      std::string(to_string_view(encode_tagged(Cursor{key, page_id}))));
}

Expected<upload::VersionKey> parse_cursor(std::string_view text) { return decode_cursor(text); }

Expected<upload::VersionId> parse_upload_id(std::string_view text) {
  upload::VersionId id;
  if (text.size() != 2 * id.size() || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
    return make_error(ErrorCause::kInvalidArgument,
                      "{:?} is not an upload id of {} hexadecimal digits", text, 2 * id.size());
  }
  std::ranges::copy(absl::HexStringToBytes(std::string(text)), id.begin());
  return id;
}

Expected<absl::Time> parse_time(std::string_view text) {
  const std::string input(text);
  if (std::int64_t seconds = 0;
      absl::SimpleAtoi(input, &seconds) &&
      (seconds == 0 || (seconds >= kMinUnixSeconds && seconds <= kMaxUnixSeconds))) {
    return absl::FromUnixSeconds(seconds);
  }
  for (const char* format : {"%E4Y-%m-%d%ET%H:%M:%E*S%Ez", "%E4Y-%m-%d %H:%M:%E*S%Ez",
                             "%E4Y-%m-%d%ET%H:%M%Ez", "%E4Y-%m-%d"}) {
    if (absl::Time time; absl::ParseTime(format, input, &time, nullptr)) return time;
  }
  return make_error(
      ErrorCause::kInvalidArgument,
      "{:?} is not a time with a zone (2027-01-08T14:02:00Z, 2027-01-08T15:02+01:00), "
      "a UTC date (2027-01-08) or seconds since 1970",
      text);
}

}  // namespace haul::admin
