#include "server/cluster/replica/voter.h"

#include <algorithm>
#include <memory>
#include <set>
#include <utility>

#include "server/cluster/map/map_holders.h"

namespace haul::cluster {
namespace {

constexpr std::string_view kKeyPrefix = "epoch/";
constexpr std::size_t kMaxPageGrantCount = 4096;
constexpr Duration kPollInterval = 50ms;
// Several voters may have old disks, so a recovery waits this long for those that it could omit.
constexpr Duration kLastVoterTimeout = 1s;

}  // namespace

// Fetches the grants of the other voters, until it has enough sources.
class Voter::MergeOperation : public Operation {
 public:
  explicit MergeOperation(Voter& owner)
      : Operation(owner.context_), owner_(owner), progress_time_(context_.now) {}

  // After a change of the map, Voter::handle_map_change() replaces this operation.
  void send_requests() override {
    for (const ServerId server : owner_.voters_) {
      if (server != context_.self && sources_[server].phase <= Phase::kAwaited)
        request_page(server);
    }
    start_timer({});
  }

  void resend_request(ServerId peer) override {
    const auto source = sources_.find(peer);
    if (source != sources_.end() && source->second.phase == Phase::kAwaited) request_page(peer);
  }

  void handle_reply(ServerId sender, MessageBody& body) override {
    const auto* reply = std::get_if<EpochsReply>(&body);
    const auto entry = sources_.find(sender);
    if (reply == nullptr || entry == sources_.end()) return;
    Source& source = entry->second;
    if (source.phase != Phase::kAwaited || reply->after_truck != source.after_truck) return;
    source.phase = reply->is_refused ? Phase::kIdle : Phase::kStoring;
    if (reply->is_refused) return;
    if (source.after_truck.empty()) source.causes = reply->causes;
    const std::string next =
        reply->has_more && !reply->grants.empty() ? reply->grants.back().truck : "";
    owner_.merge_grants(reply->grants, [&context = context_, id = get_id(), sender,
                                        next](const Expected<>& result) {
      if (auto* operation = context.find_operation<MergeOperation>(id)) {
        operation->finish_page(sender, next, result);
      }
    });
  }

  void handle_timeout() override {
    if (has_enough_sources()) {
      record_merge();
      return finish();
    }
    for (const auto& [server, source] : sources_) {
      if (source.phase == Phase::kIdle) request_page(server);
    }
    start_timer(kPollInterval);
  }

  void cancel_merge() { finish(); }

 protected:
  enum class Phase : std::uint8_t { kIdle, kAwaited, kStoring, kMerged };

  struct Source {
    Phase phase = Phase::kIdle;
    std::string after_truck;
    RecoveryCauses causes;
  };

  [[nodiscard]] virtual bool has_enough_sources() const = 0;
  virtual void record_merge() = 0;

  Voter& owner_;
  std::map<ServerId, Source> sources_;
  TimePoint progress_time_;

 private:
  void request_page(ServerId server) {
    Source& source = sources_.at(server);
    source.phase = Phase::kAwaited;
    context_.send_message(server, get_id(), EpochsRequest{source.after_truck});
  }

  // `next` is empty after the last page.
  void finish_page(ServerId server, const std::string& next, const Expected<>& result) {
    Source& source = sources_.at(server);
    source.phase = result ? Phase::kMerged : Phase::kIdle;
    if (!result) return;
    progress_time_ = context_.now;
    source.after_truck = next;
    if (!next.empty()) return request_page(server);
    if (has_enough_sources()) advance_timer({});
  }
};

class Voter::RecoveryOperation final : public MergeOperation {
 public:
  using MergeOperation::MergeOperation;

 private:
  void record_merge() override { owner_.finish_recovery(); }

  // With this disk they include two members of each majority, so one of them may be old. A change
  // of the voters may have removed the other.
  [[nodiscard]] bool has_enough_sources() const override {
    if (owner_.is_recovered_) return true;
    std::size_t merged_count = 0;
    std::size_t witness_count = 0;
    RecoveryCauses causes = owner_.causes_;
    for (const auto& [server, source] : sources_) {
      if (source.phase != Phase::kMerged) continue;
      ++merged_count;
      if (source.causes.is_new) continue;
      ++witness_count;
      causes.is_restarted |= source.causes.is_restarted;
      causes.is_changing |= source.causes.is_changing;
    }
    const std::size_t required_count = get_witness_count(owner_.voters_.size()) +
                                       (causes.is_restarted && causes.is_changing ? 1 : 0);
    return owner_.catch_up_state_.is_start_confirmed() &&
           (merged_count == sources_.size() ||
            (witness_count >= required_count &&
             context_.now - progress_time_ >= kLastVoterTimeout));
  }
};

// Each source has the map of the handoff, so its later grants also reach the next voters.
class Voter::HandoffMergeOperation final : public MergeOperation {
 public:
  using MergeOperation::MergeOperation;

  // A source may have recovered since it was read.
  void handle_timeout() override {
    if (!has_enough_sources() && context_.now - progress_time_ >= kLastVoterTimeout) {
      for (auto& [server, source] : sources_) {
        if (source.phase == Phase::kMerged && !is_recovered(source)) source.phase = Phase::kIdle;
      }
    }
    MergeOperation::handle_timeout();
  }

