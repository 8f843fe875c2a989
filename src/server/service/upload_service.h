// What runs on the ingest thread in front of the backend: the reassembly of all shards' uploads.
#pragma once

#include <memory>
#include <vector>

#include "os/runtime/channel.h"
#include "server/service/settings.h"
#include "upload/server/pool_table.h"

namespace haul::server {

// Use it only on the thread of `loop`, which must outlive it.
class UploadService {
 public:
  UploadService(runtime::EventLoop& loop, const StartupSettings& startup,
                ingest::IngestRequestSink request_sink);

  // Call it for each shard, in the order of their indexes. `handler` runs on `shard_loop`.
  void add_shard(runtime::EventLoop& shard_loop, upload::SessionOutputSink handler);
  [[nodiscard]] upload::PoolTable& get_pools() { return pools_; }
  [[nodiscard]] upload::UploadCounters get_counters() const { return pools_.get_counters(); }
  // Every input has been passed on.
  [[nodiscard]] bool is_idle() const { return pools_.get_next_deadline() != TimePoint{}; }

 private:
  runtime::EventLoop& loop_;
  SecureRandom random_;
  std::vector<std::unique_ptr<runtime::Channel<upload::SessionOutput>>> outputs_;
  upload::PoolTable pools_;
  runtime::EventLoop::Registration task_;
};

}  // namespace haul::server
