#include "server/fleet/revocation_replicator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/sha256.h"
#include "server/fleet/revocations.h"

namespace haul::fleet {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kCatchUpPollInterval = 100ms;
constexpr std::size_t kOfferPageSize = kMebibyte;
// The 20 bytes of RFC 5280 section 4.1.2.2, in hexadecimal.
constexpr std::size_t kMaxSerialSize = 40;

struct RevocationOffer {
  std::string lists;  // PEM text.
  std::vector<std::string> unsigned_serials;
  HAUL_FIELDS(lists, unsigned_serials)
};

// Every server keeps the same one of two lists with equal serial numbers.
bool is_superseded(const tls::RevocationList& list, const tls::RevocationList& other) {
  return list.authority == other.authority && std::ranges::includes(other.serials, list.serials) &&
         (other.serials.size() > list.serials.size() || other.pem >= list.pem);
}

}  // namespace

RevocationReplicator::RevocationReplicator(std::string server_name, DocumentStore& store,
                                           DocumentReplicator& documents, RandomSource& random)
    : server_name_(std::move(server_name)),
      store_(store),
      documents_(documents),
      random_(random),
      serials_(list_revoked_serials(store.get_table())) {}

void RevocationReplicator::resume_upgrade() {
  is_upgrading_ = !store_.get_table().find_document(make_upgrade_marker().key);
}

void RevocationReplicator::set_local_lists(ListParser parse_lists, const std::string& pem) {
  parse_lists_ = std::move(parse_lists);
  lists_.clear();
  ++change_count_;
  // A crash may have torn the stored text. Its serial numbers are stored separately.
  for (const std::string& text : {read_stored_lists(store_.get_table()), pem}) {
    for (tls::RevocationList& list :
         parse_lists_(text).value_or(std::vector<tls::RevocationList>())) {
      if (list.authority) merge_list(std::move(list));
    }
  }
  if (peers_) {
    // A new authority may have signed their lists.
    for (auto& [name, peer] : *peers_) peer.merged_digest.reset();
  }
  publish_offer(/*is_local_change=*/true);
}

bool RevocationReplicator::merge_signed_list(const std::string& pem) {
  Expected<std::vector<tls::RevocationList>> lists = parse_lists_(pem);
  if (!lists || lists->size() != 1 || !lists->front().authority) return false;
  merge_list(std::move(lists->front()));
  publish_offer(/*is_local_change=*/true);
  return true;
}

std::vector<std::string> RevocationReplicator::list_signed_lists() const {
  std::vector<std::string> texts;
  for (const tls::RevocationList& list : lists_) {
    if (!list.serials.empty()) texts.push_back(list.pem);
  }
  return texts;
}

void RevocationReplicator::set_peers(std::vector<std::string> peers) {
  auto former_peers =
      std::exchange(peers_, std::map<std::string, Peer>()).value_or(std::map<std::string, Peer>());
  for (std::string& name : peers) {
    Peer& peer = former_peers[name];
    peers_->emplace(std::move(name), std::move(peer));
  }
  update_progress();
}

DocumentReply RevocationReplicator::handle_request(const RevocationRequest& request) {
  // The name is not authenticated, so only that server's own answer counts.
  if (peers_ && peers_->contains(request.sender)) request_digest(request.sender, false, {});
  if (parse_lists_) {
    for (const std::string& list : request.lists) merge_signed_list(list);
  }
  DocumentReply reply{.access_digest = store_.get_table().get_access_digest(),
                      .revocation_digest = digest_,
                      .is_awaiting_archive = is_awaiting_archive(),
                      .may_lack_lists = may_lack_lists_};
  if (request.offset && *request.offset < offer_.size()) {
    const Bytes rest = Bytes(offer_).subspan(*request.offset);
    const Bytes page = rest.first(std::min(rest.size(), kOfferPageSize));
    reply.revocation_page.assign(page.begin(), page.end());
  }
  return reply;
}

void RevocationReplicator::compare_access(const std::string& server,
                                          std::function<void(bool is_confirmed)> callback) {
  request_digest(
      server, /*is_announcement=*/false,
      [this, server, callback = std::move(callback)](const DocumentReply* reply, bool is_merged) {
        if (reply == nullptr) return callback(false);
        const bool is_equal = reply->access_digest == store_.get_table().get_access_digest();
        if (!is_equal) documents_.compare_tables(server, /*is_mutual=*/true);
        callback(is_equal && is_merged && is_decided(server));
      });
}

