// Decodes arbitrary bytes as a message between servers, whose encoding must be stable.
#include "cluster/messages.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace haul;
  const auto first = cluster::decode_peer_message(SharedBytes::take(Buffer(data, data + size)));
  if (!first) return 0;
  const Buffer encoded = cluster::encode_peer_message(*first);
  HAUL_CHECK(encoded.size() <= size);
  const auto second = cluster::decode_peer_message(SharedBytes::take(Buffer(encoded)));
  HAUL_CHECK(second && cluster::encode_peer_message(*second) == encoded);
  return 0;
}
