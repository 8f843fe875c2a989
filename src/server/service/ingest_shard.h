// Reassembles and batches the uploads of some trucks, on one packet thread. The ingest thread thus
// sees only whole batches, and touches none of their bytes.
#pragma once

#include <deque>

#include "os/runtime/channel.h"
#include "server/cluster/quorum/append_batcher.h"
#include "server/service/settings.h"
#include "server/service/shard_directory.h"
#include "transport/mptcp/endpoint.h"
#include "upload/server/pool_table.h"
#include "upload/server/session_table.h"

namespace haul::server {

// Construct, connect and destroy it while `loop` is not running. It also drives `sessions`.
class IngestShard final : private Task {
 public:
  // Each must outlive the shard.
  struct Environment {
    const StartupSettings& startup;
    ShardDirectory& directory;
    runtime::EventLoop& ingest_loop;
    ingest::IngestRequestSink request_sink;  // Runs on `ingest_loop`.
  };

  IngestShard(std::uint32_t index, const Environment& environment, runtime::EventLoop& loop,
              mptcp::Endpoint& endpoint, upload::SessionTable& sessions);
  // Call it with every shard, this one included, in the order of their indexes.
  void connect_shard(IngestShard& other);

  // From a session of this thread.
  void route_input(upload::SessionInput input);
  void process_inputs(TimePoint now) { pools_.process(now); }
  // Call it on the ingest thread.
  void send_reply(ingest::IngestReply reply) { replies_.send(std::move(reply)); }
  // Passes on everything that it holds. That arrives before anything that the caller then posts.
  void flush_messages();
  [[nodiscard]] upload::UploadCounters get_counters() const { return pools_.get_counters(); }

 private:
  using Message = std::variant<upload::SessionInput, upload::SessionOutput>;

  void route_output(upload::SessionOutput output);
  void handle_message(Message message);
  void handle_reply(ingest::IngestReply reply);
  void apply_memory_plan(TimePoint now);
  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

  const std::uint32_t index_;
  const StartupSettings startup_;
  TimePoint memory_plan_time_;  // Of the next.
  ShardDirectory& directory_;
  runtime::EventLoop& loop_;
  mptcp::Endpoint& endpoint_;
  upload::SessionTable& sessions_;
  absl::flat_hash_map<upload::SessionId, ShardDirectory::Entry*>
      trucks_;  // Of this thread's sessions.
  std::deque<std::pair<TimePoint, ShardDirectory::Entry*>> ended_sessions_;
  SecureRandom random_;
  std::deque<runtime::Channel<Message>> channels_;  // By shard.
  runtime::Channel<ingest::IngestRequest> requests_;
  runtime::Channel<ingest::IngestReply> replies_;
  cluster::AppendBatcher batcher_;
  upload::PoolTable pools_;
  runtime::EventLoop::Registration task_;
};

}  // namespace haul::server
