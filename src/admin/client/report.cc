#include "admin/client/report.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "admin/client/json_fields.h"
#include "admin/client/truck_pages.h"
#include "base/text.h"

namespace haul::admin {
namespace {

constexpr std::string_view kMemberRow =
    "{:16}  {:8}  {:21}  {:8}  {:7}  {:>11}  {:>9}  {:>9}  {}\n";
constexpr std::string_view kTruckRow = "{:16}  {:>12}  {:>11}  {:>20}  {:>5}  {}\n";

std::string format_age(tls::UnixTime seconds) {
  if (seconds < 120) return fmt::format("{} s", std::max<tls::UnixTime>(seconds, 0));
  if (seconds < 7200) return fmt::format("{} min", seconds / 60);
  return seconds < 172'800 ? fmt::format("{} h", seconds / 3600)
                           : fmt::format("{} d", seconds / 86'400);
}

// "3 complete, 1 partial", from the counts in the member `name` of `object`.
std::string format_counts(const Json& object, const char* name) {
  std::vector<std::string> parts;
  const Json counts = object.value(name, Json::object());
  for (const auto& item : counts.items()) {
    const std::uint64_t count = item.value();
    if (count > 0) parts.push_back(fmt::format("{} {}", count, escape_unprintable(item.key())));
  }
  return parts.empty() ? "none" : fmt::to_string(fmt::join(parts, ", "));
}

std::string format_member_table(const Json& members) {
  if (members.empty()) return {};
  std::string text = "\n" + fmt::format(kMemberRow, "SERVER", "ZONE", "LISTEN", "STATE", "VERSION",
                                        "CONNECTIONS", "STORED", "FREE", "HEALTH");
  for (const Json& member : members) {
    const std::string unready_cause =
        member.at("reachable") ? format_field(member, "unready_cause") : "no answer";
    text += fmt::format(kMemberRow, format_field(member, "name"), format_field(member, "zone"),
                        format_field(member, "listen"), format_field(member, "state"),
                        format_field(member, "version"), format_field(member, "connection_count"),
                        format_size_field(member, "stored_bytes"),
                        format_size_field(member, "free_bytes"),
                        member.at("ready") ? "ready" : unready_cause);
  }
  return text;
}

std::string format_server_text(const Json& status) {
  const Json& metrics = status.at("metrics");
  const auto get_value = [&](const char* name) { return metrics.value(name, std::int64_t{0}); };
  const auto format_bytes = [&](const char* name) { return format_size_field(metrics, name); };
  std::string text;
  const auto add_line = [&](std::string_view title, const std::string& value) {
    text += fmt::format("{:15}{}\n", title, value);
  };
  add_line("Server", fmt::format("{} on {}, version {}, up {}", format_field(status, "name"),
                                 format_field(status, "listen"), format_field(status, "version"),
                                 format_age(get_time_field(status, "time") -
                                            get_value("start_timestamp_seconds"))));
  add_line("State",
           status.at("ready") ? "ready" : "not ready: " + format_field(status, "unready_cause"));
  for (const Json& warning : status.at("warnings")) {
    add_line("Warning", escape_unprintable(warning.get<std::string>()));
  }
  add_line("Certificate",
           "expires " + tls::format_unix_time(get_value("certificate_expiry_timestamp_seconds")));
  add_line("Disk",
           fmt::format("{} stored, {} reserved, {} free of {}", format_bytes("stored_bytes"),
                       format_bytes("reserved_bytes"), format_bytes("disk_free_bytes"),
                       format_bytes("disk_capacity_bytes")));
  add_line("Stored uploads",
           fmt::format("{}; {} exported, {} damaged", format_counts(metrics, "stored_uploads"),
                       get_value("exported_uploads"), get_value("damaged_uploads")));
  add_line("Connections",
           fmt::format("{} with {} subflows and {} open uploads", get_value("connections"),
                       get_value("subflows"), get_value("open_uploads")));
  add_line("Since start",
           fmt::format("{} received; uploads: {}", format_bytes("received_bytes_total"),
                       format_counts(metrics, "uploads_total")));
  add_line("Fallbacks", format_counts(metrics, "fallbacks_total"));
  add_line("Subflow resets", format_counts(metrics, "subflow_resets_total"));
  add_line("Refused joins", format_counts(metrics, "refused_joins_total"));
  return text + format_member_table(status.at("servers")) + "\n" +
         fmt::format(kTruckRow, "TRUCK", "LAST CONTACT", "CONNECTIONS", "BACKLOG", "SPOOL",
                     "LINKS; FALLBACKS");
}

// The status object up to the start of its array of trucks.
std::string format_server_json(const Json& status) {
  std::string text = dump_json(status);
  text.back() = ',';
  return text + R"("trucks":[)";
}

std::string format_truck_row(const JsonValue& truck, tls::UnixTime now) {
  std::vector<std::string> links;
  for (const JsonValue& link : get_array(get_member(truck, "links"))) {
    const char* state_key = get_text(get_member(link, "kind")) == "plain" ? "kind" : "state";
    links.push_back(fmt::format("{} {} {}", format_member(link, "name"),
                                format_member(link, state_key),
                                format_size_member(link, "sent_bytes")));
  }
  std::string details = fmt::to_string(fmt::join(links, ", "));
  if (const JsonValue& fallbacks = get_member(truck, "fallbacks");
      !get_object(fallbacks).ObjectEmpty())
    details +=
        "; " + format_counts(Json{{"fallbacks", Json::parse(dump_value(fallbacks))}}, "fallbacks");
  if (const std::uint64_t count = get_number(get_member(truck, "dropped_file_count")); count > 0) {
    details += fmt::format("; dropped {} unsaved files, {}", count,
                           format_size_member(truck, "dropped_bytes"));
  }
  if (const std::uint64_t count = get_number(get_member(truck, "gap_count")); count > 0)
    details += fmt::format("; {} gap{} in logs", count, count == 1 ? "" : "s");
  const auto used_bytes = static_cast<double>(get_number(get_member(truck, "spool_used_bytes")));
  const auto capacity_bytes =
      static_cast<double>(get_number(get_member(truck, "spool_capacity_bytes")));
  const absl::Time contact_time =
      parse_time(get_text(get_member(truck, "last_contact"))).value_or(absl::UnixEpoch());
  const std::string file_count = format_member(truck, "backlog_file_count");
  return fmt::format(
      kTruckRow, format_member(truck, "name"),
      format_age(now - absl::ToUnixSeconds(contact_time)) + " ago",
      format_member(truck, "connection_count"),
      fmt::format("{} file{}, {}", file_count, file_count == "1" ? "" : "s",
                  format_size_member(truck, "backlog_bytes")),
      capacity_bytes == 0 ? "-" : fmt::format("{:.0f}%", 100 * used_bytes / capacity_bytes),
      details);
}

}  // namespace

Expected<> write_status(Client& client, bool is_json, const OutputWriter& write) {
  TrucksRequest request;
  tls::UnixTime now = 0;
  bool may_omit_trucks = false;  // A starting server lists none, and its status says why.
  HAUL_TRY(Client::read_json(client.send_request("GET", kStatusPath, {}), [&](const Json& status) {
    now = get_time_field(status, "time");
    may_omit_trucks = !status.at("ready").get<bool>();
    for (const Json& member : status.at("servers")) {
      if (!member.at("reachable")) request.skipped_servers.insert(member.at("name"));
    }
    return write(is_json ? format_server_json(status) : format_server_text(status));
  }));
  bool needs_separator = !is_json;
  const auto format_truck = [is_json, now](const JsonValue& truck) {
    return is_json ? ',' + dump_value(truck) : format_truck_row(truck, now);
  };
  const auto write_page = [&](const Json& page, std::string_view text) -> Expected<> {
    may_omit_trucks = false;
    if (const Json& servers = page.at("unreachable_servers"); !servers.empty()) {
      return make_error(ErrorCause::kUnavailable, "server {:?} stopped answering",
                        servers.front().get<std::string>());
    }
    if (!text.empty() && !std::exchange(needs_separator, true)) text.remove_prefix(1);
    return write(text);
  };
  Expected<> result = format_trucks(client, request, format_truck, write_page);
  if (!result && !(may_omit_trucks && result.error().cause == ErrorCause::kUnavailable))
    return result;
  return write(is_json ? "]}\n" : "");
}

}  // namespace haul::admin
