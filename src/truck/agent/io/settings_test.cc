#include "truck/agent/io/settings.h"

#include <gmock/gmock.h>

namespace haul::agent {
namespace {

Expected<Settings> parse_settings(std::string_view text) {
  Settings settings;
  HAUL_TRY(config::read_config_text(text, "/etc/agent.toml",
                                    [&](config::Table root) { read_settings(root, settings); }));
  return settings;
}

TEST(AgentSettingsTest, ReadsRulesAndLinks) {
  const Settings settings = parse_settings(R"(
    link.wwan0 = {monthly_quota = "50GB", reset_day = 3}
    rule = [{pattern = "incidents/*", priority = 9},
            {pattern = "*.mp4", links = "Unmetered_Only", deadline = "48h"}])")
                                .value();
  EXPECT_TRUE(settings.links.at("wwan0").is_metered);
  EXPECT_EQ(settings.links.at("wwan0").monthly_quota, 50'000'000'000);
  EXPECT_EQ(settings.spool.rules.find_rule("incidents/a.mp4").settle_time, kUrgentSettleTime);
  const Rule& video = settings.spool.rules.find_rule("front/a.mp4");
  EXPECT_EQ(video.upload_class, (UploadClass{0, LinkPolicy::kUnmeteredOnly}));
  EXPECT_EQ(video.deadline, 48h);
  EXPECT_EQ(video.settle_time, kDefaultSettleTime);
}

TEST(AgentSettingsTest, ErrorNamesTheLineAndTheKey) {
  for (const auto& [line, key] : {std::pair{"priority = 10", "priority"},
                                  {"links = 'wifi'", "links"},
                                  {"deadline = '1h'", "deadline"},
                                  {"priorty = 1", "priorty"}}) {
    const auto result = parse_settings(fmt::format("[[rule]]\npattern = '*'\n{}\n", line));
    ASSERT_FALSE(result) << line;
    EXPECT_THAT(result.error().message, testing::HasSubstr("agent.toml:3"));
    EXPECT_THAT(result.error().message, testing::HasSubstr(key));
  }
}

TEST(AgentSettingsTest, RemoteConfigurationsOverrideKeysAndReplaceTheRules) {
  const Settings settings =
      load_settings(
          {.servers = {"option.example:1"}}, R"(
    spool_dir = "/spool"
    state_dir = "/state"
    credentials = "/credentials"
    link.wwan0 = {monthly_quota = "50GB", reset_day = 3}
    rule = [{pattern = "*.mp4", priority = 1}, {pattern = "*.log", follow = true}])",
          {.truck_configuration = "link.wwan0.monthly_quota = '10GB'", .fleet_configuration = R"(
    servers = ["fleet.example:1"]
    link.wwan0.monthly_quota = "20GB"
    rule = [{pattern = "*.mp4", priority = 9, on_request = true}])"})
          .value();
  EXPECT_THAT(settings.servers, testing::ElementsAre("option.example:1"));
  EXPECT_EQ(settings.links.at("wwan0").reserve, 1'000'000'000);
  EXPECT_EQ(settings.links.at("wwan0").reset_day, 3);
  ASSERT_THAT(settings.spool.rules.rules, testing::SizeIs(1));
  EXPECT_TRUE(settings.spool.rules.rules[0].is_on_request);
}

TEST(AgentSettingsTest, RemoteConfigurationMayNameNoPath) {
  for (const std::string key : {"spool_dir", "state_dir", "credentials", "spool.saved_dir"}) {
    const auto result = load_settings({}, "", {.truck_configuration = "\n" + key + " = '/etc'"});
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, testing::StartsWith("truck configuration:2: " + key));
  }
}

TEST(AgentSettingsTest, ConflictWithARemoteConfigurationNamesTheLineOfTheFile) {
  const auto result =
      load_settings({.config_file = "agent.toml"},
                    "rule = [{pattern = '*', expendable = true}]\nspool.min_free_space = '1GB'",
                    {.fleet_configuration = "rule = []"});
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::StartsWith("agent.toml:2: spool.min_free_space"));
}

TEST(AgentSettingsTest, MeteredLinkMustBeAConfiguredInterface) {
  SettingsSource source{.spool_directory = "/spool",
                        .state_directory = "/state",
                        .credentials_directory = "/credentials",
                        .servers = {"ingest.example:7400"},
                        .interfaces = {"wwan0=127.0.0.2", "wlan0"},
                        .metered_links = {"wwan0"}};
  EXPECT_TRUE(load_settings(source, ""));
  source.metered_links = {"wwna0"};
  EXPECT_FALSE(load_settings(source, ""));
}

}  // namespace
}  // namespace haul::agent
