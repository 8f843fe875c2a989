#include "admin/console/truck_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

namespace haul::console {
namespace {

// The first three are those of the alerts.
constexpr double kMaxSpoolRatio = 0.8;
constexpr absl::Duration kMaxSilence = absl::Hours(24);
constexpr absl::Duration kMinCertificateLifetime = absl::Hours(30 * 24);
constexpr absl::Duration kMaxFileAge = absl::Hours(3 * 24);
// An older file is dated by a clock that was not set.
constexpr absl::Duration kMaxPlausibleFileAge = absl::Hours(3650 * 24);
constexpr absl::Duration kMaxDropAge = absl::Hours(3 * 24);
constexpr double kCriticalWeight = 100;

std::optional<absl::Time> read_time(const Json& object, const char* name) {
  if (object.is_null() || object.at(name).is_null()) return std::nullopt;
  const Expected<absl::Time> time = admin::parse_time(object.at(name).get<std::string>());
  return time ? std::optional(*time) : std::nullopt;
}

// -1 without a limit, so that such rows sort last.
double compute_ratio(const Json& used, const Json& limit) {
  return limit.is_null() || limit == 0 ? -1 : used.get<double>() / limit.get<double>();
}

double compute_spool_ratio(const Json& truck) {
  return compute_ratio(truck.at("spool_used_bytes"), truck.at("spool_capacity_bytes"));
}

std::string get_parameter(const admin::QueryParameters& parameters, std::string_view name,
                          const std::string& default_value) {
  const auto parameter = parameters.find(name);
  return parameter == parameters.end() ? default_value : parameter->second;
}

}  // namespace

Json find_problems(const Json& truck, absl::Time now) {
  Json problems = Json::array();
  const auto add_problem = [&](std::string_view severity, const std::string& text) {
    problems.push_back({{"severity", severity}, {"text", text}});
  };
  // An operator has taken it out of service, so its silence is expected.
  if (truck.at("revoked")) {
    add_problem("note", "revoked");
    return problems;
  }
  const absl::Time expiry_time =
      read_time(truck.at("certificate"), "expiry_time").value_or(absl::InfiniteFuture());
  if (expiry_time <= now) add_problem("critical", "certificate expired");
  if (compute_spool_ratio(truck) > kMaxSpoolRatio) add_problem("critical", "spool filling");
  const bool is_silent = now - read_time(truck, "last_contact").value_or(now) > kMaxSilence;
  if (is_silent) {
    truck.at("backlog_file_count") == 0 ? add_problem("warning", "silent")
                                        : add_problem("critical", "silent with a backlog");
  }
  if (now - read_time(truck, "last_drop_time").value_or(absl::InfinitePast()) < kMaxDropAge) {
    add_problem("warning", "files dropped");
  }
  // These two need a person. The other causes pass, or have a problem of their own.
  if (const Json& cause = truck.value("blocked_by", Json());
      !cause.is_null() && !(is_silent && cause == "offline")) {
    add_problem(cause == "paused" || cause == "file_error" ? "warning" : "note",
                "blocked: " + absl::StrReplaceAll(cause.get<std::string>(), {{"_", " "}}));
  }
  for (const Json& link : truck.at("links")) {
    if (link.at("quota_state") == "exhausted" || link.at("quota_state") == "reserve") {
      add_problem("warning", link.at("name").get<std::string>() + " quota used up");
    }
  }
  for (const auto& document : truck.at("documents").items()) {
    const std::string state = document.value().at("state");
    if (state != "rejected" && state != "rolled_back") continue;
    add_problem("warning", absl::StrReplaceAll(document.key() + " " + state, {{"_", " "}}));
  }
  const absl::Duration age =
      now - read_time(truck.at("oldest_file"), "modification_time").value_or(now);
  if (age > kMaxFileAge && age < kMaxPlausibleFileAge) add_problem("warning", "old backlog");
  if (expiry_time > now && expiry_time - now < kMinCertificateLifetime) {
    add_problem("warning", "certificate expires soon");
  }
  return problems;
}

void TruckTable::add_truck(const Json& truck, absl::Time now) {
  Json row{{"problems", find_problems(truck, now)}, {"links", Json::array()}};
  for (const char* field : {"name", "last_contact", "connection_count", "backlog_file_count",
                            "backlog_bytes", "agent_version"}) {
    row[field] = truck.at(field);
  }
  double quota_ratio = -1;
  for (const Json& link : truck.at("links")) {
    row["links"].push_back({{"name", link.at("name")}, {"state", link.at("state")}});
    quota_ratio = std::max(quota_ratio,
                           compute_ratio(link.at("month_bytes"), link.at("monthly_quota_bytes")));
  }
  row["quota_ratio"] = quota_ratio;
  const double spool_ratio = compute_spool_ratio(truck);
  row["spool_ratio"] = spool_ratio;

  std::string search_text = truck.at("name");
  if (const Json& version = truck.at("agent_version"); !version.is_null()) {
    search_text += ' ' + version.get<std::string>();
  }
  const Json labels = truck.value("labels", Json::object());
  for (const auto& label : labels.items())
    search_text += fmt::format(" {}={}", label.key(), label.value().get<std::string>());
  double attention = 0;
  for (const Json& problem : row["problems"]) {
    search_text += ' ' + problem["text"].get<std::string>();
    if (problem["severity"] == "critical") attention += kCriticalWeight;
    if (problem["severity"] == "warning") ++attention;
  }
  const absl::Time contact_time = read_time(truck, "last_contact").value_or(now);
  const std::uint64_t backlog_bytes = truck.at("backlog_bytes");
  rows_.push_back(
      {{attention, static_cast<double>(rows_.size()), absl::ToDoubleSeconds(now - contact_time),
        static_cast<double>(backlog_bytes), spool_ratio, quota_ratio},
       absl::AsciiStrToLower(search_text),
       row.dump()});
  connected_count_ += truck.at("connection_count") == 0 ? 0 : 1;
  attention_count_ += attention > 0 ? 1 : 0;
  backlog_bytes_ += backlog_bytes;
}

void TruckTable::append_table(TruckTable other) {
  for (Row& row : other.rows_) {
    row.sort_keys[kNameColumnIndex] = static_cast<double>(rows_.size());
    rows_.push_back(std::move(row));
  }
  connected_count_ += other.connected_count_;
  attention_count_ += other.attention_count_;
  backlog_bytes_ += other.backlog_bytes_;
}

Expected<Json> TruckTable::select_page(const admin::QueryParameters& parameters) const {
  const std::string column = get_parameter(parameters, "sort", "attention");
  const std::size_t column_index = std::ranges::find(kSortColumns, column) - kSortColumns.begin();
  std::size_t offset = 0;
  if (column_index == kSortColumns.size() ||
      !absl::SimpleAtoi(get_parameter(parameters, "offset", "0"), &offset)) {
    return make_error(ErrorCause::kInvalidArgument, "offset must be a number, and sort one of: {}",
                      fmt::to_string(fmt::join(kSortColumns, ", ")));
  }
  const std::vector<std::string> words = absl::StrSplit(
      absl::AsciiStrToLower(get_parameter(parameters, "search", "")), ' ', absl::SkipEmpty());
  std::vector<const Row*> matches;
  for (const Row& row : rows_) {
    const auto is_contained = [&](const std::string& word) {
      return row.search_text.find(word) != std::string::npos;
    };
    if (std::ranges::all_of(words, is_contained)) matches.push_back(&row);
  }
  const double sign = get_parameter(parameters, "descending", "true") == "true" ? -1 : 1;
  std::ranges::stable_sort(matches, {},
                           [&](const Row* row) { return sign * row->sort_keys[column_index]; });

  if (offset >= matches.size()) offset = 0;
  Json trucks = Json::array();
  for (std::size_t index = offset; index < std::min(matches.size(), offset + kPageSize); ++index) {
    trucks.push_back(Json::parse(matches[index]->json_text));
  }
  return Json{{"trucks", std::move(trucks)},
              {"offset", offset},
              {"page_size", kPageSize},
              {"match_count", matches.size()},
              {"truck_count", rows_.size()},
              {"connected_count", connected_count_},
              {"attention_count", attention_count_},
              {"backlog_bytes", backlog_bytes_}};
}

}  // namespace haul::console