void RevocationReplicator::request_digest(
    const std::string& server, bool is_announcement,
    std::function<void(const DocumentReply*, bool is_merged)> callback) {
  documents_.send_request(
      server, RevocationRequest{.sender = is_announcement ? server_name_ : ""},
      [this, server, callback = std::move(callback)](const std::optional<DocumentReply>& reply) {
        const bool is_merged = reply && handle_digest(server, reply->revocation_digest);
        if (is_merged && !reply->is_awaiting_archive) is_awaiting_archive_ = false;
        if (is_merged && !reply->may_lack_lists) may_lack_lists_ = false;
        if (is_merged && reply->revocation_digest != digest_) push_lists(server);
        if (callback) callback(reply ? &*reply : nullptr, is_merged);
      });
}

// No server fetches from a spare or a removed one, on which an operator may install a list too.
void RevocationReplicator::push_lists(const std::string& server) {
  if (documents_.get_roles().members.contains(server_name_) || pushed_digests_[server] == digest_)
    return;
  if (offer_.size() > kOfferPageSize) {
    pushed_digests_[server] = digest_;
    return spdlog::error("server {} lacks revocations; install crl.pem on a server in service",
                         server);
  }
  documents_.send_request(
      server, RevocationRequest{.lists = list_signed_lists()},
      [this, server, digest = digest_](const std::optional<DocumentReply>& reply) {
        if (reply) pushed_digests_[server] = digest;
      });
}

bool RevocationReplicator::handle_digest(const std::string& server, std::uint64_t digest) {
  if (!peers_ || !peers_->contains(server) || !parse_lists_) return false;
  Peer& peer = peers_->at(server);
  if (peer.merged_digest == digest) return true;
  if (digest == digest_ || digest == 0) {
    peer = {.has_answered = true, .merged_digest = digest, .is_fetching = peer.is_fetching};
    update_progress();
    return true;
  }
  if (!std::exchange(peer.is_fetching, true)) {
    fetch_offer(server, digest, std::make_shared<Buffer>());
  }
  return false;
}

// Each peer has its own fetch, so that one cannot delay the revocation of its own key.
void RevocationReplicator::fetch_offer(const std::string& server, std::uint64_t digest,
                                       const std::shared_ptr<Buffer>& received) {
  documents_.send_request(server, RevocationRequest{.offset = received->size()},
                          [=, this](const std::optional<DocumentReply>& reply) {
                            if (!peers_->contains(server)) return;
                            Peer& peer = peers_->at(server);
                            peer.is_fetching = false;
                            if (!reply) return;
                            if (reply->revocation_digest != digest || digest == digest_) {
                              handle_digest(server, reply->revocation_digest);
                              return;
                            }
                            const Buffer& page = reply->revocation_page;
                            if (received->size() + page.size() > kMaxRevocationOfferSize) return;
                            received->insert(received->end(), page.begin(), page.end());
                            if (page.size() < kOfferPageSize)
                              return merge_offer(server, digest, *received);
                            peer.is_fetching = true;
                            fetch_offer(server, digest, received);
                          });
}

void RevocationReplicator::merge_offer(const std::string& server, std::uint64_t digest,
                                       Bytes encoded) {
  std::optional<RevocationOffer> offer = decode_tagged<RevocationOffer>(encoded);
  if (!offer) return;
  Expected<std::vector<tls::RevocationList>> lists = parse_lists_(offer->lists);
  if (!lists) return;
  std::erase_if(offer->unsigned_serials,
                [](const std::string& serial) { return serial.size() > kMaxSerialSize; });
  std::set<std::string> claims(offer->unsigned_serials.begin(), offer->unsigned_serials.end());
  if (is_upgrading_) revoke_serials(claims);
  for (tls::RevocationList& list : *lists) {
    list.authority ? merge_list(std::move(list)) : claims.merge(list.serials);
  }
  std::erase_if(claims, [&](const std::string& serial) {
    return serial.size() > kMaxSerialSize || serials_.contains(serial);
  });
  std::set<std::string> confirmed_serials;
  for (const auto& [name, other] : *peers_) {
    if (name == server) continue;
    std::ranges::set_intersection(claims, other.claimed_serials,
                                  std::inserter(confirmed_serials, confirmed_serials.end()));
  }
  Peer& peer = peers_->at(server);
  peer = {.has_answered = true, .merged_digest = digest, .claimed_serials = std::move(claims)};
  revoke_serials(confirmed_serials);
  publish_offer(/*is_local_change=*/false);
  if (peer.claimed_serials.empty()) return;
  spdlog::warn(
      "server {} offers {} revocations, such as serial={:?}, that no authority in ca.pem has "
      "signed; they apply only once a second server has them",
      server, peer.claimed_serials.size(), *peer.claimed_serials.begin());
}

