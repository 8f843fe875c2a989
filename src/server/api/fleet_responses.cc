// The responses of responses.h that concern orders to trucks.
#include "server/api/json_values.h"
#include "server/api/responses.h"

namespace haul::admin {
namespace {

constexpr std::array kRequestStateNames{"pending", "uploading", "expired", "cancelled", "done"};

Json make_request_json(const RequestRecord& record) {
  const upload::FileRequest& request = record.request;
  const RequestState state = std::min(record.state, RequestState::kDone);
  return {{"id", fmt::format("{:016x}", request.id)},
          {"truck", record.truck},
          {"pattern", request.pattern},
          {"since", to_time_or_null(absl::FromUnixNanos(request.since_ns.value_or(0)))},
          {"until", to_time_or_null(absl::FromUnixNanos(request.until_ns.value_or(0)))},
          {"operator", record.operator_name},
          {"creation_time", tls::format_unix_time(record.creation_unix_seconds)},
          {"expiry_time", tls::format_unix_time(record.expiry_unix_seconds)},
          {"state", kRequestStateNames[static_cast<std::size_t>(state)]},
          {"matched_file_count", record.progress.matched_file_count},
          {"matched_bytes", record.progress.matched_bytes},
          {"saved_file_count", record.progress.saved_file_count}};
}

}  // namespace

server::HttpResponse make_json_response(const RequestRecord& record) {
  return serialize_response(make_request_json(record));
}

server::HttpResponse make_json_response(const RequestPage& page) {
  Json object{{"requests", Json::array()}, {"next_cursor", to_text_or_null(page.next)}};
  std::ranges::transform(page.requests, std::back_inserter(object["requests"]), make_request_json);
  return serialize_response(object);
}

server::HttpResponse make_json_response(const Configuration& configuration) {
  return serialize_response({{"truck", to_text_or_null(configuration.truck)},
                             {"version", configuration.version},
                             {"text", configuration.text}});
}

server::HttpResponse make_json_response(const SpoolReport& report) {
  Json object{{"truck", report.truck},
              {"report_time", tls::format_unix_time(report.report_time_ms / 1000)},
              {"order_version", report.listing.order_version},
              {"omitted_file_count", report.listing.omitted_count},
              {"files", Json::array()}};
  Json& files = object["files"];
  for (const upload::SpoolEntry& entry : report.listing.entries) {
    Json& file = files.emplace_back();
    file["truck"] = report.truck;
    add_name(file, entry.name);
    file["size"] = entry.size;
    file["modification_time"] =
        to_time_or_null(absl::FromUnixSeconds(entry.modification_unix_seconds));
    file["state"] = entry.state;
  }
  return serialize_response(object);
}

server::HttpResponse make_json_response(const ListingOrder& order) {
  return serialize_response({{"order_version", order.version}});
}

server::HttpResponse make_json_response(const CertificateDelivery& delivery) {
  return serialize_response({{"certificate_count", delivery.certificate_count}});
}

}  // namespace haul::admin
