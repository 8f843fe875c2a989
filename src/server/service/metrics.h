// The metrics of a server, which `haul status` and Prometheus both show.
#pragma once

#include <string>
#include <vector>

#include "server/api/protocol.h"
#include "server/exporter/exporter.h"
#include "server/fleet/truck_registry.h"
#include "transport/io/network.h"
#include "transport/mptcp/counters.h"
#include "transport/tls/context.h"
#include "upload/server/server.h"

namespace haul::server {

// Samples with the same name and label value are summed, so each shard adds its own.
class MetricSet {
 public:
  void add(std::string_view name, std::string_view help, std::uint64_t value,
           std::string_view label_name = {}, std::string_view label_value = {});
  [[nodiscard]] const std::vector<admin::Metric>& get_metrics() const { return metrics_; }

 private:
  std::vector<admin::Metric> metrics_;
};

struct ShardStatistics {
  mptcp::Counters transport;
  std::size_t connection_count = 0;
  std::size_t subflow_count = 0;
  std::size_t receive_buffer_bytes = 0;
  runtime::DropCounts drops;
  tls::Context::Counters tls;
  upload::SessionCounters upload;
  upload::UploadCounters ingest;
};

void add_shard_metrics(const ShardStatistics& shard, MetricSet& metrics);
void add_upload_metrics(const upload::UploadCounters& upload, MetricSet& metrics);
void add_storage_metrics(const storage::StorageStatistics& storage, MetricSet& metrics);
void add_export_metrics(const exporter::ExportStatistics& statistics, MetricSet& metrics);
void add_process_metrics(MetricSet& metrics);

// The Prometheus text format, with series for each truck unless `trucks` is null.
std::string format_prometheus_text(const admin::ServerStatus& status, const TruckRegistry* trucks);

}  // namespace haul::server
