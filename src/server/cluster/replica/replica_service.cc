#include "server/cluster/replica/replica_service.h"

#include "server/cluster/quorum/segment_reads.h"
#include "server/storage/upload_table.h"

namespace haul::cluster {
namespace {

using storage::UploadRecord;

constexpr Duration kRepairReportDelay = 250ms;

}  // namespace

void ReplicaService::handle_request(const Requester& requester, SyncRequest request) {
  const ReplicaSet& replicas = context_.placement->get_replicas(request.key.truck);
  if (!replicas.contains(context_.self)) {
    // A departing server keeps its copies until the handoff ends, but not those that were removed.
    const bool is_removal = replicas.is_departing(context_.self) && request.state.is_removed();
    request = {request.key, is_removal ? std::move(request.state) : UploadState{}};
  }
  if (request.is_offer) {
    context_.offering_servers[context_.placement->get_partition(request.key.truck)].insert(
        requester.server);
  }
  const auto sync = std::make_shared<PendingSync>(
      PendingSync{requester, request.key, context_.now, request.state.latest_attempt.ordinal});
  auto handle_merge = [this, sync, size = request.repair_size,
                       is_offer = request.is_offer](Expected<LocalCopies::MergeResult> merge) {
    if (!merge) return answer_sync(sync, make_unexpected(merge.error()));
    const auto held_size = is_offer ? &CopyStatus::intact_size : &CopyStatus::stored_size;
    if (size == 0 || copies_.describe_copy(merge->record).*held_size >= size) {
      return send_sync_reply(*sync, merge->record, {});
    }
    repairing_syncs_.push_back(sync);
    repairs_.request_repair(sync->key, RepairQueue::Priority::kUrgent, size,
                            std::bind_front(&ReplicaService::answer_sync, this, sync));
  };
  if (!request.state.has_pending_intent())
    return copies_.merge_state(request.key, std::move(request.state), std::move(handle_merge));
  // The reply must show every earlier promise, also of a record that has left for a segment.
  find_cataloged_version(
      context_, request.key, SegmentReader::kQuery,
      [this, sync, state = std::move(request.state),
       handle_merge](const Expected<std::optional<catalog::CatalogedVersion>>& found) {
        if (!found)
          return context_.send_reply(sync->requester,
                                     SyncReply{.failure = Failure::from_error(found.error())});
        const catalog::CatalogedVersion cataloged = found->value_or(catalog::CatalogedVersion());
        const UploadState merged = merge_states(cataloged.state, state);
        copies_.merge_state(sync->key, merged, handle_merge,
                            catalog::merge_ages(cataloged, state, {}, merged));
      });
}

void ReplicaService::report_repair_progress() {
  for (; !repairing_syncs_.empty() &&
         context_.now - repairing_syncs_.front()->request_time >= kRepairReportDelay;
       repairing_syncs_.pop_front()) {
    answer_sync(repairing_syncs_.front(), {});
  }
}

void ReplicaService::answer_sync(const std::shared_ptr<PendingSync>& sync,
                                 const Expected<>& result) {
  if (std::exchange(sync->is_answered, true)) return;
  context_.store.find_record(
      sync->key,
      context_.defer_callback([this, sync, result](const Expected<UploadRecord>& record) {
        send_sync_reply(*sync, record, result);
      }));
}

void ReplicaService::send_sync_reply(const PendingSync& sync, const Expected<UploadRecord>& record,
                                     const Expected<>& result) {
  const std::string& truck = sync.key.truck;
  SyncReply reply{
      copies_.get_eligibility(context_.placement->get_partition(truck), truck, sync.ordinal)};
  if (record) reply.copy = copies_.describe_copy(*record);
  if (!record || !result)
    reply.failure = Failure::from_error(result ? record.error() : result.error());
  context_.send_reply(sync.requester, std::move(reply));
}

// Each other truck with a root has a record in the page, since that of its root is its first.
void ReplicaService::add_roots(const std::optional<std::string>& first_truck,
                               const std::vector<UploadRecord>& records, ListReply& reply) const {
  const std::string* previous_truck = nullptr;
  const auto add_root = [&](const std::string& truck) {
    if (previous_truck != nullptr && *previous_truck == truck) return;
    previous_truck = &truck;
    if (auto root = context_.store.find_catalog_root(truck))
      reply.roots.push_back(std::move(*root));
  };
  if (first_truck) add_root(*first_truck);
  for (const UploadRecord& record : records) add_root(record.key.truck);
}

void ReplicaService::handle_request(const Requester& requester, const ListRequest& request,
                                    std::uint64_t changed_after) {
  ListReply reply{.is_archive_check_pending = context_.recovery.is_check_pending(),
                  .is_archive_unverified =
                      context_.archive != nullptr && !context_.archive->is_identity_verified()};
  reply.cursor = {context_.incarnation, context_.store.get_change_sequence()};
  for (const PartitionIndex partition :
       request.truck ? std::vector{context_.placement->get_partition(*request.truck)}
                     : catch_up_state_.get_own_partitions()) {
    if (catch_up_state_.is_current(partition)) reply.current_partitions.push_back(partition);
  }
  auto send_page = [this, requester, name_prefix = request.name_prefix,
                    first_truck = request.truck   ? request.truck
                                  : request.after ? std::optional(request.after->truck)
                                                  : std::nullopt,
                    lists_policy = request.truck == storage::kPolicyTruck,
                    reply = std::move(reply)](Expected<storage::ScanPage> page) mutable {
    if (!page) return context_.send_reply(requester, ListReply{});
    limit_page_size(*page);
    reply.copies.reserve(page->records.size());
    for (const UploadRecord& record : page->records) {
      if ((lists_policy || !storage::is_reservation_key(record.key)) &&
          record.key.name.starts_with(name_prefix) &&
          std::ranges::binary_search(reply.current_partitions,
                                     context_.placement->get_partition(record.key.truck))) {
        reply.copies.push_back({record.key, copies_.describe_copy(record),
                                context_.recovery.find_unchecked_ordinal(record.key)});
      }
    }
    add_roots(first_truck, page->records, reply);
    reply.next = std::move(page->next);
    reply.incarnations = context_.list_incarnations();
    context_.send_reply(requester, std::move(reply));
  };
  context_.store.scan_records(
      {.truck = request.truck,
       .name = request.truck ? request.name : std::nullopt,
       .name_prefix = request.truck && !request.name ? request.name_prefix : "",
       .after = request.after,
       .changed_after = changed_after,
       .limit = std::clamp<std::uint32_t>(request.limit, 1, storage::kMaxPageSize)},
      context_.defer_callback(std::move(send_page)));
}

}  // namespace haul::cluster
