// A replica's part in a reservation.
#pragma once

#include "server/cluster/quorum/local_copies.h"

namespace haul::cluster {

// Grants a value only above all that this disk has granted or stored for
// the truck or the name. The requests for one key run in turn, so no value is granted twice.
class GrantService {
 public:
  GrantService(Context& context, const LocalCopies& copies) : context_(context), copies_(copies) {}

  void handle_request(const Requester& requester, const GrantRequest& request);

 private:
  struct PendingGrant {
    Requester requester;
    GrantReply reply;
    bool needs_history = false;
    std::optional<upload::Ordinal> max_bound;
  };
  using Queues = std::map<VersionKey, std::vector<PendingGrant>>;

  [[nodiscard]] static bool may_grant(const Queues::value_type& queue);
  void start_grant(Queues::iterator queue);
  void decide_grant(Queues::iterator queue);
  void finish_grant(Queues::iterator queue, const std::optional<Error>& error);

  Context& context_;
  const LocalCopies& copies_;
  Queues queues_;
};

}  // namespace haul::cluster
