#include "server/fleet/document_replicator.h"

#include <algorithm>
#include <utility>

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

DocumentReplicator::DocumentReplicator(std::string server_name, DocumentStore& store,
                                       RandomSource& random, RequestSender send_request)
    : server_name_(std::move(server_name)),
      store_(store),
      random_(random),
      send_request_(std::move(send_request)) {}

void DocumentReplicator::set_peers(std::vector<std::string> peers) {
  if (peers == peers_) return;
  is_caught_up_ |= peers.empty();
  is_current_ |= peers.empty();
  peers_ = std::move(peers);
  announce_changes();
}

void DocumentReplicator::announce_changes() {
  if (!peers_) return;
  for (const std::string& peer : *peers_) compare_tables(peer, /*is_mutual=*/true);
}

void DocumentReplicator::write_documents(std::vector<Document> documents, ResultCallback callback) {
  if (!peers_) {
    return callback(make_error(ErrorCause::kUnavailable, "the cluster map is not known yet"));
  }
  std::size_t batch_size = 0;
  for (Document& document : documents) {
    batch_size += document.get_size();
    if (const DocumentPtr known = store_.get_table().find_document(document.key)) {
      document.version = std::max(document.version, known->version + 1);
    }
  }
  if (batch_size > kMaxDocumentBatchSize) {
    return callback(make_error(ErrorCause::kLimitExceeded,
                               "a write of {} bytes of documents exceeds the limit of {}",
                               batch_size, kMaxDocumentBatchSize));
  }
  if (const Expected<> result = store_.merge_documents(documents); !result) return callback(result);
  const auto progress = std::make_shared<Majority>(1 + peers_->size(), std::move(callback));
  store_.wait_until_saved(
      [progress](const Expected<>& result) { progress->record_answer(result.has_value()); });
  const DocumentRequest request = StoreRequest{std::move(documents)};
  for (const std::string& peer : *peers_) {
    send_request_(peer, request, [progress](const std::optional<DocumentReply>& reply) {
      progress->record_answer(reply.has_value());
    });
  }
}

void DocumentReplicator::read_documents(const std::string& key_prefix, ResultCallback callback) {
  if (!peers_) {
    return callback(make_error(ErrorCause::kUnavailable, "the cluster map is not known yet"));
  }
  FetchRequest request{.key_prefix = key_prefix};
  for (std::size_t index = 0; index < kBucketCount; ++index)
    add_bucket(store_.get_table(), index, request);
  const auto progress = std::make_shared<Majority>(1 + peers_->size(), std::move(callback));
  for (const std::string& peer : *peers_) {
    send_request_(peer, request, [this, progress](std::optional<DocumentReply> reply) {
      progress->record_answer(reply && store_.merge_documents(std::move(reply->documents)) &&
                              !reply->truncated_bucket);
    });
  }
  progress->record_answer(is_current_);
}

void DocumentReplicator::handle_request(DocumentRequest request,
                                        std::function<void(const DocumentReply&)> respond) {
  if (const auto* comparison = std::get_if<CompareRequest>(&request)) {
    if (comparison->table_digest == store_.get_table().compute_digest()) return respond({});
    if (fetch_) {  // Its table is changing, so the sender would list its documents in vain.
      if (!comparison->sender.empty()) deferred_servers_.insert(comparison->sender);
      return;
    }
    DocumentReply reply;
    for (const auto& bucket : store_.get_table().get_buckets()) {
      reply.bucket_digests.push_back(bucket.digest);
    }
    respond(reply);
    if (!comparison->sender.empty()) compare_tables(comparison->sender, /*is_mutual=*/false);
  } else if (const auto* fetch = std::get_if<FetchRequest>(&request)) {
    if (fetch->key_prefix.empty() || is_current_) respond(select_missing_documents(*fetch));
  } else if (auto* write = std::get_if<StoreRequest>(&request)) {
    if (!store_.merge_documents(std::move(write->documents))) return;
    store_.wait_until_saved([respond = std::move(respond)](const Expected<>& result) {
      if (result) respond({});
    });
  }
}

DocumentReply DocumentReplicator::select_missing_documents(const FetchRequest& request) const {
  std::map<std::string_view, Revision> known_revisions;
  for (const auto& [key, revision] : request.known) known_revisions.emplace(key, revision);
  DocumentReply reply;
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
                CompareRequest{store_.get_table().compute_digest(), is_mutual ? server_name_ : ""},
                [this, server](const std::optional<DocumentReply>& reply) {
                  if (reply) handle_bucket_digests(server, reply->bucket_digests);
                });
}

void DocumentReplicator::handle_bucket_digests(const std::string& server,
                                               const std::vector<std::uint64_t>& digests) {
  Fetch fetch{server};
  for (std::size_t index = 0; index < std::min(digests.size(), kBucketCount); ++index) {
    if (digests[index] != 0 && digests[index] != store_.get_table().get_buckets()[index].digest) {
      fetch.remaining_buckets.push_back(index);
    }
  }
  if (fetch_) {
    deferred_servers_.insert(server);
  } else if (fetch.remaining_buckets.empty()) {
    record_fetched_peer(server);
  } else {
    fetch_ = std::move(fetch);
    continue_fetch();
  }
}

void DocumentReplicator::continue_fetch() {
  FetchRequest request;
  std::size_t request_size = 0;
  for (const BucketIndex index : fetch_->remaining_buckets) {
    if (request_size >= kFetchBatchSize) break;
    request_size += add_bucket(store_.get_table(), index, request);
  }
  const std::size_t last_index = request.buckets.back();
  send_request_(fetch_->server, std::move(request),
                [this, last_index](std::optional<DocumentReply> reply) {
                  if (!reply) return finish_fetch();
                  const std::size_t end_index =
                      reply->truncated_bucket ? *reply->truncated_bucket : last_index + 1;
                  // A full table takes no more, and must not keep the server from serving.
                  const bool is_full = !store_.merge_documents(std::move(reply->documents));
                  std::deque<BucketIndex>& buckets = fetch_->remaining_buckets;
                  buckets.erase(buckets.begin(), std::ranges::lower_bound(buckets, end_index));
                  if (is_full) deferred_servers_.clear();
                  if (!is_full && !buckets.empty()) return continue_fetch();
                  is_caught_up_ = true;
                  if (!is_full) record_fetched_peer(fetch_->server);
                  finish_fetch();
                });
}

void DocumentReplicator::record_fetched_peer(const std::string& server) {
  is_caught_up_ = true;
  fetched_peers_.insert(server);
  is_current_ |= peers_ && fetched_peers_.size() > peers_->size() / 2;
}

void DocumentReplicator::finish_fetch() {
  fetch_.reset();
  for (const std::string& server : std::exchange(deferred_servers_, {})) {
    compare_tables(server, /*is_mutual=*/true);
  }
}

void DocumentReplicator::process(TimePoint now) {
  if (now < get_next_deadline()) return;
  next_comparison_time_ = now + (is_current_ ? kComparisonInterval : kCatchUpInterval);
  const std::size_t first_index = random_.draw_below(peers_->size());
  const std::size_t peer_count = is_current_ ? 1 : std::min(kCatchUpPeerCount, peers_->size());
  for (std::size_t index = first_index; index < first_index + peer_count; ++index) {
    compare_tables((*peers_)[index % peers_->size()], /*is_mutual=*/true);
  }
}

TimePoint DocumentReplicator::get_next_deadline() const {
  return peers_ && !peers_->empty() ? next_comparison_time_ : kNever;
}

}  // namespace haul::fleet
