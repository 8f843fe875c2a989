#include "server/cluster/catch_up.h"

#include "base/backoff.h"

namespace haul::cluster {
namespace {

constexpr ExponentialBackoff kPageBackoff{.first_delay = 30ms, .max_delay = 480ms};
// For a merge that no stale partition waits for.
constexpr std::uint32_t kMaxOptionalRetryCount = 8;
constexpr Duration kRepeatDelay = 250ms;

}  // namespace

// One pass over one peer's changes, a page at a time.
class CatchUp::MergeOperation final : public Operation {
 public:
  MergeOperation(CatchUp& owner, ServerId peer)
      : Operation(owner.context_), owner_(owner), peer_(peer) {}

  void send_requests() override {
    // A new pass has its own id, so no reply from the previous pass can reach it.
    if (std::exchange(has_started_, true)) {
      start_next_pass();
      return;
    }
    request_.cursor = owner_.metadata_.get_cursor(peer_);
    request_page();
  }

  void handle_reply(ServerId sender, PeerMessage& message) override {
    auto* reply = std::get_if<ChangesReply>(&message.body);
    if (reply == nullptr || sender != peer_ || is_at_end_ || pending_count_ > 0 ||
        reply->after != request_.after) {
      return;
    }
    if (!request_.after) {
      end_cursor_ = {message.incarnation, reply->change_sequence};
      current_partitions_ = std::move(reply->current_moving_partitions);
    } else if (message.incarnation != end_cursor_.incarnation) {
      start_next_pass();
      return;
    }
    stop_timer();
    retry_count_ = 0;
    request_.after = std::move(reply->next);
    pending_count_ = reply->changes.size() + 1;
    context_.counters.received_change_count += reply->changes.size();
    for (Change& change : reply->changes) find_local_record(std::move(change));
    finish_change(true);
  }

  void handle_timeout() override {
    if (is_at_end_) {
      start_next_pass();
    } else if (++retry_count_ > kMaxOptionalRetryCount && !owner_.currency_.needs_merge(peer_)) {
      end_merge();
    } else {
      request_page();
    }
  }

 private:
  void request_page() {
    context_.send_message(peer_, get_id(), request_);
    start_timer(kPageBackoff.get_delay(retry_count_));
  }

  void find_local_record(Change change) {
    const storage::UploadIdentity identity = change.identity;
    context_.store.find_record(
        identity,
        context_.defer_callback([&context = context_, id = get_id(), change = std::move(change)](
                                    const Expected<storage::UploadRecord>& record) {
          if (auto* operation = context.find_operation<MergeOperation>(id)) {
            operation->merge_change(change, record);
          }
        }));
  }

  void merge_change(const Change& change, const Expected<storage::UploadRecord>& record) {
    if (!record || merge_states(record->state, change.state) == record->state) {
      finish_change(record.has_value());
      return;
    }
    ++context_.counters.merged_change_count;
    if (owner_.currency_.is_current(context_.placement->get_partition(change.identity.truck))) {
      owner_.copies_.note_unacknowledged_size(*record, change.state.known_size);
    }
    owner_.copies_.merge_state(change.identity, change.state,
                               [&context = context_, id = get_id()](const Expected<>& result) {
                                 if (auto* operation = context.find_operation<MergeOperation>(id)) {
                                   operation->finish_change(result.has_value());
                                 }
                               });
  }

  void finish_change(bool has_succeeded) {
    has_failed_ |= !has_succeeded;
    if (--pending_count_ > 0) return;
    if (request_.after && !has_failed_) {
      request_page();
      return;
    }
    is_at_end_ = true;
    if (!has_failed_) {
      owner_.metadata_.set_cursor(peer_, end_cursor_);
      owner_.currency_.note_merge(peer_, current_partitions_);
    }
    if (owner_.currency_.needs_merge(peer_)) {
      start_timer(kRepeatDelay);
    } else {
      end_merge();
    }
  }

  void start_next_pass() {
    end_merge();
    if (owner_.currency_.needs_merge(peer_)) owner_.start_merge(peer_);
  }

  void end_merge() {
    owner_.merging_peers_.erase(peer_);
    finish();
  }

  CatchUp& owner_;
  const ServerId peer_;
  ChangesRequest request_;
  ChangeCursor end_cursor_;
  std::vector<PartitionIndex> current_partitions_;
  std::size_t pending_count_ = 0;
  std::uint32_t retry_count_ = 0;
  bool has_started_ = false;
  bool has_failed_ = false;
  bool is_at_end_ = false;
};

void CatchUp::start_needed_merges() {
  for (const ServerId peer : currency_.list_peers()) {
    if (currency_.needs_merge(peer)) start_merge(peer);
  }
}

void CatchUp::run_anti_entropy() {
  if (context_.now < next_turn_time_) return;
  next_turn_time_ = context_.now + context_.config.anti_entropy_interval;
  const std::vector<ServerId> peers = currency_.list_peers();
  if (peers.empty()) return;
  turn_ = turn_ ? *turn_ + 1 : context_.random.draw_u32();
  start_merge(peers[*turn_ % peers.size()]);
}

void CatchUp::start_merge(ServerId peer) {
  if (merging_peers_.insert(peer).second) {
    context_.start_operation(std::make_unique<MergeOperation>(*this, peer));
  }
}

}  // namespace haul::cluster
