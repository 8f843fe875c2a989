#include "server/fleet/access_control.h"

#include <spdlog/spdlog.h>

#include "server/fleet/revocations.h"
#include "transport/tls/identity.h"

namespace haul::fleet {
namespace {

// An update reads every revocation, and a long list arrives in many batches.
constexpr Duration kMinUpdateInterval = 100ms;
// A revocation may take this long to stop a server that has lost its peers. Comparisons happen only
// on demand, and at half of this age, so that a busy server never waits for one.
constexpr Duration kMaxConfirmationAge = 500ms;
constexpr Duration kComparisonRetryInterval = 50ms;
constexpr Duration kConfirmationTimeout = 5s;

}  // namespace

AccessControl::AccessControl(std::string server_name, DocumentStore& store,
                             DocumentReplicator& replicator, RandomSource& random,
                             std::function<void()> handle_change)
    : server_name_(std::move(server_name)),
      store_(store),
      replicator_(replicator),
      revocations_(server_name_, store, replicator, random),
      handle_change_(std::move(handle_change)) {}

void AccessControl::set_local_lists(RevocationReplicator::ListParser parse_lists,
                                    const std::string& pem,
                                    std::set<std::string> suspended_trucks) {
  revocations_.set_local_lists(std::move(parse_lists), pem);
  local_suspended_trucks_ = std::move(suspended_trucks);
  publish_suspensions();
  if (std::exchange(state_, compute_state()) != state_) ++change_count_;
}

void AccessControl::set_peers(std::vector<std::string> peers) {
  is_stale_ |= peers != peers_;
  revocations_.set_peers(peers);
  peers_ = std::move(peers);
  next_majority_update_time_ = {};
}

void AccessControl::handle_document_change(const Document& document) {
  is_stale_ |= affects_access(document);
}

// Also replaces the list of an earlier run, which a server with an empty disk receives from a peer.
void AccessControl::publish_suspensions() {
  if (!peers_) return;
  const std::vector<Document> updates =
      make_suspension_updates(store_.get_table(), server_name_, *peers_, local_suspended_trucks_);
  if (updates.empty()) return;
  replicator_.write_documents(updates, [](const Expected<>& result) {
    // After a temporary failure, anti-entropy delivers the document.
    if (result || result.error().is_temporary()) return;
    spdlog::error("cannot replicate access.revoked_trucks: {}", result.error().message);
  });
}

AccessState AccessControl::compute_state() const {
  AccessState state{revocations_.get_serials(), local_suspended_trucks_, is_caught_up()};
  if (peers_) {
    state.suspended_trucks.merge(list_suspended_trucks(store_.get_table(), *peers_));
    for (const std::string& truck :
         list_inherited_suspensions(store_.get_table(), server_name_, *peers_)) {
      if (state.suspended_trucks.insert(truck).second) state.inherited_trucks.insert(truck);
    }
  }
  return state;
}

bool AccessControl::confirm_revocations(TimePoint now, const std::vector<std::string>& servers) {
  compare_with_replicas(now, servers);
  if (now >= next_majority_update_time_) update_majority_time(now);
  return is_confirmed(now, servers);
}

void AccessControl::wait_for_revocations(TimePoint now, std::vector<std::string> servers,
                                         ResultCallback callback) {
  if (waiters_.empty()) next_release_time_ = now;
  waiters_.push_back({now, std::move(servers), std::move(callback)});
}

void AccessControl::authorize_holder(TimePoint now, const tls::Identity& holder,
                                     ResultCallback callback) {
  auto check_serial = [this, holder, callback = std::move(callback)](const Expected<>& result) {
    if (!tls::is_revoked(revocations_.get_serials(), holder)) return callback(result);
    callback(make_error(ErrorCause::kPermissionDenied, "the certificate is revoked (serial={})",
                        holder.serial));
  };
  std::vector<std::string> servers;
  if (peers_ && replicator_.count_required_witnesses() == 0) servers = *peers_;
  if (confirm_revocations(now, servers) && !revocations_.may_lack_lists()) return check_serial({});
  wait_for_revocations(now, std::move(servers), std::move(check_serial));
  waiters_.back().needs_lists = true;
}

void AccessControl::start_comparison(TimePoint now, const std::string& server) {
  Comparison& comparison = comparisons_[server];
  if (comparison.start_time || now < comparison.next_time) return;
  comparison.start_time = now;
  revocations_.compare_access(server, [this, now, &comparison](bool is_success) {
    comparison.start_time.reset();
    comparison.next_time = now + (is_success ? kMaxConfirmationAge / 2 : kComparisonRetryInterval);
    if (!is_success) return;
    comparison.confirmed_time = now;
    next_release_time_ = {};
  });
}

void AccessControl::compare_with_replicas(TimePoint now, const std::vector<std::string>& servers) {
  const TimePoint earliest_time = now - kMaxConfirmationAge / 2;
  if (has_confirmed_server(servers, earliest_time)) return;
  for (const std::string& server : servers) {
    const std::optional<PeerDigest> peer = read_digest_ ? read_digest_(server) : std::nullopt;
    if (peer && peer->digest == revocations_.get_access_digest()) {
      comparisons_[server].frame_time = peer->arrival_time;
    }
  }
  if (has_confirmed_server(servers, earliest_time)) return;
  for (const std::string& server : servers) start_comparison(now, server);
}

// Visits every voter, so it does not run for each request. While its confirmation is valid, it
// asks only as many as it needs, those that answered last.
void AccessControl::update_majority_time(TimePoint now) {
  if (!peers_) return;
  next_majority_update_time_ = now + kComparisonRetryInterval;
  std::vector<std::string> voters;
  std::ranges::remove_copy(replicator_.get_roles().voters, std::back_inserter(voters),
                           server_name_);
  // Each server starts at another voter.
  if (!voters.empty()) {
    const std::size_t rank = replicator_.select_unique_version(0) % voters.size();
    std::ranges::rotate(voters, voters.begin() + static_cast<std::ptrdiff_t>(rank));
  }
  std::ranges::stable_sort(voters, std::greater(), [this](const std::string& voter) {
    return comparisons_[voter].confirmed_time;
  });
  const std::size_t required_count =
      std::min(replicator_.count_required_witnesses(), voters.size());
  majority_time_ =
      required_count == 0 ? kNever : comparisons_[voters[required_count - 1]].confirmed_time;
  std::size_t expected_count = 0;
  for (const std::string& voter : voters) {
    if (expected_count >= required_count && majority_time_ >= now - kMaxConfirmationAge) break;
    start_comparison(now, voter);
    const Comparison& comparison = comparisons_[voter];
    const bool is_expected = comparison.confirmed_time > now - kMaxConfirmationAge / 2 ||
                             comparison.start_time > now - kComparisonRetryInterval;
    expected_count += is_expected ? 1 : 0;
  }
}

bool AccessControl::has_confirmed_server(const std::vector<std::string>& servers,
                                         TimePoint earliest_time) const {
  return servers.empty() || std::ranges::any_of(servers, [&](const std::string& server) {
           const auto comparison = comparisons_.find(server);
           return comparison != comparisons_.end() &&
                  std::max(comparison->second.confirmed_time, comparison->second.frame_time) >=
                      earliest_time;
         });
}

bool AccessControl::is_confirmed(TimePoint time, const std::vector<std::string>& servers) const {
  return state_.is_current && !is_stale_ && majority_time_ >= time - kMaxConfirmationAge &&
         has_confirmed_server(servers, time - kMaxConfirmationAge);
}

void AccessControl::process(TimePoint now) {
  revocations_.process(now);
  if (now >= get_update_time()) update_state(now);
  if (!waiters_.empty() && now >= next_release_time_) release_waiters(now);
}

void AccessControl::update_state(TimePoint now) {
  next_update_time_ = now + kMinUpdateInterval;
  publish_suspensions();
  is_stale_ = false;
  next_release_time_ = now;
  if (std::exchange(state_, compute_state()) == state_) return;
  ++change_count_;
  handle_change_();
}

void AccessControl::release_waiters(TimePoint now) {
  next_release_time_ = now + kComparisonRetryInterval;
  update_majority_time(now);
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    const bool lacks_lists = waiter->needs_lists && revocations_.may_lack_lists();
    if (!lacks_lists && is_confirmed(waiter->time, waiter->servers)) {
      waiter->callback({});
    } else if (now >= waiter->time + kConfirmationTimeout &&
               (lacks_lists || revocations_.is_awaiting_archive())) {
      waiter->callback(
          make_error(ErrorCause::kUnavailable,
                     "this server is new, rebooted or rebuilding, and has not read the "
                     "revocation lists of the export target; see `haul status`"));
    } else if (now >= waiter->time + kConfirmationTimeout) {
      waiter->callback(make_error(
          ErrorCause::kUnavailable,
          "too few other servers have answered within {} s, so this one may lack a revocation",
          kConfirmationTimeout / 1s));
    } else {
      compare_with_replicas(now, waiter->servers);
      ++waiter;
      continue;
    }
    waiter = waiters_.erase(waiter);
  }
}

TimePoint AccessControl::get_update_time() const {
  if (state_.is_current != is_caught_up()) return {};
  return is_stale_ ? next_update_time_ : kNever;
}

TimePoint AccessControl::get_next_deadline() const {
  return std::min({get_update_time(), revocations_.get_next_deadline(),
                   waiters_.empty() ? kNever : next_release_time_});
}

}  // namespace haul::fleet
