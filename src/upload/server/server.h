// The server side of the upload protocol on one thread, for simulations and tests.
#pragma once

#include "upload/server/pool_table.h"
#include "upload/server/session_table.h"

namespace haul::upload {

struct ServerCounters : SessionCounters, UploadCounters {};

// Connects one SessionTable to one PoolTable; see them for the methods.
class Server final : public Task {
 public:
  Server(const ServerConfig& config, ingest::IngestRequestSink request_sink,
         ServerHooks hooks = {});

  void accept_stream(TimePoint now, mptcp::StreamPtr stream) {
    sessions_.accept_stream(now, std::move(stream));
  }
  void handle_reply(ingest::IngestReply reply) { pools_.handle_reply(std::move(reply)); }
  void record_input_delay(Duration delay) { pools_.record_input_delay(delay); }
  void record_input_sample(const mptcp::InputSample& sample) { pools_.record_input_sample(sample); }

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override {
    return std::min(sessions_.get_next_deadline(), pools_.get_next_deadline());
  }

  void send_documents(const std::string& truck) { sessions_.send_documents(truck); }
  void close_revoked_sessions() { sessions_.close_revoked_sessions(); }
  void close_all_sessions() { sessions_.close_all_sessions(); }

  [[nodiscard]] bool is_overloaded() const { return pools_.is_overloaded(); }
  [[nodiscard]] ServerCounters get_counters() const {
    return {sessions_.get_counters(), pools_.get_counters()};
  }

 private:
  SecureRandom secure_random_;  // Unless the TLS context has a simulated source.
  SessionTable sessions_;
  PoolTable pools_;
};

}  // namespace haul::upload
