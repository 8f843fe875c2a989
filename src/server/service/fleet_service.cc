#include "server/service/fleet_service.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "server/fleet/document_files.h"
#include "server/service/archive_routes.h"

namespace haul::server {
namespace {

constexpr Duration kExpiryInterval = 1min;
constexpr Duration kNameExpiryInterval = 1h;
constexpr Duration kClockCheckInterval = 200ms;
constexpr Duration kGroupUpdateInterval = 200ms;
// A clock that is far ahead expires requests, and no peer restores those of a single server. So it
// only hides them, unless its table is larger than this.
constexpr std::size_t kMaxRetainedTableSize = 64 * kMebibyte;

fleet::OrderService::ClockReading read_order_clock(const Backend& backend) {
  const cluster::ClusterTime time = backend.estimate_time();
  return {absl::Now() + absl::Seconds(time.offset_seconds), time.has_majority};
}

}  // namespace

FleetService::FleetService(runtime::EventLoop& loop, Backend& backend,
                           const std::filesystem::path& data_directory, std::string server_name,
                           Hooks hooks)
    : backend_(backend),
      server_name_(std::move(server_name)),
      hooks_(std::move(hooks)),
      peers_{std::bind_front(&FleetService::list_peers, this),
             std::bind_front(&Backend::send_query, &backend),
             std::bind_front(&FleetService::list_replicas, this),
             std::bind_front(&FleetService::has_replica_majority, this)},
      documents_(loop, data_directory / fleet::kDocumentDirectory, server_name_, peers_,
                 std::bind_front(&FleetService::handle_document_change, this)),
      order_gate_(documents_.get_store(), documents_.get_replicator(),
                  std::bind_front(&FleetService::publish_document, this)),
      access_(server_name_, documents_.get_store(), documents_.get_replicator(), random_,
              hooks_.handle_access_change),
      orders_(documents_.get_store().get_table(), documents_.get_replicator(), random_,
              [this] { return read_order_clock(backend_); }),
      groups_(order_index_, documents_.get_store().get_table(), documents_.get_replicator(),
              orders_),
      rollouts_(order_index_.get_groups(), trucks_, documents_.get_replicator()),
      listings_(loop, data_directory / "listings", peers_, trucks_),
      reports_(loop, data_directory / "trucks", peers_, trucks_,
               [this](const std::vector<admin::TruckStatus>& trucks) {
                 orders_.record_progress(trucks);
                 rollouts_.record_reports(trucks);
               }),
      refill_(peers_, trucks_, listings_, [this] { reports_.start_snapshot(); }),
      view_(trucks_, order_index_, hooks_.collect_status, peers_,
            std::bind_front(&fleet::DocumentReplicator::read_documents,
                            &documents_.get_replicator(), std::string(fleet::kLabelPrefix))),
      placement_task_(loop.add_task(*this)),
      access_task_(loop.add_task(access_)),
      order_gate_task_(loop.add_task(order_gate_)),
      clock_timer_(loop.add_timer(kClockCheckInterval, [this](TimePoint) { update_clock(); })),
      group_timer_(loop.add_timer(kGroupUpdateInterval, [this](TimePoint) { update_groups(); })) {
  for (const fleet::DocumentPtr& document : documents_.get_store().get_table().list_documents("")) {
    order_index_.update_document(*document, trucks_.read_time_ms() / 1000);
  }
  update_clock();
  if (backend_.is_disk_upgraded()) access_.get_revocations().resume_upgrade();
  access_.set_digest_reader([this](const std::string& server) {
    const auto digest = backend_.get_node().find_access_digest(server);
    return digest ? std::optional(fleet::AccessControl::PeerDigest{digest->first, digest->second})
                  : std::nullopt;
  });
  backend_.set_query_handler(std::bind_front(&FleetService::answer_query, this));
  if (!backend_.get_node().get_cluster_id()) documents_.get_replicator().mark_disk_as_new();
  connect_revocation_store();
  update_peers();
}

void FleetService::connect_revocation_store() {
  exporter::RevocationStore* store = backend_.get_revocation_store();
  if (store == nullptr) return;
  fleet::RevocationReplicator* revocations = &access_.get_revocations();
  store->set_hooks({std::bind_front(&fleet::RevocationReplicator::list_signed_lists, revocations),
                    std::bind_front(&fleet::RevocationReplicator::merge_signed_list, revocations)});
  revocations->set_awaiting_archive(store->is_first_read_pending());
  revocations->set_may_lack_lists(backend_.get_node().may_lack_history());
}

void FleetService::update_revocation_store() {
  exporter::RevocationStore* store = backend_.get_revocation_store();
  if (store == nullptr) return;
  fleet::RevocationReplicator& revocations = access_.get_revocations();
  if (!store->is_first_read_pending()) revocations.set_awaiting_archive(false);
  if (store->has_read_lists()) revocations.set_may_lack_lists(false);
  const cluster::Node& node = backend_.get_node();
  revocations.set_restoring(!store->has_read_lists() && node.may_lack_history() &&
                            node.is_rebuilding());
  const std::uint64_t change_count = revocations.get_change_count();
  if (std::exchange(revocation_change_count_, change_count) != change_count) store->request_pass();
}

void FleetService::update_clock() {
  const cluster::ClusterTime time = backend_.estimate_time();
  trucks_.set_clock_offset(std::chrono::seconds(time.offset_seconds));
  const bool is_wrong = time.has_majority && time.offset_seconds != 0;
  if (!std::exchange(has_logged_clock_offset_, is_wrong) && is_wrong) {
    spdlog::warn("the system clock differs from the cluster's median by offset_seconds={}",
                 -time.offset_seconds);
  }
  if (time.has_majority) return expire_orders(time.unix_seconds);
  order_index_.suspend_requests();
  last_expiry_time_ = 0;
}

void FleetService::update_groups() {
  order_index_.set_time(trucks_.read_time_ms() / 1000);
  groups_.confirm_assignments(hooks_.handle_order_change);
  rollouts_.continue_count();
}

void FleetService::process(TimePoint /*now*/) {
  if (placement_ != backend_.get_placement()) update_peers();
  update_revocation_store();
  backend_.get_node().set_merged_document_epoch(documents_.get_replicator().get_merged_epoch());
  backend_.get_node().announce_access_digest(access_.get_revocations().get_access_digest());
}

std::optional<std::vector<std::string>> FleetService::list_peers() const {
  std::vector<std::string> names;
  if (backend_.is_single()) return names;
  if (!placement_) return std::nullopt;
  for (const cluster::ServerEntry& server : placement_->get_map().servers) {
    if (server.name != server_name_) names.push_back(server.name);
  }
  return names;
}

fleet::ServerRoles FleetService::list_roles(std::vector<std::string> peers) const {
  if (!placement_) return {{}, {server_name_}, {server_name_}};
  fleet::ServerRoles roles{std::move(peers)};
  for (const cluster::ServerEntry& server : placement_->get_map().servers) {
    const cluster::ServerId id = cluster::compute_server_id(server.name);
    if (placement_->is_voter(id)) roles.voters.insert(server.name);
    if (placement_->is_next_voter(id)) roles.next_voters.insert(server.name);
    if (server.is_in_service()) roles.members.insert(server.name);
  }
  if (!roles.next_voters.empty()) roles.handoff_epoch = placement_->get_map().epoch;
  return roles;
}

std::vector<std::string> FleetService::list_replicas(const std::string& truck) const {
  std::vector<std::string> names;
  if (!placement_) return names;
  for (const cluster::ServerId id : placement_->get_replicas(truck).servers) {
    const std::string& name = placement_->find_server(id)->name;
    if (name != server_name_) names.push_back(name);
  }
  return names;
}

bool FleetService::has_replica_majority(const std::set<std::string>& servers) const {
  std::set<cluster::ServerId> ids;
  for (const std::string& name : servers) ids.insert(cluster::compute_server_id(name));
  return std::ranges::any_of(
      placement_->get_partitions(), [&](const cluster::ReplicaSet& replicas) {
        return std::ranges::count_if(replicas.servers, [&](auto id) { return ids.contains(id); }) >=
               2;
      });
}

void FleetService::update_peers() {
  placement_ = backend_.get_placement();
  if (const auto names = list_peers()) {
    documents_.get_replicator().set_roles(list_roles(*names));
    access_.set_peers(*names);
    refill_.start_passes();
  }
}

void FleetService::answer_query(Bytes request, QueryResponder respond) {
  auto query = decode_tagged<PeerQuery>(request);
  if (!query) return;
  if (auto* document_query = std::get_if<DocumentQuery>(&*query)) {
    if (const auto* revocations = std::get_if<fleet::RevocationRequest>(&document_query->request)) {
      return respond(encode_tagged(access_.get_revocations().handle_request(*revocations)));
    }
    documents_.answer_query(std::move(*document_query), std::move(respond));
  } else if (auto* listing_query = std::get_if<ListingQuery>(&*query)) {
    listings_.answer_query(std::move(*listing_query), std::move(respond));
  } else if (const auto* archive_query = std::get_if<ArchiveQuery>(&*query)) {
    answer_archive_query(backend_, *archive_query, std::move(respond));
  } else if (auto* update = std::get_if<TruckUpdate>(&*query)) {
    rollouts_.record_reports(update->trucks);
    trucks_.merge_trucks(std::move(update->trucks), trucks_.read_time_ms() / 1000);
    respond({});
  } else {
    view_.answer_query(*query, std::move(respond));
  }
}

void FleetService::handle_document_change(const fleet::Document& document) {
  access_.handle_document_change(document);
  const std::optional<fleet::OrderKey> key = fleet::parse_order_key(document.key);
  if (!key) return publish_document(document);
  order_index_.add_unsynced_order(*key, document.version);
  order_gate_.add_order(document.key);
}

void FleetService::publish_document(const fleet::Document& document) {
  if (const auto truck = order_index_.update_document(document, trucks_.read_time_ms() / 1000)) {
    hooks_.handle_order_change(*truck);
  }
}

// Once a minute, and after a step of the cluster's clock.
void FleetService::expire_orders(tls::UnixTime now) {
  if (std::abs(now - last_expiry_time_) < kExpiryInterval / 1s) return;
  if (std::abs(now - last_name_expiry_time_) >= kNameExpiryInterval / 1s) {
    last_name_expiry_time_ = now;
    listings_.start_name_expiry();
  }
  last_expiry_time_ = now;
  fleet::DocumentStore& store = documents_.get_store();
  const bool is_retained =
      backend_.is_single() && store.get_table().get_size() <= kMaxRetainedTableSize;
  store.expire_documents(is_retained ? 0 : now);
  for (const std::string& truck : order_index_.expire_requests(store.get_table(), now))
    hooks_.handle_order_change(truck);
}

}  // namespace haul::server
