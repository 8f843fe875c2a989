#include "base/tagged_codec.h"

#include <gtest/gtest.h>

namespace haul {
namespace {

struct Range {
  std::uint64_t offset = 0;
  std::uint8_t size = 7;
  HAUL_FIELDS(offset, size)
  bool operator==(const Range&) const = default;
};

struct ExtendedRange {
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
  std::string name;
  std::optional<std::int64_t> time;
  std::vector<Range> parts;
  std::array<std::uint8_t, 3> digest{};
  std::variant<Range, std::string> body;
  SocketAddress address;
  HAUL_FIELDS(offset, size, name, time, parts, digest, body, address)
  bool operator==(const ExtendedRange&) const = default;
};

TEST(TaggedCodecTest, WritesTheProtocolBuffersWireFormat) {
  EXPECT_EQ(encode_tagged(Range{300, 1}), (Buffer{0x08, 0xac, 0x02, 0x10, 0x01}));
  EXPECT_EQ(encode_tagged(std::variant<std::string, Range>(Range{0, 0})), (Buffer{0x12, 0x00}));
}

TEST(TaggedCodecTest, KeepsZeroAndEmptyValuesThatHavePresence) {
  const ExtendedRange zeros{.time = 0, .parts = {{0, 0}, {0, 0}}, .body = ""};
  const ExtendedRange values{
      UINT64_MAX, 2,         std::string(300, 'n'), -5,
      {{1, 2}},   {1, 2, 3}, Range{3, 4},           *parse_socket_address("192.0.2.1:443")};
  for (const ExtendedRange& expected : {zeros, values}) {
    EXPECT_EQ(decode_tagged<ExtendedRange>(encode_tagged(expected)), expected);
  }
}

TEST(TaggedCodecTest, SkipsUnknownFieldsAndClearsAbsentOnes) {
  EXPECT_EQ(decode_tagged<Range>(encode_tagged(ExtendedRange{5, 0, "name", 9})), (Range{5, 0}));
  EXPECT_EQ(decode_tagged<ExtendedRange>(encode_tagged(Range{5, 6})), (ExtendedRange{5, 6}));
}

TEST(TaggedCodecTest, AcceptsAnUnknownAlternativeOnlyWhereItIsDeclared) {
  using OpenVariant = std::variant<Range, UnknownAlternative>;
  const Buffer input =
      encode_tagged(std::variant<Range, std::string, ExtendedRange>(ExtendedRange{1}));
  EXPECT_EQ(decode_tagged<std::variant<Range>>(input), std::nullopt);
  EXPECT_EQ(decode_tagged<OpenVariant>(input), OpenVariant(UnknownAlternative{}));
}

TEST(TaggedCodecTest, RejectsInvalidInput) {
  EXPECT_EQ(decode_tagged<Range>(encode_tagged(ExtendedRange{.size = 256})), std::nullopt);
  EXPECT_EQ(decode_tagged<Range>(Buffer{0x08, 0xac}), std::nullopt);  // Truncated varint.
  EXPECT_EQ(decode_tagged<Range>(Buffer{0x0a, 0x00}), std::nullopt);  // Wrong wire type.
  EXPECT_EQ(decode_tagged<ExtendedRange>(Buffer{0x1a, 0x05, 'a'}), std::nullopt);
  EXPECT_EQ(decode_tagged<ExtendedRange>(Buffer{0x32, 0x02, 1, 2}), std::nullopt);  // Short array.
}

struct Blobs {
  struct Blob {
    Buffer bytes;
    HAUL_FIELDS(bytes)
    bool operator==(const Blob&) const = default;
  };
  std::vector<Blob> blobs;
  HAUL_FIELDS(blobs)
  bool operator==(const Blobs&) const = default;
};

TEST(TaggedLengthTest, ReadsCanonicalAndPaddedLengths) {
  Blobs expected;
  for (const std::size_t size : {0, 4093, 4094, 20'000, 3'000'000, 1})
    expected.blobs.push_back({Buffer(size, 7)});
  EXPECT_TRUE(decode_tagged<Blobs>(Bytes(encode_tagged(expected))) == expected);
}

}  // namespace
}  // namespace haul
