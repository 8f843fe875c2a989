// Whatever decodes as a peer frame must decode again after it is encoded.
#include "server/cluster/core/messages.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace haul;
  const auto message = cluster::decode_peer_frame(SharedBytes::take({data, data + size}));
  if (!message) return 0;
  const Buffer encoded = cluster::encode_peer_frame(*message);
  const auto decoded = cluster::decode_peer_frame(SharedBytes::take(Buffer(encoded)));
  HAUL_CHECK(decoded && cluster::encode_peer_frame(*decoded) == encoded);
  return 0;
}
