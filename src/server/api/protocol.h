// The state of servers and trucks, as servers exchange it and the admin API reports it.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "transport/tls/identity.h"
#include "upload/protocol/labels.h"
#include "upload/protocol/truck_report.h"

namespace haul::admin {

// A counter if its name ends in "_total", otherwise a gauge.
struct Metric {
  std::string name;  // Without the prefix "haul_".
  std::string help;
  std::string label_name;  // Empty if the metric has a single sample.
  struct Sample {
    std::string label_value;
    std::uint64_t value = 0;
  };
  std::vector<Sample> samples;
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
  std::string retention_failure;
  HAUL_FIELDS(version, unready_cause, connection_count, stored_bytes, free_bytes, retention_failure)
};

struct MemberStatus {
  std::string name;
  std::string zone;
  SocketAddress listen_address;
  std::string state;
  std::optional<ServerSummary> summary;  // Empty if the server did not answer.
};

struct ServerStatus {
  std::string name;
  std::string version;
  SocketAddress listen_address;
  tls::UnixTime time = 0;
  std::string unready_cause;          // Empty if the server is ready.
  std::vector<std::string> warnings;  // Failures that do not prevent uploads.
  std::vector<Metric> metrics;
  std::vector<MemberStatus> members;              // The cluster map; empty on a single server.
  std::vector<std::string> unsigned_revocations;  // Serial numbers that no signed list covers.
  std::string retention_failure;                  // It is in `warnings`, and peers report it too.
};

struct TruckStatus {
  std::string name;
  tls::UnixTime last_contact_time = 0;  // Of its last handshake, heartbeat or report.
  std::int64_t report_time_ms = 0;      // Since 1970.
  std::uint32_t connection_count = 0;
  upload::TruckReport report;
  std::int64_t handshake_time_ms = 0;
  std::string certificate_serial;  // Of that handshake.
  tls::UnixTime certificate_expiry_time = 0;
  std::string certificate_key_hash;
  upload::ReportStamp superseded_stamp;  // See fleet::ReportRank.
  HAUL_FIELDS(name, last_contact_time, report_time_ms, connection_count, report, handshake_time_ms,
              certificate_serial, certificate_expiry_time, certificate_key_hash, superseded_stamp)

  // The server that answers the operator adds these.
  bool is_revoked = false;
  std::vector<upload::DocumentVersion> latest_documents;
  upload::Labels labels;
};

// In the order of names.
struct TruckPage {
  std::vector<TruckStatus> trucks;
  std::optional<std::string> next;                // Empty on the last page.
  std::uint64_t fleet_configuration_version = 0;  // The highest of any truck, on any page.
  HAUL_FIELDS(trucks, next, fleet_configuration_version)
};

// The trucks of all servers that answered.
struct FleetPage {
  TruckPage page;
  std::vector<std::string> unreachable_servers;
  bool is_complete = true;  // False if two replicas of some truck were unreachable or skipped.
  // Only on a first page. They divide the rest into ranges that a client can read in parallel.
  std::vector<std::string> split_cursors;
};

}  // namespace haul::admin
