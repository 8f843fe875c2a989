#include "server/cluster/quorum/copy_search.h"

#include <memory>
#include <set>

namespace haul::cluster {
namespace {

class CopySearch final : public Operation {
 public:
  CopySearch(Context& context, ReadRequest request, Callback<bool> callback)
      : Operation(context), request_(std::move(request)), callback_(std::move(callback)) {}

  void send_requests() override {
    const ServerList& replicas = context_.placement->get_replicas(request_.key.truck).servers;
    awaited_servers_ = {replicas.begin(), replicas.end()};
    awaited_servers_.erase(context_.self);
    for (const ServerId server : awaited_servers_) resend_request(server);
    advance_timer(awaited_servers_.empty() ? Duration() : context_.config.operation_timeout);
  }

  void resend_request(ServerId peer) override {
    if (awaited_servers_.contains(peer)) context_.send_message(peer, get_id(), request_);
  }

  void handle_reply(ServerId sender, MessageBody& body) override {
    const auto* reply = std::get_if<ReadReply>(&body);
    if (reply == nullptr || awaited_servers_.erase(sender) == 0) return;
    if (reply->data.size() == 0 && !awaited_servers_.empty()) return;
    finish();
    callback_(reply->data.size() > 0);
  }

  void handle_timeout() override {
    finish();
    if (context_.placement && awaited_servers_.empty()) return callback_(false);
    callback_(make_unexpected(context_.make_unavailable_error(
        fmt::format("{} replicas of {} do not answer", awaited_servers_.size(),
                    storage::describe_upload(request_.key)))));
  }

 private:
  const ReadRequest request_;
  Callback<bool> callback_;
  std::set<ServerId> awaited_servers_;
};

}  // namespace

void find_peer_copy(Context& context, VersionKey key, const upload::Seal& seal,
                    Callback<bool> callback) {
  context.start_operation(std::make_unique<CopySearch>(
      context, ReadRequest{std::move(key), 0, seal}, std::move(callback)));
}

}  // namespace haul::cluster
