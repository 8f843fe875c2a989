// Gives a blank disk its history from the archive, if the other replicas have none either.
#pragma once

#include "server/cluster/catch_up_state.h"
#include "server/cluster/node_metadata.h"

namespace haul::cluster {

class IndexRestoration {
 public:
  IndexRestoration(Context& context, const CatchUpState& catch_up_state, NodeMetadata& metadata)
      : context_(context), catch_up_state_(catch_up_state), metadata_(metadata) {}

  // Call it after every event that may have ended a catch-up, once the cluster id is known.
  void advance_restoration();
  // While true, "not found" could be wrong, and an epoch or an ordinal could be issued again.
  [[nodiscard]] bool is_needed() const {
    return metadata_.is_blank() && context_.archive != nullptr &&
           catch_up_state_.has_partition_without_history();
  }
  [[nodiscard]] const std::string& get_failure() const { return failure_; }

 private:
  Context& context_;
  const CatchUpState& catch_up_state_;
  NodeMetadata& metadata_;
  TimePoint next_attempt_time_;  // kNever during an attempt.
  std::string failure_;
};

}  // namespace haul::cluster
