// Restores the records of exported uploads from the archive's manifests: all of them for an empty
// disk or with `rebuild_index`, and for a disk that may be a backup those after its last one. A
// single server looks for the latter at every start, since another host may have replaced it.
#pragma once

#include "server/exporter/core/context.h"
#include "server/exporter/core/retry_timer.h"
#include "server/exporter/manifest/manifest_restore.h"

namespace haul::exporter {

// Merging is idempotent, so it may run on an index that has records, and again after a crash.
class IndexRebuild final : public Task {
 public:
  IndexRebuild(Context& context, const RetryTimer& monitor_timer, TimePoint now);

  // As catalog::Archive::restore_index(). It retries until it succeeds.
  void restore_index(catalog::RestoreScope scope, Callback<> callback);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;
  [[nodiscard]] const RetryTimer& get_timer() const { return timer_; }

 private:
  struct Pass {
    bool is_in_format1 = false;
    bool only_compares_format1 = false;
    std::string last_key;
    std::uint64_t manifest_count = 0;
    bool is_listed = false;
    std::vector<std::string> damaged_keys;
    // Format 1 is restored last, since only the other manifests know the undelivered events.
    bool ends_with_format1 = false;
    std::string last_format2_key;
    PendingEvents pending_events;
  };

  void request_pass(catalog::RestoreScope scope);
  [[nodiscard]] Pass plan_pass(catalog::RestoreScope scope) const;
  // Empty if this disk has written or restored none under the present cluster id.
  [[nodiscard]] std::string get_last_manifest_key() const;
  [[nodiscard]] bool is_pass_required() const;
  [[nodiscard]] TimePoint get_grace_end() const;
  void list_page();
  void restore_page(const Expected<KeyPage>& page);
  void restore_keys(std::vector<std::string> keys, KeyPage page);
  void finish_page(const KeyPage& page);
  void finish_pass();
  void handle_failure(const Error& error);

  Context& context_;
  const RetryTimer& monitor_timer_;
  RetryTimer timer_;
  std::optional<Pass> pass_;
  std::optional<catalog::RestoreScope> requested_scope_;  // Of the pass that replaces `pass_`.
  bool is_full_pass_required_ = false;
  // An outage of the archive must not stop a server that has its disk, so it waits only this long.
  TimePoint grace_end_ = kNever;
  std::vector<Callback<>> callbacks_;
};

}  // namespace haul::exporter
