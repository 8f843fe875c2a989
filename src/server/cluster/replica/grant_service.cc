#include "server/cluster/replica/grant_service.h"

#include "server/cluster/quorum/reserve_operation.h"
#include "server/cluster/replica/highest_ordinal.h"
#include "server/storage/upgrade_ordinals.h"

namespace haul::cluster {
namespace {

// For one key. Reservations that time out are repeated while a blocked disk holds the first.
constexpr std::size_t kMaxQueuedGrantCount = 64;

Error make_pending_check_error(const Context& context) {
  return {ErrorCause::kUnavailable,
          fmt::format("it {}, so it may not know the latest version; see its status",
                      context.describe_pending_check())};
}

}  // namespace

void GrantService::handle_request(const Requester& requester, const GrantRequest& request) {
  const auto [queue, is_new] =
      queues_.try_emplace(storage::make_reservation_key(request.key.truck, request.key.name));
  if (queue->second.size() == kMaxQueuedGrantCount) {
    const Failure failure{
        ErrorCause::kOverloaded,
        fmt::format("{} reservations of this key await the disk", kMaxQueuedGrantCount)};
    return context_.send_reply(requester,
                               GrantReply{.ordinal = request.ordinal, .failure = failure});
  }
  queue->second.push_back(
      {requester, {.ordinal = request.ordinal}, request.needs_history, request.max_bound});
  if (is_new) start_grant(queue);
}

// The voters know the epochs that a stale replica may lack.
bool GrantService::may_grant(const Queues::value_type& queue) {
  const PendingGrant& grant = queue.second.front();
  return queue.first.name.empty() && !grant.needs_history ? grant.reply.eligibility.may_commit
                                                          : grant.reply.eligibility.is_current;
}

void GrantService::start_grant(Queues::iterator queue) {
  GrantReply& reply = queue->second.front().reply;
  reply.eligibility = copies_.get_eligibility(queue->first.truck);
  if (!may_grant(*queue)) return finish_grant(queue, std::nullopt);
  const bool lacks_history =
      queue->second.front().needs_history && context_.recovery.is_check_pending();
  if (lacks_history && !context_.recovery.awaits_only_old_manifests()) {
    return finish_grant(queue, make_pending_check_error(context_));
  }
  if (!queue->first.name.empty()) {
    return find_highest_ordinal(
        context_, queue->first, queue->second.front().max_bound,
        [this, queue, lacks_history](const Expected<upload::Ordinal>& highest) {
          if (!highest) return finish_grant(queue, highest.error());
          // An agent's epoch has too few steps to skip the unknown ones.
          if (lacks_history && highest->get_epoch() > 0)
            return finish_grant(queue, make_pending_check_error(context_));
          queue->second.front().reply.highest_ordinal =
              lacks_history ? std::max(*highest, storage::kUpgradeNameOrdinal) : *highest;
          decide_grant(queue);
        });
  }
  const std::uint64_t highest_epoch = std::max(context_.store.get_highest_epoch(queue->first.truck),
                                               lacks_history ? storage::kUpgradeEpoch : 0);
  reply.highest_ordinal = upload::Ordinal::create(highest_epoch, 0).value_or(upload::Ordinal{});
  decide_grant(queue);
}

void GrantService::decide_grant(Queues::iterator queue) {
  GrantReply& reply = queue->second.front().reply;
  if (reply.ordinal <= reply.highest_ordinal) return finish_grant(queue, std::nullopt);
  context_.store.merge_state(
      queue->first, {.reserved_ordinal = reply.ordinal},
      context_.defer_callback([this, queue](const Expected<storage::UploadRecord>& record) {
        queue->second.front().reply.is_granted = record.has_value();
        finish_grant(queue, record ? std::nullopt : std::optional(record.error()));
      }));
}

void GrantService::finish_grant(Queues::iterator queue, const std::optional<Error>& error) {
  queue->second.front().reply.eligibility = copies_.get_eligibility(queue->first.truck);
  queue->second.front().reply.is_granted &= may_grant(*queue);
  PendingGrant grant = std::move(queue->second.front());
  queue->second.erase(queue->second.begin());
  HAUL_CHECK(!grant.reply.is_granted || grant.reply.ordinal > grant.reply.highest_ordinal);
  if (error) grant.reply.failure = Failure::from_error(*error);
  context_.send_reply(grant.requester, std::move(grant.reply));
  if (queue->second.empty()) {
    queues_.erase(queue);
  } else {
    context_.post_event([this, queue] { start_grant(queue); });
  }
}

}  // namespace haul::cluster
