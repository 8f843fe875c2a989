#include "server/api/responses.h"

#include <algorithm>
#include <iterator>

#include <absl/time/time.h>

#include <nlohmann/json.hpp>

#include "server/api/json_writer.h"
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

void add_upload(JsonWriter& json, const catalog::CatalogEntry& entry) {
  // A later answer may show less than one disk has, and that disk may have the last copy of a
  // commit, so neither bound is the answer.
  const auto keep_if_replicated = [&](auto value) {
    return entry.is_replicated ? std::optional(value) : std::nullopt;
  };
  json.add_text("truck", entry.key.truck);
  json.add_name(entry.key.name);
  json.add_text("upload_id", to_hex(entry.key.upload_id));
  json.add_number("size", entry.sha256 ? entry.size : keep_if_replicated(entry.size));
  json.add_text_or_null("sha256", entry.sha256 ? to_hex(*entry.sha256) : "");
  json.add_number("committed_offset", keep_if_replicated(entry.committed_offset));
  json.add_flag("complete", keep_if_replicated(entry.is_complete()));
  if (entry.is_removed) json.add_flag("removed", true);
  if (entry.is_being_removed) json.add_flag("removing", true);
  json.add_flag("replicated", entry.is_replicated);
  json.add_number("generation", entry.generation);
  json.add_number("completion_sequence", keep_if_replicated(entry.completion_sequence));
  json.add_number("sequence", entry.ordinal.value);
  if (entry.attempt_ordinal > entry.ordinal)
    json.add_number("attempt_sequence", entry.attempt_ordinal.value);
  json.add_text_or_null("export_key", entry.export_key);
  json.add_labels("labels", entry.labels);
  json.add_time("recording_start_time", absl::FromUnixNanos(entry.estimate_recording_start_ns()));
  if (entry.has_known_start()) json.add_flag("recording_start_known", true);
  json.add_time("modification_time", absl::FromUnixNanos(entry.modification_time_ns));
  if (entry.highest_end_ns != 0) {
    json.add_time("highest_modification_time", absl::FromUnixNanos(entry.highest_end_ns));
  }
  json.add_unix_time("completion_time", entry.is_replicated ? entry.completion_unix_seconds : 0);
  if (entry.append_unix_seconds != 0) json.add_unix_time("append_time", entry.append_unix_seconds);
  if (entry.root_number != 0) json.add_number("root_number", entry.root_number);
  if (entry.proven_age.count() > 0) json.add_number("proven_age_ms", entry.proven_age.count());
}

void add_removal(JsonWriter& json, const catalog::RemoveResult& result) {
  json.add_texts("kept_export_keys", result.kept_keys);
  if (result.max_attempt_sequence)
    json.add_number("max_attempt_sequence", *result.max_attempt_sequence);
}

void add_member(JsonWriter& json, const MemberStatus& member) {
  const std::optional<ServerSummary>& summary = member.summary;
  json.add_text("name", member.name);
  json.add_text("zone", member.zone);
  json.add_text("listen", member.listen_address.to_string());
  json.add_text("state", member.state);
  json.add_flag("reachable", summary.has_value());
  json.add_flag("ready", summary && summary->unready_cause.empty());
  if (!summary) return;
  json.add_text_or_null("unready_cause", summary->unready_cause);
  json.add_text("version", summary->version);
  json.add_number("connection_count", summary->connection_count);
  json.add_number("stored_bytes", summary->stored_bytes);
  json.add_number("free_bytes", summary->free_bytes);
}

void add_metric(JsonWriter& json, const Metric& metric) {
  if (metric.label_name.empty()) return json.add_number(metric.name, metric.samples.at(0).value);
  json.add_object(metric.name, [&] {
    for (const auto& [label_value, value] : metric.samples) json.add_number(label_value, value);
  });
}

