// The cost of TLS per byte, per handshake and per idle connection. See journal/figures-0.1.1.md.
#include <malloc.h>

#include <algorithm>
#include <ctime>
#include <list>

#include "transport/tls/aes_gcm.h"
#include "transport/tls/authority/authority.h"
#include "transport/tls/testing/session_pair.h"

namespace haul::tls {
namespace {

template <typename Operation>
double measure_cpu_seconds(Operation operation) {
  const std::clock_t start = std::clock();
  operation();
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

// Gigabytes per second for full records in fragments of `fragment_size`, under alternating keys.
double measure_decryption(AesGcm& cipher, std::size_t fragment_size, std::size_t key_count) {
  constexpr std::size_t kRecordCount = 50'000;
  const Buffer input = generate_data(kMaxRecordPlaintextSize + 1);
  Buffer output(input.size());
  std::vector<Bytes> fragments;
  for (std::size_t offset = 0; offset < input.size(); offset += fragment_size) {
    fragments.push_back(
        Bytes(input).subspan(offset, std::min(fragment_size, input.size() - offset)));
  }
  return 1e-9 * kRecordCount * input.size() / measure_cpu_seconds([&] {
           for (std::size_t index = 0; index < kRecordCount; ++index) {
             const AesGcm::Key key{static_cast<std::uint8_t>(index % key_count)};
             HAUL_CHECK(!cipher.decrypt(key, {}, Bytes(input).first(kRecordHeaderSize), fragments,
                                        output.data(), input.data()));
           }
         });
}

void report_decryption() {
  for (const auto& [name, cipher] : {std::pair("OpenSSL", create_openssl_aes_gcm()),
                                     std::pair("libipsec-mb", create_ipsec_mb_aes_gcm())}) {
    if (!cipher) continue;
    fmt::print(
        "decrypt GB/s, {}: contiguous {:.1f}, new key per record {:.1f}, "
        "1,400-byte fragments {:.1f}\n",
        name, measure_decryption(*cipher, kMaxRecordSize, 1),
        measure_decryption(*cipher, kMaxRecordSize, 2), measure_decryption(*cipher, 1400, 1));
  }
}

void report_handshakes(std::string_view name, Context client, Context server, bool should_resume) {
  constexpr int kHandshakeCount = 1000;
  double server_seconds = 0;
  std::size_t wire_bytes = 0;
  const double total_seconds = measure_cpu_seconds([&] {
    for (int index = 0; index < kHandshakeCount; ++index) {
      SessionPair pair(client, server);
      for (int flight = 0; flight < 2; ++flight) {
        server_seconds += measure_cpu_seconds([&] { pair.deliver_to_server(); });
        pair.deliver_to_client();
      }
      if (should_resume) read_all(pair.client, 2 * kKibibyte);
      HAUL_CHECK(pair.server.is_established() &&
                 pair.server.is_resumed() == (should_resume && index > 0));
      wire_bytes = pair.client_stream.input.size() + pair.server_stream.input.size();
    }
  });
  fmt::print("{} handshake: {:.0f} per server CPU-second, {:.2f} ms on both sides, {} bytes\n",
             name, kHandshakeCount / server_seconds, 1e3 * total_seconds / kHandshakeCount,
             wire_bytes);
}

void report_idle_memory(Context client, Context server) {
  constexpr std::size_t kSessionCount = 1000;
  std::list<SessionPair> pairs;
  const std::size_t start_size = mallinfo2().uordblks;
  while (pairs.size() < kSessionCount) {
    SessionPair& pair = pairs.emplace_back(client, server);
    pair.run_handshake();
    read_all(pair.client);
    pair.client_stream.input = Buffer();
    pair.server_stream.input = Buffer();
  }
  fmt::print("idle session: {} bytes\n",
             (mallinfo2().uordblks - start_size) / (2 * kSessionCount) - sizeof(MemoryStream));
}

}  // namespace
}  // namespace haul::tls

int main() {
  using namespace haul::tls;
  const Context client(create_test_credentials(Role::kTruck, "truck"));
  const Context server(create_test_credentials(Role::kServer, "server"));
  haul::SeededRandom random(1);
  report_decryption();
  report_handshakes("full", client, server, false);
  report_handshakes("resumed", client, server, true);
  report_handshakes("simulated", create_simulated_context(Role::kTruck, "truck", random),
                    create_simulated_context(Role::kServer, "server", random), false);
  report_idle_memory(client, server);
}
