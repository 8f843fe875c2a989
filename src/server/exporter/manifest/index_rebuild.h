// Restores the records of exported uploads from the archive's manifests: all of them for an empty
// disk or with `rebuild_index`, and otherwise those beyond the disk's cursors.
#pragma once

#include "server/exporter/core/context.h"
#include "server/exporter/core/retry_timer.h"
#include "server/exporter/manifest/manifest_listing.h"
#include "server/exporter/manifest/manifest_restore.h"
#include "server/exporter/manifest/upgrade_cursor.h"
#include "server/exporter/segment/checkpoint.h"

namespace haul::exporter {

// Merging is idempotent, so it may run on an index that has records, and again after a crash.
class IndexRebuild final : public Task {
 public:
  explicit IndexRebuild(Context& context);

  // As catalog::Archive::restore_index(). It retries until it succeeds.
  void restore_index(catalog::RestoreScope scope, Callback<> callback);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;
  [[nodiscard]] const RetryTimer& get_timer() const { return timer_; }

 private:
  enum class Stage : std::uint8_t {
    kCompareFormat1,
    kStreams,
    kFormat1,  // Last, since only the other manifests know the undelivered events.
    kLateCheckpoints,
    kDamaged,
  };

  struct Pass {
    catalog::RestoreScope scope{};
    Stage stage = Stage::kStreams;
    catalog::ManifestCursors start_cursors;
    catalog::ManifestCursors end_cursors;
    // After an upgrade, the first pass omits the old time-keyed manifests, and the second reads
    // them.
    bool omits_time_keys = false;
    bool reads_old_time_keys = false;
    std::vector<ManifestListing> listings;
    std::vector<std::string> listed_keys;  // Until they are restored.
    std::uint64_t manifest_count = 0;
    RestoreProgress progress;
    // They are read before the manifests, to skip some, and after them, since a checkpoint may
    // have deleted unread ones meanwhile. See models/checkpoint.m.
    Checkpoints checkpoints;
    bool are_checkpoints_due = true;
  };

  void request_pass(catalog::RestoreScope scope);
  [[nodiscard]] Pass plan_pass(catalog::RestoreScope scope) const;
  void run_step();
  void restore_checkpoints();
  void check_later_manifests(const Checkpoints& checkpoints);
  void search_roots(Checkpoints checkpoints);
  void check_abandoned_upgrade(Callback<> callback);
  void restore_roots(Checkpoints checkpoints, const std::vector<TruckRoot>& latest_roots);
  void list_pages();
  void restore_keys(std::vector<std::string> keys);
  void start_next_stage();
  void finish_pass();
  void complete_index();
  void handle_failure(const Error& error);

  Context& context_;
  RetryTimer timer_;
  std::optional<Pass> pass_;
  std::optional<catalog::RestoreScope> requested_scope_;  // Of the pass that replaces `pass_`.
  bool is_full_pass_required_ = false;
  bool has_read_recent_time_keys_ = false;
  std::vector<Callback<>> callbacks_;
};

}  // namespace haul::exporter