// Adds nothing if neither the truck nor this server knows a document of `kind`.
void add_document(JsonWriter& json, std::string_view key, const TruckStatus& truck,
                  upload::DocumentKind kind) {
  upload::DocumentReport report;
  for (const upload::DocumentReport& candidate : truck.report.documents) {
    if (candidate.document.kind == kind) report = candidate;
  }
  upload::DocumentVersion latest{kind};
  for (const upload::DocumentVersion& candidate : truck.latest_documents) {
    if (candidate.kind == kind) latest = candidate;
  }
  if (latest.version == 0 && report.document.version == 0 && report.applied_version == 0) return;
  if (kind == upload::DocumentKind::kGroupConfiguration && truck.report.is_from_old_agent()) {
    report = {latest, "rejected", 0, "an agent of release 0.2 has no groups; upgrade it"};
  } else if (upload::supersedes_version(latest, report.document.version)) {
    report = {latest, "pending", report.applied_version};
  } else if (latest.version < report.document.version &&
             kind != upload::DocumentKind::kCertificate) {
    report = {latest, "pending", report.applied_version,
              fmt::format("the truck has version {}, which this server lacks; after a restore, "
                          "set the configuration again",
                          report.document.version)};
  }
  json.add_object(key, [&] {
    json.add_number("version", report.document.version);
    json.add_text("state", report.state);
    json.add_number("applied_version", report.applied_version);
    json.add_text_or_null("error", report.error);
  });
}

// A text with a time, or null if the text is empty.
void add_dated_text(JsonWriter& json, std::string_view key, std::string_view text_key,
                    const std::string& text, std::string_view time_key, std::int64_t unix_seconds) {
  if (text.empty()) return json.add_text_or_null(key, text);
  json.add_object(key, [&] {
    json.add_text(text_key, text);
    json.add_unix_time(time_key, unix_seconds);
  });
}

void add_certificate(JsonWriter& json, const TruckStatus& truck) {
  if (truck.certificate_serial.empty()) return json.add_text_or_null("certificate", "");
  json.add_object("certificate", [&] {
    json.add_text("serial", truck.certificate_serial);
    json.add_unix_time("expiry_time", truck.certificate_expiry_time);
    if (!truck.certificate_key_hash.empty()) json.add_text("key_hash", truck.certificate_key_hash);
  });
}

void add_link(JsonWriter& json, const upload::LinkReport& link) {
  json.add_text("name", link.name);
  json.add_text("state", link.state);
  json.add_number("sent_bytes", link.sent_bytes);
  json.add_text("kind", link.kind);
  json.add_number("bytes_per_second", link.bytes_per_second);
  json.add_number("month_bytes", link.month_bytes);
  json.add_number("previous_month_bytes", link.previous_month_bytes);
  json.add_number("monthly_quota_bytes", link.monthly_quota_bytes);
  json.add_text("quota_state", link.quota_state);
}

void add_truck(JsonWriter& json, const TruckStatus& truck) {
  const upload::TruckReport& report = truck.report;
  json.add_text("name", truck.name);
  json.add_labels("labels", truck.labels);
  json.add_text("last_contact", tls::format_unix_time(truck.last_contact_time));
  json.add_number("connection_count", truck.connection_count);
  json.add_number("backlog_file_count", report.backlog_file_count);
  json.add_number("backlog_bytes", report.backlog_bytes);
  const bool is_offline =
      report.blocked_by.empty() && truck.connection_count == 0 && report.backlog_file_count > 0;
  json.add_text_or_null("blocked_by", is_offline ? "offline" : report.blocked_by);
  json.add_number("spool_used_bytes", report.spool_used_bytes);
  json.add_number("spool_capacity_bytes", report.spool_capacity_bytes);
  json.add_number("dropped_file_count", report.dropped_file_count);
  json.add_number("dropped_bytes", report.dropped_bytes);
  json.add_unix_time("last_drop_time", report.last_drop_unix_seconds);
  json.add_number("gap_count", report.gap_count);
  json.add_flag("ordered", upload::has_granted_session(report.stamp));
  json.add_text_or_null("agent_version", report.agent_version);
  add_dated_text(json, "oldest_file", "name", report.oldest_file_name, "modification_time",
                 report.oldest_file_unix_seconds);
  add_dated_text(json, "last_error", "message", report.last_error, "time",
                 report.last_error_unix_seconds);
  add_certificate(json, truck);
  json.add_flag("revoked", truck.is_revoked);
  json.add_object("documents", [&] {
    add_document(json, "fleet_configuration", truck, upload::DocumentKind::kFleetConfiguration);
    add_document(json, "group_configuration", truck, upload::DocumentKind::kGroupConfiguration);
    add_document(json, "truck_configuration", truck, upload::DocumentKind::kTruckConfiguration);
    add_document(json, "certificate", truck, upload::DocumentKind::kCertificate);
  });
  json.add_objects("links", report.links, add_link);
  json.add_object("fallbacks", [&] {
    for (const auto& [cause, count] : report.fallbacks) json.add_number(cause, count);
  });
}

}  // namespace

