#include "server/cluster/quorum/map_confirmation.h"

#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "server/cluster/map/map_holders.h"

namespace haul::cluster {
namespace {

// A voter that has answered may recover meanwhile.
constexpr Duration kConfirmationPollInterval = 250ms;

// One round of requests. The calls that arrive meanwhile wait for the next.
class ConfirmOperation final : public Operation {
 public:
  ConfirmOperation(Context& context, std::vector<Callback<>> callbacks)
      : Operation(context),
        map_version_(context.get_map_version()),
        expiry_time_(context.now + context.config.operation_timeout),
        callbacks_(std::move(callbacks)) {}

  static void start_round(Context& context, std::vector<Callback<>> callbacks) {
    context.map_confirmation_id =
        context.start_operation(std::make_unique<ConfirmOperation>(context, std::move(callbacks)));
  }

  void add_callback(Callback<> callback) { next_callbacks_.push_back(std::move(callback)); }

  void send_requests() override {
    if (map_version_ != context_.get_map_version()) {
      return fail_all_calls("the cluster map has changed during the operation");
    }
    awaited_voters_.clear();
    poll_voters();
  }

  void poll_voters() {
    for (const std::vector<ServerId>& voters : context_.placement->get_confirming_sets()) {
      for (const ServerId voter : voters) {
        if (!recovered_voters_.contains(voter) && awaited_voters_.insert(voter).second) {
          resend_request(voter);
        }
      }
    }
    start_timer(kConfirmationPollInterval);
  }

  void resend_request(ServerId peer) override {
    if (awaited_voters_.contains(peer)) context_.send_message(peer, get_id(), VoteRequest{});
  }

  void handle_reply(ServerId sender, MessageBody& body) override {
    const auto* reply = std::get_if<VoteReply>(&body);
    if (reply == nullptr || awaited_voters_.erase(sender) == 0) return;
    answering_voters_.insert(sender);
    if (reply->is_recovered) recovered_voters_.insert(sender);
    if (!is_map_confirmed(*context_.placement, answering_voters_, recovered_voters_)) return;
    finish();
    if (!next_callbacks_.empty()) start_round(context_, std::move(next_callbacks_));
    for (const Callback<>& callback : callbacks_) callback({});
  }

  void handle_timeout() override {
    if (context_.now < expiry_time_) return poll_voters();
    fail_all_calls(fmt::format("only {} of the {} voters confirm the cluster map",
                               recovered_voters_.size(), context_.placement->get_voters().size()));
  }

 private:
  void fail_all_calls(std::string_view cause) {
    finish();
    const Error error = context_.make_unavailable_error(cause);
    for (const auto* callbacks : {&callbacks_, &next_callbacks_}) {
      for (const Callback<>& callback : *callbacks) {
        context_.post_event([callback, error] { callback(make_unexpected(error)); });
      }
    }
  }

  const std::uint64_t map_version_;
  const TimePoint expiry_time_;
  std::vector<Callback<>> callbacks_;
  std::vector<Callback<>> next_callbacks_;
  std::set<ServerId> awaited_voters_;
  std::set<ServerId> answering_voters_;
  std::set<ServerId> recovered_voters_;
};

}  // namespace

void confirm_map(Context& context, Callback<> callback) {
  if (!needs_map_confirmation(context)) return callback({});
  auto* running = context.find_operation<ConfirmOperation>(context.map_confirmation_id);
  if (running != nullptr) return running->add_callback(std::move(callback));
  ConfirmOperation::start_round(context, {std::move(callback)});
}

}  // namespace haul::cluster
