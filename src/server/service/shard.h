// What runs on one packet thread: TLS and the upload sessions of that thread's connections, and one
// ingest shard.
#pragma once

#include <memory>

#include "server/service/backend.h"
#include "server/service/fleet_service.h"
#include "server/service/handshake_pool.h"
#include "server/service/ingest_shard.h"
#include "server/service/metrics.h"
#include "server/service/settings.h"
#include "transport/io/server_host.h"
#include "upload/server/session_table.h"

namespace haul::server {

// Construct and destroy it while the host's threads are not running. In between, call it only on
// the thread of get_loop().
class Shard {
 public:
  // Each must outlive the shard.
  struct Environment {
    runtime::ServerHost& host;
    IngestShard::Environment ingest;
    Backend& backend;
    HandshakePool& handshake_pool;
    FleetService& fleet;
  };

  Shard(std::uint32_t index, const Environment& environment, const Settings& settings,
        tls::CredentialsPtr credentials);

  [[nodiscard]] runtime::EventLoop& get_loop() const { return loop_; }
  IngestShard& get_ingest() { return ingest_; }
  // Also closes the sessions that the new settings or credentials revoke.
  void apply_settings(const Settings& settings, tls::CredentialsPtr credentials);
  void set_accepting(bool is_accepting) { endpoint_.set_accepting(is_accepting); }
  void send_documents(const std::string& truck) { sessions_.send_documents(truck); }
  // Refuses new connections and closes the others.
  void begin_stop();
  [[nodiscard]] ShardStatistics get_statistics() const;

 private:
  upload::ServerHooks make_hooks(const Environment& environment);
  void log_session_error(const SocketAddress& address, const std::string& truck,
                         const Error& error);

  runtime::EventLoop& loop_;
  mptcp::Endpoint& endpoint_;
  std::function<runtime::DropCounts()> get_drop_counts_;
  std::shared_ptr<tls::Context> tls_context_;
  TimePoint log_window_end_;
  std::size_t log_window_error_count_ = 0;
  upload::SessionTable sessions_;
  IngestShard ingest_;
};

}  // namespace haul::server
