#include "admin/client/groups.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <span>

#include "admin/client/json_fields.h"
#include "base/text.h"
#include "server/api/group_protocol.h"

namespace haul::admin {
namespace {

constexpr std::string_view kGroupRow = "{:32}  {:>7}  {}\n";
constexpr std::size_t kMinBatchCount = 16;

Expected<> visit_groups(Client& client, const std::function<void(const Json& group)>& visit) {
  return Client::read_json(client.send_request("GET", kGroupsPath, {}), [&](const Json& response) {
    for (const Json& group : response.at("groups")) visit(group);
    return Expected<>();
  });
}

std::string format_selector(const Json& group) {
  return group.at("selector").get<std::string>().empty() ? "all trucks"
                                                         : format_field(group, "selector");
}

std::string format_group_row(const Json& group) {
  return fmt::format(kGroupRow, format_selector(group), format_field(group, "percent"),
                     group.at("stop_cause").is_null()
                         ? "in effect"
                         : "stopped: " + format_field(group, "stop_cause"));
}

}  // namespace

Expected<> change_labels(Client& client, const std::vector<std::string>& trucks,
                         const std::vector<std::string>& labels, const OutputWriter& write) {
  for (const std::string& truck : trucks) HAUL_TRY(tls::validate_name(truck));
  const auto write_page = [&](const Json& page) {
    std::string text;
    for (const Json& truck : page.at("trucks"))
      text += fmt::format("{}: {}\n", format_field(truck, "name"), format_labels_field(truck));
    return write(text);
  };
  // Large batches rewrite the servers' files least often, but a slow disk needs small ones.
  std::size_t batch_count =
      kMaxLabelChangeCount / std::clamp<std::size_t>(labels.size(), 1, upload::kMaxLabelCount);
  for (std::span<const std::string> remaining = trucks; !remaining.empty();) {
    QueryParameters parameters;
    for (const std::string& label : labels) parameters.emplace("label", label);
    std::size_t count = 0;
    for (std::size_t size = 0;
         count < std::min(batch_count, remaining.size()) && size < kMaxBatchQuerySize; ++count) {
      size += server::format_query({{"truck", remaining[count]}}).size() + 1;
      parameters.emplace("truck", remaining[count]);
    }
    const Expected<std::string> response = client.send_request("PUT", kLabelsPath, parameters);
    if (!response && response.error().is_temporary() && count > kMinBatchCount) {
      batch_count = count / 4;
      continue;
    }
    HAUL_TRY(Client::read_json(response, write_page));
    remaining = remaining.subspan(count);
  }
  return {};
}

Expected<std::vector<std::string>> list_selected_trucks(Client& client,
                                                        const std::string& selector) {
  std::vector<std::string> trucks;
  std::string cursor;
  const auto read_page = [&](const Json& page) {
    cursor = page.at("next_cursor").is_null() ? "" : page.at("next_cursor").get<std::string>();
    for (const Json& truck : page.at("trucks")) trucks.push_back(truck.at("name"));
    return Expected<>();
  };
  do {
    HAUL_TRY(Client::read_json(
        client.send_request("GET", kLabelsPath, {{"selector", selector}, {"cursor", cursor}}),
        read_page));
  } while (!cursor.empty());
  return trucks;
}

Expected<std::vector<std::string>> select_trucks(Client& client, const std::string& selector) {
  Expected<std::vector<std::string>> trucks = list_selected_trucks(client, selector);
  if (!trucks || !trucks->empty()) return trucks;
  return make_error(ErrorCause::kNotFound, "no truck has the labels {:?}", selector);
}

Expected<> write_groups(Client& client, bool is_json, const OutputWriter& write) {
  std::string text = is_json ? "" : fmt::format(kGroupRow, "SELECTOR", "PERCENT", "STATE");
  HAUL_TRY(visit_groups(client, [&](const Json& group) {
    text += is_json ? dump_json(group) + '\n' : format_group_row(group);
  }));
  return write(text);
}

Expected<std::string> fetch_group_configuration(Client& client, const std::string& selector,
                                                bool is_rollout) {
  const Expected<upload::Labels> labels =
      selector.empty() ? upload::Labels() : parse_selector(selector);
  HAUL_TRY(labels);
  std::string text;
  HAUL_TRY(visit_groups(client, [&](const Json& group) {
    if (group.at("selector") == upload::format_labels(*labels) &&
        group.at("percent").is_null() != is_rollout)
      text = group.at("text");
  }));
  return text;
}

void warn_about_stopped_rollouts(Client& client) {
  // The caller reports an unavailable server.
  std::ignore = visit_groups(client, [](const Json& group) {
    if (group.at("stop_cause").is_null()) return;
    fmt::print(stderr, "warning: the rollout to {} has stopped, since {}\n", format_selector(group),
               format_field(group, "stop_cause"));
  });
}

}  // namespace haul::admin
