#include "server/fleet/document_replicator.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/sha256.h"
#include "server/fleet/revocations.h"

namespace haul::fleet {
namespace {

constexpr Duration kComparisonInterval = 1s;
constexpr Duration kCatchUpInterval = 100ms;
// Of the peers that are asked in each kCatchUpInterval.
constexpr std::size_t kCatchUpPeerCount = 4;
// A fetch request or reply ends with the bucket or the document that reaches this size.
constexpr std::size_t kFetchBatchSize = kMebibyte;

// Reports success at the answer that completes a majority, or failure after the last answer.
class Majority {
 public:
  Majority(std::size_t server_count, ResultCallback callback)
      : server_count_(server_count), callback_(std::move(callback)) {}

  void record_answer(bool is_success) {
    ++answer_count_;
    success_count_ += is_success ? 1 : 0;
    if (!callback_) return;
    if (success_count_ > server_count_ / 2) return std::exchange(callback_, nullptr)({});
    if (answer_count_ < server_count_) return;
    callback_(make_error(ErrorCause::kUnavailable,
                         "only {} of {} servers confirm the documents, which is no majority",
                         success_count_, server_count_));
  }

 private:
  std::size_t server_count_;
  ResultCallback callback_;
  std::size_t answer_count_ = 0;
  std::size_t success_count_ = 0;
};

// Reports the first failure, or the last of `count` successes.
ResultCallback join_results(std::size_t count, ResultCallback callback) {
  return [remaining_count = std::make_shared<std::size_t>(count),
          callback = std::move(callback)](const Expected<>& result) {
    if (*remaining_count == 0) return;
    *remaining_count = result ? *remaining_count - 1 : 0;
    if (*remaining_count == 0) callback(result);
  };
}

// Returns the approximate number of bytes that it has added to `request`.
std::size_t add_bucket(const DocumentTable& table, BucketIndex index, FetchRequest& request) {
  std::size_t size = 0;
  request.buckets.push_back(index);
  for (const auto& [document, revision] : table.list_entries(index, request.key_prefix)) {
    request.known.push_back({document->key, revision});
    size += Document::kOverheadSize + document->key.size();
  }
  return size;
}

}  // namespace

std::uint64_t compute_max_document_version(std::int64_t unix_seconds) {
  constexpr std::int64_t kUnrestrictedVersionCount = std::int64_t{1} << 62;
  constexpr std::int64_t kVersionsPerSecond = 1 << 20;
  constexpr std::int64_t kMaxUnixSeconds = std::int64_t{1} << 40;
  return kUnrestrictedVersionCount +
         std::clamp<std::int64_t>(unix_seconds, 0, kMaxUnixSeconds) * kVersionsPerSecond;
}

DocumentReplicator::DocumentReplicator(std::string server_name, DocumentStore& store,
                                       RandomSource& random, RequestSender send_request,
                                       std::function<std::int64_t()> read_unix_seconds)
    : server_name_(std::move(server_name)),
      store_(store),
      random_(random),
      send_request_(std::move(send_request)),
      read_unix_seconds_(std::move(read_unix_seconds)) {}

void DocumentReplicator::set_roles(ServerRoles roles) {
  if (std::exchange(has_roles_, true) && roles == roles_) return;
  if (!is_voter(server_name_) && roles.voters.contains(server_name_)) {
    is_current_ = false;
    fetched_peers_.clear();
  }
  roles_ = std::move(roles);
  const std::vector<std::string> voters(roles_.voters.begin(), roles_.voters.end());
  const std::uint64_t digest =
      load_big_endian<std::uint64_t>(compute_sha256(encode(voters)).data()) + roles_.handoff_epoch;
  if (std::exchange(voter_digest_, digest) != digest) {
    handoff_sources_.clear();
    merged_epoch_ = 0;
    next_comparison_time_ = {};
  }
  if (auto error = std::exchange(load_error_, {}); error && roles_.peers.empty()) {
    loss_error_ = {ErrorCause::kUnavailable,
                   fmt::format("orders to trucks may be missing: {}; restore or delete the file, "
                               "restart the server, and repeat any lost order or revocation",
                               error->message)};
  }
  update_progress();
  for (const std::string& peer : roles_.peers) {
    if (!is_current_ || is_voter(peer) || is_voter(server_name_)) {
      compare_tables(peer, /*is_mutual=*/true);
    }
  }
}

void DocumentReplicator::write_documents(std::vector<Document> documents, ResultCallback callback) {
  if (!has_roles_) {
    return callback(make_error(ErrorCause::kUnavailable, "the cluster map is not known yet"));
  }
  std::size_t batch_size = 0;
  for (Document& document : documents) {
    batch_size += document.get_size();
    if (const DocumentPtr known = store_.get_table().find_document(document.key)) {
      if (known->version == std::numeric_limits<std::uint64_t>::max()) {
        return callback(
            make_error(ErrorCause::kLimitExceeded,
                       "document {:?} has the forged version={}, which no write can replace; stop "
                       "all servers and delete documents/ in each data directory",
                       document.key, known->version));
      }
      document.version = std::max(document.version, known->version + 1);
    }
  }
  if (batch_size > kMaxDocumentBatchSize) {
    return callback(make_error(ErrorCause::kLimitExceeded,
                               "a write of {} bytes of documents exceeds the limit of {}",
                               batch_size, kMaxDocumentBatchSize));
  }
  if (const Expected<> result = store_.merge_documents(documents); !result) return callback(result);
  const ResultCallback report_result =
      join_results(roles_.next_voters.empty() ? 1 : 2, std::move(callback));
  const auto progress = std::make_shared<Majority>(roles_.voters.size(), report_result);
  const auto next_progress = std::make_shared<Majority>(roles_.next_voters.size(), report_result);
  const auto make_recorder = [&](const std::string& server) {
    return [progress, next_progress, is_counted = is_voter(server),
            is_next = roles_.next_voters.contains(server)](bool is_success) {
      if (is_counted) progress->record_answer(is_success);
      if (is_next) next_progress->record_answer(is_success);
    };
  };
  store_.wait_until_saved([record_answer = make_recorder(server_name_)](const Expected<>& result) {
    record_answer(result.has_value());
  });
  const DocumentRequest request = StoreRequest{std::move(documents)};
  for (const std::string& peer : roles_.peers) {
    send_request_(peer, request,
                  [this, record_answer = make_recorder(peer),
                   digest = voter_digest_](const std::optional<DocumentReply>& reply) {
                    record_answer(shares_voters(reply) && digest == voter_digest_);
                  });
  }
}

void DocumentReplicator::copy_to_next_peer(std::vector<Document> documents,
                                           ResultCallback callback) {
  if (roles_.peers.empty())
    return callback(make_error(ErrorCause::kUnavailable, "no other server is known"));
  const std::string& peer = roles_.peers[copy_count_++ % roles_.peers.size()];
  const auto progress = std::make_shared<Majority>(1, std::move(callback));
  send_request_(peer, StoreRequest{std::move(documents)},
                [progress](const std::optional<DocumentReply>& reply) {
                  progress->record_answer(reply.has_value());
                });
}

void DocumentReplicator::read_documents(const std::string& key_prefix, ResultCallback callback) {
  if (!has_roles_) {
    return callback(make_error(ErrorCause::kUnavailable, "the cluster map is not known yet"));
  }
  if (loss_error_) return callback(make_unexpected(*loss_error_));
  const auto progress = std::make_shared<Majority>(roles_.voters.size(), std::move(callback));
  for (const std::string& peer : roles_.peers) {
    if (!is_voter(peer)) continue;
    read_peer(peer, key_prefix,
              [progress](bool is_success) { progress->record_answer(is_success); });
  }
  if (is_voter(server_name_)) progress->record_answer(is_current_);
}

// The digests come first, since listing every known request would cost megabytes for each peer.
void DocumentReplicator::read_peer(const std::string& server, const std::string& key_prefix,
                                   std::function<void(bool is_success)> callback) {
  send_request_(server, FetchRequest{.key_prefix = key_prefix},
                [=, this, callback = std::move(callback)](std::optional<DocumentReply> reply) {
                  if (!reply || !shares_voters(reply)) return callback(false);
                  Fetch fetch{server, key_prefix, list_differing_buckets(reply->bucket_digests)};
                  fetch.callback = [callback](const Fetch& result) {
                    callback(result.remaining_buckets.empty() && !result.lacks_document &&
                             !result.has_excessive_version);
                  };
                  continue_fetch(std::make_shared<Fetch>(std::move(fetch)));
                });
}

std::uint64_t DocumentReplicator::select_unique_version(std::uint64_t min_version) const {
  if (!has_roles_) return min_version;
  const std::uint64_t server_count = 1 + roles_.peers.size();
  const std::uint64_t rank = std::ranges::count_if(
      roles_.peers, [this](const std::string& peer) { return peer < server_name_; });
  return min_version + (rank + server_count - min_version % server_count) % server_count;
}

std::size_t DocumentReplicator::count_required_witnesses() const {
  return (roles_.voters.size() + 1) / 2 - (is_voter(server_name_) ? 1 : 0);
}

void DocumentReplicator::handle_request(DocumentRequest request,
                                        std::function<void(const DocumentReply&)> send_reply) {
  const auto* comparison = std::get_if<CompareRequest>(&request);
  auto respond = [this, send_reply = std::move(send_reply),
                  needs_digest = comparison == nullptr ||
                                 comparison->needs_voter_digest](DocumentReply reply) {
    if (needs_digest) reply.voter_digest = voter_digest_;
    reply.is_current = needs_digest && is_current_;
    reply.has_new_disk = needs_digest && has_new_disk_;
    reply.was_current = needs_digest && was_current_;
    send_reply(reply);
  };
  if (comparison != nullptr) {
    if (comparison->table_digest == store_.get_table().compute_digest()) return respond({});
    if (is_fetching_) {  // Its table is changing, so the sender would list its documents in vain.
      if (!comparison->sender.empty()) deferred_servers_.insert(comparison->sender);
      return;
    }
    respond({.bucket_digests = list_bucket_digests()});
    if (!comparison->sender.empty()) compare_tables(comparison->sender, /*is_mutual=*/false);
  } else if (const auto* fetch = std::get_if<FetchRequest>(&request)) {
    if (fetch->key_prefix.empty() || is_current_) respond(select_missing_documents(*fetch));
  } else if (auto* write = std::get_if<StoreRequest>(&request)) {
    std::erase_if(write->documents, is_local_document);
    const std::size_t excessive_count = std::erase_if(
        write->documents, std::bind_front(&DocumentReplicator::is_version_excessive, this));
    if (!store_.merge_documents(std::move(write->documents)) || excessive_count > 0) return;
    store_.wait_until_saved([respond = std::move(respond)](const Expected<>& result) {
      if (result) respond({});
    });
  }
}

DocumentReply DocumentReplicator::select_missing_documents(const FetchRequest& request) const {
  std::map<std::string_view, Revision> known_revisions;
  for (const auto& [key, revision] : request.known) known_revisions.emplace(key, revision);
  DocumentReply reply;
  if (request.buckets.empty()) reply.bucket_digests = list_bucket_digests();
  std::size_t reply_size = 0;
  for (const BucketIndex index : std::set(request.buckets.begin(), request.buckets.end())) {
    for (const auto& entry : store_.get_table().list_entries(index, request.key_prefix)) {
      const auto known = known_revisions.find(entry.document->key);
      if (known != known_revisions.end() && known->second >= entry.revision) continue;
      if (reply_size >= kFetchBatchSize) {
        reply.truncated_bucket = index;
        return reply;
      }
      reply_size += entry.document->get_size();
      reply.documents.push_back(*entry.document);
    }
  }
  return reply;
}

void DocumentReplicator::compare_tables(const std::string& server, bool is_mutual) {
  send_request_(server,
                CompareRequest{store_.get_table().compute_digest(), is_mutual ? server_name_ : "",
                               !is_current_ || is_merging_for_handoff()},
                [this, server](const std::optional<DocumentReply>& reply) {
                  if (reply) handle_bucket_digests(server, *reply);
                });
}

std::vector<std::uint64_t> DocumentReplicator::list_bucket_digests() const {
  std::vector<std::uint64_t> digests;
  digests.reserve(kBucketCount);
  for (const auto& bucket : store_.get_table().get_buckets()) digests.push_back(bucket.digest);
  return digests;
}

std::deque<BucketIndex> DocumentReplicator::list_differing_buckets(
    const std::vector<std::uint64_t>& digests) const {
  std::deque<BucketIndex> buckets;
  for (std::size_t index = 0; index < std::min(digests.size(), kBucketCount); ++index) {
    if (digests[index] != 0 && digests[index] != store_.get_table().get_buckets()[index].digest) {
      buckets.push_back(index);
    }
  }
  return buckets;
}

void DocumentReplicator::handle_bucket_digests(const std::string& server,
                                               const DocumentReply& reply) {
  Fetch fetch{.server = server,
              .remaining_buckets = list_differing_buckets(reply.bucket_digests),
              .voter_digest = reply.voter_digest,
              .is_current = reply.is_current,
              .source = {reply.has_new_disk, reply.was_current},
              .callback = std::bind_front(&DocumentReplicator::finish_fetch, this)};
  if (is_fetching_) {
    deferred_servers_.insert(server);
  } else {
    is_fetching_ = true;
    continue_fetch(std::make_shared<Fetch>(std::move(fetch)));
  }
}

bool DocumentReplicator::is_version_excessive(const Document& document) const {
  return document.version > compute_max_document_version(read_unix_seconds_());
}

void DocumentReplicator::continue_fetch(const FetchPtr& fetch) {
  if (fetch->remaining_buckets.empty()) return fetch->callback(*fetch);
  FetchRequest request{.known = fetch->refused_documents, .key_prefix = fetch->key_prefix};
  std::size_t request_size = 0;
  for (const BucketIndex index : fetch->remaining_buckets) {
    if (request_size >= kFetchBatchSize) break;
    request_size += add_bucket(store_.get_table(), index, request);
  }
  const std::size_t last_index = request.buckets.back();
  send_request_(fetch->server, std::move(request),
                [this, fetch, last_index](std::optional<DocumentReply> reply) {
                  if (!reply) return fetch->callback(*fetch);
                  const std::size_t end_index =
                      reply->truncated_bucket ? *reply->truncated_bucket : last_index + 1;
                  merge_fetched_documents(*fetch, std::move(reply->documents));
                  std::deque<BucketIndex>& buckets = fetch->remaining_buckets;
                  buckets.erase(buckets.begin(), std::ranges::lower_bound(buckets, end_index));
                  std::erase_if(
                      fetch->refused_documents, [&](const FetchRequest::KnownDocument& document) {
                        return DocumentTable::compute_bucket_index(document.key) < end_index;
                      });
                  continue_fetch(fetch);
                });
}

// A full table takes no more orders, but a later bucket may hold a suspension.
void DocumentReplicator::merge_fetched_documents(Fetch& fetch, std::vector<Document> documents) {
  constexpr std::uint64_t kMaxHash = std::numeric_limits<std::uint64_t>::max();
  std::erase_if(documents, is_local_document);
  for (Document& document : documents) {
    FetchRequest::KnownDocument known{document.key, {document.version, kMaxHash}};
    // It fails a read, but delays no catch-up: one forged document would stop every new server.
    if (is_version_excessive(document)) {
      fetch.refused_documents.push_back(std::move(known));
      fetch.has_excessive_version = true;
      continue;
    }
    const bool is_access_document = affects_access(document);
    if (store_.merge_document(std::move(document))) continue;
    fetch.refused_documents.push_back(std::move(known));
    fetch.lacks_document = true;
    fetch.lacks_access_document |= is_access_document;
  }
}

void DocumentReplicator::update_progress() {
  is_caught_up_ |= roles_.has_both_majorities([this](const std::string& server) {
    return server == server_name_ || access_peers_.contains(server);
  });
  ServerRoles others = roles_;
  others.voters.erase(server_name_);
  others.members.erase(server_name_);
  // A new disk may replace one that had a write. It counts once it has caught up, in a cluster of
  // only new disks, and if no voter is left to ask.
  const auto is_fetched = [this](const std::string& server) {
    return fetched_peers_.contains(server);
  };
  const bool counts_new_disks =
      std::ranges::all_of(others.voters, is_fetched) ||
      (has_new_disk_ && std::ranges::all_of(fetched_peers_, [](const auto& entry) {
         return entry.second.has_new_disk;
       }));
  const auto is_witness = [&](const std::string& server) {
    const auto source = fetched_peers_.find(server);
    return source != fetched_peers_.end() &&
           (counts_new_disks || source->second.was_current || !source->second.has_new_disk);
  };
  is_current_ |= roles_.peers.empty() ||
                 (others.has_both_majorities(is_fetched) && others.has_voter_majority(is_witness));
  was_current_ |= is_current_;
}

bool DocumentReplicator::is_merging_for_handoff() const {
  return roles_.next_voters.contains(server_name_) && merged_epoch_ != roles_.handoff_epoch;
}

// One source that is not current may have an old disk.
void DocumentReplicator::advance_handoff_merge() {
  if (is_voter(server_name_)) handoff_sources_[server_name_] = is_current_;
  const std::size_t witness_count = (roles_.voters.size() + 1) / 2;
  const std::size_t current_count =
      std::ranges::count_if(handoff_sources_, [](const auto& entry) { return entry.second; });
  if (current_count >= witness_count || handoff_sources_.size() > witness_count) {
    return store_.wait_until_saved([this, digest = voter_digest_](const Expected<>& result) {
      if (result && digest == voter_digest_) merged_epoch_ = roles_.handoff_epoch;
    });
  }
  for (const std::string& voter : roles_.voters) {
    const auto source = handoff_sources_.find(voter);
    if (voter != server_name_ && (source == handoff_sources_.end() || !source->second))
      compare_tables(voter, /*is_mutual=*/true);
  }
}

void DocumentReplicator::finish_fetch(const Fetch& fetch) {
  is_fetching_ = false;
  if (fetch.remaining_buckets.empty()) {
    if (!fetch.lacks_access_document) access_peers_.insert(fetch.server);
    const bool shares_voters = fetch.voter_digest == voter_digest_;
    if (!fetch.lacks_document && shares_voters) fetched_peers_[fetch.server] = fetch.source;
    // A full table must not block a handoff.
    if (!fetch.lacks_access_document && shares_voters && is_voter(fetch.server))
      handoff_sources_[fetch.server] |= fetch.is_current;
    if (has_roles_) update_progress();
  }
  // Two full tables would otherwise fetch from each other without a pause.
  if (fetch.lacks_document || fetch.has_excessive_version) deferred_servers_.clear();
  for (const std::string& server : std::exchange(deferred_servers_, {})) {
    compare_tables(server, /*is_mutual=*/true);
  }
}

void DocumentReplicator::process(TimePoint now) {
  if (now < get_next_deadline()) return;
  next_comparison_time_ =
      now + (is_current_ && !is_merging_for_handoff() ? kComparisonInterval : kCatchUpInterval);
  if (is_merging_for_handoff()) advance_handoff_merge();
  const std::size_t first_index = random_.draw_below(roles_.peers.size());
  const std::size_t peer_count = is_current_ ? 1 : std::min(kCatchUpPeerCount, roles_.peers.size());
  for (std::size_t index = first_index; index < first_index + peer_count; ++index) {
    compare_tables(roles_.peers[index % roles_.peers.size()], /*is_mutual=*/true);
  }
}

TimePoint DocumentReplicator::get_next_deadline() const {
  return !roles_.peers.empty() ? next_comparison_time_ : kNever;
}

}  // namespace haul::fleet