 private:
  static bool is_recovered(const Source& source) {
    return !source.causes.is_restarted && !source.causes.is_changing;
  }

  void record_merge() override { owner_.has_merged_for_handoff_ = true; }

  [[nodiscard]] bool has_enough_sources() const override {
    std::set<ServerId> servers{context_.self};
    std::set<ServerId> recovered_voters;
    if (owner_.is_recovered_) recovered_voters.insert(context_.self);
    for (const auto& [server, source] : sources_) {
      if (source.phase != Phase::kMerged) continue;
      servers.insert(server);
      if (is_recovered(source)) recovered_voters.insert(server);
    }
    return has_witnesses(owner_.voters_, servers, recovered_voters);
  }
};

void Voter::load_grants() {
  for (const std::string& key : context_.store.list_metadata_keys(std::string(kKeyPrefix))) {
    epochs_[key.substr(kKeyPrefix.size())] =
        decode<std::uint64_t>(Bytes(context_.store.get_metadata(key))).value_or(0);
  }
}

void Voter::handle_map_change() {
  const Placement& placement = *context_.placement;
  for (const OperationId id : {recovery_id_, handoff_merge_id_}) {
    if (auto* merge = context_.find_operation<MergeOperation>(id)) merge->cancel_merge();
  }
  if (voters_ != placement.get_voters()) {
    causes_.is_changing = !voters_.empty();
    causes_.is_new |= causes_.is_changing && !std::ranges::binary_search(voters_, context_.self);
    is_recovered_ = may_resume_ = false;
    voters_ = placement.get_voters();
  }
  if (!is_recovered_ && placement.is_voter(context_.self)) {
    recovery_id_ = context_.start_operation(std::make_unique<RecoveryOperation>(*this));
  }
  has_merged_for_handoff_ = false;
  if (placement.is_next_voter(context_.self))
    handoff_merge_id_ = context_.start_operation(std::make_unique<HandoffMergeOperation>(*this));
}

void Voter::resume_predecessor() {
  if (may_resume_) finish_recovery();
}

void Voter::finish_recovery() {
  is_recovered_ = true;
  causes_ = {};
}

void Voter::merge_grants(const std::vector<TruckEpoch>& grants, const Callback<>& callback) {
  std::vector<const TruckEpoch*> unstored_grants;
  for (const TruckEpoch& grant : grants) {
    const Buffer stored = context_.store.get_metadata(std::string(kKeyPrefix) + grant.truck);
    if (decode<std::uint64_t>(Bytes(stored)).value_or(0) < grant.epoch) {
      unstored_grants.push_back(&grant);
    }
  }
  if (unstored_grants.empty()) return context_.post_event([callback] { callback({}); });
  // The puts of one turn become durable together.
  for (const TruckEpoch* grant : unstored_grants) {
    std::uint64_t& epoch = epochs_[grant->truck];
    epoch = std::max(epoch, grant->epoch);
    Callback<> handle_result = [](const Expected<>&) {};
    if (grant == unstored_grants.back()) handle_result = context_.defer_callback(callback);
    context_.store.put_metadata(std::string(kKeyPrefix) + grant->truck, encode(epoch),
                                std::move(handle_result));
  }
}

// A grant promises that this server refuses earlier maps, also after a restart.
void Voter::handle_request(const Requester& requester, const VoteRequest& request) {
  const auto entry = epochs_.find(request.truck);
  VoteReply reply{.epoch = request.epoch,
                  .is_recovered = is_recovered_,
                  .highest_epoch = entry != epochs_.end() ? entry->second : 0};
  if (request.epoch <= reply.highest_epoch ||
      (!is_recovered_ && context_.placement->is_voter(context_.self)) ||
      !context_.condition.is_map_durable) {
    return context_.send_reply(requester, std::move(reply));
  }
  auto send_vote = [this, requester, reply](const Expected<>& result) mutable {
    reply.is_granted = result.has_value();
    if (!result) reply.failure = Failure::from_error(result.error());
    for (const ServerId voter : voters_)
      reply.incarnations.push_back(context_.get_incarnation(voter));
    context_.send_reply(requester, std::move(reply));
  };
  if (context_.store.is_disk_full()) {
    return send_vote(make_error(ErrorCause::kNoSpace, "its disk is full"));
  }
  merge_grants({{request.truck, request.epoch}}, send_vote);
}

void Voter::handle_request(const Requester& requester, const EpochsRequest& request) {
  EpochsReply reply{.after_truck = request.after_truck,
                    .is_refused = !context_.condition.is_map_durable,
                    .causes = causes_};
  auto entry = epochs_.upper_bound(request.after_truck);
  for (; !reply.is_refused && entry != epochs_.end() && reply.grants.size() < kMaxPageGrantCount;
       ++entry) {
    reply.grants.push_back({entry->first, entry->second});
  }
  reply.has_more = entry != epochs_.end();
  context_.send_reply(requester, std::move(reply));
}

}  // namespace haul::cluster
