#include "server/cluster/list_operation.h"

#include "server/cluster/rebuild_notices.h"
#include "server/cluster/upload_operation.h"

namespace haul::cluster {
namespace {

using storage::CatalogEntry;
using storage::ListPage;
using storage::UploadIdentity;

constexpr Duration kRetryInterval = 500ms;

CatalogEntry make_entry(const UploadIdentity& identity, const Quorum& quorum) {
  const Progress& committed = quorum.get_committed();
  const storage::UploadState state = quorum.get_merged_state();
  CatalogEntry entry{identity, committed.generation, committed.size, committed.completion_sequence};
  if (state.generation == committed.generation && state.export_record) {
    entry.export_key = state.export_record->key;
  }
  return entry;
}

// Delivers a page once the write-backs for its entries have ended.
struct PageBuilder {
  ListPage page;
  storage::Callback<ListPage> callback;
  std::size_t pending_count = 1;
  std::optional<Error> error;

  void finish_entry() {
    if (--pending_count > 0) return;
    if (error) {
      callback(make_unexpected(*error));
      return;
    }
    std::erase_if(page.entries, [](const CatalogEntry& entry) {
      return entry.committed_offset == 0 && !entry.is_complete();
    });
    callback(std::move(page));
  }
};

class ListOperation final : public Operation {
 public:
  ListOperation(Context& context, ListRequest request, storage::Callback<ListPage> callback)
      : Operation(context),
        request_(std::move(request)),
        callback_(std::move(callback)),
        expiry_time_(context.now + context.config.operation_timeout) {
    request_.limit = std::clamp<std::uint32_t>(request_.limit, 1, storage::kMaxPageSize);
  }

  void send_requests() override {
    const Placement& placement = *context_.placement;
    replies_.clear();
    servers_.clear();
    if (request_.truck) {
      const auto& replicas = placement.get_replicas(*request_.truck).servers;
      servers_.assign(replicas.begin(), replicas.end());
    } else {
      for (const ServerEntry& server : placement.get_map().servers) {
        if (server.is_member()) servers_.push_back(compute_server_id(server.name));
      }
    }
    reply_counts_.clear();
    uncovered_count_ = request_.truck ? 1 : placement.get_map().partition_count;
    ask_servers();
  }

  void handle_reply(ServerId sender, PeerMessage& message) override {
    auto* reply = std::get_if<ListReply>(&message.body);
    if (reply == nullptr) return;
    if (const std::optional<Error> error = find_rebuild_error(context_)) {
      finish();
      callback_(make_unexpected(*error));
      return;
    }
    if (const auto previous = replies_.find(sender); previous != replies_.end()) {
      for (const PartitionIndex partition : previous->second.current_partitions) {
        if (reply_counts_[partition]-- == 2) ++uncovered_count_;
      }
    }
    for (const PartitionIndex partition : reply->current_partitions) {
      if (++reply_counts_[partition] == 2) --uncovered_count_;
    }
    replies_[sender] = std::move(*reply);
    if (uncovered_count_ > 0) return;
    finish();
    build_page();
  }

  void handle_timeout() override {
    if (context_.now < expiry_time_) {
      ask_servers();
      return;
    }
    finish();
    callback_(make_unexpected(context_.make_unavailable_error(fmt::format(
        "fewer than two current replicas answer for {} partitions ({} of {} servers answered)",
        uncovered_count_, replies_.size(), servers_.size()))));
  }

 private:
  void ask_servers() {
    // Each server holds about kReplicaCount / server count of a page.
    ListRequest request = request_;
    request.limit =
        std::min(request_.limit,
                 static_cast<std::uint32_t>(request_.limit * kReplicaCount / servers_.size() + 32));
    for (const ServerId server : servers_) context_.send_message(server, get_id(), request);
    start_timer(kRetryInterval);
  }

