#include "truck/agent/links/link_statistics.h"

namespace haul::agent {
namespace {

constexpr std::size_t kMaxSampleCount = 10;
// The limit includes headers, and the measured rate does not.
constexpr double kLimitedRateShare = 0.8;

struct LinkTotals {
  std::uint64_t sent_bytes = 0;
  std::uint64_t retransmitted_bytes = 0;
  std::uint64_t repeated_bytes = 0;
};

LinkTotals add_up_paths(const std::vector<upload::LinkStatus>& paths,
                        const std::set<InterfaceId>& interface_ids) {
  LinkTotals totals;
  for (const upload::LinkStatus& path : paths) {
    if (!interface_ids.contains(path.interface_id)) continue;
    totals.sent_bytes += path.sent_bytes;
    totals.retransmitted_bytes += path.retransmitted_bytes;
    totals.repeated_bytes += path.retransmitted_bytes + path.reinjected_bytes;
  }
  return totals;
}

bool is_sending(const upload::LinkStatus& path) {
  using enum upload::SendLimit;
  return path.state == mptcp::PathState::kActive && path.limit != kIdle &&
         path.limit != kPriority && path.limit != kBackup && path.limit != kFasterLink;
}

// The path that tells the most about its link, or null.
const upload::LinkStatus* select_path(const std::vector<upload::LinkStatus>& paths,
                                      const std::set<InterfaceId>& interface_ids) {
  const auto get_rank = [](const upload::LinkStatus& path) {
    return std::pair(is_sending(path), path.state == mptcp::PathState::kActive);
  };
  const upload::LinkStatus* best = nullptr;
  for (const upload::LinkStatus& path : paths) {
    if (!interface_ids.contains(path.interface_id) || path.state == mptcp::PathState::kUnused)
      continue;
    if (best == nullptr || get_rank(path) > get_rank(*best)) best = &path;
  }
  return best;
}

}  // namespace

void LinkStatistics::add_sample(std::vector<upload::LinkStatus> paths) {
  samples_.push_back({std::move(paths)});
  if (samples_.size() > kMaxSampleCount) samples_.pop_front();
}

std::vector<LinkStatus> LinkStatistics::describe_links(
    const LinkBudget& budget, const std::vector<NetworkInterface>& interfaces,
    const std::vector<upload::LinkStatus>& paths) const {
  std::map<std::string, std::set<InterfaceId>> link_interfaces;
  for (const std::string& name : budget.list_links()) link_interfaces[name];
  for (const NetworkInterface& interface : interfaces) {
    link_interfaces[budget.get_link(interface.name)].insert(interface.id);
  }
  std::vector<LinkStatus> links;
  for (const auto& [name, interface_ids] : link_interfaces) {
    const LinkSettings settings = budget.get_settings(name);
    const LinkTotals totals = add_up_paths(paths, interface_ids);
    const LinkTotals old_totals = add_up_paths(samples_.front().paths, interface_ids);
    LinkStatus link{.name = name,
                    .state = interface_ids.empty() ? "absent" : "idle",
                    .is_metered = settings.is_metered,
                    .month_bytes = budget.get_used_bytes(name),
                    .monthly_quota = settings.monthly_quota,
                    .limit = "idle",
                    .repeated_bytes = totals.repeated_bytes,
                    .previous_month_bytes = budget.get_previous_month_bytes(name)};
    if (totals.sent_bytes > old_totals.sent_bytes) {
      link.loss_per_million = 1'000'000 *
                              (totals.retransmitted_bytes - old_totals.retransmitted_bytes) /
                              (totals.sent_bytes - old_totals.sent_bytes);
    }
    if (const upload::LinkStatus* path = select_path(paths, interface_ids)) {
      link.state = mptcp::to_string(path->state);
      link.kind = to_string(path->kind);
      link.cause = path->cause;
      link.limit = to_string(path->limit);
      link.rtt_ms = path->smoothed_rtt / 1ms;
      if (is_sending(*path)) link.bytes_per_second = std::llround(path->bytes_per_second);
    }
    if (settings.rate_limit && static_cast<double>(link.bytes_per_second) >=
                                   kLimitedRateShare * static_cast<double>(*settings.rate_limit)) {
      link.limit = "rate_limit";
    }
    for (auto sample = samples_.end() - 2; sample != samples_.end(); ++sample) {
      if (!sample->send_errors.contains(name)) continue;
      link.limit = "send_error";
      link.cause = sample->send_errors.at(name);
    }
    if (budget.is_in_reserve(name) || budget.is_exhausted(name)) {
      link.state = budget.is_exhausted(name) ? "over_quota" : "reserve_only";
      if (link.bytes_per_second == 0) link.limit = "quota";
    }
    links.push_back(std::move(link));
  }
  return links;
}

}  // namespace haul::agent
