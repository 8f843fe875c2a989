#include "server/cluster/recovery/age_merger.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "server/storage/proven_age.h"

namespace haul::cluster {
namespace {

// After this time without a reply, the next peer is read first.
constexpr Duration kReplyTimeout = 5s;
// A shorter pause costs less age than should_adopt_age() restores to an old version.
constexpr Duration kMinPauseDuration = 1min;

}  // namespace

// Adopts the ages of one page. It changes no state, and no cursor of catch-up.
class AgeMerger::PageOperation final : public Operation {
 public:
  PageOperation(AgeMerger& owner, Position position)
      : Operation(owner.context_), owner_(owner), position_(std::move(position)) {}

  void send_requests() override { resend_request(position_.peer); }

  void resend_request(ServerId peer) override {
    if (peer != position_.peer || has_reply_) return;
    context_.send_message(peer, get_id(), ChangesRequest{.after = position_.after});
    advance_timer(kReplyTimeout);
  }

  void handle_reply(ServerId sender, MessageBody& body) override {
    auto* reply = std::get_if<ChangesReply>(&body);
    if (reply == nullptr || sender != position_.peer || std::exchange(has_reply_, true)) return;
    if (reply->is_refused) return end_page(/*has_next_page=*/true);
    stop_timer();
    position_.after = std::move(reply->next);
    pending_count_ = reply->changes.size() + 1;
    for (Change& change : reply->changes) {
      context_.store.merge_age(
          std::move(change.key), storage::get_age_marker(change.state), Duration(change.age_ns),
          context_.defer_callback(
              [&context = context_, id = get_id()](const Expected<storage::UploadRecord>&) {
                if (auto* operation = context.find_operation<PageOperation>(id))
                  operation->finish_merge();
              }));
    }
    finish_merge();
  }

  void handle_timeout() override { end_page(/*has_next_page=*/true); }

 private:
  void finish_merge() {
    if (--pending_count_ == 0) end_page(position_.after.has_value());
  }

  void end_page(bool has_next_page) {
    if (has_next_page) owner_.positions_.push_back(std::move(position_));
    owner_.is_reading_ = false;
    finish();
  }

  AgeMerger& owner_;
  Position position_;
  std::size_t pending_count_ = 0;
  bool has_reply_ = false;
};

AgeMerger::AgeMerger(Context& context, const CatchUpState& state)
    : context_(context), state_(state) {
  // Catch-up brings the age of each version that this disk does not have yet.
  const storage::StorageStatistics statistics = context.store.get_statistics();
  is_pass_due_ = statistics.complete_upload_count > 0 || statistics.partial_upload_count > 0 ||
                 statistics.cataloged_upload_count > 0;
}

void AgeMerger::note_pause(Duration duration) { is_pass_due_ |= duration >= kMinPauseDuration; }

void AgeMerger::request_due_page() {
  if (is_reading_ || !context_.placement || !state_.is_caught_up()) return;
  if (std::exchange(is_pass_due_, false)) {
    positions_.clear();
    for (const ServerId peer : state_.list_peers()) positions_.push_back({peer});
  }
  std::erase_if(positions_, [this](const Position& position) {
    return context_.placement->find_server(position.peer) == nullptr;
  });
  const auto next = std::ranges::find_if(positions_, [this](const Position& position) {
    return context_.shares_map(position.peer) && !context_.is_silent(position.peer);
  });
  if (next == positions_.end()) return;
  auto operation = std::make_unique<PageOperation>(*this, std::move(*next));
  positions_.erase(next);
  is_reading_ = true;
  context_.start_operation(std::move(operation));
}

}  // namespace haul::cluster
