#include "server/fleet/access_control.h"

#include <spdlog/spdlog.h>

#include "server/fleet/revocations.h"

namespace haul::fleet {
namespace {

// An update reads every revocation, and a long list arrives in many batches.
constexpr Duration kMinUpdateInterval = 100ms;

}  // namespace

AccessControl::AccessControl(std::string server_name, DocumentStore& store,
                             DocumentReplicator& replicator, std::function<void()> handle_change)
    : server_name_(std::move(server_name)),
      store_(store),
      replicator_(replicator),
      handle_change_(std::move(handle_change)) {}

void AccessControl::set_local_lists(const std::set<std::string>& revoked_serials,
                                    std::set<std::string> suspended_trucks) {
  const Expected<> result = store_.merge_documents(make_revocation_documents(revoked_serials));
  if (!result) spdlog::error("cannot replicate crl.pem: {}", result.error().message);
  replicator_.announce_changes();
  local_suspended_trucks_ = std::move(suspended_trucks);
  publish_suspensions();
  state_ = compute_state();
}

void AccessControl::set_peers(std::vector<std::string> peers) {
  is_stale_ |= peers != peers_;
  peers_ = std::move(peers);
}

void AccessControl::handle_document_change(const Document& document) {
  is_stale_ |= affects_access(document);
}

// Also replaces the list of an earlier run, which a server with an empty disk receives from a peer.
void AccessControl::publish_suspensions() {
  const auto update =
      make_suspension_update(store_.get_table(), server_name_, local_suspended_trucks_);
  if (!update || !peers_) return;
  replicator_.write_documents({*update}, [](const Expected<>& result) {
    // After a temporary failure, anti-entropy delivers the document.
    if (result || result.error().is_temporary()) return;
    spdlog::error("cannot replicate access.revoked_trucks: {}", result.error().message);
  });
}

AccessState AccessControl::compute_state() const {
  AccessState state{list_revoked_serials(store_.get_table()), local_suspended_trucks_,
                    replicator_.is_caught_up()};
  if (peers_) {
    state.suspended_trucks.merge(list_suspended_trucks(store_.get_table(), *peers_));
  }
  return state;
}

void AccessControl::process(TimePoint now) {
  if (now < get_next_deadline()) return;
  next_update_time_ = now + kMinUpdateInterval;
  publish_suspensions();
  is_stale_ = false;
  if (std::exchange(state_, compute_state()) != state_) handle_change_();
}

TimePoint AccessControl::get_next_deadline() const {
  if (state_.is_current != replicator_.is_caught_up()) return {};
  return is_stale_ ? next_update_time_ : kNever;
}

}  // namespace haul::fleet
