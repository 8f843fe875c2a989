// The responses of responses.h that concern orders to trucks.
#include "server/api/json_writer.h"
#include "server/api/responses.h"

namespace haul::admin {
namespace {

constexpr std::array kRequestStateNames{"pending", "uploading", "expired", "cancelled", "done"};

void add_request(JsonWriter& json, const RequestRecord& record) {
  const upload::FileRequest& request = record.request;
  const RequestState state = std::min(record.state, RequestState::kDone);
  json.add_text("id", fmt::format("{:016x}", request.id));
  json.add_text("truck", record.truck);
  json.add_name(request.get_pattern(), "pattern");
  json.add_time("since", absl::FromUnixNanos(request.since_ns.value_or(0)));
  json.add_time("until", absl::FromUnixNanos(request.get_until_ns().value_or(0)));
  json.add_text("operator", record.operator_name);
  json.add_unix_time("creation_time", record.creation_unix_seconds);
  json.add_unix_time("expiry_time", record.expiry_unix_seconds);
  json.add_text("state", kRequestStateNames[static_cast<std::size_t>(state)]);
  json.add_number("matched_file_count", record.progress.matched_file_count);
  json.add_number("matched_bytes", record.progress.matched_bytes);
  json.add_number("saved_file_count", record.progress.saved_file_count);
}

void add_spool_entry(JsonWriter& json, const upload::SpoolEntry& entry) {
  json.add_name(entry.name);
  json.add_number("size", entry.size);
  json.add_unix_time("recording_start_time", entry.estimate_start_unix_seconds());
  json.add_unix_time("modification_time", entry.modification_unix_seconds);
  json.add_text("state", entry.state);
}

}  // namespace

server::HttpResponse make_json_response(const RequestRecord& record) {
  JsonWriter json;
  add_request(json, record);
  return json.finish_response();
}

server::HttpResponse make_json_response(const std::vector<Expected<RequestRecord>>& results) {
  JsonWriter json;
  json.add_results(results, add_request);
  return json.finish_response();
}

server::HttpResponse make_json_response(const RequestPage& page) {
  JsonWriter json;
  json.add_objects("requests", page.requests, add_request);
  json.add_text_or_null("next_cursor", page.next);
  return json.finish_response();
}

server::HttpResponse make_json_response(const Configuration& configuration) {
  JsonWriter json;
  json.add_text_or_null("truck", configuration.truck);
  json.add_number("version", configuration.version);
  json.add_text("text", configuration.text);
  return json.finish_response();
}

server::HttpResponse make_json_response(const SpoolReport& report) {
  JsonWriter json;
  json.add_text("truck", report.truck);
  json.add_unix_time("report_time", report.report_time_ms / 1000);
  json.add_flag("ordered", report.is_ordered);
  json.add_number("order_version", report.listing.order_version);
  json.add_number("omitted_file_count", report.listing.omitted_count);
  json.add_objects("files", report.listing.entries,
                   [&](JsonWriter& file, const upload::SpoolEntry& entry) {
                     file.add_text("truck", report.truck);
                     add_spool_entry(file, entry);
                   });
  return json.finish_response();
}

server::HttpResponse make_json_response(const ListingOrder& order) {
  JsonWriter json;
  json.add_number("order_version", order.version);
  return json.finish_response();
}

server::HttpResponse make_json_response(const CertificateDelivery& delivery) {
  JsonWriter json;
  json.add_number("certificate_count", delivery.certificate_count);
  return json.finish_response();
}

}  // namespace haul::admin
