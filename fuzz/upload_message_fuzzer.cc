// Splits arbitrary bytes into upload messages of either direction, whose encoding must then be
// stable.
#include <algorithm>

#include "upload/protocol/protocol.h"

namespace haul::upload {
namespace {

template <typename Message>
void check_encoding(const Message& message) {
  const Buffer encoded = encode_tagged(message);
  const std::optional<Message> decoded = decode_tagged<Message>(encoded);
  HAUL_CHECK(decoded && encode_tagged(*decoded) == encoded);
}

template <typename Message>
void read_messages(Bytes bytes, std::size_t chunk_size) {
  FrameReader<Message> reader;
  for (std::size_t offset = 0; offset < bytes.size(); offset += chunk_size) {
    Bytes input = bytes.subspan(offset, std::min(chunk_size, bytes.size() - offset));
    while (!input.empty()) {
      const auto message = reader.read_message(input);
      if (!message) return;
      if (*message) check_encoding(**message);
    }
  }
}

}  // namespace
}  // namespace haul::upload

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size == 0) return 0;
  haul::upload::read_messages<haul::upload::ClientMessage>({data + 1, size - 1}, data[0] + 1U);
  haul::upload::read_messages<haul::upload::ServerMessage>({data + 1, size - 1}, data[0] + 1U);
  return 0;
}
