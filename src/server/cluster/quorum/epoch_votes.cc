#include "server/cluster/quorum/epoch_votes.h"

#include <algorithm>
#include <bitset>
#include <utility>

namespace haul::cluster {

void EpochVotes::send_requests(OperationId operation_id, VoteRequest request) {
  operation_id_ = operation_id;
  request_ = std::move(request);
  votes_.clear();
  const Placement& placement = *context_.placement;
  for (const ServerId server : placement.get_voters()) votes_.push_back({server});
  for (const ServerId server : placement.get_next_voters()) {
    if (!placement.is_voter(server)) votes_.push_back({server});
  }
  for (const Vote& vote : votes_) context_.send_message(vote.server, operation_id_, request_);
}

void EpochVotes::resend_request(ServerId peer) {
  const auto vote = std::ranges::find(votes_, peer, &Vote::server);
  if (vote != votes_.end() && vote->is_awaited)
    context_.send_message(peer, operation_id_, request_);
}

void EpochVotes::poll_voters() {
  for (Vote& vote : votes_) {
    if (vote.reply.is_granted || std::exchange(vote.is_awaited, true)) continue;
    context_.send_message(vote.server, operation_id_, request_);
  }
}

void EpochVotes::handle_reply(ServerId sender, VoteReply reply) {
  const auto vote = std::ranges::find(votes_, sender, &Vote::server);
  if (vote == votes_.end() || reply.epoch != request_.epoch) return;
  vote->is_awaited = false;
  reply.is_granted &= reply.incarnations.size() == context_.placement->get_voters().size();
  if (!vote->reply.is_granted) vote->reply = std::move(reply);
}

bool EpochVotes::has_majority(const std::vector<ServerId>& voters) const {
  const std::size_t grant_count = std::ranges::count_if(votes_, [&](const Vote& vote) {
    return vote.reply.is_granted && std::ranges::binary_search(voters, vote.server);
  });
  return grant_count >= get_majority_size(voters.size());
}

bool EpochVotes::has_grant_majority() const {
  if (votes_.empty()) return false;
  const std::vector<ServerId>& next_voters = context_.placement->get_next_voters();
  return has_majority(context_.placement->get_voters()) &&
         (next_voters.empty() || has_majority(next_voters));
}

bool EpochVotes::are_paired(std::size_t first, std::size_t second) const {
  const VoteReply& left = votes_[first].reply;
  const VoteReply& right = votes_[second].reply;
  return left.is_granted && right.is_granted &&
         left.incarnations[first] == right.incarnations[first];
}

bool EpochVotes::is_granted() const {
  if (!has_grant_majority()) return false;
  const std::size_t count = context_.placement->get_voters().size();
  for (unsigned mask = 1; mask < 1U << count; ++mask) {
    const std::bitset<kMaxVoterCount> members(mask);
    bool is_quorum = members.count() == get_majority_size(count);
    for (std::size_t pair = 0; is_quorum && pair < count * count; ++pair) {
      is_quorum = !members[pair / count] || !members[pair % count] ||
                  are_paired(pair / count, pair % count);
    }
    if (is_quorum) return true;
  }
  return false;
}

void EpochVotes::describe_failure(Error& error) const {
  for (const Vote& vote : votes_) {
    const VoteReply& reply = vote.reply;
    if (reply.is_granted) continue;
    std::string state = reply.is_recovered ? "answers" : "is catching up";
    if (reply.epoch == 0) state = "does not answer";
    if (reply.failure) state = "reports: " + reply.failure->message;
    error.message += fmt::format("; voter {} {}", context_.get_server_name(vote.server), state);
  }
}

}  // namespace haul::cluster
