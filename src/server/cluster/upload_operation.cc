#include "server/cluster/upload_operation.h"

#include "base/backoff.h"

namespace haul::cluster {
namespace {

constexpr ExponentialBackoff kRequestBackoff{.first_delay = 150ms, .max_delay = 600ms};

class SettleOperation final : public UploadOperation {
 public:
  SettleOperation(Context& context, storage::UploadIdentity identity,
                  storage::UploadState desired_state, storage::Callback<Quorum> callback)
      : UploadOperation(context, std::move(identity)), callback_(std::move(callback)) {
    desired_state_ = std::move(desired_state);
  }

 private:
  void handle_status(std::size_t /*rank*/) override {
    if (!quorum_.is_settled() || !quorum_.is_state_committed(desired_state_)) {
      write_back();
      return;
    }
    finish();
    callback_(quorum_);
  }

  void handle_unavailable(Error error) override {
    finish();
    callback_(make_unexpected(std::move(error)));
  }

  storage::Callback<Quorum> callback_;
};

std::string_view describe_reply(const std::optional<UploadReply>& reply) {
  if (!reply) return "does not answer";
  if (!reply->refusal.empty()) return reply->refusal;
  if (!reply->is_current) return "is catching up";
  return reply->copy.held_size < reply->copy.required_size ? "is repairing its copy" : "answers";
}

}  // namespace

void UploadOperation::send_requests() {
  replicas_ = context_.placement->get_replicas(identity_.truck).servers;
  quorum_ = {};
  for (std::size_t rank = 0; rank < kReplicaCount; ++rank) {
    send_write_back(rank, plan_write_back(rank));
  }
  start_timer(kRequestBackoff.first_delay);
}

void UploadOperation::handle_reply(ServerId sender, PeerMessage& message) {
  auto* reply = std::get_if<UploadReply>(&message.body);
  const auto rank =
      static_cast<std::size_t>(std::ranges::find(replicas_, sender) - replicas_.begin());
  if (reply == nullptr || rank == kReplicaCount) return;
  if (quorum_.add_reply(rank, std::move(*reply))) handle_status(rank);
}

void UploadOperation::handle_timeout() {
  if (context_.now - progress_time_ >= context_.config.operation_timeout) {
    handle_unavailable(context_.make_unavailable_error(describe_replicas()));
    return;
  }
  start_timer(kRequestBackoff.get_delay(++retry_count_));
  resend_requests();
}

void UploadOperation::send_request(std::size_t rank, UploadRequest request) {
  request.identity = identity_;
  context_.send_message(replicas_[rank], get_id(), std::move(request));
}

void UploadOperation::resend_requests() {
  for (std::size_t rank = 0; rank < kReplicaCount; ++rank) {
    send_write_back(rank, plan_write_back(rank));
  }
}

void UploadOperation::write_back() {
  for (std::size_t rank = 0; rank < kReplicaCount; ++rank) {
    const WriteBack plan = plan_write_back(rank);
    if (plan != WriteBack{} && plan != sent_write_backs_[rank]) send_write_back(rank, plan);
  }
}

void UploadOperation::note_progress() {
  progress_time_ = context_.now;
  retry_count_ = 0;
  start_timer(kRequestBackoff.first_delay);
}

UploadOperation::WriteBack UploadOperation::plan_write_back(std::size_t rank) const {
  const std::optional<UploadReply>& reply = quorum_.get_reply(rank);
  WriteBack plan;
  storage::UploadState state = desired_state_;
  if (reply && !quorum_.is_settled()) {
    // A known_size would oblige the replica to bytes that may exist on only one disk.
    state = merge_states(state, quorum_.get_merged_state());
    state.known_size = 0;
    const Progress target = quorum_.get_target();
    const Progress held = get_held_progress(reply->copy);
    const bool lacks_bytes = held.generation < target.generation
                                 ? target.size > 0 || target.is_verified
                                 : held.size < target.size || held.is_verified < target.is_verified;
    if (lacks_bytes) plan.repair_size = target.size;
  }
  const storage::UploadState replica_state = reply ? reply->copy.state : storage::UploadState{};
  if (merge_states(replica_state, state) != replica_state) plan.state = std::move(state);
  return plan;
}

void UploadOperation::send_write_back(std::size_t rank, const WriteBack& plan) {
  sent_write_backs_[rank] = plan;
  send_request(rank, {.state = plan.state,
                      .generation = quorum_.get_target().generation,
                      .repair_size = plan.repair_size,
                      .is_urgent = true});
}

std::string UploadOperation::describe_replicas() const {
  if (!context_.placement) return {};
  std::string text = fmt::format("no two replicas of truck {:?} agree", identity_.truck);
  for (std::size_t rank = 0; rank < kReplicaCount; ++rank) {
    text += fmt::format("; {} {}", context_.placement->find_server(replicas_[rank])->name,
                        describe_reply(quorum_.get_reply(rank)));
  }
  return text;
}

void settle_upload(Context& context, storage::UploadIdentity identity,
                   storage::UploadState desired_state, storage::Callback<Quorum> callback) {
  context.start_operation(std::make_unique<SettleOperation>(
      context, std::move(identity), std::move(desired_state), std::move(callback)));
}

}  // namespace haul::cluster
