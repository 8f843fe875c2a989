#include "server/cluster/replica/replica_writers.h"

#include "base/prefetch.h"

namespace haul::cluster {

void ReplicaWriters::handle_request(ServerId sender, OperationId operation_id,
                                    WriteRequest request) {
  auto position = writers_.find({sender, operation_id});
  if (position == writers_.end()) {
    Context& context = services_.context;
    if (!request.opening ||
        !context.placement->get_replicas(request.opening->key.truck).contains(context.self)) {
      return;
    }
    if (const Expected<> room = services_.copies.check_backlog(services_.busy_writers.size());
        !room) {
      return context.send_message(sender, operation_id,
                                  WriteStatus{.request_number = request.request_number,
                                              .refusal = Failure::from_error(room.error())});
    }
    auto writer =
        std::make_shared<ReplicaWriter>(services_, sender, operation_id, *request.opening);
    auto& version_writers = writers_by_key_[writer->get_key()];
    for (ReplicaWriter* other : version_writers) writer->take_over_staging(*other);
    version_writers.push_back(writer.get());
    writer->load_record();
    position = writers_.emplace(std::pair(sender, operation_id), std::move(writer)).first;
  }
  prefetch_object(*position->second);
  const bool is_last = request.is_last;
  position->second->handle_request(std::move(request));
  if (is_last) erase_writer(position);
}

void ReplicaWriters::handle_record(const storage::UploadRecord& record) {
  const auto entry = writers_by_key_.find(record.key);
  if (entry == writers_by_key_.end()) return;
  for (ReplicaWriter* writer : entry->second) writer->handle_record(record);
}

void ReplicaWriters::report_check_progress(const VersionKey& key, std::uint64_t checked_size) {
  const auto entry = writers_by_key_.find(key);
  if (entry == writers_by_key_.end()) return;
  for (const ReplicaWriter* writer : entry->second) {
    const auto [entry_server, operation_id] = writer->get_subscriber();
    services_.context.send_message(entry_server, operation_id, CheckProgress{checked_size});
  }
}

void ReplicaWriters::end_subscriptions(ServerId entry_server) {
  auto position = writers_.lower_bound({entry_server, 0});
  while (position != writers_.end() && position->first.first == entry_server) {
    position = erase_writer(position);
  }
}

bool ReplicaWriters::has_subscription(ServerId entry_server) const {
  const auto position = writers_.lower_bound({entry_server, 0});
  return position != writers_.end() && position->first.first == entry_server;
}

bool ReplicaWriters::is_being_written(const VersionKey& key) const {
  const auto entry = writers_by_key_.find(key);
  return entry != writers_by_key_.end() &&
         std::ranges::any_of(entry->second, &ReplicaWriter::is_receiving);
}

void ReplicaWriters::send_statuses() {
  for (const std::weak_ptr<ReplicaWriter>& changed : std::exchange(services_.changed_writers, {})) {
    const std::shared_ptr<ReplicaWriter> writer = changed.lock();
    const auto position = writer ? writers_.find(writer->get_subscriber()) : writers_.end();
    if (position != writers_.end() && position->second == writer && writer->send_status()) {
      erase_writer(position);
    }
  }
}

ReplicaWriters::Writers::iterator ReplicaWriters::erase_writer(Writers::iterator position) {
  const auto entry = writers_by_key_.find(position->second->get_key());
  entry->second.erase(std::ranges::find(entry->second, position->second.get()));
  if (entry->second.empty()) writers_by_key_.erase(entry);
  return writers_.erase(position);
}

}  // namespace haul::cluster