server::HttpResponse make_json_response(const ServerStatus& status) {
  JsonWriter json;
  json.add_text("name", status.name);
  json.add_text("version", status.version);
  json.add_text("listen", status.listen_address.to_string());
  json.add_text("time", tls::format_unix_time(status.time));
  json.add_flag("ready", status.unready_cause.empty());
  json.add_text_or_null("unready_cause", status.unready_cause);
  json.add_texts("warnings", status.warnings);
  json.add_texts("unsigned_revocations", status.unsigned_revocations);
  json.add_objects("servers", status.members, add_member);
  json.add_object("metrics", [&] {
    for (const Metric& metric : status.metrics) add_metric(json, metric);
  });
  return json.finish_response();
}

server::HttpResponse make_json_response(const FleetPage& page) {
  JsonWriter json;
  json.add_text_or_null("next_cursor", page.page.next.value_or(""));
  json.add_texts("unreachable_servers", page.unreachable_servers);
  json.add_flag("complete", page.is_complete);
  if (!page.split_cursors.empty()) json.add_texts("split_cursors", page.split_cursors);
  // Last, so that a client can read the other members without them.
  json.add_objects("trucks", page.page.trucks, add_truck);
  return json.finish_response();
}

server::HttpResponse make_json_response(const catalog::CatalogEntry& entry) {
  JsonWriter json;
  add_upload(json, entry);
  return json.finish_response();
}

server::HttpResponse make_json_response(const UploadPage& page) {
  JsonWriter json;
  json.add_objects("uploads", page.entries, add_upload);
  json.add_text_or_null("next_cursor",
                        page.next ? format_cursor(*page.next, page.next_page_id) : "");
  if (!page.missing_servers.empty()) json.add_texts("missing_servers", page.missing_servers);
  if (page.unix_seconds != 0) json.add_unix_time("time", page.unix_seconds);
  std::vector<std::string> positions;
  std::ranges::transform(page.positions, std::back_inserter(positions), format_position);
  if (!positions.empty()) json.add_texts("positions", positions);
  if (!page.root_numbers.empty()) {
    json.add_object("root_numbers", [&] {
      for (const auto& [truck, number] : page.root_numbers) json.add_number(truck, number);
    });
    json.add_object("root_ids", [&] {
      for (const auto& [truck, id] : page.root_ids) json.add_number(truck, id);
    });
  }
  if (page.is_root_replaced) json.add_flag("root_replaced", true);
  return json.finish_response();
}

server::HttpResponse make_json_response(const catalog::RemoveResult& result) {
  JsonWriter json;
  add_removal(json, result);
  return json.finish_response();
}

server::HttpResponse make_json_response(
    const std::vector<Expected<catalog::RemoveResult>>& results) {
  JsonWriter json;
  json.add_results(results, add_removal);
  return json.finish_response();
}

server::HttpResponse make_json_response(const catalog::LockReport& report) {
  JsonWriter json;
  json.add_text("status", catalog::kLockStatusNames.at(static_cast<std::size_t>(report.status)));
  json.add_texts("locked_export_keys", report.locked_keys);
  return json.finish_response();
}

void JsonWriter::add_error(const Error& error) {
  add_text("cause", find_error_mapping(error).name);
  add_text("message", error.message);
}

void JsonWriter::add_failed_element(std::size_t index, const Error& error) {
  add_error(error);
  failed_elements_[index] = find_error_mapping(error).status;
}

server::HttpResponse make_error_response(const Error& error) {
  JsonWriter json;
  json.add_error(error);
  return json.finish_response(find_error_mapping(error).status);
}

Error parse_error_response(long status, std::string_view body) {
  Error error{status == kHttpUnavailable ? ErrorCause::kUnavailable : ErrorCause::kFailed,
              fmt::format("HTTP status {}: {:?}", status, body.substr(0, 200))};
  auto object = nlohmann::json::parse(body, nullptr, /*allow_exceptions=*/false);
  if (!object.is_object() || !object["cause"].is_string() || !object["message"].is_string()) {
    return error;
  }
  const auto* mapping =
      std::ranges::find(kErrorMappings, object["cause"].get<std::string>(), &ErrorMapping::name);
  return {mapping == kErrorMappings.end() ? error.cause : mapping->cause, object["message"]};
}

}  // namespace haul::admin
