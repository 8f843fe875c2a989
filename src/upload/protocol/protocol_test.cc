#include "upload/protocol/protocol.h"

#include <gmock/gmock.h>

namespace haul::upload {
namespace {

using testing::HasSubstr;

TEST(ProtocolTest, ReadsFramesSplitAtEveryOffset) {
  Buffer bytes;
  append_frame(bytes, Hello{});
  append_frame(bytes, Open{.handle = 7, .name = "clip.mp4", .size = 9});
  append_frame(bytes, Close{7});
  for (std::size_t split = 0; split <= bytes.size(); ++split) {
    FrameReader<ClientMessage> reader;
    Buffer encoded_again;
    for (Bytes input : {Bytes(bytes).first(split), Bytes(bytes).subspan(split)}) {
      while (!input.empty()) {
        const auto message = reader.read_message(input);
        ASSERT_TRUE(message);
        if (*message) append_frame(encoded_again, **message);
      }
    }
    EXPECT_EQ(encoded_again, bytes) << "split=" << split;
  }
}

TEST(ProtocolTest, VersionNegotiationMessagesKeepTheirEncoding) {
  Buffer bytes;
  append_frame(bytes, Hello{1});
  append_frame(bytes, Goodbye{{true, "x"}});
  EXPECT_EQ(to_hex(bytes),
            "00000003000001"
            "0000000700010000000178");
}

TEST(ProtocolTest, DataFrameHasTheStatedSize) {
  Buffer bytes;
  append_frame(bytes, Data{1, 2, 3});
  EXPECT_EQ(bytes.size(), kDataFrameSize);
}

TEST(ProtocolTest, RefusesAnOversizedFrameFromItsLengthAlone) {
  const Buffer bytes{0, 0, 0x20, 1};
  Bytes input = bytes;
  const auto message = FrameReader<ClientMessage>().read_message(input);
  ASSERT_FALSE(message);
  EXPECT_THAT(message.error().message, HasSubstr("size=8193"));
}

TEST(ProtocolTest, RefusesEmptyUnknownAndTruncatedMessages) {
  for (const Buffer& bytes :
       {Buffer{0, 0, 0, 0}, Buffer{0, 0, 0, 1, 99}, Buffer{0, 0, 0, 2, 1, 0}}) {
    Bytes input = bytes;
    EXPECT_FALSE(FrameReader<ServerMessage>().read_message(input)) << to_hex(bytes);
  }
}

}  // namespace
}  // namespace haul::upload
