#include "server/catalog/policy.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

namespace haul::catalog {
namespace {

constexpr Duration kSaveDate = std::chrono::seconds(1'800'000'000);

CatalogEntry make_saved_entry(Duration start, Duration end, const std::string& name = "clip") {
  const storage::Attempt attempt{upload::Ordinal::create(1, 1).value()};
  return make_catalog_entry({"truck", name, {1}},
                            {.latest_attempt = attempt,
                             .modification_time_ns = end.count(),
                             .seal = upload::Seal{1},
                             .completions = {{attempt, kSaveDate / 1s}},
                             .recording_start_ns = start.count()},
                            1);
}

bool is_held(const CatalogEntry& entry, Duration since, Duration until) {
  return Hold{"case", "truck", "", since.count(), until.count()}.covers_version(entry);
}

// Also through the time index of a segment.
bool is_listed(const CatalogEntry& entry, Duration since, Duration until) {
  const ListFilter filter{since.count(), until.count()};
  storage::TimeIndex times;
  add_times(times, entry);
  return filter.may_match(times) && filter.matches_times(entry);
}

TEST(HoldTest, ProvenRangeExcludesOtherTimes) {
  for (const Duration duration : {Duration(10s), Duration(60'003ms)}) {
    const CatalogEntry entry = make_saved_entry(kSaveDate - 1h - duration, kSaveDate - 1h);
    EXPECT_TRUE(is_held(entry, kSaveDate - 1h - 2s, kSaveDate - 1h - 1s));
    for (const Duration since : {kSaveDate - 70min, kSaveDate - 1min}) {
      EXPECT_FALSE(is_held(entry, since, since + 2min));
      EXPECT_FALSE(is_listed(entry, since, since + 2min));
    }
  }
}

TEST(HoldTest, StreamCopyOrWrongDateProvesNoRange) {
  const Duration date_of_1980 = std::chrono::seconds(315'532'800);
  for (const auto& [start, end] : {std::pair<Duration, Duration>(kSaveDate - 1s, 0s),
                                   {kSaveDate, kSaveDate},
                                   {kSaveDate - 2'345ms, kSaveDate},
                                   {240s, 300s},
                                   {date_of_1980, date_of_1980 + 1min},
                                   {kSaveDate + 2h, kSaveDate + 2h + 1min}}) {
    const CatalogEntry entry = make_saved_entry(start, end);
    EXPECT_TRUE(is_held(entry, kSaveDate - 25h, kSaveDate - 24h)) << start.count();
    EXPECT_TRUE(end == 0s || is_listed(entry, kSaveDate - 5min, kSaveDate - 4min)) << start.count();
  }
}

TEST(HoldTest, PrefixCoversTheRotatedPartsOfALog) {
  const CatalogEntry part = make_saved_entry(0s, 0s, "v1.2/engine.20270108T140200.123456Z.log");
  for (const char* prefix : {"v1.2/", "v1.2/engine", "v1.2/engine.l", "v1.2/engine.log"}) {
    const Hold hold{"case", "truck", prefix};
    EXPECT_TRUE(hold.covers_version(part)) << prefix;
    EXPECT_TRUE(part.key.name.starts_with(hold.list_name_prefixes().front())) << prefix;
  }
  EXPECT_FALSE((Hold{"case", "truck", "v1.2/engine.txt"}.covers_version(part)));
}

TEST(HoldTest, PrefixCoversTheRelativePathOfANameThatExactlyOneListingFinds) {
  for (const std::string name : {".v/a.log", "./.v/a.log", "/.v/a.log", ".//.v/a.log",
                                 "./.v/a.20270108T140200.123456Z.log"}) {
    const CatalogEntry entry = make_saved_entry(0s, 0s, name);
    for (const std::string& prefix :
         std::vector<std::string>{"", ".", ".v", ".v/", ".v/a.log", name}) {
      const Hold hold{"case", "truck", prefix};
      EXPECT_TRUE(hold.covers_version(entry)) << name << " " << prefix;
      const auto finds_name = [&](const std::string& listed) { return name.starts_with(listed); };
      EXPECT_EQ(std::ranges::count_if(hold.list_name_prefixes(), finds_name), 1)
          << name << " " << prefix;
    }
    EXPECT_FALSE((Hold{"case", "truck", "v/"}.covers_version(entry))) << name;
  }
}

TEST(HoldTest, PrefixCoversBothEncodingsOfAnAccent) {
  const std::array<std::string, 2> directories{"Unf\u00e4lle/", "Unfa\u0308lle/"};
  for (const std::string& prefix : directories) {
    const Hold hold{"case", "truck", prefix};
    for (const std::string& directory : directories) {
      EXPECT_TRUE(hold.covers_version(make_saved_entry(0s, 0s, directory + "a.mp4")));
      EXPECT_TRUE(directory.starts_with(hold.list_name_prefixes().front()));
    }
    EXPECT_FALSE(hold.covers_version(make_saved_entry(0s, 0s, "Unfalle/a.mp4")));
  }
}

// Open; see journal/bugs/hold_misses_camera_in_local_time.md.
TEST(HoldTest, RangeCoversARecordingOfACameraInLocalTime) {
  const Duration time = kSaveDate - 1h;
  const CatalogEntry entry = make_saved_entry(time - 5h - 1min, time - 5h);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_held(entry, time - 1min, time)), "is_held");
}

std::optional<std::size_t> find_stored_rule(const RetentionRules& rules, const std::string& name) {
  return decode_retention_rules(encode_retention_rules(rules))
      .value()
      .find_rule(make_saved_entry(0s, 0s, name));
}

TEST(RetentionRulesTest, BothEncodingsOfAnAccentMatchUnlessARuleOfRelease030WouldDeleteEarlier) {
  const std::string name = "Unfa\u0308lle/a.mp4";
  for (const bool is_released : {false, true}) {
    RetentionRules rules{.rules = {{"Unf\u00e4lle/*", 1000h}, {"*", 100h}}};
    rules.has_bytewise_patterns = is_released;
    EXPECT_EQ(find_stored_rule(rules, name), 0U);
    rules.rules.front().max_age = 30h;
    EXPECT_EQ(find_stored_rule(rules, name), is_released ? 1U : 0U);
  }
}

TEST(RetentionRulesTest, RulesOfRelease030GainExceptionsAndDeleteNothingFurther) {
  for (const auto& [pattern, name] : {std::pair("/data/*", "/data/crash.log"),
                                      {"d?p?t/", "dépôt/a.log"},
                                      {"engine.log", "engine.20270108T140200.123456Z.log"}}) {
    for (const bool is_old : {false, true}) {
      const auto find_rule = [&, name = name](std::vector<RetentionRule> rules) {
        return find_stored_rule({.rules = std::move(rules), .has_bytewise_patterns = is_old}, name);
      };
      EXPECT_EQ(find_rule({{pattern, 100h}, {"*.log", 1h}}), 0U) << name;
      EXPECT_EQ(find_rule({{pattern, 1h}, {"*.log", 100h}}), is_old ? 1U : 0U) << name;
      EXPECT_EQ(find_rule({{pattern, 1h}}).has_value(), !is_old) << name;
    }
  }
}

}  // namespace
}  // namespace haul::catalog
