#include "server/exporter/keys.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <set>

namespace haul::exporter {
namespace {

using namespace std::string_literals;

TEST(KeysTest, KeepsAnOrdinaryPathAndItsExtension) {
  const std::string hash(64, '0');
  EXPECT_EQ(make_object_key({"truck-7", "clips/front 1.mp4"}),
            "truck-7/clips/front%201@" + hash + ".mp4");
  EXPECT_EQ(make_object_key({"t.1", "log"}), "t.1/log@" + hash);
}

// Buckets outlive releases, so these bytes must stay readable.
TEST(KeysTest, ParsesAManifestOfFormatVersion1) {
  const std::string bytes = absl::HexStringToBytes(
      "000000010000000174000000016e00000000000000070900000000000000000000000000"
      "000000000000000000000000000000000000000000000000000200000000000000010000"
      "00000000000700000000000000050000000000000000010000000000000007000000016b");
  const auto manifest = parse_manifest(make_manifest_key(to_bytes(bytes)), to_bytes(bytes));
  ASSERT_TRUE(manifest);
  EXPECT_EQ(manifest->identity, (storage::UploadIdentity{"t", "n", 7, {9}}));
  EXPECT_EQ(manifest->state, (storage::UploadState{2, 1, 7, 5, 0, storage::ExportRecord{7, "k"}}));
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
      const storage::UploadIdentity identity{truck, name, UINT64_MAX};
      const std::string partial_key = make_partial_key(identity, UINT64_MAX, UINT64_MAX, {});
      const std::string older_partial_key =
          fmt::format(".partial/{0}.{1}-of-{1}.{1}", make_object_key(identity), UINT64_MAX);
      EXPECT_GT(partial_key, older_partial_key);
      EXPECT_EQ(find_checksum_list_key(partial_key), make_checksum_list_key({}));
      EXPECT_FALSE(find_checksum_list_key(older_partial_key));
      EXPECT_TRUE(keys.insert(partial_key).second) << partial_key;
      EXPECT_TRUE(keys.insert(make_object_key(identity)).second) << partial_key;
      EXPECT_LT(partial_key.size(), 900U);
      EXPECT_LE(std::filesystem::path(partial_key).filename().native().size(), 255U);
      for (const auto& component : std::filesystem::path(make_object_key(identity))) {
        EXPECT_FALSE(component.empty() || component == "/" || component.native()[0] == '.');
      }
    }
  }
}

}  // namespace
}  // namespace haul::exporter
