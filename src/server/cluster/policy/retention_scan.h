// Applies the retention rules. Each truck is scanned by the first of its replicas that answers.
#pragma once

#include <deque>
#include <tuple>

#include "server/catalog/policy.h"
#include "server/cluster/core/catch_up_state.h"
#include "server/cluster/quorum/deletion.h"

namespace haul::cluster {

// It sends nothing until this server or a peer has stored rules: see
// ServerCondition::has_seen_retention_rules. It then reads them every few seconds.
class RetentionScan {
 public:
  RetentionScan(Context& context, const CatchUpState& catch_up_state)
      : context_(context), catch_up_state_(catch_up_state) {}

  // Call it for each change of a record.
  void handle_record(const storage::UploadRecord& record);
  // Call it a few times a second.
  void start_due_work();
  [[nodiscard]] const catalog::RetentionStatistics& get_statistics() const { return statistics_; }

 private:
  // It finds the trucks by skipping through the local store.
  struct Pass {
    catalog::RetentionRules rules;
    Duration start_uptime{};
    std::optional<VersionKey> after;
    std::deque<std::pair<std::string, std::optional<VersionKey>>>
        waiting_pages;  // Truck and cursor.
    std::size_t running_page_count = 0;
    bool is_seeking = false;
    bool has_found_all_trucks = false;
    std::optional<Error> failure;
  };

  void handle_rules(Expected<catalog::RetentionRules> rules);
  [[nodiscard]] bool is_responsible(const std::string& truck) const;
  [[nodiscard]] std::vector<ServerId> list_silent_servers() const;
  void advance_pass();
  void find_next_truck();
  void scan_page(const std::string& truck, std::optional<VersionKey> after);
  void delete_expired_versions(VersionPage page, std::function<void()> callback);
  void count_result(const Expected<catalog::RemoveResult>& result, std::uint64_t size);
  void finish_pass();

  Context& context_;
  const CatchUpState& catch_up_state_;
  bool has_read_local_rules_ = false;
  TimePoint poll_time_;
  std::uint64_t latest_revision_ = 0;
  std::optional<Pass> pass_;
  // What the latest pass assumed. Another one is due as soon as any of it changes.
  std::tuple<std::uint64_t, std::uint64_t, std::vector<ServerId>> pass_basis_;
  Duration next_pass_uptime_{};
  std::string pass_failure_;  // Of the latest pass.
  catalog::RetentionStatistics statistics_;
};

}  // namespace haul::cluster
