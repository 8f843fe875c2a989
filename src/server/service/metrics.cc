#include "server/service/metrics.h"

#include <absl/strings/str_replace.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <utility>

#include "base/text.h"

namespace haul::server {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

// Bounds a scrape to about 10 MB; `haul status` lists every truck.
constexpr std::size_t kMaxScrapedTruckCount = 16'384;

// Transport counters whose names have one of these prefixes form one metric, labelled by cause.
struct CounterGroup {
  std::string_view prefix;
  std::string_view name;
  std::string_view help;
};
constexpr std::array<CounterGroup, 3> kCounterGroups{
    {{"fallback_", "fallbacks_total", "Connections that fell back to plain TCP."},
     {"reset_", "subflow_resets_total", "Subflows that this server reset."},
     {"join_refused_", "refused_joins_total", "Joins that were refused."}}};

void add_transport_metrics(const mptcp::Counters& counters, MetricSet& metrics) {
  for (std::size_t index = 0; index < mptcp::kCounterNames.size(); ++index) {
    const std::string_view name = mptcp::kCounterNames[index];
    const auto* group = std::ranges::find_if(kCounterGroups, [&](const CounterGroup& candidate) {
      return name.starts_with(candidate.prefix);
    });
    if (group == kCounterGroups.end()) {
      metrics.add("transport_events_total", "Other counters of the transport.",
                  counters.values[index], "event", name);
    } else {
      metrics.add(group->name, group->help, counters.values[index], "cause",
                  name.substr(group->prefix.size()));
    }
  }
}

prometheus::MetricFamily make_family(const std::string& name, const std::string& help) {
  return {
      "haul_" + name, help,
      name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge};
}

void add_sample(prometheus::MetricFamily& family, Labels labels, std::uint64_t value,
                double scale = 1) {
  prometheus::ClientMetric& sample = family.metric.emplace_back();
  sample.label = std::move(labels);
  sample.counter.value = sample.gauge.value = static_cast<double>(value) * scale;
}

// A truck may repeat a label, which Prometheus would refuse as a duplicate series.
template <typename Entry>
std::map<std::string, std::uint64_t> sum_by_label(const std::vector<Entry>& entries,
                                                  std::string Entry::*label,
                                                  std::uint64_t Entry::*value) {
  std::map<std::string, std::uint64_t> sums;
  for (const Entry& entry : entries) sums[escape_unprintable(entry.*label)] += entry.*value;
  return sums;
}

struct TruckFamilies {
  using Family = prometheus::MetricFamily;
  Family contact = make_family("truck_last_contact_timestamp_seconds",
                               "When the truck last connected or reported.");
  Family files = make_family("truck_backlog_files", "Files that the truck has yet to save.");
  Family bytes = make_family("truck_backlog_bytes", "Bytes that the truck has yet to save.");
  Family used = make_family("truck_spool_used_bytes", "Used space of the spool's file system.");
  Family capacity = make_family("truck_spool_capacity_bytes", "Size of the spool's file system.");
  Family dropped = make_family("truck_dropped_files_total",
                               "Unsaved files that the truck deleted for free space.");
  Family links = make_family("truck_sent_bytes_total", "Bytes that the truck sent, by link.");
  Family fallbacks =
      make_family("truck_fallbacks_total", "Fallbacks and resets that the truck saw.");

  Family month_bytes =
      make_family("truck_month_bytes", "Bytes billed in the current month, by link.");
  Family exhausted_quotas = make_family(
      "truck_exhausted_quotas", "Links that have used up their quota, or all but its reserve.");
  Family refused_documents =
      make_family("truck_refused_documents",
                  "Configurations and certificates that the truck rejected or rolled back.");
  Family expiry = make_family("truck_certificate_expiry_timestamp_seconds",
                              "When the certificate of the truck's last handshake expires.");

  void add_agent_samples(const prometheus::ClientMetric::Label& name,
                         const upload::TruckReport& report) {
    for (const auto& [link, size] :
         sum_by_label(report.links, &upload::LinkReport::name, &upload::LinkReport::month_bytes)) {
      add_sample(month_bytes, {name, {"link", link}}, size);
    }
    add_sample(exhausted_quotas, {name}, std::ranges::count_if(report.links, [](const auto& link) {
                 return link.quota_state == "reserve" || link.quota_state == "exhausted";
               }));
    add_sample(refused_documents, {name},
               std::ranges::count_if(report.documents, [](const auto& document) {
                 return document.state == "rejected" || document.state == "rolled_back";
               }));
  }

