#include "admin/client/fleet_status.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "admin/client/groups.h"
#include "admin/client/json_fields.h"
#include "admin/client/truck_pages.h"
#include "base/text.h"

namespace haul::admin {
namespace {

constexpr std::string_view kFleetRow = "{:16}  {:20}  {:7}  {:25}  {:25}  {:11}  {}\n";

std::string format_configuration(const Json& documents, const char* kind) {
  const auto document = documents.find(kind);
  if (document == documents.end()) return "-";
  return fmt::format("{} {}", format_field(*document, "version"), format_field(*document, "state"));
}

std::string format_link_usage(const Json& link) {
  std::string text =
      fmt::format("{} {}", format_field(link, "name"), format_size_field(link, "month_bytes"));
  if (!link.at("monthly_quota_bytes").is_null())
    text += " of " + format_size_field(link, "monthly_quota_bytes");
  if (link.at("previous_month_bytes") > 0)
    text += fmt::format(" (last month {})", format_size_field(link, "previous_month_bytes"));
  return text;
}

// Indented lines below the truck's row.
std::string format_problems(const Json& truck) {
  std::string text;
  if (!truck.at("blocked_by").is_null())
    text += fmt::format("  blocked by: {}\n", format_field(truck, "blocked_by"));
  if (!truck.at("labels").empty())
    text += fmt::format("  labels: {}\n", format_labels_field(truck));
  if (truck.at("documents").contains("group_configuration"))
    text += fmt::format("  group configuration: {}\n",
                        format_configuration(truck.at("documents"), "group_configuration"));
  if (!truck.value("ordered", true) && !truck.at("agent_version").is_null())
    text += "  unordered report: the agent has no session number\n";
  for (const Json& link : truck.at("links")) {
    if (link.at("quota_state") != "reserve" && link.at("quota_state") != "exhausted") continue;
    text += fmt::format("  quota of {}: {}\n", format_field(link, "name"),
                        format_field(link, "quota_state"));
  }
  for (const auto& item : truck.at("documents").items()) {
    if (item.value().at("error").is_null()) continue;
    text += fmt::format("  {} {}: {}\n", escape_unprintable(item.key()),
                        format_field(item.value(), "state"), format_field(item.value(), "error"));
  }
  if (truck.value("gap_count", std::uint64_t{0}) > 0)
    text += fmt::format("  gap records of logs: {}\n", format_field(truck, "gap_count"));
  if (const Json& file = truck.at("oldest_file"); !file.is_null()) {
    text += fmt::format("  oldest waiting file, from {}: {}\n",
                        format_field(file, "modification_time"), format_field(file, "name"));
  }
  if (const Json& error = truck.at("last_error"); !error.is_null()) {
    text += fmt::format("  last error, at {}: {}\n", format_field(error, "time"),
                        format_field(error, "message"));
  }
  return text;
}

std::string format_fleet_row(const Json& truck) {
  std::vector<std::string> links;
  std::ranges::transform(truck.at("links"), std::back_inserter(links), format_link_usage);
  const std::string expiry_time = format_field(truck.at("certificate"), "expiry_time");
  return fmt::format(kFleetRow, format_field(truck, "name"), format_field(truck, "last_contact"),
                     format_field(truck, "agent_version"),
                     format_configuration(truck.at("documents"), "fleet_configuration"),
                     format_configuration(truck.at("documents"), "truck_configuration"),
                     truck.at("revoked") ? "revoked" : expiry_time.substr(0, expiry_time.find('T')),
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
  const auto format_truck = [is_json](const Json& entry) {
    return is_json ? dump_json(entry) + '\n' : format_fleet_row(entry);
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
