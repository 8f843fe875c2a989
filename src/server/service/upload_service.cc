#include "server/service/upload_service.h"

namespace haul::server {

UploadService::UploadService(runtime::EventLoop& loop, const StartupSettings& startup,
                             ingest::IngestRequestSink request_sink)
    : loop_(loop),
      pools_({.max_reassembly_bytes = startup.get_reassembly_memory(),
              .crowded_session_count = startup.max_connection_count * 7 / 8},
             random_, std::move(request_sink),
             [this](upload::SessionOutput output) {
               const std::size_t shard_index = output.session_id >> upload::kSessionShardShift;
               outputs_.at(shard_index)->send(std::move(output));
             }),
      task_(loop.add_task(pools_)) {}

void UploadService::add_shard(runtime::EventLoop& shard_loop, upload::SessionOutputSink handler) {
  outputs_.push_back(std::make_unique<runtime::Channel<upload::SessionOutput>>(loop_, shard_loop,
                                                                               std::move(handler)));
}

}  // namespace haul::server
