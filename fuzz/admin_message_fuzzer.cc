// Decodes arbitrary bytes as each request and response of the admin API.
#include "server/api/protocol.h"

namespace haul::admin {
namespace {

template <typename Message>
void check_encoding(Bytes input) {
  const std::optional<Message> first = decode<Message>(input);
  if (!first) return;
  const Buffer encoded = encode(*first);
  HAUL_CHECK(encoded.size() <= input.size());
  const std::optional<Message> second = decode<Message>(Bytes(encoded));
  HAUL_CHECK(second && encode(*second) == encoded);
}

template <typename... Messages>
void check_encodings(Bytes input) {
  (check_encoding<Messages>(input), ...);
}

}  // namespace
}  // namespace haul::admin

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace haul::admin;
  check_encodings<FindCall, FindCall::Response, ReadCall, ListCall, ListCall::Response, RemoveCall,
                  StatusCall::Response, TrucksCall, TrucksCall::Response>({data, size});
  return 0;
}