  void add_truck(const admin::TruckStatus& truck) {
    const prometheus::ClientMetric::Label name{"truck", truck.name};
    const upload::TruckReport& report = truck.report;
    add_sample(dropped, {name}, report.dropped_file_count);
    add_sample(contact, {name}, truck.last_contact_time);
    add_sample(files, {name}, report.backlog_file_count);
    add_sample(bytes, {name}, report.backlog_bytes);
    if (truck.certificate_expiry_time > 0)
      add_sample(expiry, {name}, truck.certificate_expiry_time);
    if (!report.agent_version.empty()) add_agent_samples(name, report);
    if (report.spool_capacity_bytes > 0) {
      add_sample(used, {name}, report.spool_used_bytes);
      add_sample(capacity, {name}, report.spool_capacity_bytes);
    }
    for (const auto& [link, size] :
         sum_by_label(report.links, &upload::LinkReport::name, &upload::LinkReport::sent_bytes)) {
      add_sample(links, {name, {"link", link}}, size);
    }
    for (const auto& [cause, count] : sum_by_label(report.fallbacks, &upload::FallbackReport::cause,
                                                   &upload::FallbackReport::count)) {
      add_sample(fallbacks, {name, {"cause", cause}}, count);
    }
  }
};

// A sample takes ten times the memory of its text, so each page is formatted by itself.
std::string format_truck_metrics(const TruckRegistry& trucks) {
  constexpr std::size_t kPageSize = 128;
  std::map<std::string, std::string> texts;  // By family.
  std::size_t truck_count = 0;
  for (admin::TruckPage page{.next = ""}; page.next && truck_count < kMaxScrapedTruckCount;) {
    page = trucks.list_trucks(*page.next, kPageSize);
    TruckFamilies truck;
    for (const admin::TruckStatus& entry : page.trucks) {
      // A truck that is out of service raises no alert.
      if (!trucks.is_revoked(entry)) truck.add_truck(entry);
    }
    truck_count += truck.contact.metric.size();
    for (const auto* family :
         {&truck.contact, &truck.files, &truck.bytes, &truck.used, &truck.capacity, &truck.dropped,
          &truck.links, &truck.fallbacks, &truck.month_bytes, &truck.exhausted_quotas,
          &truck.refused_documents, &truck.expiry}) {
      if (family->metric.empty()) continue;
      const std::string page_text = prometheus::TextSerializer().Serialize({*family});
      std::string& text = texts[family->name];
      // Only the first page keeps the lines HELP and TYPE.
      text.append(page_text, text.empty() ? 0 : page_text.find('\n' + family->name) + 1);
    }
  }
  std::string text;
  for (auto& [name, family_text] : texts) text += std::exchange(family_text, {});
  return text;
}

}  // namespace

void MetricSet::add(std::string_view name, std::string_view help, std::uint64_t value,
                    std::string_view label_name, std::string_view label_value) {
  auto metric = std::ranges::find(metrics_, name, &admin::Metric::name);
  if (metric == metrics_.end()) {
    metric =
        metrics_.insert(metric, {std::string(name), std::string(help), std::string(label_name)});
  }
  auto sample =
      std::ranges::find(metric->samples, label_value, &admin::Metric::Sample::label_value);
  if (sample == metric->samples.end()) {
    sample = metric->samples.insert(sample, {std::string(label_value)});
  }
  sample->value += value;
}

