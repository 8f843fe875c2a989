#include "upload/protocol/protocol.h"

#include <gmock/gmock.h>

namespace haul::upload {
namespace {

using testing::HasSubstr;

TEST(ProtocolTest, ReadsFramesSplitAtEveryOffset) {
  Buffer bytes;
  append_frame(bytes, Hello{});
  append_frame(bytes, Open{.handle = 7, .name = "clip.mp4", .expected_size = 9});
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
  append_frame(bytes, SessionClose{true, "x"});
  EXPECT_EQ(to_hex(bytes),
            "00000003000001"
            "0000000700010000000178");
}

TEST(ProtocolTest, OpenedCarriesTheHashState) {
  Sha256State state;
  state.update(Buffer(100, 7));
  Buffer bytes;
  append_frame(bytes, Opened{.handle = 1, .resume_state = state});
  Bytes input = bytes;
  const auto message = FrameReader<ServerMessage>().read_message(input);
  EXPECT_EQ(std::get<Opened>(std::get<UploadReply>(message.value().value())).resume_state, state);
}

TEST(ProtocolTest, SkipsAMessageOfALaterRelease) {
  const Buffer bytes{0, 0, 0, 5, 0xa2, 0x06, 2, 0x08, 42};  // Alternative 100, with one integer.
  Bytes input = bytes;
  const auto message = FrameReader<ClientMessage>().read_message(input);
  EXPECT_TRUE(std::holds_alternative<UnknownAlternative>(message.value().value()));
}

TEST(ProtocolTest, RefusesAnOversizedFrameFromItsLengthAlone) {
  const Buffer bytes{0, 0, 0x20, 1};
  Bytes input = bytes;
  const auto message = FrameReader<ClientMessage>().read_message(input);
  ASSERT_FALSE(message);
  EXPECT_THAT(message.error().message, HasSubstr("size=8193"));
}

TEST(ProtocolTest, RefusesEmptyMalformedAndTruncatedMessages) {
  for (const Buffer& bytes :
       {Buffer{0, 0, 0, 0}, Buffer{0, 0, 0, 1, 99}, Buffer{0, 0, 0, 2, 1, 0}}) {
    Bytes input = bytes;
    EXPECT_FALSE(FrameReader<ServerMessage>().read_message(input)) << to_hex(bytes);
  }
}

}  // namespace
}  // namespace haul::upload
