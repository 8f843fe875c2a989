#include "admin/client/output_paths.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace haul::admin {
namespace {

using testing::ElementsAre;

const std::string kId = fmt::format("@01{:0<30}", "");

catalog::CatalogEntry make_entry(const std::string& name, std::uint64_t sequence = 1,
                                 const std::string& truck = "t") {
  return {.key = {truck, name, {static_cast<std::uint8_t>(std::max<std::uint64_t>(sequence, 1))}},
          .completion_sequence = sequence};
}

std::vector<std::string> assign_paths(const std::vector<catalog::CatalogEntry>& entries) {
  return assign_output_paths(entries, find_latest_versions(entries));
}

TEST(OutputPathsTest, PortablePathHasNoReservedCharacter) {
  EXPECT_EQ(make_portable_path("t/a./14:02?.mp4", make_entry("")),
            fmt::format("t/a_/14_02_.mp4{}.mp4", kId));
}

TEST(OutputPathsTest, OnlyTheLatestCompleteVersionKeepsItsName) {
  EXPECT_THAT(assign_paths({make_entry("a/b.mp4", 2), make_entry("a/b.mp4"), make_entry("c", 0)}),
              ElementsAre("t/a/b.mp4", fmt::format("t/a/b.mp4{}.mp4", kId),
                          fmt::format("t/c{}.partial", kId)));
}

TEST(OutputPathsTest, NoNameLeavesTheDirectoryOfItsTruck) {
  EXPECT_THAT(assign_paths({make_entry("../../x"), make_entry("/etc/x"), make_entry({"a\0b/", 4}),
                            make_entry("x", 1, ".."), make_entry("x", 1, "../t"),
                            make_entry("x", 1, "SHA256SUMS")}),
              ElementsAre("t/_../_../x" + kId, "t/_/etc/x" + kId, "t/a_b/_" + kId, "%2E./x",
                          "..%2Ft/x", "%53HA256SUMS/x"));
}

TEST(OutputPathsTest, NoFileTakesThePathOfADirectoryOrOfAnotherFile) {
  EXPECT_THAT(assign_paths({make_entry("a"), make_entry("a/b"), make_entry("a" + kId)}),
              ElementsAre(fmt::format("t/a{}.2", kId), "t/a/b", "t/a" + kId));
}

TEST(OutputPathsTest, ShortensALongName) {
  EXPECT_THAT(assign_paths({make_entry(std::string(4096, 'n'))}),
              ElementsAre(fmt::format("t/{:n<180}{}", "", kId)));
}

}  // namespace
}  // namespace haul::admin
