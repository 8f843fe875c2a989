#include "os/config/reader.h"

#include <gmock/gmock.h>

namespace haul::config {
namespace {

struct Example {
  bool flag = false;
  std::uint32_t count = 7;
  std::uint64_t size = 0;
  Duration interval{};
  int mode = 0;
  std::filesystem::path directory;
  std::optional<SocketAddress> address;
  std::vector<IpPrefix> prefixes;
  std::vector<std::string> patterns;
};

Expected<Example> parse_example(std::string_view text) {
  Example example;
  HAUL_TRY(read_config_text(text, "/etc/x.toml", [&](Table root) {
    root.read("flag", example.flag);
    root.read("count", example.count, 1, 10);
    root.read_byte_count("size", example.size);
    root.read("interval", example.interval);
    root.read_choice("mode", example.mode, {{"one", 1}, {"two", 2}});
    root.get_table("table").read("directory", example.directory);
    root.get_table("table").read("address", example.address);
    root.get_table("table").read("prefixes", example.prefixes);
    for (Table rule : root.get_tables("rule")) {
      rule.require_key("pattern");
      rule.read("pattern", example.patterns.emplace_back());
    }
  }));
  return example;
}

TEST(ReaderTest, ReadsAFileWithCrlfAndAByteOrderMark) {
  const auto example = parse_example(
      "\xef\xbb\xbf"
      "flag = true \r\n\r\nsize = '1.5 kib'\r\ninterval = '1.5d'\r\nmode = 'TWO'\r\n[table]\r\n"
      "directory = 'data'\r\naddress = '[::1]:1'\r\n[[rule]]\r\npattern = '*'\r\n");
  ASSERT_TRUE(example) << example.error().message;
  EXPECT_TRUE(example->flag);
  EXPECT_EQ(example->count, 7U);
  EXPECT_EQ(example->size, 1536U);
  EXPECT_EQ(example->interval, 36h);
  EXPECT_EQ(example->mode, 2);
  EXPECT_EQ(example->directory, "/etc/data");
  EXPECT_EQ(example->address->port, 1);
  EXPECT_THAT(example->patterns, testing::ElementsAre("*"));
}

TEST(ReaderTest, NamesTheFileLineAndCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"\nflga = true", ":2: flga: unknown key; expected one of: count, flag,"},
      {"flag = 1", ":1: flag: expected true or false"},
      {"count = -1", ":1: count: -1 is outside the range 1 to 10"},
      {"count = 1.5", ":1: count: expected an integer"},
      {"size = '3 miles'", ":1: size: \"3 miles\" is not a size"},
      {"size = '99999999999TiB'", ":1: size: 1.09951162776"},
      {"interval = 5", ":1: interval: expected a duration with a unit"},
      {"interval = 'inf'", ":1: interval: 9223372036"},
      {"interval = '1M'", ":1: interval: \"1M\" may mean months or minutes"},
      {"[table]\ndirectory = '~/data'", ":2: table.directory: \"~/data\" starts with"},
      {"mode = 'three'", ":1: mode: \"three\" is not one of: one, two"},
      {"table = 1", ":1: table: expected a table"},
      {"[table]\nprefixes = [\n'10.0.0.0/8',\n'10.0.0.0/33']", ":4: table.prefixes: "},
      {"[table]\nother = 1", ":2: table.other: unknown key"},
      {"\n[[rule]]", ":2: rule.pattern: this key is required"},
      {"[rule]", ":1: rule: expected an array of tables"},
      {"flag = true\nflag = false", ":2: "}};
  for (const auto& [text, expected_message] : cases) {
    const auto example = parse_example(text);
    ASSERT_FALSE(example) << text;
    EXPECT_EQ(example.error().cause, ErrorCause::kInvalidArgument);
    EXPECT_THAT(example.error().message, testing::StartsWith("/etc/x.toml" + expected_message));
  }
}

}  // namespace
}  // namespace haul::config
