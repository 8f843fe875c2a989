// Reassembles the uploads of any number of sessions, and writes them to the coordinator.
#pragma once

#include <memory>

#include "base/random.h"
#include "base/task.h"
#include "transport/mptcp/input_sample.h"
#include "upload/server/server_config.h"
#include "upload/server/session_messages.h"

namespace haul::upload {

// All sessions of one truck must use the same table. Performs no I/O, reads no clock and is not
// thread-safe. Appended bytes may keep a much larger buffer alive, so the sink must copy those that
// it keeps. Destruction sends no further request.
class PoolTable final : public Task {
 public:
  // A pool keeps its handles for this long, which saves its next connection a round trip.
  static constexpr Duration kLingerTime = 3s;

  // `random` must outlive the table. `config.tls_context` is unused.
  PoolTable(ServerConfig config, RandomSource& random, ingest::IngestRequestSink request_sink,
            SessionOutputSink output_sink);
  ~PoolTable() override;

  // Each only queues its argument; the next process() acts on it.
  void handle_input(SessionInput input);
  void handle_reply(ingest::IngestReply reply);
  // The load of the thread; see mptcp::Endpoint::take_input_delay().
  void record_input_delay(Duration delay);
  // The load of its link; see mptcp::Endpoint::take_input_sample().
  void record_input_sample(const mptcp::InputSample& sample);
  // Replace ServerConfig::max_admitted_pool_count and max_reassembly_bytes.
  void set_memory_limits(std::size_t max_pool_count, std::size_t max_reassembly_bytes);
  // Ends up to `count` sessions of pools without an open upload, but the newest of each pool.
  void end_spare_sessions(TimePoint now, std::size_t count);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

  // The thread's CPU time limits the pools that may send.
  [[nodiscard]] bool is_overloaded() const;
  [[nodiscard]] UploadCounters get_counters() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace haul::upload
