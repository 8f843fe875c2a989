#include "server/exporter/chunks/chunk_format.h"

#include <gmock/gmock.h>

namespace haul::exporter {
namespace {

class ChunkFormatTest : public testing::Test {
 protected:
  static Sha256State hash_text(std::string_view text) {
    Sha256State state;
    state.update(to_bytes(text));
    return state;
  }
  [[nodiscard]] ChunkName make_name(std::string_view start, std::string_view end,
                                    std::uint64_t ordinal = 1) const {
    return parse_chunk_key(
               make_chunk_directory({}, key_),
               make_chunk_key({}, {key_, {{ordinal}}, hash_text(start), hash_text(end)}))
        .value_or(ChunkName());
  }
  static std::vector<std::uint64_t> list_chain_ends(const std::vector<ChunkName>& names,
                                                    std::string_view content,
                                                    std::uint64_t offset) {
    std::vector<std::uint64_t> ends;
    for (const ChunkName& name : find_chunk_chain(names, {{{1}}, hash_text(content)}, offset))
      ends.push_back(name.end.size);
    return ends;
  }

  const upload::VersionKey key_{
      std::string(storage::kMaxTruckLength, 't'), std::string(storage::kMaxNameLength, 'n'), {1}};
};

TEST_F(ChunkFormatTest, ChainSkipsOtherContentsAttemptsAndDeadEnds) {
  const std::vector names{make_name("", "ab"),         make_name("ab", "abc"),
                          make_name("ab", "abcd"),     make_name("abXd", "abXdef"),
                          make_name("abcd", "abcdef"), make_name("", "abcdef", 2),
                          make_name("abcde", "abcdef")};
  EXPECT_THAT(list_chain_ends(names, "abcdef", 0), testing::ElementsAre(2, 4, 6));
  EXPECT_THAT(list_chain_ends(names, "abcdef", 3), testing::ElementsAre(4, 6));
  EXPECT_THAT(list_chain_ends(names, "abXdef", 4), testing::ElementsAre(6));
  EXPECT_THAT(list_chain_ends(names, "abXdef", 3), testing::IsEmpty());
}

TEST_F(ChunkFormatTest, RebuildRestoresOnlyAChainFromOffsetZero) {
  std::vector names{make_name("abcd", "abcd"), make_name("ab", "abcd"), make_name("abX", "abXdef")};
  EXPECT_EQ(find_chain_end(names), nullptr);
  names.push_back(make_name("", "ab"));
  ASSERT_EQ(find_chain_end(names), &names[0]);

  const storage::Attempt attempt{{1}};
  const ChunkHeader last{
      key_, hash_text("abcd"), hash_text("abcd"),
      storage::UploadState{.latest_attempt = attempt,
                           .seal = names[0].end,
                           .completions = {{attempt, 1}},
                           .declared_labels = storage::DeclaredLabels{
                               attempt, {{"key", std::string(upload::kMaxLabelsSize, 'v')}}}}};
  EXPECT_LE(encode_chunk_header(last).size(), kMaxChunkHeaderSize);
  EXPECT_TRUE(make_chain_state(names[0], last).is_complete());
  EXPECT_EQ(make_chain_state(names[3], last).get_known_size(), 0U);
  const storage::UploadState prefix = make_chain_state(names[3], {key_, {}, hash_text("ab")});
  EXPECT_EQ(prefix.get_known_size(), 2U);
  EXPECT_FALSE(prefix.seal);
  // As release 0.3.0 wrote it.
  EXPECT_EQ(make_chain_state(names[3], {key_}).get_known_size(), 0U);
}

TEST_F(ChunkFormatTest, VerificationRefusesAlteredAndTruncatedContent) {
  const ChunkName name = make_name("ab", "abcd");
  Buffer content = encode_chunk_header({key_, hash_text("ab")});
  EXPECT_LE(content.size(), kMaxChunkHeaderSize);
  content.insert(content.end(), {'c', 'd'});
  const Expected<SharedBytes> data = verify_chunk(name, SharedBytes::take(Buffer(content)));
  ASSERT_TRUE(data);
  EXPECT_EQ(to_string_view(data->view), "cd");
  content.back() = 'X';
  for (; !content.empty(); content.pop_back())
    ASSERT_FALSE(verify_chunk(name, SharedBytes::take(Buffer(content))));
}

}  // namespace
}  // namespace haul::exporter
