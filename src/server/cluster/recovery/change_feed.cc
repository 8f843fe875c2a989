#include "server/cluster/recovery/change_feed.h"

#include "server/cluster/quorum/local_copies.h"

namespace haul::cluster {

// The link has accepted the sender's incarnation, so every later acknowledgement from this server
// names it. A reply also promises that this server refuses older maps after a restart.
void ChangeFeed::handle_request(const Requester& requester, const ChangesRequest& request) {
  ChangesReply reply{.after = request.after,
                     .is_refused = !metadata_.is_durable(),
                     .source = {context_.incarnation, context_.store.get_change_sequence(),
                                metadata_.is_uninitialized()}};
  reply.source.may_lack_history = context_.recovery.may_lack_history();
  reply.source.needs_archive_check = context_.recovery.needs_archive_check();
  if (reply.is_refused) return context_.send_reply(requester, std::move(reply));
  if (!request.after && request.needs_manifest_cursors) {
    reply.manifest_cursors = manifest_cursors_.list_cursors();
  }
  if (!request.after) reply.source.unfilled_partitions = catch_up_state_.get_unfilled_partitions();
  if (!request.after && context_.placement->get_map().find_handoff_server() != nullptr) {
    catch_up_state_.describe_partitions(requester.server, reply.source);
    reply.source.incarnations = context_.list_incarnations();
  }
  if (request.after || !request.accepts_digests)
    return scan_page(requester, request, std::move(reply));
  // After the events that report the changes up to reply.source.change_sequence.
  context_.post_event([this, requester, request, reply = std::move(reply)]() mutable {
    send_recent_changes(requester, request, std::move(reply));
  });
}

void ChangeFeed::send_recent_changes(const Requester& requester, const ChangesRequest& request,
                                     ChangesReply reply) {
  if (!recent_changes_.covers_cursor(request.cursor))
    return scan_page(requester, request, std::move(reply));
  if (!request.selected_digests.empty())
    return send_selection(requester, request, std::move(reply));
  reply.form = ChangesForm::kDigests;
  reply.digests = recent_changes_.list_digests(request.cursor, requester.server);
  context_.send_reply(requester, std::move(reply));
}

// Whatever keeps it from sending each selected record in one reply makes it send a page.
void ChangeFeed::send_selection(const Requester& requester, const ChangesRequest& request,
                                ChangesReply reply) {
  struct Selection {
    ChangesRequest request;
    ChangesReply reply;
    std::size_t pending_count = 0;
    std::size_t byte_count = 0;
  };
  std::vector<VersionKey> keys =
      recent_changes_.find_keys(request.cursor, request.selected_digests);
  if (keys.size() != request.selected_digests.size())
    return scan_page(requester, request, std::move(reply));
  const auto selection =
      std::make_shared<Selection>(Selection{request, std::move(reply), keys.size()});
  const auto add_record = [this, requester, selection](Expected<storage::UploadRecord> record) {
    std::vector<Change>& changes = selection->reply.changes;
    if (record && record->state != UploadState() && selection->byte_count < kMaxPageBytes) {
      selection->byte_count += estimate_size(record->key, record->state);
      const Duration age = storage::compute_age(*record, context_.store.get_uptime());
      changes.push_back({std::move(record->key), std::move(record->state), age.count()});
    }
    if (--selection->pending_count > 0) return;
    if (changes.size() < selection->request.selected_digests.size()) {
      changes.clear();
      return scan_page(requester, selection->request, std::move(selection->reply));
    }
    std::ranges::sort(changes, {}, &Change::key);
    selection->reply.form = ChangesForm::kSelection;
    context_.send_reply(requester, std::move(selection->reply));
  };
  for (VersionKey& key : keys)
    context_.store.find_record(std::move(key), context_.defer_callback(add_record));
}

void ChangeFeed::scan_page(const Requester& requester, const ChangesRequest& request,
                           ChangesReply reply) {
  auto send_page = [this, requester,
                    reply = std::move(reply)](Expected<storage::ScanPage> page) mutable {
    reply.is_refused = !page;
    if (page) add_page(requester.server, std::move(*page), reply);
    context_.send_reply(requester, std::move(reply));
  };
  context_.store.scan_records(
      {.after = request.after, .changed_after = metadata_.resolve_cursor(request.cursor)},
      context_.defer_callback(std::move(send_page)));
}

void ChangeFeed::add_page(ServerId recipient, storage::ScanPage page, ChangesReply& reply) const {
  limit_page_size(page);
  const auto is_shared = [&](const std::string& truck) {
    const ReplicaSet& replicas = context_.placement->get_replicas(truck);
    return replicas.contains(recipient) && replicas.is_source(context_.self);
  };
  // The truck's records may have left for segments since the page with its root. See
  // models/segment.m.
  if (reply.after && is_shared(reply.after->truck)) {
    if (const auto root = context_.store.find_catalog_root(reply.after->truck)) {
      reply.changes.push_back(
          {storage::make_root_key(root->truck), {.catalog_root = root->root}, root->age_ns});
    }
  }
  const std::string* truck = nullptr;
  bool is_truck_shared = false;
  for (storage::UploadRecord& record : page.records) {
    if (truck == nullptr || *truck != record.key.truck) {
      truck = &record.key.truck;
      is_truck_shared = is_shared(*truck);
    }
    if (!is_truck_shared) continue;
    const Duration age = storage::compute_age(record, context_.store.get_uptime());
    reply.changes.push_back({record.key, std::move(record.state), age.count()});
  }
  reply.next = page.next;
  if (reply.next && !is_shared(reply.next->truck)) {
    // Skips the truck's other records: no truck name lies between these two.
    reply.next = VersionKey{.truck = reply.next->truck + '\0'};
  }
}

}  // namespace haul::cluster
