#include "server/cluster/quorum/entry_service.h"

#include "server/cluster/quorum/reserve_operation.h"

namespace haul::cluster {

EntryService::EntryService(Context& context) : context_(context) {
  resources_.reply_sink = [this](ingest::IngestReply reply) {
    if (std::holds_alternative<ingest::CompletedReply>(reply.body) ||
        std::holds_alternative<ingest::FailedReply>(reply.body)) {
      writers_.erase(reply.writer_id);
    }
    if (!std::holds_alternative<ingest::ReleasedReply>(reply.body))
      admission_.end_opening(reply.writer_id);
    session_sink_(std::move(reply));
  };
}

void EntryService::apply_request(ingest::IngestRequest request) {
  const ingest::WriterId writer_id = request.writer_id;
  if (auto* open = std::get_if<ingest::OpenRequest>(&request.body)) {
    return open_writer(writer_id, std::move(*open));
  }
  if (const auto* reserve = std::get_if<ingest::ReserveRequest>(&request.body)) {
    return start_reservation(writer_id, *reserve);
  }
  const auto* append = std::get_if<ingest::AppendRequest>(&request.body);
  const auto writer = writers_.find(writer_id);
  if (writer == writers_.end()) {
    if (append != nullptr) session_sink_({writer_id, ingest::ReleasedReply{append->data.size()}});
  } else if (append != nullptr) {
    writer->second->append_data(*append);
  } else if (const auto* seal = std::get_if<ingest::SealRequest>(&request.body)) {
    writer->second->seal_version(*seal);
  } else {
    writers_.extract(writer).mapped()->close_writer();
    admission_.end_opening(writer_id);
  }
}

void EntryService::start_reservation(ingest::WriterId writer_id,
                                     const ingest::ReserveRequest& request) {
  const upload::VersionKey key{request.truck, request.name, request.upload_id};
  reserve_ordinal(
      context_, request, [this, writer_id, key](const Expected<upload::Ordinal>& ordinal) {
        if (ordinal) return report_reservation(writer_id, key, *ordinal);
        const bool should_reopen =
            ordinal.error().cause == ErrorCause::kUnavailable &&
            (!context_.find_suspension() || context_.now - start_time_ < kStartupPeriod);
        session_sink_({writer_id, ingest::FailedReply{ordinal.error(), should_reopen}});
      });
}

void EntryService::report_reservation(ingest::WriterId writer_id, const upload::VersionKey& key,
                                      upload::Ordinal ordinal) {
  if (key.name.empty() || ordinal == kFirstReservedOrdinal) {
    // An early start overlaps a round trip, but costs a small file a second message to each
    // replica.
    const bool starts_early = !key.name.empty() && !context_.condition.health.is_saturated();
    return session_sink_({writer_id, ingest::ReservedReply{ordinal, starts_early}});
  }
  context_.store.find_record(
      key, context_.defer_callback([=, this](const Expected<storage::UploadRecord>& record) {
        const std::uint64_t size = record ? record->copy.get_stored_size() : 0;
        session_sink_({writer_id, ingest::ReservedReply{ordinal, false, size}});
      }));
}

void EntryService::open_writer(ingest::WriterId writer_id, ingest::OpenRequest request) {
  std::optional<Error> error = context_.find_suspension();
  bool should_reopen = true;
  if (!request.ordinal.is_assigned() || request.key.name.empty() ||
      storage::is_reservation_key(request.key)) {
    error = {ErrorCause::kInvalidArgument, "an upload needs a name, an upload id and an ordinal"};
    should_reopen = false;
  } else if (const Expected<> result =
                 check_epoch_limit(context_, request.key.truck, request.ordinal.get_epoch());
             !result) {
    error = result.error();
    should_reopen = false;
  }
  if (error) {
    return resources_.reply_sink(
        {writer_id, ingest::FailedReply{std::move(*error), should_reopen}});
  }
  auto operation =
      std::make_unique<WriteOperation>(context_, resources_, writer_id, std::move(request));
  HAUL_CHECK(writers_.emplace(writer_id, operation.get()).second);
  context_.start_operation(std::move(operation));
}

void EntryService::send_changes() {
  admission_.admit_waiting_writers();
  resources_.writer_count = writers_.size();
  for (auto& [destination, operations] : resources_.blocked_operations) {
    while (!operations.empty() && context_.has_send_window(destination.first, destination.second)) {
      const OperationId id = operations.extract(operations.begin()).value();
      if (auto* operation = context_.find_operation<WriteOperation>(id)) operation->send_changes();
    }
  }
  std::erase_if(resources_.blocked_operations,
                [](const auto& entry) { return entry.second.empty(); });
  for (const OperationId id : std::exchange(resources_.changed_operations, {})) {
    if (auto* operation = context_.find_operation<WriteOperation>(id)) operation->send_changes();
  }
}

}  // namespace haul::cluster
