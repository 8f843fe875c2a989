// A client and a server session joined by memory streams.
#pragma once

#include "transport/tls/session.h"
#include "transport/tls/testing/memory_stream.h"

namespace haul::tls {

struct SessionPair {
  SessionPair(Context& client_context, Context& server_context)
      : client(client_context, client_stream, SocketAddress{}),
        server(server_context, server_stream, Role::kTruck, server_stream) {}

  void deliver_to_server() {
    client_stream.transfer_to(server_stream);
    server.process();
  }
  void deliver_to_client() {
    server_stream.transfer_to(client_stream);
    client.process();
  }
  void run_handshake() {
    for (int round_trip = 0; round_trip < 2; ++round_trip) {
      deliver_to_server();
      deliver_to_client();
    }
  }

  MemoryStream client_stream;
  MemoryStream server_stream;
  Session client;
  Session server;
};

inline Buffer read_all(Session& session, std::size_t buffer_size = 64 * kKibibyte) {
  Buffer data;
  Buffer buffer(buffer_size);
  while (const std::size_t size = session.read(buffer)) {
    data.insert(data.end(), buffer.begin(), buffer.begin() + size);
  }
  return data;
}

inline Buffer generate_data(std::size_t size) {
  Buffer data(size);
  SeededRandom(size).fill_bytes(data);
  return data;
}

}  // namespace haul::tls
