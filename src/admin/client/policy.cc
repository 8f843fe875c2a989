#include "admin/client/policy.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/plural.h"
#include "base/text.h"
#include "server/api/policy_protocol.h"

namespace haul::admin {
namespace {

struct Total {
  std::uint64_t version_count = 0;
  std::uint64_t byte_count = 0;

  void add_entry(const catalog::CatalogEntry& entry) {
    ++version_count;
    byte_count += entry.committed_offset;
  }
  [[nodiscard]] std::string format_text() const {
    return fmt::format("{}, {}", format_noun_count(version_count, "version"),
                       format_byte_count(static_cast<double>(byte_count)));
  }
};

struct Preview {
  std::vector<Total> matched;  // By rule, as is the next.
  std::vector<Total> expired;
  Total deleted;
  Total held;
  std::set<std::string> case_ids;
};

std::string format_json(const catalog::RetentionRules& rules, const Preview& preview) {
  Json rule_list = Json::array();
  for (std::size_t index = 0; index < rules.rules.size(); ++index) {
    rule_list.push_back({{"pattern", rules.rules[index].pattern.get_text()},
                         {"max_age", format_max_age(rules.rules[index].max_age)},
                         {"matched_count", preview.matched[index].version_count},
                         {"version_count", preview.expired[index].version_count},
                         {"byte_count", preview.expired[index].byte_count}});
  }
  return dump_json(Json{{"version_count", preview.deleted.version_count},
                        {"byte_count", preview.deleted.byte_count},
                        {"held_count", preview.held.version_count},
                        {"cases", preview.case_ids},
                        {"rules", rule_list}}) +
         '\n';
}

std::string format_text(const catalog::RetentionRules& rules, const Preview& preview) {
  std::string text;
  for (std::size_t index = 0; index < rules.rules.size(); ++index) {
    text += fmt::format("{} after {}: matches {}; would delete {}\n",
                        escape_unprintable(rules.rules[index].pattern.get_text()),
                        format_max_age(rules.rules[index].max_age),
                        preview.matched[index].format_text(), preview.expired[index].format_text());
  }
  text += "would delete " + preview.deleted.format_text();
  if (preview.held.version_count > 0) {
    text += fmt::format("; {} would stay, held for case {}", preview.held.format_text(),
                        escape_unprintable(fmt::to_string(fmt::join(preview.case_ids, ", "))));
  }
  return text + '\n';
}

}  // namespace

Expected<std::vector<catalog::Hold>> fetch_holds(Client& client,
                                                 const std::optional<std::string>& truck) {
  std::vector<catalog::Hold> holds;
  const auto read_holds = [&](const Json& response) -> Expected<> {
    for (const Json& hold : response.at("holds")) {
      if (truck && hold.at("truck") != *truck) continue;
      QueryParameters parameters;
      for (const char* name : {"case", "truck", "prefix", "since", "until"}) {
        if (!hold.at(name).is_null()) parameters.emplace(name, hold.at(name).get<std::string>());
      }
      Expected<catalog::Hold> parsed = parse_hold_request(std::move(parameters));
      HAUL_TRY(parsed);
      if (hold.contains("prefix_hex"))
        parsed->name_prefix = absl::HexStringToBytes(hold.at("prefix_hex").get<std::string>());
      holds.push_back(std::move(*parsed));
    }
    return {};
  };
  HAUL_TRY(Client::read_json(client.send_request("GET", kHoldsPath, {}), read_holds));
  return holds;
}

Expected<std::string> send_policy_change(Client& client, const char* method, std::string_view path,
                                         const QueryParameters& parameters,
                                         const std::string& body) {
  QueryParameters reservation = parameters;
  reservation.emplace("reserve", "true");
  QueryParameters change = parameters;
  HAUL_TRY(Client::read_json(client.send_request(method, path, reservation, body),
                             [&](const Json& response) -> Expected<> {
                               change.emplace("if_tag", response.at("tag").get<std::string>());
                               return {};
                             }));
  return client.send_request(method, path, change, body);
}

Expected<std::string> preview_retention(Client& client, const catalog::RetentionRules& rules,
                                        bool is_json) {
  const Expected<std::vector<catalog::Hold>> holds = fetch_holds(client);
  HAUL_TRY(holds);
  Preview preview{std::vector<Total>(rules.rules.size()), std::vector<Total>(rules.rules.size())};
  catalog::ListQuery query{.includes_hidden = true};
  for (bool has_page = !rules.rules.empty(); has_page; has_page = query.after.has_value()) {
    Expected<catalog::ListPage> page = client.list_versions(query);
    HAUL_TRY(page);
    for (const catalog::CatalogEntry& entry : page->entries) {
      const std::optional<std::size_t> index = rules.find_rule(entry);
      if (!index) continue;
      preview.matched[*index].add_entry(entry);
      if (!rules.rules[*index].has_expired(entry, page->unix_seconds)) continue;
      if (const auto case_ids = list_holding_cases(*holds, entry); !case_ids.empty()) {
        preview.held.add_entry(entry);
        preview.case_ids.insert(case_ids.begin(), case_ids.end());
      } else {
        preview.expired[*index].add_entry(entry);
        preview.deleted.add_entry(entry);
      }
    }
    query.after = std::move(page->next);
  }
  return is_json ? format_json(rules, preview) : format_text(rules, preview);
}

}  // namespace haul::admin
