// Finds out, without waiting for an upload, whether the target is external and who owns it, and
// records this server there as a member of its cluster.
#pragma once

#include "server/exporter/core/context.h"
#include "server/exporter/core/retry_timer.h"
#include "server/exporter/manifest/newest_manifest.h"

namespace haul::exporter {

// Sets Context::external_check and Context::layout. A target that is not external is checked until
// it is, and is then claimed again, since a mount hides what was written before.
class ArchiveMonitor final : public Task {
 public:
  explicit ArchiveMonitor(Context& context);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;
  [[nodiscard]] const RetryTimer& get_timer() const { return timer_; }
  // As catalog::Archive::is_identity_verified().
  [[nodiscard]] bool is_identity_verified() const { return is_identity_verified_; }

 private:
  void handle_external_check(const Expected<>& result);
  [[nodiscard]] bool may_suspend() const;
  // The disk may be empty or old, and is to catch up from its peers, without the archive.
  [[nodiscard]] bool is_history_expected() const;
  void check_identity();
  void compare_clusters(const std::vector<catalog::ArchivedCluster>& clusters);
  void check_archive_copy();
  void accept_loss();
  void find_own_manifests();
  void find_former_exports();
  void check_unused_target();
  void refuse_target(const std::string& message);
  void start_claim();
  [[nodiscard]] bool needs_second_member() const;
  void check_members(const KeyLayout& layout);
  void wait_for_second_member();
  void check_location(const Expected<KeyLayout>& layout);
  void handle_claim(const Expected<KeyLayout>& layout);
  void record_membership();
  void write_member_tag(const KeyLayout& layout, const Callback<>& callback);
  void schedule_check();

  Context& context_;
  RetryTimer timer_;
  std::string recorded_member_tag_;
  std::optional<NewestManifests> newest_manifests_;
  TimePoint member_wait_start_ = kNever;
  bool may_create_owner_ = true;
  bool has_written_owner_ = false;
  bool needs_history_ =
      false;  // Only the history shows whether the cluster has exported elsewhere.
  bool has_suspended_ = false;
  bool is_identity_verified_;
  bool has_exported_;         // It stays set after the removal of the last exported file.
  bool has_earlier_exports_;  // At the start, and at a stored location.
};

}  // namespace haul::exporter
