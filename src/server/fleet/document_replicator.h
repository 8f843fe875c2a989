// Brings every document to every server: a writer pushes it, and anti-entropy repairs the rest.
#pragma once

#include <algorithm>
#include <deque>
#include <map>

#include "base/random.h"
#include "server/fleet/document_messages.h"
#include "server/fleet/document_store.h"
#include "server/fleet/server_roles.h"

namespace haul::fleet {

// Of the documents in one write, as Document::get_size() counts them.
inline constexpr std::size_t kMaxDocumentBatchSize = 2 * kMebibyte;

// The highest version that a server accepts from a peer. Any wall clock in milliseconds is below
// it, whatever `unix_seconds` is. It rises, so that a later write can replace a forged document.
std::uint64_t compute_max_document_version(std::int64_t unix_seconds);

// Sans-I/O. `store` and `random` must outlive it, and no callback may run after its destruction.
class DocumentReplicator final : public Task {
 public:
  // Later calls the callback exactly once, without a reply after a timeout.
  using ReplyCallback = std::function<void(std::optional<DocumentReply>)>;
  using RequestSender =
      std::function<void(const std::string& server, const DocumentRequest&, ReplyCallback)>;

  DocumentReplicator(std::string server_name, DocumentStore& store, RandomSource& random,
                     RequestSender send_request, std::function<std::int64_t()> read_unix_seconds);

  // Until the first call, writes fail.
  void set_roles(ServerRoles roles);
  [[nodiscard]] const ServerRoles& get_roles() const { return roles_; }
  // Call it before set_roles() if the store may lack documents that this server had saved.
  void set_load_error(Error error) { load_error_ = std::move(error); }
  // Call it before set_roles() if the disk has never belonged to a cluster.
  void mark_disk_as_new() { has_new_disk_ = true; }
  // Set if no peer can supply those documents. Every read then fails with it.
  [[nodiscard]] const std::optional<Error>& get_loss_error() const { return loss_error_; }
  // `send_reply` may be dropped, or called later.
  void handle_request(DocumentRequest request,
                      std::function<void(const DocumentReply&)> send_reply);

  // Raises each version above the one that this server knows. Pass the wall clock in milliseconds
  // as the version, which orders writes at servers that have not heard of each other's. Succeeds
  // once a majority of the voters has synced the documents. A write that failed may still
  // take effect. `callback` may run inside this call.
  void write_documents(std::vector<Document> documents, ResultCallback callback);
  // Fetches the documents with `key_prefix` from a majority, so that the table then has every write
  // of them that has succeeded. `callback` may run inside this call.
  void read_documents(const std::string& key_prefix, ResultCallback callback);
  // Succeeds once one peer has synced `documents`, or later versions. The peers take turns.
  // `callback` may run inside this call.
  void copy_to_next_peer(std::vector<Document> documents, ResultCallback callback);

  // Fetches what `server` has. With `is_mutual`, that server fetches too.
  void compare_tables(const std::string& server, bool is_mutual);
  void send_request(const std::string& server, const DocumentRequest& request,
                    ReplyCallback callback) const {
    send_request_(server, request, std::move(callback));
  }
  // The lowest version from `min_version` on that no other server of the map selects.
  [[nodiscard]] std::uint64_t select_unique_version(std::uint64_t min_version) const;

  [[nodiscard]] bool is_voter(const std::string& server) const {
    return roles_.voters.contains(server);
  }
  // How many voting peers, together with this server, include a member of every majority.
  [[nodiscard]] std::size_t count_required_witnesses() const;

  // True once this server has the suspensions of a majority, of which it may be a part.
  [[nodiscard]] bool is_caught_up() const { return is_caught_up_; }
  // True once it has fetched from a member of every majority, so that it has each write that it
  // confirmed before, even if its disk is old or empty or it has become a voter. Only then does it
  // count for a read.
  [[nodiscard]] bool is_current() const { return is_current_; }
  // ServerRoles::handoff_epoch once this next voter has synced the writes from before that handoff.
  [[nodiscard]] std::uint64_t get_merged_epoch() const { return merged_epoch_; }

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

 private:
  struct Source {
    bool has_new_disk = false;
    bool was_current = false;
  };
  struct Fetch {
    std::string server;
    std::string key_prefix;
    std::deque<BucketIndex> remaining_buckets;
    // Those that a full table has refused, so that the next reply continues after them.
    std::vector<FetchRequest::KnownDocument> refused_documents;
    std::uint64_t voter_digest = 0;  // Of the source, as are the next two fields.
    bool is_current = false;
    Source source;
    bool has_excessive_version = false;
    bool lacks_document = false;
    bool lacks_access_document = false;
    std::function<void(const Fetch&)> callback;  // `remaining_buckets` is empty unless it failed.
  };
  using FetchPtr = std::shared_ptr<Fetch>;

  [[nodiscard]] bool shares_voters(const std::optional<DocumentReply>& reply) const {
    return reply && reply->voter_digest == voter_digest_;
  }
  [[nodiscard]] std::deque<BucketIndex> list_differing_buckets(
      const std::vector<std::uint64_t>& digests) const;
  [[nodiscard]] std::vector<std::uint64_t> list_bucket_digests() const;
  void read_peer(const std::string& server, const std::string& key_prefix,
                 std::function<void(bool is_success)> callback);
  void handle_bucket_digests(const std::string& server, const DocumentReply& reply);
  [[nodiscard]] bool is_version_excessive(const Document& document) const;
  void continue_fetch(const FetchPtr& fetch);
  void merge_fetched_documents(Fetch& fetch, std::vector<Document> documents);
  void finish_fetch(const Fetch& fetch);
  void update_progress();
  [[nodiscard]] bool is_merging_for_handoff() const;
  void advance_handoff_merge();
  [[nodiscard]] DocumentReply select_missing_documents(const FetchRequest& request) const;

  std::string server_name_;
  DocumentStore& store_;
  RandomSource& random_;
  RequestSender send_request_;
  std::function<std::int64_t()> read_unix_seconds_;
  bool has_roles_ = false;
  ServerRoles roles_;
  std::uint64_t voter_digest_ = 0;
  // One at a time, so that a new server does not receive each document from every peer.
  bool is_fetching_ = false;
  std::set<std::string> deferred_servers_;  // Their tables differed during that fetch.
  std::map<std::string, Source> fetched_peers_;
  // The voters that it has fetched from under voter_digest_, and whether each was current.
  std::map<std::string, bool> handoff_sources_;
  std::uint64_t merged_epoch_ = 0;
  std::set<std::string> access_peers_;  // Also those of which only other documents did not fit.
  std::optional<Error> load_error_;     // Until the first set_roles().
  std::optional<Error> loss_error_;
  bool has_new_disk_ = false;
  bool was_current_ = false;
  bool is_caught_up_ = false;
  bool is_current_ = false;
  std::size_t copy_count_ = 0;
  TimePoint next_comparison_time_;
};

}  // namespace haul::fleet
