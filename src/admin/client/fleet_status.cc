#include "admin/client/fleet_status.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "admin/client/groups.h"
#include "admin/client/json_values.h"
#include "admin/client/truck_pages.h"
#include "base/text.h"

namespace haul::admin {
namespace {

constexpr std::string_view kFleetRow = "{:16}  {:20}  {:7}  {:25}  {:25}  {:11}  {}\n";

std::string format_configuration(const JsonValue& truck, std::string_view kind) {
  const JsonValue& document = get_member(get_member(truck, "documents"), kind);
  if (document.IsNull()) return "-";
  return format_member(document, "version") + ' ' + format_member(document, "state");
}

std::string format_link_usage(const JsonValue& link) {
  std::string text = format_member(link, "name") + ' ' + format_size_member(link, "month_bytes");
  if (!get_member(link, "monthly_quota_bytes").IsNull())
    text += " of " + format_size_member(link, "monthly_quota_bytes");
  if (get_number(get_member(link, "previous_month_bytes")) > 0)
    text += fmt::format(" (last month {})", format_size_member(link, "previous_month_bytes"));
  return text;
}

// Indented lines below the truck's row.
std::string format_problems(const JsonValue& truck) {
  std::string text;
  if (!get_member(truck, "blocked_by").IsNull())
    text += fmt::format("  blocked by: {}\n", format_member(truck, "blocked_by"));
  upload::Labels labels;
  for (const auto& [key, value] : get_object(get_member(truck, "labels")))
    labels.push_back({get_text(key), get_text(value)});
  if (!labels.empty())
    text += fmt::format("  labels: {}\n", escape_unprintable(upload::format_labels(labels)));
  const JsonValue& documents = get_member(truck, "documents");
  if (!get_member(documents, "group_configuration").IsNull())
    text += fmt::format("  group configuration: {}\n",
                        format_configuration(truck, "group_configuration"));
  if (get_member(truck, "ordered").IsFalse() && !get_member(truck, "agent_version").IsNull())
    text += "  unordered report: the agent has no session number\n";
  for (const JsonValue& link : get_array(get_member(truck, "links"))) {
    const std::string state = get_text(get_member(link, "quota_state"));
    if (state == "reserve" || state == "exhausted")
      text += fmt::format("  quota of {}: {}\n", format_member(link, "name"), state);
  }
  for (const auto& [kind, document] : get_object(documents)) {
    if (get_member(document, "error").IsNull()) continue;
    text += fmt::format("  {} {}: {}\n", escape_unprintable(get_text(kind)),
                        format_member(document, "state"), format_member(document, "error"));
  }
  if (get_number(get_member(truck, "gap_count")) > 0)
    text += fmt::format("  gap records of logs: {}\n", format_member(truck, "gap_count"));
  if (const JsonValue& file = get_member(truck, "oldest_file"); !file.IsNull()) {
    text += fmt::format("  oldest waiting file, from {}: {}\n",
                        format_member(file, "modification_time"), format_member(file, "name"));
  }
  if (const JsonValue& error = get_member(truck, "last_error"); !error.IsNull()) {
    text += fmt::format("  last error, at {}: {}\n", format_member(error, "time"),
                        format_member(error, "message"));
  }
  return text;
}

std::string format_fleet_row(const JsonValue& truck) {
  std::vector<std::string> links;
  for (const JsonValue& link : get_array(get_member(truck, "links")))
    links.push_back(format_link_usage(link));
  const std::string expiry_time = format_member(get_member(truck, "certificate"), "expiry_time");
  return fmt::format(kFleetRow, format_member(truck, "name"), format_member(truck, "last_contact"),
                     format_member(truck, "agent_version"),
                     format_configuration(truck, "fleet_configuration"),
                     format_configuration(truck, "truck_configuration"),
                     get_member(truck, "revoked").IsTrue()
                         ? "revoked"
                         : expiry_time.substr(0, expiry_time.find('T')),
                     fmt::join(links, ", ")) +
         format_problems(truck);
}

}  // namespace

Expected<> write_fleet_status(Client& client, const TrucksRequest& request, bool is_json,
                              const OutputWriter& write) {
  const std::optional<std::string>& truck = request.truck;
  std::string heading =
      is_json ? ""
              : fmt::format(kFleetRow, "TRUCK", "LAST CONTACT", "AGENT", "FLEET CONFIGURATION",
                            "TRUCK CONFIGURATION", "CERTIFICATE", "THIS MONTH");
  bool is_complete = true;
  const auto format_truck = [is_json](const JsonValue& entry) {
    return is_json ? dump_value(entry) + '\n' : format_fleet_row(entry);
  };
  const auto write_page = [&](const Json& page, std::string_view text) -> Expected<> {
    is_complete &= is_page_complete(page);
    const Json& unreachable_servers = page.at("unreachable_servers");
    if (!unreachable_servers.empty()) {
      fmt::print(stderr, "the servers {} do not answer\n", dump_json(unreachable_servers));
    }
    if (truck && request.selector.empty() && text.empty()) {
      return make_error(unreachable_servers.empty() && is_complete ? ErrorCause::kNotFound
                                                                   : ErrorCause::kUnavailable,
                        "no server that answers has heard from truck '{}'", *truck);
    }
    return write(heading.empty() ? text : std::exchange(heading, {}).append(text));
  };
  HAUL_TRY(format_trucks(client, request, format_truck, write_page));
  if (is_complete) {
    warn_about_stopped_rollouts(client);
    return {};
  }
  return make_error(ErrorCause::kUnavailable,
                    "too few servers answer, so trucks may be missing or outdated");
}

Expected<std::map<std::string, tls::PresentedCertificate>> fetch_presented_certificates(
    Client& client, const std::optional<std::string>& truck) {
  std::map<std::string, tls::PresentedCertificate> certificates;
  HAUL_TRY(visit_trucks(client, {.truck = truck}, [&](const Json& page) -> Expected<> {
    if (!is_page_complete(page)) {
      return make_error(ErrorCause::kUnavailable,
                        "too few servers answer to know which certificates the trucks use");
    }
    for (const Json& entry : page.at("trucks")) {
      const Json& certificate = entry.at("certificate");
      if (certificate.is_null()) continue;
      certificates[entry.at("name")] = {certificate.at("serial"),
                                        certificate.value("key_hash", "")};
    }
    return {};
  }));
  return certificates;
}

}  // namespace haul::admin