void add_shard_metrics(const ShardStatistics& shard, MetricSet& metrics) {
  const upload::SessionCounters& upload = shard.upload;
  metrics.add("connections", "Open Multipath TCP connections.", shard.connection_count);
  metrics.add("subflows", "Open subflows.", shard.subflow_count);
  metrics.add("receive_buffer_bytes", "Bytes in receive buffers.", shard.receive_buffer_bytes);
  metrics.add("receive_drops_total", "Packets that a full receive ring or socket dropped.",
              shard.drops.receive_drop_count);
  for (const auto& [number, count] : shard.drops.send_errors.counts) {
    metrics.add("send_errors_total", "Packets that the kernel refused to send.", count, "cause",
                std::system_category().message(number));
  }
  metrics.add("pending_handshakes", "Connections in their TLS handshake.", upload.handshake_count);
  metrics.add("unsynced_bytes", "Received bytes that await a disk.", upload.unreleased_bytes);
  metrics.add("received_payload_bytes_total",
              "File content as it crossed the links: compressed, and with copies.",
              upload.payload_bytes);
  metrics.add("refused_sessions_total", "Connections refused by a limit, a role or a revocation.",
              upload.refused_session_count);
  metrics.add("protocol_errors_total", "Connections closed for a malformed message.",
              upload.protocol_error_count);
  metrics.add("record_failures_total", "TLS records that a path rewrote.",
              upload.record_failure_count);
  for (const auto& [result, count] :
       {std::pair("full", shard.tls.full_handshake_count),
        std::pair("resumed", shard.tls.resumed_handshake_count),
        std::pair("certificate_refused", shard.tls.certificate_failure_count),
        std::pair("malformed", shard.tls.handshake_failure_count)}) {
    metrics.add("handshakes_total", "TLS handshakes with trucks.", count, "result", result);
  }
  add_transport_metrics(shard.transport, metrics);
}

void add_upload_metrics(const upload::UploadCounters& upload, MetricSet& metrics) {
  metrics.add("open_uploads", "Uploads that a truck has open.", upload.open_upload_count);
  metrics.add("received_bytes_total", "File bytes from trucks that extended an upload's prefix.",
              upload.appended_bytes);
  metrics.add("reassembly_bytes", "File bytes that arrived ahead of their upload's prefix.",
              upload.reassembly_bytes);
  metrics.add("rejected_bytes_total", "File bytes discarded for lack of reassembly memory.",
              upload.rejected_bytes);
  metrics.add("waiting_trucks", "Connection pools that an overload makes wait for a time slice.",
              upload.waiting_pool_count);
  metrics.add("admitted_trucks_limit", "Connection pools that may send at once.",
              upload.admitted_pool_limit);
  metrics.add("pipeline_limit_bytes",
              "Bytes that may await a commit while a link is saturated; otherwise 0.",
              upload.pipeline_limit_bytes);
  metrics.add("preemptions_total", "Time slices that were ended for other trucks.",
              upload.preemption_count);
  for (const auto& [event, count] : {std::pair("opened", upload.opened_upload_count),
                                     std::pair("completed", upload.completed_upload_count),
                                     std::pair("failed", upload.failed_upload_count)}) {
    metrics.add("uploads_total", "Uploads through this server.", count, "event", event);
  }
}

void add_storage_metrics(const storage::StorageStatistics& storage, MetricSet& metrics) {
  for (const auto& [state, count] : {std::pair("complete", storage.complete_upload_count),
                                     std::pair("partial", storage.partial_upload_count)}) {
    metrics.add("stored_uploads", "Uploads in this server's index.", count, "state", state);
  }
  metrics.add("exported_uploads", "Uploads with an exported copy.", storage.exported_upload_count);
  metrics.add("cataloged_uploads",
              "Uploads of this server's trucks in the archive's catalog segments.",
              storage.cataloged_upload_count);
  metrics.add("archive_lost_uploads", "Uploads whose exported object is missing or altered.",
              storage.export_lost_upload_count);
  metrics.add("damaged_uploads",
              "Uploads whose copy failed a checksum, or awaits repair after a read error.",
              storage.damaged_upload_count);
  metrics.add("stored_bytes", "File bytes on this server's disk.", storage.stored_bytes);
  metrics.add("index_bytes", "Size of the index tables on this server's disk.",
              storage.index_bytes);
  metrics.add("reserved_bytes", "Bytes still expected from admitted uploads.",
              storage.reserved_bytes);
  metrics.add("disk_capacity_bytes", "Size of the data file system.", storage.capacity_bytes);
  metrics.add("disk_free_bytes", "Free space of the data file system.", storage.free_bytes);
  metrics.add("committed_bytes_total", "File bytes synced to this disk.",
              storage.committed_byte_count);
  metrics.add("commit_batches_total", "Group commits.", storage.batch_count);
  metrics.add("refused_uploads_total", "Uploads refused for space, size or quota.",
              storage.refused_upload_count);
  metrics.add("hash_mismatches_total", "Uploads whose bytes missed their SHA-256.",
              storage.hash_mismatch_count);
  metrics.add("checksum_failures_total", "Stored blocks that failed their checksum.",
              storage.checksum_failure_count);
  metrics.add("disk_errors_total", "Failed reads, writes and syncs.", storage.disk_error_count);
}

