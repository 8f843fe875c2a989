#include "server/cluster/quorum/query_operation.h"

#include "server/cluster/core/context.h"

namespace haul::cluster {
namespace {

class QueryOperation final : public Operation {
 public:
  QueryOperation(Context& context, const std::vector<std::string>& servers, Buffer request,
                 std::function<void(QueryAnswers)> callback)
      : Operation(context),
        request_{SharedBytes::take(std::move(request))},
        callback_(std::move(callback)) {
    for (const std::string& name : servers) pending_servers_[compute_server_id(name)] = name;
  }

  void send_requests() override {
    for (const auto& entry : pending_servers_) resend_request(entry.first);
    advance_timer(pending_servers_.empty() ? Duration() : kQueryTimeout);
  }

  void resend_request(ServerId peer) override {
    if (pending_servers_.contains(peer)) context_.send_message(peer, get_id(), request_);
  }

  void handle_reply(ServerId sender, MessageBody& body) override {
    const auto* reply = std::get_if<QueryReply>(&body);
    if (reply == nullptr) return;
    if (const auto server = pending_servers_.extract(sender))
      answers_[server.mapped()] = reply->payload;
    if (pending_servers_.empty()) handle_timeout();
  }

  void handle_timeout() override {
    finish();
    callback_(std::move(answers_));
  }

 private:
  const QueryRequest request_;
  std::function<void(QueryAnswers)> callback_;
  std::map<ServerId, std::string> pending_servers_;
  QueryAnswers answers_;
};

}  // namespace

void run_query(Context& context, const std::vector<std::string>& servers, Buffer request,
               std::function<void(QueryAnswers)> callback) {
  context.start_operation(
      std::make_unique<QueryOperation>(context, servers, std::move(request), std::move(callback)));
}

}  // namespace haul::cluster
