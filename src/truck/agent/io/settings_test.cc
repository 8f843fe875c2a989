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

TEST(AgentSettingsTest, MeteredLinkMustBeAConfiguredInterface) {
  SettingsSource source{.spool_directory = "/spool",
                        .state_directory = "/state",
                        .credentials_directory = "/credentials",
                        .servers = {"ingest.example:7400"},
                        .interfaces = {"wwan0=127.0.0.2", "wlan0"},
                        .metered_links = {"wwan0"}};
  EXPECT_TRUE(load_settings(source));
  source.metered_links = {"wwna0"};
  EXPECT_FALSE(load_settings(source));
}

}  // namespace
}  // namespace haul::agent
