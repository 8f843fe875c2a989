// A voter's part in the reservation of epochs and the confirmation of maps. See models/voters.m.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "server/cluster/core/catch_up_state.h"
#include "server/cluster/core/context.h"

namespace haul::cluster {

// Grants an epoch only above all that it knows, and only while it is *recovered*: it has merged the
// grants of enough other voters since its start, and since the voters last changed. One that is
// only a next voter grants without that, since its grants only count as copies.
class Voter {
 public:
  Voter(Context& context, const CatchUpState& catch_up_state)
      : context_(context), catch_up_state_(catch_up_state) {}

  void load_grants();
  void handle_map_change();
  // Follows the adoption of the stored map, under which the previous process was recovered.
  void permit_resumption() { may_resume_ = true; }
  // Call it once CatchUpState has resumed that process.
  void resume_predecessor();

  void handle_request(const Requester& requester, const VoteRequest& request);
  void handle_request(const Requester& requester, const EpochsRequest& request);

  [[nodiscard]] bool is_recovered() const { return is_recovered_; }
  // True if, as a next voter, it has the grants from before the running handoff.
  [[nodiscard]] bool has_merged_for_handoff() const { return has_merged_for_handoff_; }

 private:
  class MergeOperation;
  class RecoveryOperation;
  class HandoffMergeOperation;

  void finish_recovery();
  // `callback` runs once the highest of `grants` and the known ones are durable.
  void merge_grants(const std::vector<TruckEpoch>& grants, const Callback<>& callback);

  Context& context_;
  const CatchUpState& catch_up_state_;
  std::vector<ServerId> voters_;
  std::map<std::string, std::uint64_t> epochs_;  // By truck; includes those that await the disk.
  OperationId recovery_id_ = 0;
  OperationId handoff_merge_id_ = 0;
  bool is_recovered_ = false;
  bool has_merged_for_handoff_ = false;
  RecoveryCauses causes_{.is_restarted = true};
  bool may_resume_ = false;
};

}  // namespace haul::cluster
