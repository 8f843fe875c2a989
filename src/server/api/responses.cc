#include "server/api/responses.h"

#include <absl/time/time.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "server/api/json_values.h"
#include "server/api/requests.h"

namespace haul::admin {
namespace {

constexpr unsigned kHttpUnavailable = 503;

struct ErrorMapping {
  ErrorCause cause;
  std::string_view name;
  unsigned status;
};

constexpr std::array kErrorMappings{
    ErrorMapping{ErrorCause::kFailed, "failed", 500},
    ErrorMapping{ErrorCause::kInvalidArgument, "invalid_argument", 400},
    ErrorMapping{ErrorCause::kPermissionDenied, "permission_denied", 403},
    ErrorMapping{ErrorCause::kNotFound, "not_found", 404},
    ErrorMapping{ErrorCause::kRemoved, "not_found", 404},
    ErrorMapping{ErrorCause::kLimitExceeded, "limit_exceeded", 422},
    ErrorMapping{ErrorCause::kDamaged, "damaged", 500},
    ErrorMapping{ErrorCause::kContentMismatch, "damaged", 500},
    ErrorMapping{ErrorCause::kUnavailable, "unavailable", kHttpUnavailable},
};

const ErrorMapping& find_error_mapping(const Error& error) {
  const auto* mapping = std::ranges::find(kErrorMappings, error.cause, &ErrorMapping::cause);
  if (mapping != kErrorMappings.end()) return *mapping;
  return find_error_mapping(
      {error.is_temporary() ? ErrorCause::kUnavailable : ErrorCause::kFailed});
}

Json make_upload_json(const catalog::CatalogEntry& entry) {
  Json object;
  object["truck"] = entry.key.truck;
  add_name(object, entry.key.name);
  object["upload_id"] = to_hex(entry.key.upload_id);
  object["size"] = entry.size;
  object["sha256"] = to_text_or_null(entry.sha256 ? to_hex(*entry.sha256) : "");
  object["committed_offset"] = entry.committed_offset;
  object["complete"] = entry.is_complete();
  if (entry.is_removed) object["removed"] = true;
  object["replicated"] = entry.is_replicated;
  object["generation"] = entry.generation;
  object["completion_sequence"] = entry.completion_sequence;
  object["export_key"] = to_text_or_null(entry.export_key);
  object["modification_time"] = to_time_or_null(absl::FromUnixNanos(entry.modification_time_ns));
  object["completion_time"] = to_time_or_null(absl::FromUnixSeconds(entry.completion_unix_seconds));
  return object;
}

Json make_member_json(const MemberStatus& member) {
  Json object{{"name", member.name},
              {"zone", member.zone},
              {"listen", member.listen_address.to_string()},
              {"state", member.state},
              {"reachable", member.summary.has_value()},
              {"ready", member.summary && member.summary->unready_cause.empty()}};
  if (const auto& summary = member.summary) {
    object.update({{"unready_cause", to_text_or_null(summary->unready_cause)},
                   {"version", summary->version},
                   {"connection_count", summary->connection_count},
                   {"stored_bytes", summary->stored_bytes},
                   {"free_bytes", summary->free_bytes}});
  }
  return object;
}

Json make_documents_json(const TruckStatus& truck) {
  using upload::DocumentKind;
  Json object = Json::object();
  for (const auto& [kind, name] :
       {std::pair(DocumentKind::kFleetConfiguration, "fleet_configuration"),
        {DocumentKind::kTruckConfiguration, "truck_configuration"},
        {DocumentKind::kCertificate, "certificate"}}) {
    upload::DocumentReport report;
    for (const upload::DocumentReport& candidate : truck.report.documents) {
      if (candidate.document.kind == kind) report = candidate;
    }
    for (const upload::DocumentVersion& latest : truck.latest_documents) {
      if (latest.kind == kind && latest.version > report.document.version) {
        report = {latest, "pending", report.applied_version};
      }
    }
    if (report.document.version == 0) continue;
    object[name] = {{"version", report.document.version},
                    {"state", report.state},
                    {"applied_version", report.applied_version},
                    {"error", to_text_or_null(report.error)}};
  }
  return object;
}

// Null if `text` is empty.
Json make_dated_json(const char* text_key, const std::string& text, const char* time_key,
                     std::int64_t unix_seconds) {
  if (text.empty()) return {};
  return {{text_key, text}, {time_key, to_time_or_null(absl::FromUnixSeconds(unix_seconds))}};
}

Json make_truck_json(const TruckStatus& truck) {
  const upload::TruckReport& report = truck.report;
  Json object{{"name", truck.name},
              {"last_contact", tls::format_unix_time(truck.last_contact_time)},
              {"connection_count", truck.connection_count},
              {"backlog_file_count", report.backlog_file_count},
              {"backlog_bytes", report.backlog_bytes},
              {"spool_used_bytes", report.spool_used_bytes},
              {"spool_capacity_bytes", report.spool_capacity_bytes},
              {"dropped_file_count", report.dropped_file_count},
              {"dropped_bytes", report.dropped_bytes},
              {"agent_version", to_text_or_null(report.agent_version)},
              {"oldest_file", make_dated_json("name", report.oldest_file_name, "modification_time",
                                              report.oldest_file_unix_seconds)},
              {"last_error", make_dated_json("message", report.last_error, "time",
                                             report.last_error_unix_seconds)},
              {"certificate", make_dated_json("serial", truck.certificate_serial, "expiry_time",
                                              truck.certificate_expiry_time)},
              {"revoked", truck.is_revoked},
              {"documents", make_documents_json(truck)},
              {"links", Json::array()},
              {"fallbacks", Json::object()}};
  for (const upload::LinkReport& link : report.links) {
    object["links"].push_back(
        {{"name", link.name},
         {"state", link.state},
         {"sent_bytes", link.sent_bytes},
         {"kind", link.kind},
         {"bytes_per_second", link.bytes_per_second},
         {"month_bytes", link.month_bytes},
         {"monthly_quota_bytes",
          link.monthly_quota_bytes ? Json(*link.monthly_quota_bytes) : Json()},
         {"quota_state", link.quota_state}});
  }
  for (const auto& [cause, count] : report.fallbacks) object["fallbacks"][cause] = count;
  return object;
}

}  // namespace

server::HttpResponse make_json_response(const ServerStatus& status) {
  Json object{{"name", status.name},
              {"version", status.version},
              {"listen", status.listen_address.to_string()},
              {"time", tls::format_unix_time(status.time)},
              {"ready", status.unready_cause.empty()},
              {"unready_cause", to_text_or_null(status.unready_cause)},
              {"warnings", status.warnings},
              {"servers", Json::array()},
              {"metrics", Json::object()}};
  for (const MemberStatus& member : status.members) {
    object["servers"].push_back(make_member_json(member));
  }
  for (const Metric& metric : status.metrics) {
    Json& target = object["metrics"][metric.name];
    for (const auto& [label_value, value] : metric.samples) {
      (metric.label_name.empty() ? target : target[label_value]) = value;
    }
  }
  return serialize_response(object);
}

server::HttpResponse make_json_response(const FleetPage& page) {
  Json object{{"trucks", Json::array()},
              {"next_cursor", to_text_or_null(page.page.next.value_or(""))},
              {"unreachable_servers", page.unreachable_servers}};
  std::ranges::transform(page.page.trucks, std::back_inserter(object["trucks"]), make_truck_json);
  return serialize_response(object);
}

server::HttpResponse make_json_response(const catalog::CatalogEntry& entry) {
  return serialize_response(make_upload_json(entry));
}

server::HttpResponse make_json_response(const catalog::ListPage& page) {
  Json object{{"uploads", Json::array()},
              {"next_cursor", page.next ? Json(format_cursor(*page.next)) : Json()}};
  std::ranges::transform(page.entries, std::back_inserter(object["uploads"]), make_upload_json);
  return serialize_response(object);
}

server::HttpResponse make_json_response(const catalog::RemoveResult& result) {
  return serialize_response({{"kept_export_keys", result.kept_keys}});
}

server::HttpResponse make_error_response(const Error& error) {
  const ErrorMapping& mapping = find_error_mapping(error);
  return serialize_response({{"cause", mapping.name}, {"message", error.message}}, mapping.status);
}

Error parse_error_response(long status, std::string_view body) {
  Error error{status == kHttpUnavailable ? ErrorCause::kUnavailable : ErrorCause::kFailed,
              fmt::format("HTTP status {}: {:?}", status, body.substr(0, 200))};
  Json object = Json::parse(body, nullptr, /*allow_exceptions=*/false);
  if (!object.is_object() || !object["cause"].is_string() || !object["message"].is_string()) {
    return error;
  }
  const auto* mapping =
      std::ranges::find(kErrorMappings, object["cause"].get<std::string>(), &ErrorMapping::name);
  return {mapping == kErrorMappings.end() ? error.cause : mapping->cause, object["message"]};
}

}  // namespace haul::admin
