#include "server/cluster/read_operation.h"

namespace haul::cluster {
namespace {

// After these delays the next source is asked too, and the first data to arrive is used. A source
// that sends other messages is probably busy, and a duplicate read would add to the congestion.
constexpr Duration kSilentHedgeDelay = 400ms;
constexpr Duration kBusyHedgeDelay = 2s;

class ReadOperation final : public Operation {
 public:
  ReadOperation(Context& context, ReadRequest request, ReadSources source_kind,
                storage::Callback<SharedBytes> callback)
      : Operation(context),
        request_(std::move(request)),
        source_kind_(source_kind),
        callback_(std::move(callback)),
        expiry_time_(context.now + context.config.operation_timeout) {}

  void send_requests() override {
    const ReplicaSet& replicas = context_.placement->get_replicas(request_.identity.truck);
    sources_ = replicas.list_sources(context_.self);
    if (context_.random.draw_bool(0.5)) std::swap(sources_[0], sources_[1]);
    if (source_kind_ == ReadSources::kAllReplicas && replicas.contains(context_.self)) {
      sources_.insert(sources_.begin(), context_.self);
    }
    std::ranges::stable_partition(
        sources_, [&](ServerId server) { return !context_.silent_peers.contains(server); });
    absent_sources_.clear();
    answered_sources_.clear();
    asked_count_ = 0;
    ask_next_source();
  }

  void handle_reply(ServerId sender, PeerMessage& message) override {
    auto* reply = std::get_if<ReadReply>(&message.body);
    if (reply == nullptr || std::ranges::count(sources_, sender) == 0) return;
    answered_sources_.insert(sender);
    if (reply->is_absent) absent_sources_.insert(sender);
    if (reply->data.size() > 0) {
      finish();
      callback_(std::move(reply->data));
    } else if (absent_sources_.size() == sources_.size()) {
      finish();
      callback_(make_error(ErrorCause::kNotFound, "no replica holds offset {} of {:?}",
                           request_.offset, request_.identity.name));
    } else if (asked_count_ < sources_.size()) {
      ask_next_source();
    }
  }

  void handle_timeout() override {
    if (context_.now >= expiry_time_) {
      finish();
      const bool is_unreadable = answered_sources_.size() == sources_.size();
      Error error = context_.make_unavailable_error(
          fmt::format("no replica that holds offset {} of {:?} {}", request_.offset,
                      request_.identity.name, is_unreadable ? "can read it" : "answers"));
      if (is_unreadable) error.cause = ErrorCause::kFailed;
      callback_(make_unexpected(std::move(error)));
      return;
    }
    const ServerId last_source = sources_[(asked_count_ - 1) % sources_.size()];
    const bool is_awaited = !answered_sources_.contains(last_source);
    const bool is_silent =
        context_.now - context_.peer_message_times[last_source] >= kSilentHedgeDelay;
    if (is_awaited && !is_silent && context_.now - request_time_ < kBusyHedgeDelay) {
      start_timer(kSilentHedgeDelay);
      return;
    }
    if (is_awaited) context_.silent_peers.insert(last_source);
    ask_next_source();
  }

 private:
  void ask_next_source() {
    const ServerId source = sources_[asked_count_++ % sources_.size()];
    answered_sources_.erase(source);
    request_time_ = context_.now;
    context_.send_message(source, get_id(), request_);
    start_timer(kSilentHedgeDelay);
  }

  const ReadRequest request_;
  const ReadSources source_kind_;
  storage::Callback<SharedBytes> callback_;
  const TimePoint expiry_time_;
  std::vector<ServerId> sources_;
  std::set<ServerId> absent_sources_;
  std::set<ServerId> answered_sources_;  // Since the last request to each.
  TimePoint request_time_;
  std::size_t asked_count_ = 0;
};

}  // namespace

void read_from_replicas(Context& context, ReadRequest request, ReadSources sources,
                        storage::Callback<SharedBytes> callback) {
  context.start_operation(
      std::make_unique<ReadOperation>(context, std::move(request), sources, std::move(callback)));
}

}  // namespace haul::cluster