void add_export_metrics(const exporter::ExportStatistics& statistics, MetricSet& metrics) {
  metrics.add("exported_objects_total", "Objects exported by this server.",
              statistics.exported_object_count);
  metrics.add("exported_bytes_total", "Bytes exported by this server.",
              statistics.exported_byte_count);
  metrics.add("evicted_uploads_total", "Local copies freed after their export.",
              statistics.evicted_upload_count);
  metrics.add("chunks_ready", "1 while commit_through_archive is on and the archive allows it.",
              statistics.accepts_chunks);
  metrics.add("written_chunks_total", "Chunk objects written for commits through the archive.",
              statistics.written_chunk_count);
  metrics.add("deleted_chunks_total", "Chunk objects deleted after an export or a removal.",
              statistics.deleted_chunk_count);
  metrics.add("export_failures_total", "Failed attempts to export.",
              statistics.export_failure_count);
  metrics.add("export_failing", "1 while a failed export waits for its retry.",
              !statistics.export_failure.empty());
  metrics.add("unexported_age_seconds", "Age of the oldest complete upload that is not exported.",
              statistics.unexported_age_seconds);
  metrics.add("undelivered_event_age_seconds", "Age of the oldest event that is not delivered.",
              statistics.undelivered_age_seconds);
  metrics.add("archive_scrubbed_objects_total", "Objects that the archive scrub has checked.",
              statistics.scrubbed_object_count);
  metrics.add("archive_lost_objects_total", "Objects that this server found missing or altered.",
              statistics.lost_object_count);
  metrics.add("archive_lost_manifests_total",
              "Uploads whose manifest this server found missing or altered.",
              statistics.lost_manifest_entry_count);
  metrics.add("export_unwritten_manifest_entries", "States that wait for their manifest.",
              statistics.unwritten_manifest_entry_count);
  metrics.add("webhook_events_total", "Completion events delivered.",
              statistics.webhook_event_count);
  metrics.add("webhook_failures_total", "Failed attempts to deliver an event.",
              statistics.webhook_failure_count);
  metrics.add("webhook_failing", "1 while a failed event waits for its retry.",
              !statistics.webhook_failure.empty());
  metrics.add("restored_manifests_total", "Records restored from the export target.",
              statistics.restored_manifest_count);
}

void add_process_metrics(MetricSet& metrics) {
  std::uint64_t virtual_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  metrics.add("resident_memory_bytes", "Resident memory of the process.",
              resident_page_count * sysconf(_SC_PAGESIZE));
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  metrics.add("cpu_seconds_total", "User and system time of the process.",
              usage.ru_utime.tv_sec + usage.ru_stime.tv_sec);
}

std::string format_prometheus_text(const admin::ServerStatus& status, const TruckRegistry* trucks) {
  std::vector<prometheus::MetricFamily> families{make_family("build_info", "Always 1.")};
  add_sample(families.back(), {{"server", status.name}, {"version", status.version}}, 1);
  for (const admin::Metric& metric : status.metrics) {
    // Metrics are integers, but Prometheus expects base units.
    const std::string name = absl::StrReplaceAll(metric.name, {{"_microseconds", "_seconds"}});
    families.push_back(make_family(name, metric.help));
    for (const auto& [label_value, value] : metric.samples) {
      add_sample(families.back(),
                 metric.label_name.empty() ? Labels{} : Labels{{metric.label_name, label_value}},
                 value, name == metric.name ? 1 : 1e-6);
    }
  }
  return prometheus::TextSerializer().Serialize(families) +
         (trucks != nullptr ? format_truck_metrics(*trucks) : "");
}

}  // namespace haul::server
