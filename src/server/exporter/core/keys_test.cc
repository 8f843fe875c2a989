#include "server/exporter/core/keys.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <set>

namespace haul::exporter {
namespace {

using namespace std::string_literals;

TEST(KeysTest, KeepsAnOrdinaryPathAndItsExtension) {
  const std::string hash(64, '0');
  EXPECT_EQ(KeyLayout().make_content_key({"truck-7", "clips/front 1.mp4"}, {}),
            "truck-7/clips/front%201@" + hash + ".mp4");
  EXPECT_EQ(KeyLayout().make_content_key({"t.1", "a.d/log"}, {}), "t.1/a.d/log@" + hash);
  EXPECT_EQ(KeyLayout().make_attempt_key({"t", "a.tar.gz", {0xab}}, {}, {5}),
            "t/a.tar@" + hash + ".ab" + std::string(30, '0') + "-5.gz");
}

TEST(KeysTest, ATrucksDirectoriesHaveItsLabelledKeys) {
  const KeyLayout layout{{1}, /*is_owner=*/false};
  const upload::VersionKey key{"truck 1", "a@b/clip.mp4"};
  const std::string complete_key = layout.make_content_key(key, {});
  const std::string partial_key = layout.make_partial_key({key}, 1, {});
  EXPECT_TRUE(complete_key.starts_with(layout.make_truck_directory(key.truck, false)));
  EXPECT_TRUE(partial_key.starts_with(layout.make_truck_directory(key.truck, true)));
  EXPECT_FALSE(complete_key.starts_with(layout.make_truck_directory("truck", false)));
  EXPECT_TRUE(has_content_label(complete_key) && has_content_label(partial_key));
  EXPECT_FALSE(has_content_label("truck/thumbnail@2x.png"));
  EXPECT_FALSE(has_content_label(complete_key + "/index.json"));
}

TEST(KeysTest, KeepsTheExtensionOfEveryNonAsciiName) {
  std::string stem;
  for (int letter_count = 1; letter_count < 200; ++letter_count) {
    stem += "ж";
    const std::string key = KeyLayout().make_content_key({"t", stem + ".mp4"}, {});
    EXPECT_TRUE(key.ends_with(".mp4")) << key;
    EXPECT_EQ(key.starts_with("t/%D0%B6"), letter_count <= 29) << key;
    const std::string former_key =
        KeyLayout().make_former_layout().make_content_key({"t", stem + ".mp4"}, {});
    EXPECT_EQ(former_key.starts_with("t/%D0%B6"), letter_count <= 31) << former_key;
  }
}

TEST(KeysTest, GivesEveryNameADistinctSafePath) {
  std::string deep_name;
  for (int level = 0; level < 2000; ++level) deep_name += "d/";
  const std::vector<std::string> names = {"",
                                          ".",
                                          "..",
                                          "../../x",
                                          "/x",
                                          "x",
                                          "x/",
                                          "x//",
                                          "%",
                                          "%2E",
                                          "x\0"s,
                                          "x\n",
                                          "-x",
                                          ".haul",
                                          std::string(255, '\xff'),
                                          std::string(254, '\xff'),
                                          std::string(120, 'a'),
                                          deep_name};
  std::set<std::string> keys;
  for (const std::string& truck : {".."s, "t"s, "t/x"s, std::string(255, ' ')}) {
    for (const std::string& name : names) {
      const catalog::Version version{
          {truck, name}, {.removal_count = UINT64_MAX - 1, .expected_size = UINT64_MAX}};
      for (const KeyLayout& layout : {KeyLayout(), KeyLayout{.is_owner = false}}) {
        const std::string partial_key = layout.make_partial_key(version, UINT64_MAX, {});
        for (const std::string& key : {partial_key, layout.make_content_key(version.key, {}),
                                       layout.make_attempt_key(version.key, {}, {UINT64_MAX})}) {
          EXPECT_TRUE(keys.insert(key).second) << key;
          EXPECT_EQ(find_checksum_list_key(key).has_value(), key == partial_key);
          EXPECT_LT(key.size(), 900U);
          for (const std::string component : std::filesystem::path(key)) {
            EXPECT_FALSE(component.empty() || component == "/" || component == "." ||
                         component == "..");
            EXPECT_NE(component, ".haul");
            EXPECT_LE(component.size(), 255U);
          }
        }
      }
    }
  }
}

}  // namespace
}  // namespace haul::exporter