void RevocationReplicator::merge_list(tls::RevocationList list) {
  if (std::ranges::any_of(lists_, std::bind_front(is_superseded, std::cref(list)))) return;
  std::erase_if(lists_, [&](const auto& other) { return is_superseded(other, list); });
  revoke_serials(list.serials);
  ++change_count_;
  const auto position = std::ranges::lower_bound(lists_, list.pem, {}, &tls::RevocationList::pem);
  lists_.insert(position, std::move(list));
}

void RevocationReplicator::revoke_serials(const std::set<std::string>& serials) {
  std::set<std::string> new_serials;
  for (const std::string& serial : serials) {
    if (serials_.insert(serial).second) new_serials.insert(serial);
  }
  if (const Expected<> result = store_.merge_documents(make_revocation_documents(new_serials));
      !result) {
    spdlog::error("cannot store a revocation: {}", result.error().message);
  }
}

void RevocationReplicator::publish_offer(bool is_local_change) {
  RevocationOffer offer;
  for (const tls::RevocationList& list : lists_) offer.lists += list.pem;
  std::ranges::copy_if(
      serials_, std::back_inserter(offer.unsigned_serials), [&](const auto& serial) {
        return std::ranges::none_of(
            lists_, [&](const auto& list) { return list.serials.contains(serial); });
      });
  HAUL_CHECK(store_.merge_documents(make_list_updates(store_.get_table(), offer.lists)));
  offer_ = encode_tagged(offer);
  unsigned_serials_ = std::move(offer.unsigned_serials);
  const std::uint64_t previous_digest = std::exchange(
      digest_,
      serials_.empty() ? 0 : load_big_endian<std::uint64_t>(compute_sha256(offer_).data()));
  if (!peers_) return;
  for (auto& [name, peer] : *peers_) {
    std::erase_if(peer.claimed_serials,
                  [&](const std::string& serial) { return serials_.contains(serial); });
    if (digest_ != previous_digest &&
        (is_local_change || documents_.is_voter(name) || documents_.is_voter(server_name_))) {
      request_digest(name, /*is_announcement=*/true, {});
    }
  }
  update_progress();
}

// A claim of one peer may be forged, or have its second witness on a server that is down. It is
// dismissed once a majority is known to lack it.
bool RevocationReplicator::is_decided(const std::string& server) const {
  const Peer& claimant = peers_->at(server);
  return claimant.has_answered &&
         (claimant.claimed_serials.empty() ||
          documents_.get_roles().has_voter_majority([&](const std::string& name) {
            const auto peer = peers_->find(name);
            return name == server_name_ ||
                   (name != server && peer != peers_->end() && peer->second.has_answered);
          }));
}

// The marker must not reach the disk before the serial numbers. After a failed save, the next start
// repeats the merge.
void RevocationReplicator::finish_upgrade() {
  is_upgrading_ = false;
  store_.wait_until_saved([this](const Expected<>& result) {
    if (result) HAUL_CHECK(store_.merge_document(make_upgrade_marker()));
  });
}

void RevocationReplicator::update_progress() {
  const auto has_answered = [](const auto& entry) { return entry.second.has_answered; };
  if (is_upgrading_ && std::ranges::all_of(*peers_, has_answered)) finish_upgrade();
  if (is_caught_up_) return;
  is_caught_up_ = documents_.get_roles().has_both_majorities([this](const std::string& name) {
    return name == server_name_ || (peers_->contains(name) && is_decided(name));
  });
}

void RevocationReplicator::process(TimePoint now) {
  if (now < get_next_deadline()) return;
  next_poll_time_ = now + (is_caught_up_ ? kPollInterval : kCatchUpPollInterval);
  const std::size_t selected_index = random_.draw_below(peers_->size());
  for (std::size_t index = 0; const auto& [name, peer] : *peers_) {
    if (index++ == selected_index || (!is_caught_up_ && !peer.has_answered)) {
      request_digest(name, /*is_announcement=*/false, {});
    }
  }
}

TimePoint RevocationReplicator::get_next_deadline() const {
  return peers_ && !peers_->empty() ? next_poll_time_ : kNever;
}

}  // namespace haul::fleet
