#include "server/cluster/replica_service.h"

#include "server/cluster/quorum.h"

namespace haul::cluster {
namespace {

constexpr Duration kSubscriptionLifetime = 10s;
constexpr std::size_t kMaxSubscriberCount = 32;

void add_subscriber(std::vector<Subscriber>& subscribers, Subscriber subscriber) {
  for (Subscriber& existing : subscribers) {
    if (existing.server == subscriber.server && existing.operation_id == subscriber.operation_id) {
      if (existing.position.request_number <= subscriber.position.request_number) {
        existing = subscriber;
      }
      return;
    }
  }
  if (subscribers.size() == kMaxSubscriberCount) {
    subscribers.erase(std::ranges::min_element(subscribers, {}, &Subscriber::expiry_time));
  }
  subscribers.push_back(subscriber);
}

}  // namespace

void ReplicaService::handle_request(ServerId sender, OperationId operation_id,
                                    UploadRequest request) {
  if (!context_.placement->get_replicas(request.identity.truck).contains(context_.self)) return;
  const storage::UploadIdentity identity = request.identity;
  copies_.use_copy(identity,
                   [this, sender, operation_id, request = std::move(request)](LocalCopy& copy) {
                     add_subscriber(copy.subscribers, {sender, operation_id, request.position,
                                                       context_.now + kSubscriptionLifetime});
                     apply_request(copy, request);
                     if (request.data && should_open_window(sender, request.position))
                       mark_changed(copy);
                   });
}

// While memory is plentiful, receipt is acknowledged without waiting for the group commit.
bool ReplicaService::should_open_window(ServerId sender, const SendPosition& position) {
  std::uint64_t& acknowledged_count = acknowledged_byte_counts_[sender];
  if (copies_.get_buffered_bytes() > context_.config.max_replica_buffered_bytes / 2 ||
      position.peer_byte_count - acknowledged_count <
          context_.config.max_peer_unacknowledged_bytes / 8) {
    return false;
  }
  acknowledged_count = position.peer_byte_count;
  return true;
}

void ReplicaService::apply_request(LocalCopy& copy, const UploadRequest& request) {
  const storage::UploadState& state = copy.record.state;
  const bool is_merging = request.state && merge_states(state, *request.state) != state;
  if (is_merging) copies_.merge_state(request.identity, *request.state, [](const Expected<>&) {});
  if (request.repair_size && *request.repair_size <= request.identity.size) {
    repairs_.request_repair(
        request.identity,
        request.is_urgent ? RepairQueue::Priority::kUrgent : RepairQueue::Priority::kDelayed,
        request.generation, *request.repair_size);
  }
  const bool is_appending =
      request.data && request.data->size() <= request.position.sent_offset &&
      copies_.append_data(copy, request.generation,
                          request.position.sent_offset - request.data->size(), *request.data);
  // An append is answered by the change that it causes.
  if (!is_appending) mark_changed(copy);
}

void ReplicaService::handle_request(ServerId sender, OperationId operation_id,
                                    const ListRequest& request) {
  ListReply reply;
  const Placement& placement = *context_.placement;
  for (const PartitionIndex partition : request.truck
                                            ? std::vector{placement.get_partition(*request.truck)}
                                            : currency_.get_own_partitions()) {
    if (currency_.is_current(partition) &&
        placement.get_partitions()[partition].contains(context_.self)) {
      reply.current_partitions.push_back(partition);
    }
  }
  auto send_page = [this, sender, operation_id, map_version = context_.get_map_version(),
                    reply = std::move(reply)](Expected<storage::ScanPage> page) mutable {
    if (!page || map_version != context_.get_map_version()) return;
    for (const storage::UploadRecord& record : page->records) {
      const PartitionIndex partition = context_.placement->get_partition(record.identity.truck);
      if (std::ranges::binary_search(reply.current_partitions, partition)) {
        reply.copies.push_back({record.identity, copies_.describe_copy(record, false)});
      }
    }
    reply.next = std::move(page->next);
    reply.incarnations = incarnations_.list_incarnations();
    context_.send_message(sender, operation_id, std::move(reply));
  };
  context_.store.scan_records(
      {.truck = request.truck,
       .name = request.truck ? request.name : std::nullopt,
       .after = request.after,
       .limit = std::clamp<std::uint32_t>(request.limit, 1, storage::kMaxPageSize)},
      context_.defer_callback(std::move(send_page)));
}

void ReplicaService::handle_request(ServerId sender, OperationId operation_id,
                                    const ReadRequest& request) {
  const auto send_data = [this, sender, operation_id](Expected<SharedBytes> data) {
    const bool is_absent = !data && !data.error().is_temporary();
    context_.send_message(sender, operation_id, ReadReply{data.value_or(SharedBytes{}), is_absent});
  };
  copies_.use_copy(request.identity, [this, request, send_data](const LocalCopy& copy) {
    const CopyStatus status = copies_.describe_copy(copy.record, false);
    if (status.state.generation != request.generation || status.held_size <= request.offset ||
        (request.requires_verified_copy && !status.is_verified)) {
      send_data(make_unexpected(Error{ErrorCause::kNotFound}));
      return;
    }
    context_.store.read_record_data(request.identity, request.generation, request.offset,
                                    context_.defer_callback(send_data));
  });
}

void ReplicaService::mark_changed(const LocalCopy& copy) {
  if (!copy.subscribers.empty()) changed_uploads_.insert(copy.record.identity);
}

void ReplicaService::send_statuses() {
  for (const storage::UploadIdentity& identity : std::exchange(changed_uploads_, {})) {
    LocalCopy* copy = copies_.find_copy(identity);
    std::optional<UploadReply> reply = copy != nullptr ? build_reply(*copy) : std::nullopt;
    if (!reply) continue;
    std::erase_if(copy->subscribers, [&](const Subscriber& subscriber) {
      return subscriber.expiry_time <= context_.now;
    });
    for (const Subscriber& subscriber : copy->subscribers) {
      reply->position = subscriber.position;
      context_.send_message(subscriber.server, subscriber.operation_id, *reply);
    }
  }
}

std::optional<UploadReply> ReplicaService::build_reply(const LocalCopy& copy) {
  const PartitionIndex partition = context_.placement->get_partition(copy.record.identity.truck);
  const ReplicaSet& replicas = context_.placement->get_partitions()[partition];
  if (!replicas.contains(context_.self)) return std::nullopt;
  UploadReply reply{.copy = copies_.describe_copy(copy.record, copy.is_unrepairable),
                    .reply_number = ++reply_count_,
                    .is_current = currency_.is_current(partition),
                    .may_commit = currency_.may_commit(partition),
                    .highest_completion_sequence = context_.store.get_highest_completion_sequence(),
                    .write_generation = copy.write_generation,
                    .accepted_size = copy.accepted_size,
                    .released_size = copy.accepted_size - copy.unreleased_bytes,
                    .refusal = copy.refusal ? copy.refusal->message : "",
                    .is_refusal_permanent = copy.refusal && !copy.refusal->is_temporary()};
  for (std::size_t rank = 0; rank < kReplicaCount; ++rank) {
    reply.incarnations[rank] = incarnations_.get_incarnation(replicas.servers[rank]);
  }
  return reply;
}

}  // namespace haul::cluster
