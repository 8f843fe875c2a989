// Gives a disk the history that the other replicas cannot, from the archive, and advances
// RecoveryState.
#pragma once

#include "server/cluster/core/catch_up_state.h"
#include "server/cluster/recovery/node_metadata.h"

namespace haul::cluster {

class IndexRestoration {
 public:
  IndexRestoration(Context& context, CatchUpState& catch_up_state, NodeMetadata& metadata)
      : context_(context), catch_up_state_(catch_up_state), metadata_(metadata) {}

  // Call it after every event that may have ended a catch-up, once the cluster id is known.
  void advance_restoration();
  // As catalog::Coordinator::restore_state().
  void restore_version(const catalog::Version& version,
                       const Callback<catalog::RestoreOutcome>& callback);
  // While true, no server answers: even an agent's epoch could be issued again.
  [[nodiscard]] bool is_needed() const;
  void update_pending_check();
  // The directory held data before, and neither replicas nor an archive can refill it.
  [[nodiscard]] bool has_lost_data() const;
  // Those of the map that may have records which their replicas lack.
  [[nodiscard]] std::vector<std::string> list_awaited_servers() const;
  [[nodiscard]] const std::string& get_failure() const { return failure_; }

 private:
  void merge_version(const catalog::Version& version,
                     const Callback<catalog::RestoreOutcome>& callback);
  void commit_version(const catalog::Version& version, const Callback<>& callback);
  void store_version(const catalog::Version& version,
                     const Callback<catalog::RestoreOutcome>& callback);
  [[nodiscard]] std::optional<catalog::RestoreScope> find_scope() const;
  [[nodiscard]] bool lacks_refill() const;
  void accept_history();

  Context& context_;
  CatchUpState& catch_up_state_;
  NodeMetadata& metadata_;
  TimePoint next_attempt_time_;  // kNever during an attempt.
  std::string failure_;
};

}  // namespace haul::cluster
