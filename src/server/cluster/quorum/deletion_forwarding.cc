#include "server/cluster/quorum/deletion_forwarding.h"

#include <algorithm>
#include <set>

#include "server/cluster/quorum/durable_state.h"

namespace haul::cluster {
namespace {

constexpr Duration kExecutorPollInterval = 250ms;

// The request is idempotent, so the next replica gets it when one falls silent. A replica that
// answers pings is awaited without a timeout, since each step of its deletion has one.
class DeleteOperation final : public Operation {
 public:
  DeleteOperation(Context& context, DeleteRequest request,
                  std::function<void(const DeletionResults&)> callback)
      : Operation(context),
        request_(std::move(request)),
        callback_(std::move(callback)),
        contact_time_(context.now) {}

  void send_requests() override {
    executors_.clear();
    select_executor();
  }

  void resend_request(ServerId peer) override {
    if (executors_.contains(peer)) context_.send_message(peer, get_id(), request_);
  }

  void handle_reply(ServerId /*sender*/, MessageBody& body) override {
    auto* reply = std::get_if<DeleteReply>(&body);
    if (reply == nullptr || reply->outcomes.size() != request_.targets.size()) return;
    DeletionResults results;
    for (DeleteOutcome& outcome : reply->outcomes) {
      results.emplace_back(catalog::RemoveResult{std::move(outcome.kept_keys)});
      if (outcome.failure) results.back() = make_unexpected(outcome.failure->to_error());
    }
    finish();
    callback_(results);
  }

  void handle_timeout() override {
    if (std::ranges::any_of(executors_, std::bind_front(&DeleteOperation::is_reachable, this))) {
      contact_time_ = context_.now;
      return start_timer(kExecutorPollInterval);
    }
    if (context_.now - contact_time_ < context_.config.operation_timeout) return select_executor();
    finish();
    const Error error = context_.make_unavailable_error(
        fmt::format("no replica of truck {:?} answers", request_.targets.front().key.truck));
    callback_(DeletionResults(request_.targets.size(), make_unexpected(error)));
  }

 private:
  [[nodiscard]] bool is_reachable(ServerId server) const {
    return context_.shares_map(server) && !context_.is_silent(server);
  }

  void select_executor() {
    start_timer(kExecutorPollInterval);
    const auto get_rank = [this](ServerId server) {
      const PeerLink* link = context_.links.find_link(server);
      return std::pair(is_reachable(server), link == nullptr || link->get_condition().is_caught_up);
    };
    const ServerId executor = std::ranges::max(
        context_.placement->get_replicas(request_.targets.front().key.truck).servers, {}, get_rank);
    if (executors_.insert(executor).second) resend_request(executor);
  }

  const DeleteRequest request_;
  std::function<void(const DeletionResults&)> callback_;
  std::set<ServerId> executors_;  // Those that have received the request under this map.
  TimePoint contact_time_;
};

DeleteReply make_delete_reply(const DeletionResults& results) {
  DeleteReply reply;
  for (const Expected<catalog::RemoveResult>& result : results) {
    reply.outcomes.push_back(result ? DeleteOutcome{result->kept_keys}
                                    : DeleteOutcome{{}, Failure::from_error(result.error())});
  }
  return reply;
}

}  // namespace

void delete_on_replica(Context& context, std::vector<ListedVersion> versions,
                       const storage::RemovalOrder& order,
                       std::function<void(const DeletionResults&)> callback) {
  if (context.placement->get_replicas(versions.front().key.truck).contains(context.self)) {
    return delete_versions(context, std::move(versions), order, std::move(callback));
  }
  DeleteRequest request{.order = order};
  for (ListedVersion& version : versions) {
    request.targets.push_back({std::move(version.key), version.committed.state.latest_attempt});
  }
  context.start_operation(
      std::make_unique<DeleteOperation>(context, std::move(request), std::move(callback)));
}

// The states are read again, since the requester may have read an intent before a restore.
void handle_delete_request(Context& context, const Requester& requester, DeleteRequest request) {
  std::vector<VersionKey> keys;
  keys.reserve(request.targets.size());
  for (const DeleteTarget& target : request.targets) keys.push_back(target.key);
  if (keys.empty() || !std::ranges::is_sorted(keys) || keys.front().truck != keys.back().truck)
    return;
  const auto send_results = [&context, requester](const DeletionResults& results) {
    context.send_reply(requester, make_delete_reply(results));
  };
  read_unchecked_versions(
      context, keys,
      [&context, send_results,
       request = std::move(request)](Expected<std::vector<ListedVersion>> versions) {
        if (!versions) {
          return send_results(
              DeletionResults(request.targets.size(), make_unexpected(versions.error())));
        }
        Proposals proposals;
        for (ListedVersion& version : *versions) {
          storage::RemovalOrder order = request.order;
          order.attempt = request.targets[proposals.size()].attempt;
          proposals.push_back(
              {std::move(version.key),
               merge_states(version.committed.state, {.latest_attempt = order.attempt}), order});
        }
        start_deletion(context, std::move(proposals), send_results);
      });
}

}  // namespace haul::cluster
