// Feeds a TLS session a hostile handshake, hostile ciphertext, or hostile authenticated records.
#include "base/codec.h"
#include "transport/tls/authority/authority.h"
#include "transport/tls/handshake.h"
#include "transport/tls/testing/session_pair.h"

namespace haul::tls {
namespace {

// Plays a client that knows its keys, and returns its write cipher.
RecordCipher complete_handshake(Session& server, MemoryStream& stream) {
  Handshake client({.credentials = create_test_credentials(Role::kTruck, "truck"),
                    .time = kSimulatedWallTime,
                    .simulated_seed = 1});
  Handshake::Step step;
  while (!step.established) {
    step = client.run_step(std::exchange(stream.output, {}));
    stream.receive(step.output);
    server.process();
  }
  HAUL_CHECK(server.is_established());
  return step.established->write_cipher;
}

// Returns 0 at the end of the input.
std::size_t take_byte(Decoder& input) {
  std::uint8_t byte = 0;
  return input.read(byte) ? byte : 0;
}

void run_input(Decoder input) {
  SeededRandom random(1);
  Context context = create_simulated_context(Role::kServer, "server", random);
  MemoryStream stream;
  stream.block_size = take_byte(input) + 1;
  Session server(context, stream, Role::kTruck, stream);
  std::optional<RecordCipher> cipher;
  if (take_byte(input) % 2 == 1) cipher = complete_handshake(server, stream);

  std::size_t sealed_size = 0;
  std::size_t read_size = 0;
  for (Bytes bytes; input.read_raw(take_byte(input) + 1, bytes);) {
    if (cipher && take_byte(input) % 2 == 1) {
      Buffer record(bytes.size() + kRecordOverhead - 1);
      cipher->seal_record(std::array{bytes}, record);
      stream.receive(record);
      sealed_size += bytes.size();
    } else {
      stream.receive(bytes);
    }
    server.process();
    read_size += read_all(server, take_byte(input) + 1).size();
    server.write(bytes);
  }
  HAUL_CHECK(read_size <= sealed_size);
}

}  // namespace
}  // namespace haul::tls

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  haul::tls::run_input(haul::Decoder(haul::Bytes(data, size)));
  return 0;
}
