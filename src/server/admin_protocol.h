// The admin API: HTTPS POST requests whose bodies use base/codec.h. A response with status 200
// holds the call's Response; any other holds the text of an error.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "storage/catalog.h"
#include "tls/identity.h"
#include "upload/truck_report.h"

namespace haul::server {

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

struct MemberStatus {
  std::string name;
  std::string zone;
  SocketAddress listen_address;
  std::string state;
  HAUL_FIELDS(name, zone, listen_address, state)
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
  tls::UnixTime last_contact_time = 0;  // The present while the truck is connected.
  std::uint32_t connection_count = 0;
  upload::TruckReport report;
  HAUL_FIELDS(name, last_contact_time, connection_count, report)
};

// Returns the next trucks by name; none after the last.
struct TrucksCall {
  static constexpr std::string_view kPath = "/v1/trucks";
  using Response = std::vector<TruckStatus>;
  std::string after;
  HAUL_FIELDS(after)
};

inline constexpr unsigned kHttpOk = 200;

inline unsigned to_http_status(ErrorKind kind) {
  if (kind == ErrorKind::kUsage) return 400;
  if (kind == ErrorKind::kNotFound) return 404;
  return kind == ErrorKind::kTemporary ? 503 : 500;
}

inline ErrorKind to_error_kind(unsigned http_status) {
  for (const ErrorKind kind : {ErrorKind::kUsage, ErrorKind::kNotFound, ErrorKind::kTemporary}) {
    if (http_status == to_http_status(kind)) return kind;
  }
  return ErrorKind::kPermanent;
}

}  // namespace haul::server
