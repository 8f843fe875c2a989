#include "server/cluster/entry_service.h"

#include "server/cluster/write_operation.h"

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
      }),
      batcher_(context.config.max_append_delay,
               std::bind_front(&EntryService::deliver_append, this)) {}

void EntryService::handle_request(storage::IngestRequest request) {
  const storage::WriterId writer_id = request.writer_id;
  if (auto* open = std::get_if<storage::OpenRequest>(&request.body)) {
    const std::uint64_t upload_size = open->identity.size;
    writers_[writer_id] = {
        context_.start_operation(std::make_unique<WriteOperation>(
            context_, send_windows_, writer_id, std::move(*open), operation_sink_)),
        upload_size};
  } else if (auto* append = std::get_if<storage::AppendRequest>(&request.body)) {
    const auto writer = writers_.find(writer_id);
    batcher_.add_append(context_.now, writer_id, std::move(*append),
                        writer == writers_.end() ? 0 : writer->second.upload_size);
  } else {
    batcher_.flush_writer(writer_id);
    WriteOperation* operation = find_operation(writer_id);
    writers_.erase(writer_id);
    if (operation != nullptr) operation->close_writer();
  }
}

WriteOperation* EntryService::find_operation(storage::WriterId writer_id) const {
  const auto writer = writers_.find(writer_id);
  return writer == writers_.end()
             ? nullptr
             : context_.find_operation<WriteOperation>(writer->second.operation_id);
}

void EntryService::deliver_append(storage::WriterId writer_id, storage::AppendRequest append) {
  if (WriteOperation* operation = find_operation(writer_id)) {
    operation->append_data(std::move(append));
  } else {
    session_sink_({writer_id, storage::ReleasedReply{append.data.size()}});
  }
}

void EntryService::acknowledge_bytes(ServerId replica, const SendPosition& position) {
  send_windows_.acknowledge_bytes(replica, position.peer_byte_count);
  while (const std::optional<OperationId> id = send_windows_.pop_unblocked_operation(replica)) {
    if (auto* operation = context_.find_operation<WriteOperation>(*id)) operation->send_appends();
  }
}

}  // namespace haul::cluster
