// Feeds arbitrary messages to a server over two connections of one pool, with ranges that overlap,
// conflict or lie far ahead.
#include "transport/tls/authority/authority.h"
#include "transport/tls/session.h"
#include "transport/tls/testing/memory_stream.h"
#include "upload/client/testing/memory_ingest.h"
#include "upload/server/server.h"

namespace haul::upload {
namespace {

constexpr std::size_t kReassemblyBytes = 2048;

// The frames are built from these because random bytes rarely form a valid sequence of them.
struct Step {
  std::uint8_t message_index = 0;  // The lowest bit selects the connection.
  std::uint8_t handle = 0;
  std::uint8_t number = 0;
  std::uint8_t shift = 0;  // Of `number`.
  std::uint8_t body_size = 0;
  HAUL_FIELDS(message_index, handle, number, shift, body_size)
};

Buffer make_frame(const Step& step) {
  const std::uint64_t number = std::uint64_t{step.number} << (step.shift % 64);
  const Seal seal{number, compute_sha256(Buffer(step.number))};
  const Open open{.handle = step.handle, .name = "file", .upload_id = {1}, .expected_size = number};
  Open reserving_open = open;
  reserving_open.should_reserve = true;
  reserving_open.seal = seal;
  const std::array<ClientMessage, 9> messages{Data{step.handle, number, step.body_size},
                                              open,
                                              reserving_open,
                                              AssignOrdinal{step.handle, {step.number}},
                                              SealUpload{step.handle, seal},
                                              Attach{step.handle, number},
                                              ReserveOrdinal{step.handle, step.number},
                                              Close{step.handle},
                                              Heartbeat{}};
  Buffer frame;
  if (step.message_index / 2U < messages.size())
    append_frame(frame, messages[step.message_index / 2]);
  return frame;
}

class ObservedStream final : public tls::MemoryStream {
 public:
  void set_observer(mptcp::StreamObserver* observer) override { observer_ = observer; }
  void release() override { observer_ = nullptr; }
  void raise_event(TimePoint now) {
    if (observer_ != nullptr) observer_->handle_stream_event(now, *this);
  }

 private:
  mptcp::StreamObserver* observer_ = nullptr;
};

struct Connection {
  explicit Connection(tls::Context& context) : truck(context, truck_stream, SocketAddress{}) {}

  tls::MemoryStream truck_stream;
  ObservedStream server_stream;
  tls::Session truck;
};

void run_sessions(Decoder input) {
  SeededRandom random(1);
  tls::Context truck_context = tls::create_simulated_context(tls::Role::kTruck, "truck", random);
  std::array connections{Connection(truck_context), Connection(truck_context)};
  std::optional<Server> server;
  MemoryIngest ingest([&](ingest::IngestReply reply) { server->handle_reply(std::move(reply)); });
  server.emplace(
      ServerConfig{.tls_context = std::make_shared<tls::Context>(
                       tls::create_simulated_context(tls::Role::kServer, "server", random)),
                   .max_reassembly_bytes = kReassemblyBytes},
      [&](const ingest::IngestRequest& request) { ingest.handle_request(request); });
  TimePoint now;
  const auto exchange_bytes = [&] {
    now += 1s;
    for (Connection& connection : connections) {
      connection.truck_stream.transfer_to(connection.server_stream);
      connection.server_stream.raise_event(now);
      server->process(now);
      ingest.sync_contents();
      connection.server_stream.transfer_to(connection.truck_stream);
      connection.truck.process();
    }
    HAUL_CHECK(server->get_counters().reassembly_bytes <= kReassemblyBytes);
  };
  for (Connection& connection : connections) {
    server->accept_stream(now, mptcp::StreamPtr(&connection.server_stream));
    Buffer frames;
    append_frame(frames, Hello{});
    append_frame(frames, JoinPool{1});
    connection.truck.write(frames);
  }
  exchange_bytes();
  Step step;
  Bytes body;
  while (input.read(step) && input.read_raw(step.body_size, body)) {
    connections[step.message_index % 2].truck.write({make_frame(step), body});
    exchange_bytes();
  }
  server->close_all_sessions();
  exchange_bytes();
  const ServerCounters counters = server->get_counters();
  HAUL_CHECK(ingest.get_writer_count() == 0 && counters.open_upload_count == 0);
  HAUL_CHECK(counters.unreleased_bytes == 0 && counters.reassembly_bytes == 0);
}

}  // namespace
}  // namespace haul::upload

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  haul::upload::run_sessions(haul::Decoder(haul::Bytes(data, size)));
  return 0;
}
