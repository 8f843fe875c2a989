// Reads every manifest once after a member's start, while it serves, and restores what its disk
// lacks. IndexRebuild selects manifests by their sequences, which wrong clocks can misorder.
#pragma once

#include <deque>

#include "server/exporter/manifest/manifest_restore.h"

namespace haul::exporter {

// A listing only ascends, so it reads ranges of growing width, from the newest to the oldest.
class ManifestSweep final : public Task {
 public:
  explicit ManifestSweep(Context& context);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

 private:
  [[nodiscard]] bool has_unread_keys() const { return end_sequence_ > 0 || !listed_keys_.empty(); }
  [[nodiscard]] std::uint64_t get_start_sequence() const;
  void list_page();
  void handle_page(const Expected<KeyPage>& page);
  void restore_keys(const std::vector<std::string>& keys, bool is_retry);

  Context& context_;
  TimePoint next_step_time_;    // kNever during a step.
  std::uint64_t end_sequence_;  // Exclusive. 0 once every range is listed.
  std::uint64_t range_width_;
  std::string last_listed_key_;  // Empty at the start of a range.
  std::vector<std::string> listed_keys_;
  std::deque<std::string> failed_keys_;  // Each is retried alone, so that it stops no other.
  TimePoint next_retry_time_;
  PendingEvents pending_events_;
};

}  // namespace haul::exporter
