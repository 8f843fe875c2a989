#include "base/path_pattern.h"

#include <fnmatch.h>
#include <gmock/gmock.h>

namespace haul {
namespace {

constexpr std::array kVideoSpellings{
    "video/*",        "./video/*",       "/video/*",       "**/video/*",       "video/**",
    "video/**/*.mp4", "video/",          "./video/",       "/video/",          "**/video/",
    "vid*/",          "**/*.mp4",        "*.mp4",          " *.mp4 \r",        "*.{mp4,mkv}",
    "*.{mkv, mp4}",   "{audio,video}/*", "{*.mkv,video/}", "*.{m{p4,kv},avi}", "*.[mM][pP]4"};

// As release 0.2 matches.
bool matches_glob(const std::string& glob, const std::string& path) {
  const std::size_t index = glob.find('/') == std::string::npos ? path.rfind('/') + 1 : 0;
  return ::fnmatch(glob.c_str(), &path[index], 0) == 0;
}

TEST(PathPatternTest, UsualSpellingsMatchTheirFiles) {
  for (const PathPattern pattern : kVideoSpellings) {
    for (const std::string path : {"video/clip.mp4", "video/front/clip.mp4"}) {
      EXPECT_TRUE(pattern.matches_file(path)) << pattern.get_text();
      EXPECT_TRUE(matches_glob(pattern.make_covering_glob(), path)) << pattern.get_text();
    }
    EXPECT_TRUE(pattern.may_match_below("video/front/")) << pattern.get_text();
    EXPECT_FALSE(pattern.matches_file("logs/engine.log")) << pattern.get_text();
  }
}

TEST(PathPatternTest, ReadsBackslashesAndAnInitialCaretAsInOtherPrograms) {
  for (const PathPattern pattern :
       {"keep\\*", "keep\\old\\*.db", "^keep/", "^keep", "*.{db , cfg}"}) {
    EXPECT_TRUE(pattern.matches_file("keep/old/a.db")) << pattern.get_text();
    EXPECT_FALSE(pattern.matches_file("logs/keep/a.log")) << pattern.get_text();
  }
}

TEST(PathPatternTest, NameWithoutAWildcardMayBeADirectory) {
  for (const PathPattern pattern : {"video", "/video", "video/front", "**/front", "{a,front}"})
    EXPECT_TRUE(pattern.matches_file("video/front/clip.mp4")) << pattern.get_text();
  EXPECT_FALSE(PathPattern("/front").matches_file("video/front/clip.mp4"));
  EXPECT_FALSE(PathPattern("video").matches_file("videos/clip.mp4"));
  EXPECT_FALSE(PathPattern("video/").matches_file("video"));
}

TEST(PathPatternTest, WithoutASlashItAppliesToTheBaseName) {
  EXPECT_TRUE(PathPattern("clip*").matches_file("a/b/clip.mp4"));
  EXPECT_FALSE(PathPattern("a*").matches_file("a/b/clip.mp4"));
  EXPECT_TRUE(PathPattern("a/*").matches_file("a/b/clip.mp4"));
  EXPECT_FALSE(PathPattern("b/*").matches_file("a/b/clip.mp4"));
  EXPECT_FALSE(PathPattern("b/*").may_match_below("a/"));
  EXPECT_TRUE(PathPattern("*.mp4").matches_file("\xff\n.mp4"));
}

TEST(PathPatternTest, SpecialCharactersCanStandForThemselves) {
  for (const auto& [text, path] : {std::pair{"{1}.mp4", "{1}.mp4"},
                                   {"{a,b}", "{a,b}"},
                                   {"a{,b", "a{,b"},
                                   {"d[1", "d[1"},
                                   {"[{]a,b}", "{a,b}"},
                                   {"\\!a", "!a"},
                                   {"a ", "a "},
                                   {"a\\*", "a*"},
                                   {"^a/", "^a/b"},
                                   {"*, *", "Smith, John"},
                                   {"*/Smith, John/*", "a/Smith, John/b"},
                                   {"a (1).jpg", "a (1).jpg"},
                                   {"a\\\\", "a\\"},
                                   {"[\\]/]!.mp4", "]!.mp4"}})
    EXPECT_TRUE(PathPattern(text).matches_file(path)) << text;
  EXPECT_FALSE(PathPattern("\\{a,b}").matches_file("a"));
}

TEST(PathPatternTest, RefusesOtherNotationsByName) {
  for (const auto& [text, expected_error] : std::vector<std::pair<std::string, std::string>>{
           {"", "empty"},
           {"/", "empty"},
           {"a//b", "empty"},
           {"../a", "\"..\""},
           {"a/./b", "\".\""},
           {"{a,..}/b", "\"..\""},
           {"video\\", "backslash"},
           {"!*.tmp", "negates"},
           {"*.@(mp4|mkv)", "extended glob"},
           {"!(*.tmp)", "negates"},
           {"a/!(*.tmp)", "extended glob"},
           {"cam{1..4}/*", "range"},
           {".*\\.mp4", "regular expression"},
           {"^video/.*", "regular expression"},
           {"*.mp4$", "regular expression"},
           {"*.mp4,*.mkv", "list"},
           {"*.mp4 *.mkv", "list"},
           {"keep/*, db/*", "list"},
           {"keep/* db/*", "list"},
           {"keep/,db/", "list"},
           {"*.db;keep/*", "list"},
           {"*.(db|cfg)", "parentheses"},
           {"*.{mp4}", "without a comma"},
           {"\\.mp4$", "regular expression"},
           {"~/spool/*", "relative"},
           {"{a,b,c}{a,b,c}{a,b,c}{a,b,c}", "combinations"},
           {std::string(5000, 'a'), "5000 bytes"}}) {
    const Expected<PathPattern> result = PathPattern::parse(text);
    ASSERT_FALSE(result) << text;
    EXPECT_THAT(result.error().message, testing::HasSubstr(expected_error));
  }
}

TEST(PathPatternTest, CoveringGlobStaysNarrow) {
  for (const auto& [text, expected_glob] :
       {std::pair{"camera/*.mp4", "camera/*.mp4"},
        {"./camera/*", "camera/*"},
        {"**/video/*", "*video/*"},
        {"*.{mp4,mkv}", "*.m[pk][4v]"},
        {"{front,rear-left}/1403.mp4", "[fr][re][oa][nr]*t/1403.mp4"},
        {"{front/a,rear-left/b}", "[/fr][re][oa][nr]*"},
        {"a\\*[b]", "a\\*[b]"}})
    EXPECT_EQ(PathPattern(text).make_covering_glob(), expected_glob);
}

TEST(EquivalentGlobsTest, MatchTheSameFilesInRelease02) {
  for (const PathPattern pattern :
       {"*.{mp4,mkv}", "./a.mp4", "/*.mp4", "/?.mp4", "/[a-]*", "/[!b]*", "**/video/*", "**/a.mp4",
        "video", "video/", "vid*/", "/video", "{video,audio}/*", "*"}) {
    for (const std::string path : {"a.mp4", "b.mkv", ".mp4", "video", "video/a.mp4", "audio/b",
                                   "x/video/a", "x/a.mp4", "videos/a", "-/b"}) {
      for (const bool is_explicit : {false, true}) {
        const bool is_match = std::ranges::any_of(
            pattern.list_equivalent_globs(is_explicit), [&](const std::string& glob) {
              return PathPattern::from_glob(glob).matches_file_explicitly(path);
            });
        EXPECT_EQ(is_match,
                  is_explicit ? pattern.matches_file_explicitly(path) : pattern.matches_file(path))
            << pattern.get_text() << " " << path;
      }
    }
  }
}

TEST(PathPatternTest, WildcardsMatchCodePoints) {
  for (const auto& [pattern, path] : {std::pair<PathPattern, std::string>("d?p?t/", "dépôt/b.mp4"),
                                      {"Unf[aä]lle/", "Unfälle/a.mp4"},
                                      {"[а-я].log", "ж.log"},
                                      {"[!ä]", "ö"},
                                      {"事故?/", "事故🚚/a"},
                                      {"caf?", "caf\xe9"}}) {
    EXPECT_TRUE(pattern.matches_file(path)) << path;
  }
  for (const auto& [pattern, path] :
       {std::pair<PathPattern, std::string>("[ÄÖ]*.log", "Übergabe.log"),
        {"??.log", "ä.log"},
        {"[а-я].log", "ё.log"},
        {"?ä", "aö"}}) {
    EXPECT_FALSE(pattern.matches_file(path)) << path;
  }
}

TEST(PathPatternTest, NameMatchesInEverySpellingOfItsPath) {
  for (const char* name : {"data/engine.log", "/data/engine.log", "./data/engine.log",
                           "data//engine.log", "/data/engine.20270108T140200.123456Z.log"}) {
    for (const PathPattern pattern : {"/data/*", "./data/engine.log", "engine.log"})
      EXPECT_TRUE(pattern.matches_name(name)) << name << ' ' << pattern.get_text();
    EXPECT_FALSE(PathPattern("/engine.log").matches_name(name)) << name;
  }
}

}  // namespace
}  // namespace haul
