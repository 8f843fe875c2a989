#include "server/cluster/change_feed.h"

namespace haul::cluster {

void ChangeFeed::handle_request(ServerId sender, Incarnation incarnation, OperationId operation_id,
                                const ChangesRequest& request) {
  // A reply promises that every later acknowledgement from this server names the sender's
  // incarnation, and that this server refuses older maps also after a restart. The sender retries.
  if (incarnations_.get_incarnation(sender) != incarnation || !metadata_.is_durable()) return;
  if (!scanning_peers_.insert(sender).second) return;

  ChangesReply reply{.after = request.after,
                     .change_sequence = context_.store.get_change_sequence()};
  if (!request.after) {
    reply.current_moving_partitions = currency_.list_current_moving_partitions(sender);
  }
  auto send_page = [this, sender, operation_id, map_version = context_.get_map_version(),
                    reply = std::move(reply)](const Expected<storage::ScanPage>& page) mutable {
    scanning_peers_.erase(sender);
    if (!page || map_version != context_.get_map_version()) return;
    add_page(sender, *page, reply);
    context_.send_message(sender, operation_id, std::move(reply));
  };
  context_.store.scan_records(
      {.after = request.after, .changed_after = metadata_.resolve_cursor(request.cursor)},
      context_.defer_callback(std::move(send_page)));
}

void ChangeFeed::add_page(ServerId recipient, const storage::ScanPage& page,
                          ChangesReply& reply) const {
  const auto is_shared = [&](const std::string& truck) {
    const ReplicaSet& replicas = context_.placement->get_replicas(truck);
    return replicas.contains(recipient) &&
           (replicas.contains(context_.self) || replicas.is_departing(context_.self));
  };
  const std::string* truck = nullptr;
  bool is_truck_shared = false;
  for (const storage::UploadRecord& record : page.records) {
    if (truck == nullptr || *truck != record.identity.truck) {
      truck = &record.identity.truck;
      is_truck_shared = is_shared(*truck);
    }
    if (is_truck_shared) reply.changes.push_back({record.identity, record.state});
  }
  reply.next = page.next;
  if (reply.next && !is_shared(reply.next->truck)) {
    // Skips the truck's other records: no truck name lies between these two.
    reply.next = storage::UploadIdentity{.truck = reply.next->truck + '\0'};
  }
}

}  // namespace haul::cluster
