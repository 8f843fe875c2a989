#include "cluster/entry_service.h"

#include "cluster/write_operation.h"

namespace haul::cluster {

EntryService::EntryService(Context& context)
    : context_(context),
      send_windows_(context.config.max_peer_unacknowledged_bytes),
      operation_sink_([this](storage::IngestReply reply) {
        if (std::holds_alternative<storage::CompletedReply>(reply.body) ||
            std::holds_alternative<storage::FailedReply>(reply.body)) {
          writers_.erase(reply.writer_id);
        }
        session_sink_(std::move(reply));
      }) {}

void EntryService::handle_request(storage::IngestRequest request) {
  const storage::WriterId writer_id = request.writer_id;
  if (auto* open = std::get_if<storage::OpenRequest>(&request.body)) {
    writers_[writer_id] = context_.start_operation(std::make_unique<WriteOperation>(
        context_, send_windows_, writer_id, std::move(*open), operation_sink_));
    return;
  }
  const auto writer = writers_.find(writer_id);
  WriteOperation* operation =
      writer == writers_.end() ? nullptr : context_.find_operation<WriteOperation>(writer->second);
  if (auto* append = std::get_if<storage::AppendRequest>(&request.body)) {
    if (operation != nullptr) {
      operation->append_data(std::move(*append));
    } else {
      session_sink_({writer_id, storage::ReleasedReply{append->data.size()}});
    }
  } else {
    writers_.erase(writer_id);
    if (operation != nullptr) operation->close_writer();
  }
}

void EntryService::acknowledge_bytes(ServerId replica, const SendPosition& position) {
  send_windows_.acknowledge_bytes(replica, position.peer_byte_count);
  while (const std::optional<OperationId> id = send_windows_.pop_unblocked_operation(replica)) {
    if (auto* operation = context_.find_operation<WriteOperation>(*id)) operation->send_appends();
  }
}

}  // namespace haul::cluster
