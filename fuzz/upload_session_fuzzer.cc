// Feeds arbitrary plaintext to an authenticated server session.
#include "transport/tls/authority/authority.h"
#include "transport/tls/testing/memory_stream.h"
#include "upload/client/testing/memory_ingest.h"
#include "upload/server/server_session.h"

namespace haul::upload {
namespace {

// The frames are built from these because random bytes rarely form a valid sequence of them.
struct Step {
  std::uint8_t message_index = 0;
  std::uint8_t handle = 0;
  std::uint8_t number = 0;
  std::uint8_t body_size = 0;
  HAUL_FIELDS(message_index, handle, number, body_size)
};

void run_session(Decoder input) {
  SeededRandom random(1);
  tls::Context truck_context = tls::create_simulated_context(tls::Role::kTruck, "truck", random);
  std::vector<storage::IngestReply> replies;
  MemoryIngest ingest([&](storage::IngestReply reply) { replies.push_back(std::move(reply)); });
  Shard shard{{.tls_context = std::make_shared<tls::Context>(
                   tls::create_simulated_context(tls::Role::kServer, "server", random))},
              [&](const storage::IngestRequest& request) { ingest.handle_request(request); }};
  tls::MemoryStream truck_stream;
  tls::MemoryStream server_stream;
  tls::Session truck(truck_context, truck_stream, SocketAddress{});
  ServerSession session(shard, 1, mptcp::StreamPtr(&server_stream));

  const auto exchange_bytes = [&] {
    truck_stream.transfer_to(server_stream);
    session.process(TimePoint{});
    ingest.sync_contents();
    for (const storage::IngestReply& reply : std::exchange(replies, {})) {
      if (!shard.writers.find_owner(reply.writer_id)) continue;
      session.handle_reply(reply);
      if (const auto* released = std::get_if<storage::ReleasedReply>(&reply.body)) {
        shard.writers.release_bytes(reply.writer_id, released->byte_count);
      }
    }
    server_stream.transfer_to(truck_stream);
    truck.process();
  };
  exchange_bytes();
  Step step;
  Bytes body;
  while (!session.has_ended() && input.read(step) && input.read_raw(step.body_size, body)) {
    const std::array<ClientMessage, 4> messages{
        Hello{}, Open{step.handle, "file", step.number, compute_sha256(Buffer(step.number))},
        Data{step.handle, step.number, step.body_size}, Close{step.handle}};
    Buffer frame;
    if (step.message_index < messages.size()) append_frame(frame, messages[step.message_index]);
    truck.write({frame, body});
    exchange_bytes();
  }
  session.end();
  for (const auto& [identity, content] : ingest.contents) {
    HAUL_CHECK(content.bytes.size() <= identity.size);
  }
  HAUL_CHECK(ingest.get_writer_count() == 0);
  HAUL_CHECK(shard.counters.open_upload_count == 0 && shard.counters.unreleased_bytes == 0);
}

}  // namespace
}  // namespace haul::upload

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  haul::upload::run_session(haul::Decoder(haul::Bytes(data, size)));
  return 0;
}
