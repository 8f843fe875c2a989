// Gives a disk that is blank, or may be a backup, its history from the archive, if the same holds
// for the other replicas. If they have all only restarted, it waits while the archive responds.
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
  // Coordinator::restore_state() for a disk that has its history.
  void check_archived_version(const catalog::Version& version,
                              const Callback<catalog::RestoreOutcome>& callback);
  // Skips a state whose ordinal a later upload has reused. It reads a quorum first, since this
  // server may have missed that upload.
  void commit_unknown_version(const catalog::Version& version,
                              const Callback<catalog::RestoreOutcome>& callback);
  // Even a required pass must not merge `archived` without commit_unknown_version().
  [[nodiscard]] bool needs_comparison(const UploadState& archived) const;
  // While true, "not found" could be wrong, and an epoch or an ordinal could be issued again.
  [[nodiscard]] bool is_needed() const {
    return find_scope() || (is_check_pending() && !has_check_timed_out_);
  }
  // While true, "not found" could be wrong. Unlike is_needed(), it has no timeout.
  [[nodiscard]] bool is_check_pending() const;
  // The check has timed out, and the cluster has resumed without it.
  [[nodiscard]] bool is_serving_unchecked() const {
    return has_served_unchecked_ && is_check_pending();
  }
  // The directory held data before, and neither replicas nor an archive can refill it.
  [[nodiscard]] bool has_lost_data() const;
  [[nodiscard]] const std::string& get_failure() const { return failure_; }

 private:
  // An upload may have received an ordinal of `archived` while the archive check was pending.
  [[nodiscard]] bool may_have_reused_ordinal(const UploadState& archived) const;
  [[nodiscard]] std::optional<catalog::RestoreScope> find_scope() const;
  [[nodiscard]] bool lacks_refill() const;
  void update_check_timeout();
  void store_unchecked_flag(bool is_set);
  void accept_history();

  Context& context_;
  CatchUpState& catch_up_state_;
  NodeMetadata& metadata_;
  TimePoint next_attempt_time_;  // kNever during an attempt.
  std::string failure_;
  std::optional<std::uint64_t> restored_state_count_;  // At `progress_time_`.
  TimePoint progress_time_;
  // The exporter of a single server suspends it, with its own timeout.
  bool has_check_timed_out_ = context_.config.is_single;
  bool has_served_unchecked_ = false;
};

}  // namespace haul::cluster
