// Advances the ArchivePhase without waiting for an upload, and records this server in the archive
// as a member of its cluster.
#pragma once

#include "server/exporter/core/context.h"
#include "server/exporter/core/retry_timer.h"

namespace haul::exporter {

// A target that is not external is checked until it is, and is then claimed again.
class ArchiveMonitor final : public Task {
 public:
  explicit ArchiveMonitor(Context& context);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;
  [[nodiscard]] const RetryTimer& get_timer() const { return timer_; }

 private:
  void handle_external_check(const Expected<>& result);
  // It has been external, and is not now.
  [[nodiscard]] bool may_be_unmounted() const;
  void check_identity();
  void compare_clusters(const std::vector<catalog::ArchivedCluster>& clusters);
  void check_location();
  void start_claim();
  void check_lost_ownership(const KeyLayout& layout);
  void accept_layout(const KeyLayout& layout);
  void record_owner_keys();
  void handle_claim(const KeyLayout& layout, bool has_mount_token);
  void handle_failure(const std::string& message);
  void record_membership();

  Context& context_;
  ArchiveState& archive_ = context_.archive;
  RetryTimer timer_;
  std::string recorded_member_tag_;
  std::optional<TimePoint> location_wait_start_;  // Until the register names this location.
};

}  // namespace haul::exporter
