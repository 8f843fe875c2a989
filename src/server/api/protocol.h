// The admin API: HTTPS POST requests whose bodies use base/codec.h. A response with status 200
// holds the call's Response; any other holds the text of an error.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "server/storage/catalog.h"
#include "transport/tls/identity.h"
#include "upload/protocol/truck_report.h"

namespace haul::admin {

struct FindCall {
  static constexpr std::string_view kPath = "/v1/find";
  using Response = storage::CatalogEntry;
  storage::VersionQuery query;
  HAUL_FIELDS(query)
};

struct ReadCall {
  static constexpr std::string_view kPath = "/v1/read";
  using Response = SharedBytes;  // Sent as it is, without a length.
  storage::CatalogEntry entry;
  std::uint64_t offset = 0;
  HAUL_FIELDS(entry, offset)
};

struct ListCall {
  static constexpr std::string_view kPath = "/v1/list";
  using Response = storage::ListPage;
  storage::ListQuery query;
  HAUL_FIELDS(query)
};

struct RemoveCall {
  static constexpr std::string_view kPath = "/v1/remove";
  using Response = void;
  std::string truck;
  std::string name;
  Sha256Digest sha256{};
  HAUL_FIELDS(truck, name, sha256)
};

// A counter if its name ends in "_total", otherwise a gauge.
struct Metric {
  std::string name;  // Without the prefix "haul_".
  std::string help;
  std::string label_name;  // Empty if the metric has a single sample.
  struct Sample {
    std::string label_value;
    std::uint64_t value = 0;
    HAUL_FIELDS(label_value, value)
  };
  std::vector<Sample> samples;
  HAUL_FIELDS(name, help, label_name, samples)
};

// The first sample of the metric; 0 if it is absent.
inline std::uint64_t get_metric_value(const std::vector<Metric>& metrics, std::string_view name) {
  const auto metric = std::ranges::find(metrics, name, &Metric::name);
  return metric == metrics.end() || metric->samples.empty() ? 0 : metric->samples.front().value;
}

struct ServerSummary {
  std::string version;
  std::string unready_cause;
  std::uint64_t connection_count = 0;
  std::uint64_t stored_bytes = 0;
  std::uint64_t free_bytes = 0;
  HAUL_FIELDS(version, unready_cause, connection_count, stored_bytes, free_bytes)
};

struct MemberStatus {
  std::string name;
  std::string zone;
  SocketAddress listen_address;
  std::string state;
  std::optional<ServerSummary> summary;  // Empty if the server did not answer.
  HAUL_FIELDS(name, zone, listen_address, state, summary)
};

struct ServerStatus {
  std::string name;
  std::string version;
  SocketAddress listen_address;
  tls::UnixTime time = 0;
  std::string unready_cause;          // Empty if the server is ready.
  std::vector<std::string> warnings;  // Failures that do not prevent uploads.
  std::vector<Metric> metrics;
  std::vector<MemberStatus> members;  // The cluster map; empty on a single server.
  HAUL_FIELDS(name, version, listen_address, time, unready_cause, warnings, metrics, members)
};

struct StatusCall {
  static constexpr std::string_view kPath = "/v1/status";
  using Response = ServerStatus;
  HAUL_FIELDS()
};

struct TruckStatus {
  std::string name;
  tls::UnixTime last_contact_time = 0;  // Of its last handshake or report.
  std::int64_t report_time_ms = 0;      // Since 1970.
  std::uint32_t connection_count = 0;
  upload::TruckReport report;
  HAUL_FIELDS(name, last_contact_time, report_time_ms, connection_count, report)
};

// In the order of names.
struct TruckPage {
  std::vector<TruckStatus> trucks;
  std::optional<std::string> next;  // Empty on the last page.
  HAUL_FIELDS(trucks, next)
};

struct TrucksCall {
  static constexpr std::string_view kPath = "/v1/trucks";
  using Response = TruckPage;
  std::string after;                 // TruckPage::next of the previous page.
  std::vector<std::string> servers;  // The other servers whose trucks to include.
  HAUL_FIELDS(after, servers)
};

inline constexpr unsigned kHttpOk = 200;

inline unsigned to_http_status(ErrorCause cause) {
  if (cause == ErrorCause::kInvalidArgument) return 400;
  if (cause == ErrorCause::kNotFound) return 404;
  return cause == ErrorCause::kUnavailable ? 503 : 500;
}

inline ErrorCause to_error_cause(unsigned http_status) {
  for (const ErrorCause cause :
       {ErrorCause::kInvalidArgument, ErrorCause::kNotFound, ErrorCause::kUnavailable}) {
    if (http_status == to_http_status(cause)) return cause;
  }
  return ErrorCause::kFailed;
}

}  // namespace haul::admin
