// Brings every document to every server: a writer pushes it, and anti-entropy repairs the rest.
#pragma once

#include <deque>

#include "base/random.h"
#include "server/fleet/document_messages.h"
#include "server/fleet/document_store.h"

namespace haul::fleet {

// Of the documents in one write, as Document::get_size() counts them.
inline constexpr std::size_t kMaxDocumentBatchSize = 2 * kMebibyte;

// Sans-I/O. `store` and `random` must outlive it, and no callback may run after its destruction.
class DocumentReplicator final : public Task {
 public:
  // Later calls the callback exactly once, without a reply after a timeout.
  using ReplyCallback = std::function<void(std::optional<DocumentReply>)>;
  using RequestSender =
      std::function<void(const std::string& server, const DocumentRequest&, ReplyCallback)>;

  DocumentReplicator(std::string server_name, DocumentStore& store, RandomSource& random,
                     RequestSender send_request);

  // The other servers of the map; empty on a single server. Until the first call, writes fail.
  void set_peers(std::vector<std::string> peers);
  // `respond` may be dropped, or called later.
  void handle_request(DocumentRequest request, std::function<void(const DocumentReply&)> respond);

  // Raises each version above the one that this server knows. Pass the wall clock in milliseconds
  // as the version, which orders writes at servers that have not heard of each other's. Succeeds
  // once a majority of the servers has synced the documents. A write that failed may still
  // take effect. `callback` may run inside this call.
  void write_documents(std::vector<Document> documents, ResultCallback callback);
  // Fetches the documents with `key_prefix` from a majority, so that the table then has every write
  // of them that has succeeded. `callback` may run inside this call.
  void read_documents(const std::string& key_prefix, ResultCallback callback);
  // Makes every peer fetch the documents that were merged directly into the store.
  void announce_changes();

  // True once this server has fetched all that one peer had, or if it is alone.
  [[nodiscard]] bool is_caught_up() const { return is_caught_up_; }
  // True once it has fetched from a member of every majority, so that it has each write that it
  // confirmed before, even if its disk is old or empty. Only then does it count for a read.
  [[nodiscard]] bool is_current() const { return is_current_; }

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

 private:
  struct Fetch {
    std::string server;
    std::deque<BucketIndex> remaining_buckets;
  };

  void compare_tables(const std::string& server, bool is_mutual);
  void handle_bucket_digests(const std::string& server, const std::vector<std::uint64_t>& digests);
  void continue_fetch();
  void finish_fetch();
  void record_fetched_peer(const std::string& server);
  [[nodiscard]] DocumentReply select_missing_documents(const FetchRequest& request) const;

  std::string server_name_;
  DocumentStore& store_;
  RandomSource& random_;
  RequestSender send_request_;
  std::optional<std::vector<std::string>> peers_;
  // One at a time, so that a new server does not receive each document from every peer.
  std::optional<Fetch> fetch_;
  std::set<std::string> deferred_servers_;  // Their tables differed during `fetch_`.
  std::set<std::string> fetched_peers_;
  bool is_caught_up_ = false;
  bool is_current_ = false;
  TimePoint next_comparison_time_;
};

}  // namespace haul::fleet
