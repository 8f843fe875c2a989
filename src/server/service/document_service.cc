#include "server/service/document_service.h"

#include <spdlog/spdlog.h>

#include "server/fleet/document_files.h"
#include "transport/tls/identity.h"

namespace haul::server {
namespace {

fleet::DocumentTable load_table(const std::filesystem::path& directory,
                                std::optional<Error>& load_error) {
  fleet::DocumentTable table;
  for (const Error& error : fleet::load_document_files(directory, table)) {
    spdlog::error(
        "orders and revocations may be missing until another server or crl.pem supplies them: {}",
        error.message);
    if (error.cause != ErrorCause::kLimitExceeded) load_error = error;
  }
  return table;
}

}  // namespace

DocumentService::DocumentService(runtime::EventLoop& loop, const std::filesystem::path& directory,
                                 std::string server_name, Peers peers,
                                 fleet::DocumentStore::Observer observer)
    : loop_(loop),
      directory_(directory),
      peers_(std::move(peers)),
      store_(load_table(directory, load_error_),
             std::bind_front(&DocumentService::save_buckets, this), std::move(observer)),
      replicator_(std::move(server_name), store_, random_,
                  std::bind_front(&DocumentService::send_request, this),
                  [] { return tls::read_system_clock().seconds; }) {
  if (load_error_) replicator_.set_load_error(*load_error_);
}

void DocumentService::answer_query(DocumentQuery query, QueryResponder respond) {
  replicator_.handle_request(std::move(query.request),
                             [respond = std::move(respond)](const fleet::DocumentReply& reply) {
                               respond(encode_tagged(reply));
                             });
}

void DocumentService::save_buckets(fleet::BucketSnapshots buckets, fleet::ResultCallback callback) {
  file_pool_.submit(
      loop_,
      [this, buckets = std::move(buckets),
       loss_error = replicator_.get_loss_error()]() -> Expected<> {
        // A save would replace a file that the next start may read, or else must report again.
        if (loss_error) return make_unexpected(*loss_error);
        return fleet::save_document_files(directory_, buckets);
      },
      [this, callback = std::move(callback)](const Expected<>& result) {
        if (!result && !store_.get_save_error()) {
          spdlog::error("cannot save the replicated documents: {}", result.error().message);
        }
        callback(result);
      });
}

void DocumentService::send_request(const std::string& server, const fleet::DocumentRequest& request,
                                   fleet::DocumentReplicator::ReplyCallback callback) const {
  peers_.send_query({server}, encode_tagged(PeerQuery(DocumentQuery{request})),
                    [server, callback = std::move(callback)](const cluster::QueryAnswers& answers) {
                      callback(decode_answer<fleet::DocumentReply>(answers, server));
                    });
}

}  // namespace haul::server
