// Finds the chunks that no record leads to: those whose PUT has overtaken their deletion, and those
// whose records were lost with every disk.
#pragma once

#include <map>
#include <set>

#include "server/exporter/core/context.h"
#include "server/exporter/core/retry_timer.h"

namespace haul::exporter {

// A pass lists the cluster's chunks. It sweeps a version that the previous pass has also found, or
// in the first pass any, if this server is its first replica.
class ChunkScrub final : public Task {
 public:
  explicit ChunkScrub(Context& context);

  // Passes run with `commit_through_archive`, and once a record has shown an earlier use of it.
  void enable_passes() { is_enabled_ = true; }
  // This server has sent a PUT that may take effect after the version's chunks were deleted.
  void schedule_sweeps(const upload::VersionKey& key);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;
  [[nodiscard]] const RetryTimer& get_timer() const { return timer_; }

 private:
  [[nodiscard]] bool may_run() const;
  void read_page();
  void handle_page(const Expected<KeyPage>& page);
  void examine_chunk(const std::string& object_key);
  void end_examination(const Expected<>& result);

  Context& context_;
  bool is_enabled_;
  RetryTimer timer_;
  std::optional<std::set<std::string>> previous_directories_;
  std::set<std::string> directories_;
  std::optional<std::string> after_ = "";  // Empty after the last page.
  std::vector<std::string> pending_keys_;  // One chunk of each version.
  std::map<upload::VersionKey, std::size_t> sweep_counts_;
  std::multimap<TimePoint, upload::VersionKey> sweeps_;
};

}  // namespace haul::exporter
