#include "truck/agent/io/settings.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/file.h"
#include "os/config/required_setting.h"
#include "transport/io/name_resolver.h"
#include "transport/tls/credentials.h"

namespace haul::agent {
namespace {

constexpr std::size_t kMaxRuleCount = 1024;
constexpr std::uint64_t kDefaultReserveDivisor = 10;
// A slower link would count as failed.
constexpr std::uint64_t kMinRateLimit = 10'000;
// File systems date a file by a clock that ticks every few milliseconds.
constexpr Duration kMinSettleTime = 50ms;

void read_link_policy(config::Table table, Rule& rule) {
  std::vector<std::pair<std::string_view, LinkPolicy>> choices;
  for (const LinkPolicy policy :
       {LinkPolicy::kAny, LinkPolicy::kPreferUnmetered, LinkPolicy::kUnmeteredOnly}) {
    choices.emplace_back(to_string(policy), policy);
  }
  table.read_choice("links", rule.upload_class.link_policy, choices);
  table.read("deadline", rule.deadline);
  if (rule.deadline && rule.upload_class.link_policy == LinkPolicy::kAny) {
    table.report_error("deadline",
                       "has no effect, since links = \"any\" already allows every link");
  }
}

void read_rules(config::Table root, const PatternParser& parse_pattern, RuleSet& rules) {
  const std::vector<config::Table> tables = root.get_tables("rule");
  if (tables.size() > kMaxRuleCount) {
    root.report_error("rule",
                      fmt::format("{} rules exceed the limit of {}", tables.size(), kMaxRuleCount));
  }
  for (config::Table table : tables) {
    Rule& rule = rules.rules.emplace_back();
    table.require_key("pattern");
    std::string text;
    table.read("pattern", text);
    if (Expected<PathPattern> pattern = parse_pattern(text)) {
      rule.pattern = std::move(*pattern);
    } else if (table.has_key("pattern")) {
      table.report_error("pattern", pattern.error().message);
    }
    table.read("priority", rule.upload_class.priority, 0, kMaxPriority);
    read_link_policy(table, rule);
    rule.settle_time = rules.default_rule.settle_time;
    if (rule.upload_class.priority > 0 && !root.get_table("spool").has_key("settle_time")) {
      rule.settle_time = kUrgentSettleTime;
    }
    table.read("follow", rule.follows);
    if (rule.follows) rule.settle_time = kLongSettleTime;
    table.read("capture", rule.captures);
    table.read("on_request", rule.is_on_request);
    if (rule.is_on_request && (rule.follows || rule.deadline)) {
      table.report_error("on_request",
                         "excludes follow and deadline, which upload without a request");
    }
    if (table.has_key("segment_duration"))
      table.read("segment_duration", rule.segment_duration.emplace(), 1s);
    table.read("expendable", rule.is_expendable);
    if (table.has_key("max_age")) table.read("max_age", rule.max_age.emplace(), 1s);
    if (rule.max_age && !rule.is_expendable)
      table.report_error("max_age", "deletes unsaved files, so it needs expendable = true");
    table.read("settle_time", rule.settle_time, kMinSettleTime);
  }
}

void read_ignore_patterns(config::Table spool, Settings& settings) {
  if (!spool.has_key("ignore")) return;
  settings.spool.temporary_patterns.clear();
  spool.read("ignore", settings.ignore_patterns);
  for (const std::string& pattern : settings.ignore_patterns) {
    const Expected<> result =
        settings.spool.ignore_list.add_pattern(pattern, settings.parse_pattern);
    if (!result) spool.report_error("ignore", result.error().message);
  }
}

void read_links(config::Table table, const RuleSet& rules, LinkSettingsMap& links) {
  const bool needs_reserve = std::ranges::any_of(
      rules.rules, [](const Rule& rule) { return rule.upload_class.priority == kMaxPriority; });
  for (const std::string& name : table.list_keys()) {
    config::Table link_table = table.get_table(name);
    LinkSettings& link = links[name];
    if (link_table.has_key("monthly_quota")) {
      link_table.read_byte_count("monthly_quota", link.monthly_quota.emplace());
      if (needs_reserve) link.reserve = *link.monthly_quota / kDefaultReserveDivisor;
    }
    link_table.read_byte_count("reserve", link.reserve);
    if (link.reserve > link.monthly_quota.value_or(0)) {
      link_table.report_error("reserve", "needs a monthly_quota of at least that size");
    }
    link.is_metered = link.monthly_quota.has_value();
    link_table.read("metered", link.is_metered);
    if (link_table.has_key("rate_limit"))
      link_table.read_byte_count("rate_limit", link.rate_limit.emplace(), kMinRateLimit);
    link_table.read("reset_day", link.reset_day, 1, 28);
  }
}

Expected<Settings> read_settings_file(const std::filesystem::path& path) {
  Settings settings;
  HAUL_TRY(
      config::read_config_file(path, [&](config::Table root) { read_settings(root, settings); }));
  return settings;
}

// A mistyped name would leave the real link unmetered.
Expected<> check_link_names(const Settings& settings) {
  const std::vector<std::string>& interfaces = settings.startup.interfaces;
  const auto get_name = [](const std::string& text) { return text.substr(0, text.find('=')); };
  for (const auto& [name, link] : settings.links) {
    if (interfaces.empty() || std::ranges::count(interfaces, name, get_name) > 0) continue;
    return make_error(ErrorCause::kInvalidArgument,
                      "the link {:?} is not one of the configured interfaces", name);
  }
  return {};
}

bool is_inside(const std::filesystem::path& path, const std::filesystem::path& directory) {
  std::error_code error;
  const std::filesystem::path relative_path = std::filesystem::relative(path, directory, error);
  return !relative_path.empty() && *relative_path.begin() != "..";
}

// A leading slash stands for the spool, so an absolute path would match nothing.
Expected<> check_absolute_patterns(const Settings& settings) {
  const std::filesystem::path& spool = settings.startup.spool_directory;
  std::vector<std::string> patterns = settings.ignore_patterns;
  for (const Rule& rule : settings.spool.rules.rules) patterns.push_back(rule.pattern.get_text());
  for (const std::string& pattern : patterns) {
    if (spool.empty() || !pattern.starts_with('/') ||
        !is_inside(pattern, std::filesystem::absolute(spool))) {
      continue;
    }
    return make_error(ErrorCause::kInvalidArgument,
                      "the pattern {:?} must be relative to the spool directory", pattern);
  }
  return {};
}

// The agent deletes whatever lies in the spool.
Expected<> check_outside_spool(const Settings& settings, const std::filesystem::path& config_file) {
  for (const std::filesystem::path& path :
       {settings.startup.state_directory, settings.credentials_directory, settings.saved_directory,
        config_file}) {
    const std::filesystem::path& spool = settings.startup.spool_directory;
    if (path.empty() || spool.empty() ||
        !is_inside(std::filesystem::absolute(path), std::filesystem::absolute(spool))) {
      continue;
    }
    return make_error(ErrorCause::kInvalidArgument,
                      "{:?} must lie outside the spool directory {:?}", path.string(),
                      spool.string());
  }
  return {};
}

// `haul fleet configure` refuses such a pattern, but release 0.2 may have stored one. It keeps its
// meaning, since a refusal would stop the truck or drop the other rules.
Expected<PathPattern> parse_stored_pattern(std::string_view text) {
  return PathPattern::parse(text).value_or(PathPattern::from_glob(text));
}

Expected<> check_remote_layer(std::string_view text, const std::string& source_name,
                              const PatternParser& parse_pattern) {
  Settings settings{.parse_pattern = parse_pattern};
  return config::read_config_text(text, source_name, [&](config::Table root) {
    read_settings(root, settings);
    for (auto [table, key] : {std::pair(root, "spool_dir"),
                              {root, "state_dir"},
                              {root, "credentials"},
                              {root.get_table("spool"), "saved_dir"}}) {
      if (table.has_key(key)) table.report_error(key, "only the truck's own file may name a path");
    }
    if (root.has_key("servers") && settings.servers.empty())
      root.report_error("servers", "expected at least one server");
  });
}

}  // namespace

void read_settings(config::Table root, Settings& settings) {
  root.read("spool_dir", settings.startup.spool_directory);
  root.read("state_dir", settings.startup.state_directory);
  root.read_choice("network", settings.startup.network, runtime::list_network_kinds());
  root.read("interfaces", settings.startup.interfaces);
  root.read("servers", settings.servers);
  for (const std::string& server : settings.servers) {
    const auto result = runtime::parse_host_port(server);
    if (!result) root.report_error("servers", result.error().message);
  }
  root.read("credentials", settings.credentials_directory);
  const std::vector<std::string> algorithm_names = congestion::get_algorithm_names();
  std::vector<std::pair<std::string_view, std::string>> algorithms;
  algorithms.reserve(algorithm_names.size());
  for (const std::string& name : algorithm_names) algorithms.emplace_back(name, name);
  root.read_choice("congestion_control", settings.congestion_control, algorithms);

  config::Table spool = root.get_table("spool");
  spool.read("saved_dir", settings.saved_directory);
  read_ignore_patterns(spool, settings);
  spool.read_byte_count("min_free_space", settings.spool.min_free_bytes);
  spool.read("empty_dir_timeout", settings.spool.empty_directory_timeout, 1s);
  spool.read("rescan_interval", settings.spool.rescan_interval, 1s);
  spool.read("max_files", settings.spool.max_file_count, 1, kMaxBacklogFileCount);
  spool.read("detect_writers", settings.spool.detects_writers);
  spool.read("settle_time", settings.spool.rules.default_rule.settle_time, kMinSettleTime);
  read_rules(root, settings.parse_pattern, settings.spool.rules);
  if (settings.spool.min_free_bytes > 0 &&
      std::ranges::none_of(settings.spool.rules.rules, &Rule::is_expendable)) {
    spool.report_error("min_free_space", "has no effect without a rule with expendable = true");
  }
  read_links(root.get_table("link"), settings.spool.rules, settings.links);
  config::read_log_config(root, settings.log);
}

void warn_about_unused_policies(const Settings& settings) {
  if (std::ranges::any_of(settings.links, [](const auto& link) { return link.second.is_metered; }))
    return;
  for (const Rule& rule : settings.spool.rules.rules) {
    if (rule.upload_class.link_policy == LinkPolicy::kAny) continue;
    spdlog::warn(
        "the rule for {:?} has links={}, but no link is metered; add [link.NAME] or --metered",
        rule.pattern.get_text(), to_string(rule.upload_class.link_policy));
  }
}

Expected<std::string> read_settings_text(const SettingsSource& source) {
  if (!source.config_file) return "";
  return read_file(*source.config_file, config::kMaxFileSize).map_error([](const Error& error) {
    return Error{ErrorCause::kInvalidArgument, error.message};
  });
}

Expected<> check_fleet_config(std::string_view text, const std::string& source_name) {
  return check_remote_layer(text, source_name, PathPattern::parse);
}

Expected<Settings> load_settings(const SettingsSource& source, std::string_view file_text,
                                 const control::RemoteSettings& remote) {
  std::vector<config::ConfigLayer> layers{{file_text, source.config_file.value_or("")},
                                          {remote.fleet_configuration, "fleet configuration"}};
  for (const absl::string_view text :
       absl::StrSplit(remote.group_configuration, upload::kLayerSeparator))
    layers.push_back({{text.data(), text.size()}, "group configuration"});
  layers.push_back({remote.truck_configuration, "truck configuration"});
  for (const auto& [text, source_name] : std::span(layers).subspan(1)) {
    HAUL_TRY(check_remote_layer(text, source_name, parse_stored_pattern));
  }
  Expected<Settings> settings;
  // The truck's file has passed without the other layers.
  if (remote != control::RemoteSettings()) settings->parse_pattern = parse_stored_pattern;
  HAUL_TRY(config::read_config_layers(layers,
                                      [&](config::Table root) { read_settings(root, *settings); }));
  StartupSettings& startup = settings->startup;
  if (source.spool_directory) startup.spool_directory = *source.spool_directory;
  if (source.state_directory) startup.state_directory = *source.state_directory;
  if (source.credentials_directory) settings->credentials_directory = *source.credentials_directory;
  if (source.network) startup.network = *source.network;
  if (source.congestion_control) settings->congestion_control = *source.congestion_control;
  for (const std::string& server : source.servers) HAUL_TRY(runtime::parse_host_port(server));
  if (!source.servers.empty()) settings->servers = source.servers;
  if (!source.interfaces.empty()) startup.interfaces = source.interfaces;
  for (const std::string& name : source.metered_links) settings->links[name].is_metered = true;

  HAUL_TRY(config::require_setting(!startup.spool_directory.empty(), "--spool-dir", "spool_dir"));
  HAUL_TRY(config::require_setting(!startup.state_directory.empty(), "--state-dir", "state_dir"));
  HAUL_TRY(config::require_setting(!settings->servers.empty(), "--server", "servers"));
  HAUL_TRY(config::require_setting(!settings->credentials_directory.empty(), "--credentials",
                                   "credentials"));
  HAUL_TRY(check_link_names(*settings));
  HAUL_TRY(check_absolute_patterns(*settings));
  HAUL_TRY(check_outside_spool(*settings, source.config_file.value_or("")));
  return settings;
}

Expected<std::filesystem::path> read_state_directory(const std::filesystem::path& path) {
  const Expected<Settings> settings = read_settings_file(path);
  HAUL_TRY(settings);
  HAUL_TRY(config::require_setting(!settings->startup.state_directory.empty(), "--state-dir",
                                   "state_dir"));
  return settings->startup.state_directory;
}

Expected<> check_settings_file(const std::filesystem::path& path) {
  const Expected<Settings> settings = read_settings_file(path);
  HAUL_TRY(settings);
  HAUL_TRY(check_link_names(*settings));
  HAUL_TRY(check_absolute_patterns(*settings));
  HAUL_TRY(check_outside_spool(*settings, path));
  warn_about_unused_policies(*settings);
  if (!settings->credentials_directory.empty()) {
    HAUL_TRY(tls::Credentials::load(settings->credentials_directory, tls::Role::kTruck));
  }
  return {};
}

}  // namespace haul::agent
