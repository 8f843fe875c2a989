#include "server/fleet/rollout_monitor.h"

#include <spdlog/spdlog.h>

#include "base/tagged_codec.h"

namespace haul::fleet {
namespace {

// A truck also rolls back if it loses its coverage during the trial.
constexpr std::size_t kMinStoppingFailurePercent = 10;
constexpr std::size_t kCountedPagesPerCall = 4;
// A truck with a contact in this time is about to try a rollout.
constexpr tls::UnixTime kOnlineSeconds = 120;

upload::DocumentReport find_group_report(const admin::TruckStatus& truck) {
  for (const upload::DocumentReport& report : truck.report.documents) {
    if (report.document.kind == upload::DocumentKind::kGroupConfiguration) return report;
  }
  return {};
}

bool is_failure_report(const upload::DocumentReport& report) {
  return report.state == "rejected" || report.state == "rolled_back";
}

}  // namespace

void RolloutMonitor::record_reports(const std::vector<admin::TruckStatus>& trucks) {
  needs_count_ |= std::ranges::any_of(trucks, is_failure_report, find_group_report);
}

void RolloutMonitor::continue_count() {
  if (!cursor_ && std::exchange(needs_count_, false)) {
    for (admin::GroupLayer& layer : index_.list_layers()) {
      if (!layer.percent || !layer.stop_cause.empty()) continue;
      const std::string key = make_layer_key(layer.selector, /*is_rollout=*/true);
      outcomes_[key] = {std::move(layer)};
      cursor_ = "";
    }
  }
  const tls::UnixTime now = trucks_.read_time_ms() / 1000;
  for (std::size_t count = 0; cursor_ && count < kCountedPagesPerCall; ++count) {
    const admin::TruckPage page = trucks_.list_trucks(*cursor_);
    for (const admin::TruckStatus& truck : page.trucks) count_truck(truck, now);
    cursor_ = page.next;
  }
  if (cursor_) return;
  for (const auto& [key, outcomes] : std::exchange(outcomes_, {})) {
    if (outcomes.failed_count > 0 &&
        100 * outcomes.failed_count >= kMinStoppingFailurePercent * outcomes.truck_count)
      stop_rollout(key, outcomes);
  }
}

void RolloutMonitor::count_truck(const admin::TruckStatus& truck, tls::UnixTime now) {
  if (!truck.report.has_groups) return;
  const upload::DocumentReport report = find_group_report(truck);
  const bool has_received = index_.get_assignment(truck.name, report.document.version).relation ==
                            GroupIndex::Relation::kCurrent;
  const bool is_online = truck.last_contact_time >= now - kOnlineSeconds;
  const auto rollouts = index_.get_assignment(truck.name, report.applied_version).rollouts;
  for (const auto& [key, is_applied] : rollouts) {
    const auto entry = outcomes_.find(key);
    if (entry == outcomes_.end() || !(is_applied || has_received || is_online)) continue;
    Outcomes& outcomes = entry->second;
    ++outcomes.truck_count;
    if (is_applied || !has_received || !is_failure_report(report)) continue;
    ++outcomes.failed_count;
    outcomes.example = fmt::format("on {:?} with: {}", truck.name, report.error);
  }
}

void RolloutMonitor::stop_rollout(const std::string& key, const Outcomes& outcomes) {
  admin::GroupLayer layer = outcomes.rollout;
  if (index_.find_layer(key) != layer) return;
  layer.stop_cause = fmt::format("it failed on {} of {} trucks, {}", outcomes.failed_count,
                                 outcomes.truck_count, outcomes.example);
  spdlog::warn("stopping the rollout to {:?}: {}", upload::format_labels(layer.selector),
               layer.stop_cause);
  // With the lowest version that replaces this rollout, it replaces no later order. After a
  // failure, anti-entropy delivers it.
  replicator_.write_documents({{key, 0, encode_tagged(layer)}}, [](const Expected<>&) {});
}

}  // namespace haul::fleet
