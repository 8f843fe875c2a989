#include "truck/agent/config/ignore_list.h"

#include <gtest/gtest.h>

namespace haul::agent {
namespace {

IgnoreList make_list(const std::vector<std::string>& patterns) {
  IgnoreList list;
  for (const std::string& pattern : patterns) EXPECT_TRUE(list.add_pattern(pattern)) << pattern;
  return list;
}

// As the scanner does, which skips an ignored directory.
bool is_file_ignored(const IgnoreList& list, const std::string& path) {
  for (std::size_t end = path.find('/'); end != std::string::npos; end = path.find('/', end + 1)) {
    if (list.is_ignored(path.substr(0, end), /*is_directory=*/true)) return true;
  }
  return list.is_ignored(path, /*is_directory=*/false);
}

TEST(IgnoreListTest, AcceptsTheFormsOfGitignore) {
  for (const std::string pattern :
       {"keep", "keep/", "keep/*", "keep/**", "/keep", "/keep/", "./keep", "./keep/*", "**/keep",
        "keep/**/*.db", "**/*.db", "*.db \r", "*.{db,cfg}"}) {
    EXPECT_TRUE(is_file_ignored(make_list({pattern}), "keep/recorder.db")) << pattern;
    EXPECT_FALSE(is_file_ignored(make_list({pattern}), "keeper/engine.log")) << pattern;
  }
}

TEST(IgnoreListTest, SlashesAnchorAPatternOrRestrictItToDirectories) {
  EXPECT_FALSE(is_file_ignored(make_list({"/keep"}), "logs/keep/a"));
  EXPECT_TRUE(is_file_ignored(make_list({"keep/"}), "logs/keep/a"));
  EXPECT_TRUE(is_file_ignored(make_list({"**/keep/a"}), "logs/x/keep/a"));
  EXPECT_FALSE(is_file_ignored(make_list({"keep/"}), "logs/keep"));
}

TEST(IgnoreListTest, LastMatchingPatternDecides) {
  const IgnoreList list = make_list({"*.db", "!trip.db"});
  EXPECT_TRUE(is_file_ignored(list, "a/recorder.db"));
  EXPECT_FALSE(is_file_ignored(list, "a/trip.db"));
}

TEST(IgnoreListTest, NegationAfterAnAsteriskAppliesInSubdirectories) {
  const IgnoreList list = make_list({"private", "*", "!*.mp4"});
  EXPECT_FALSE(is_file_ignored(list, "video/front/a.mp4"));
  EXPECT_TRUE(is_file_ignored(list, "video/a.db"));
  EXPECT_TRUE(is_file_ignored(list, "private/a.mp4"));
  EXPECT_FALSE(is_file_ignored(make_list({"*", "!video/*"}), "video/a.db"));
  for (const std::string directory : {"!video", "!video/", "!cam*"})
    EXPECT_TRUE(is_file_ignored(make_list({"*", directory, "!*.mp4"}), "other/a.mp4"));
}

TEST(IgnoreListTest, IdentifiesTheSelectedFilesThatRelease030Ignored) {
  EXPECT_TRUE(make_list({"*", "!*.mp4"}).is_newly_selected("video/a.mp4"));
  EXPECT_TRUE(make_list({"*.mp4", "!caf\u00e9*"}).is_newly_selected("cafe\u0301.mp4"));
  EXPECT_TRUE(make_list({"??"}).is_newly_selected("\u00e9/a.mp4"));
  EXPECT_FALSE(make_list({"*", "!*.mp4"}).is_newly_selected("a.mp4"));
  EXPECT_FALSE(make_list({"*", "!*/", "!*.mp4"}).is_newly_selected("video/a.mp4"));
  EXPECT_FALSE(make_list({"*.mp4", "!caf\u00e9*"}).is_newly_selected("caf\u00e9.mp4"));
  // A log that is rotated to an ignored name keeps its rule.
  EXPECT_FALSE(make_list({"*.1"}).is_newly_selected("engine.log.1"));
}

TEST(IgnoreListTest, RefusesAPatternThatWouldMatchNothing) {
  for (const std::string pattern : {"", "/", "!", "*.@(db|cfg)", "../keep", "a//b", "a/./b"}) {
    EXPECT_FALSE(IgnoreList().add_pattern(pattern)) << pattern;
  }
  EXPECT_TRUE(is_file_ignored(make_list({"\\{a,b}"}), "{a,b}"));
}

}  // namespace
}  // namespace haul::agent