  // The identities up to the point that every reply reaches, which becomes `next`.
  std::set<UploadIdentity> collect_identities(std::optional<UploadIdentity>& next) const {
    for (const auto& [server, reply] : replies_) {
      if (reply.next && (!next || *reply.next < *next)) next = reply.next;
    }
    std::set<UploadIdentity> identities;
    for (const auto& [server, reply] : replies_) {
      for (const ListedCopy& listed : reply.copies) {
        if (!next || listed.identity <= *next) identities.insert(listed.identity);
      }
    }
    if (identities.size() > request_.limit) {
      identities.erase(std::next(identities.begin(), request_.limit), identities.end());
      next = *identities.rbegin();
    }
    return identities;
  }

  [[nodiscard]] Quorum build_quorum(const UploadIdentity& identity) const {
    const PartitionIndex partition = context_.placement->get_partition(identity.truck);
    const auto& servers = context_.placement->get_partitions()[partition].servers;
    Quorum quorum;
    for (std::size_t rank = 0; rank < kReplicaCount; ++rank) {
      const auto entry = replies_.find(servers[rank]);
      if (entry == replies_.end()) continue;
      const ListReply& reply = entry->second;
      if (!std::ranges::binary_search(reply.current_partitions, partition)) continue;
      UploadReply status{.is_current = true, .may_commit = true};
      const auto listed =
          std::ranges::lower_bound(reply.copies, identity, {}, &ListedCopy::identity);
      if (listed != reply.copies.end() && listed->identity == identity) status.copy = listed->copy;
      for (std::size_t other = 0; other < kReplicaCount; ++other) {
        const auto known =
            std::ranges::find(reply.incarnations, servers[other], &KnownIncarnation::server);
        if (known != reply.incarnations.end()) status.incarnations[other] = known->incarnation;
      }
      quorum.add_reply(rank, std::move(status));
    }
    return quorum;
  }

  void build_page() {
    const auto builder = std::make_shared<PageBuilder>();
    builder->callback = std::move(callback_);
    for (const UploadIdentity& identity : collect_identities(builder->page.next)) {
      const Quorum quorum = build_quorum(identity);
      const std::size_t index = builder->page.entries.size();
      builder->page.entries.push_back(make_entry(identity, quorum));
      if (quorum.is_settled()) continue;
      ++builder->pending_count;
      settle_upload(context_, identity, {}, [builder, index](Expected<Quorum> settled) {
        CatalogEntry& entry = builder->page.entries[index];
        if (settled) {
          entry = make_entry(entry.identity, *settled);
        } else {
          builder->error = settled.error();
        }
        builder->finish_entry();
      });
    }
    builder->finish_entry();
  }

  ListRequest request_;
  storage::Callback<ListPage> callback_;
  const TimePoint expiry_time_;
  std::vector<ServerId> servers_;
  std::map<ServerId, ListReply> replies_;
  std::map<PartitionIndex, std::uint8_t> reply_counts_;
  std::size_t uncovered_count_ = 0;
};

void collect_pages(Context& context, const ListRequest& request, std::vector<CatalogEntry> entries,
                   storage::Callback<std::vector<CatalogEntry>> callback) {
  auto handle_page = [&context, next_request = request, entries = std::move(entries),
                      callback = std::move(callback)](Expected<ListPage> page) mutable {
    if (!page) {
      callback(make_unexpected(page.error()));
      return;
    }
    std::ranges::move(page->entries, std::back_inserter(entries));
    next_request.after = page->next;
    if (page->next) {
      collect_pages(context, next_request, std::move(entries), std::move(callback));
    } else {
      callback(std::move(entries));
    }
  };
  list_from_replicas(context, request, std::move(handle_page));
}

}  // namespace

void list_from_replicas(Context& context, ListRequest request,
                        storage::Callback<ListPage> callback) {
  context.start_operation(
      std::make_unique<ListOperation>(context, std::move(request), std::move(callback)));
}

void list_versions(Context& context, std::string truck, std::string name,
                   storage::Callback<std::vector<CatalogEntry>> callback) {
  collect_pages(
      context, {.truck = std::move(truck), .name = std::move(name), .limit = storage::kMaxPageSize},
      {}, std::move(callback));
}

}  // namespace haul::cluster
