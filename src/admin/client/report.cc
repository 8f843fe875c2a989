#include "admin/client/report.h"

#include <fmt/format.h>

#include <future>
#include <nlohmann/json.hpp>

#include "base/text.h"

namespace haul::admin {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view kUploadRow = "{:16}  {:8}  {:>12}  {:>12}  {:64}  {}\n";
constexpr std::string_view kMemberRow =
    "{:16}  {:8}  {:21}  {:8}  {:7}  {:>11}  {:>9}  {:>9}  {}\n";
constexpr std::string_view kTruckRow = "{:16}  {:>12}  {:>11}  {:>20}  {:>5}  {}\n";

std::string format_upload_json(const storage::CatalogEntry& entry) {
  const storage::UploadIdentity& identity = entry.identity;
  const std::string name = dump_json(Json(identity.name));
  // JSON cannot hold invalid UTF-8, which dump_json() replaces with U+FFFD.
  const bool may_be_lossy = name.find("\uFFFD") != std::string::npos;
  return fmt::format(
      R"({{"truck":{},"name":{},{}"size":{},"sha256":"{}","committed_offset":{},"complete":{},)"
      R"("generation":{},"completion_sequence":{},"export_key":{}}})"
      "\n",
      dump_json(Json(identity.truck)), name,
      may_be_lossy ? fmt::format(R"("name_hex":"{}",)", to_hex(to_bytes(identity.name))) : "",
      identity.size, to_hex(identity.sha256), entry.committed_offset, entry.is_complete(),
      entry.generation, entry.completion_sequence,
      entry.export_key.empty() ? "null" : dump_json(Json(entry.export_key)));
}

std::string format_upload_row(const storage::CatalogEntry& entry) {
  const std::string_view complete_state = entry.export_key.empty() ? "complete" : "exported";
  return fmt::format(kUploadRow, escape_unprintable(entry.identity.truck),
                     entry.is_complete() ? complete_state : "partial", entry.identity.size,
                     entry.committed_offset, to_hex(entry.identity.sha256),
                     escape_unprintable(entry.identity.name));
}

Json make_member_json(const MemberStatus& member) {
  Json object{{"name", member.name},
              {"zone", member.zone},
              {"listen", member.listen_address.to_string()},
              {"state", member.state},
              {"reachable", member.summary.has_value()},
              {"ready", member.summary && member.summary->unready_cause.empty()}};
  if (const auto& summary = member.summary) {
    object.update(
        {{"unready_cause", summary->unready_cause.empty() ? Json() : Json(summary->unready_cause)},
         {"version", summary->version},
         {"connection_count", summary->connection_count},
         {"stored_bytes", summary->stored_bytes},
         {"free_bytes", summary->free_bytes}});
  }
  return object;
}

// The object without its closing brace, so that the trucks can follow.
std::string format_server_json(const ServerStatus& status) {
  Json object{{"name", status.name},
              {"version", status.version},
              {"listen", status.listen_address.to_string()},
              {"ready", status.unready_cause.empty()},
              {"unready_cause", status.unready_cause.empty() ? Json() : Json(status.unready_cause)},
              {"warnings", status.warnings},
              {"servers", Json::array()}};
  for (const MemberStatus& member : status.members)
    object["servers"].push_back(make_member_json(member));
  for (const Metric& metric : status.metrics) {
    Json& target = object["metrics"][metric.name];
    for (const auto& [label_value, value] : metric.samples) {
      (metric.label_name.empty() ? target : target[label_value]) = value;
    }
  }
  std::string text = dump_json(object);
  text.pop_back();
  return text;
}

std::string format_truck_json(const TruckStatus& truck) {
  const upload::TruckReport& report = truck.report;
  Json object{{"name", truck.name},
              {"last_contact", tls::format_unix_time(truck.last_contact_time)},
              {"connection_count", truck.connection_count},
              {"backlog_file_count", report.backlog_file_count},
              {"backlog_bytes", report.backlog_bytes},
              {"spool_used_bytes", report.spool_used_bytes},
              {"spool_capacity_bytes", report.spool_capacity_bytes},
              {"links", Json::array()},
              {"fallbacks", Json::object()}};
  for (const upload::LinkReport& link : report.links) {
    object["links"].push_back(
        {{"name", link.name}, {"state", link.state}, {"sent_bytes", link.sent_bytes}});
  }
  for (const auto& [cause, count] : report.fallbacks) object["fallbacks"][cause] = count;
  return dump_json(object);
}

std::string format_age(tls::UnixTime seconds) {
  if (seconds < 120) return fmt::format("{} s", std::max<tls::UnixTime>(seconds, 0));
  if (seconds < 7200) return fmt::format("{} min", seconds / 60);
  return seconds < 172'800 ? fmt::format("{} h", seconds / 3600)
                           : fmt::format("{} d", seconds / 86'400);
}

// "3 complete, 1 partial".
std::string format_samples(const std::vector<Metric>& metrics, std::string_view name) {
  std::vector<std::string> parts;
  if (const auto metric = std::ranges::find(metrics, name, &Metric::name);
      metric != metrics.end()) {
    for (const auto& [label_value, value] : metric->samples) {
      if (value > 0) parts.push_back(fmt::format("{} {}", value, label_value));
    }
  }
  return parts.empty() ? "none" : fmt::to_string(fmt::join(parts, ", "));
}

std::string format_member_table(const std::vector<MemberStatus>& members) {
  if (members.empty()) return {};
  std::string text = "\n" + fmt::format(kMemberRow, "SERVER", "ZONE", "LISTEN", "STATE", "VERSION",
                                        "CONNECTIONS", "STORED", "FREE", "HEALTH");
  for (const MemberStatus& member : members) {
    const ServerSummary summary = member.summary.value_or(ServerSummary{"-", "no answer"});
    const auto format_known = [&](const std::string& value) {
      return member.summary ? value : "-";
    };
    text += fmt::format(
        kMemberRow, escape_unprintable(member.name),
        member.zone.empty() ? "-" : escape_unprintable(member.zone),
        member.listen_address.to_string(), member.state, escape_unprintable(summary.version),
        format_known(std::to_string(summary.connection_count)),
        format_known(format_byte_count(summary.stored_bytes)),
        format_known(format_byte_count(summary.free_bytes)),
        summary.unready_cause.empty() ? "ready" : escape_unprintable(summary.unready_cause));
  }
  return text;
}

std::string format_server_text(const ServerStatus& status) {
  const auto get_value = [&](std::string_view name) {
    return get_metric_value(status.metrics, name);
  };
  const auto format_bytes = [&](std::string_view name) {
    return format_byte_count(get_value(name));
  };
  std::string text;
  const auto add_line = [&](std::string_view title, const std::string& value) {
    text += fmt::format("{:15}{}\n", title, escape_unprintable(value));
  };
  add_line("Server", fmt::format("{} on {}, version {}, up {}", status.name,
                                 status.listen_address.to_string(), status.version,
                                 format_age(status.time - get_value("start_timestamp_seconds"))));
  add_line("State", status.unready_cause.empty() ? "ready" : "not ready: " + status.unready_cause);
  for (const std::string& warning : status.warnings) add_line("Warning", warning);
  add_line("Certificate",
           "expires " + tls::format_unix_time(get_value("certificate_expiry_timestamp_seconds")));
  add_line("Disk",
           fmt::format("{} stored, {} reserved, {} free of {}", format_bytes("stored_bytes"),
                       format_bytes("reserved_bytes"), format_bytes("disk_free_bytes"),
                       format_bytes("disk_capacity_bytes")));
  add_line(
      "Stored uploads",
      fmt::format("{}; {} exported, {} damaged", format_samples(status.metrics, "stored_uploads"),
                  get_value("exported_uploads"), get_value("damaged_uploads")));
  add_line("Connections",
           fmt::format("{} with {} subflows and {} open uploads", get_value("connections"),
                       get_value("subflows"), get_value("open_uploads")));
  add_line("Since start",
           fmt::format("{} received; uploads: {}", format_bytes("received_bytes_total"),
                       format_samples(status.metrics, "uploads_total")));
  add_line("Fallbacks", format_samples(status.metrics, "fallbacks_total"));
  add_line("Subflow resets", format_samples(status.metrics, "subflow_resets_total"));
  add_line("Refused joins", format_samples(status.metrics, "refused_joins_total"));
  return text + format_member_table(status.members) + "\n" +
         fmt::format(kTruckRow, "TRUCK", "LAST CONTACT", "CONNECTIONS", "BACKLOG", "SPOOL",
                     "LINKS; FALLBACKS");
}

std::string format_truck_row(const TruckStatus& truck, tls::UnixTime now) {
  const upload::TruckReport& report = truck.report;
  std::vector<std::string> links;
  std::vector<std::string> fallbacks;
  links.reserve(report.links.size());
  fallbacks.reserve(report.fallbacks.size());
  for (const upload::LinkReport& link : report.links) {
    links.push_back(
        fmt::format("{} {} {}", link.name, link.state, format_byte_count(link.sent_bytes)));
  }
  for (const auto& [cause, count] : report.fallbacks)
    fallbacks.push_back(fmt::format("{} {}", count, cause));
  const std::string spool =
      report.spool_capacity_bytes == 0
          ? "-"
          : fmt::format("{:.0f}%", 100.0 * report.spool_used_bytes / report.spool_capacity_bytes);
  return fmt::format(
      kTruckRow, escape_unprintable(truck.name), format_age(now - truck.last_contact_time) + " ago",
      truck.connection_count,
      fmt::format("{} files, {}", report.backlog_file_count,
                  format_byte_count(report.backlog_bytes)),
      spool,
      escape_unprintable(fmt::format("{}{}{}", fmt::join(links, ", "),
                                     fallbacks.empty() ? "" : "; ", fmt::join(fallbacks, ", "))));
}

}  // namespace

Expected<> write_upload_list(Client& client, const std::optional<std::string>& truck, bool is_json,
                             const OutputWriter& write) {
  const auto request_page = [&](const std::optional<storage::UploadIdentity>& after) {
    return std::async(std::launch::async, &Client::call<ListCall>, &client,
                      ListCall{{truck, after}});
  };
  std::string text =
      is_json ? ""
              : fmt::format(kUploadRow, "TRUCK", "STATE", "SIZE", "COMMITTED", "SHA-256", "NAME");
  for (auto next_page = request_page(std::nullopt); next_page.valid();) {
    const auto page = next_page.get();
    HAUL_TRY(page);
    if (page->next) next_page = request_page(page->next);
    for (const storage::CatalogEntry& entry : page->entries) {
      text += is_json ? format_upload_json(entry) : format_upload_row(entry);
    }
    HAUL_TRY(write(text));
    text.clear();
  }
  return {};
}

Expected<> write_status(Client& client, bool is_json, const OutputWriter& write) {
  const auto status = client.call(StatusCall{});
  HAUL_TRY(status);
  std::string text =
      is_json ? format_server_json(*status) + R"(,"trucks":[)" : format_server_text(*status);
  TrucksCall call;
  for (const MemberStatus& member : status->members) {
    if (member.summary && member.name != status->name) call.servers.push_back(member.name);
  }
  for (std::string_view separator;;) {
    const auto page = client.call(call);
    HAUL_TRY(page);
    for (const TruckStatus& truck : page->trucks) {
      if (is_json) text += std::exchange(separator, ",");
      text += is_json ? format_truck_json(truck) : format_truck_row(truck, status->time);
    }
    if (!page->next) return write(text + (is_json ? "]}\n" : ""));
    HAUL_TRY(write(std::exchange(text, {})));
    call.after = *page->next;
  }
}

}  // namespace haul::admin
