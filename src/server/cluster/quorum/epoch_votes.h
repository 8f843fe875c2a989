// Collects the voters' answers to the proposal of one epoch. See models/voters.m.
#pragma once

#include <string>
#include <vector>

#include "server/cluster/core/context.h"

namespace haul::cluster {

class EpochVotes {
 public:
  explicit EpochVotes(Context& context) : context_(context) {}

  // Forgets the earlier replies.
  void send_requests(OperationId operation_id, VoteRequest request);
  void resend_request(ServerId peer);
  // Asks those again that have answered without a grant.
  void poll_voters();
  void handle_reply(ServerId sender, VoteReply reply);

  // Of the voters, and of the next ones.
  [[nodiscard]] bool has_grant_majority() const;
  // A majority has granted it, and each of them has named the incarnations of the others.
  // Otherwise one may have lost its disk after its grant, and recovered before the others synced.
  [[nodiscard]] bool is_granted() const;
  // Appends the voters that have not granted it to `error`.
  void describe_failure(Error& error) const;

 private:
  struct Vote {
    ServerId server = 0;
    bool is_awaited = true;
    VoteReply reply;
  };

  [[nodiscard]] bool has_majority(const std::vector<ServerId>& voters) const;
  [[nodiscard]] bool are_paired(std::size_t first, std::size_t second) const;

  Context& context_;
  OperationId operation_id_ = 0;
  VoteRequest request_;
  std::vector<Vote> votes_;  // The voters, and then those that are only next voters.
};

}  // namespace haul::cluster
