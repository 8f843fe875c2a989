// Runs the replicated documents in a server process: their files and their queries to the peers.
#pragma once

#include <filesystem>

#include "os/runtime/worker_pool.h"
#include "server/fleet/document_replicator.h"
#include "server/service/peer_query.h"

namespace haul::server {

// Use it on the thread of `loop`, which must outlive it and must not run after its destruction.
class DocumentService {
 public:
  // Blocks while it reads `directory`.
  DocumentService(runtime::EventLoop& loop, const std::filesystem::path& directory,
                  std::string server_name, Peers peers, fleet::DocumentStore::Observer observer);

  [[nodiscard]] fleet::DocumentStore& get_store() { return store_; }
  [[nodiscard]] fleet::DocumentReplicator& get_replicator() { return replicator_; }
  // Why documents are missing or cannot be saved.
  [[nodiscard]] const std::optional<Error>& get_error() const {
    return replicator_.get_loss_error() ? replicator_.get_loss_error() : store_.get_save_error();
  }
  [[nodiscard]] bool has_pending_save() const {
    return !store_.is_saved() && !replicator_.get_loss_error();
  }
  void answer_query(DocumentQuery query, QueryResponder respond);

 private:
  void save_buckets(fleet::BucketSnapshots buckets, fleet::ResultCallback callback);
  void send_request(const std::string& server, const fleet::DocumentRequest& request,
                    fleet::DocumentReplicator::ReplyCallback callback) const;

  runtime::EventLoop& loop_;
  std::filesystem::path directory_;
  Peers peers_;
  SecureRandom random_;
  std::optional<Error> load_error_;
  fleet::DocumentStore store_;
  fleet::DocumentReplicator replicator_;
  runtime::EventLoop::Registration store_task_ = loop_.add_task(store_);
  runtime::EventLoop::Registration replicator_task_ = loop_.add_task(replicator_);
  runtime::WorkerPool file_pool_{1, "haul-documents"};
};

}  // namespace haul::server
