#include "truck/agent/link_budget.h"

#include <algorithm>

namespace haul::agent {
namespace {

// Earlier months are kept in case the clock has jumped ahead and returns.
constexpr std::size_t kMaxMonthCount = 4;
constexpr std::uint64_t kUnsavedShareDivisor = 200;

}  // namespace

LinkBudget::LinkBudget(const std::vector<LinkUsage>& usage) {
  for (const LinkUsage& entry : usage) monthly_bytes_[entry.link][entry.month] = entry.byte_count;
}

void LinkBudget::set_time(std::int64_t unix_seconds) {
  unix_seconds_ = unix_seconds;
  for (auto& [link, months] : monthly_bytes_) {
    const std::int64_t current_month = get_month(link);
    while (months.rbegin()->first > current_month) {
      const std::uint64_t byte_count = months.extract(std::prev(months.end())).mapped();
      months[current_month] += byte_count;
    }
  }
}

void LinkBudget::add_bytes(const std::string& link, std::uint64_t byte_count) {
  if (byte_count == 0) return;
  auto& months = monthly_bytes_[link];
  months[get_month(link)] += byte_count;
  if (months.size() > kMaxMonthCount) months.erase(months.begin());
  unsaved_bytes_[link] += byte_count;
}

LinkSettings LinkBudget::get_settings(const std::string& link) const {
  const auto entry = settings_.find(link);
  return entry == settings_.end() ? LinkSettings{} : entry->second;
}

std::uint64_t LinkBudget::get_used_bytes(const std::string& link) const {
  const auto months = monthly_bytes_.find(link);
  if (months == monthly_bytes_.end()) return 0;
  const auto month = months->second.find(get_month(link));
  return month == months->second.end() ? 0 : month->second;
}

bool LinkBudget::is_exhausted(const std::string& link) const {
  const std::optional<std::uint64_t> quota = get_settings(link).monthly_quota;
  return quota && get_used_bytes(link) >= *quota;
}

mptcp::InterfacePolicy LinkBudget::make_policy(
    LinkPolicy link_policy, const std::vector<NetworkInterface>& interfaces) const {
  mptcp::InterfacePolicy policy{.default_use = mptcp::InterfaceUse::kDisabled};
  for (const NetworkInterface& interface : interfaces) {
    if (is_exhausted(interface.name)) continue;
    if (link_policy == LinkPolicy::kAny || !get_settings(interface.name).is_metered) {
      policy.overrides[interface.id] = mptcp::InterfaceUse::kActive;
    } else if (link_policy == LinkPolicy::kPreferUnmetered) {
      policy.overrides[interface.id] = mptcp::InterfaceUse::kBackup;
    }
  }
  return policy;
}

std::set<std::string> LinkBudget::list_links() const {
  std::set<std::string> links;
  for (const auto& [link, settings] : settings_) links.insert(link);
  for (const auto& [link, months] : monthly_bytes_) {
    if (get_used_bytes(link) > 0) links.insert(link);
  }
  return links;
}

bool LinkBudget::needs_saving() const {
  return std::ranges::any_of(unsaved_bytes_, [this](const auto& entry) {
    return settings_.contains(entry.first) &&
           entry.second > get_used_bytes(entry.first) / kUnsavedShareDivisor;
  });
}

std::vector<LinkUsage> LinkBudget::take_snapshot() {
  unsaved_bytes_.clear();
  std::vector<LinkUsage> usage;
  for (const auto& [link, months] : monthly_bytes_) {
    for (const auto& [month, byte_count] : months) usage.push_back({link, month, byte_count});
  }
  return usage;
}

std::int64_t LinkBudget::get_month(const std::string& link) const {
  const std::chrono::sys_seconds time{std::chrono::seconds(unix_seconds_)};
  const std::chrono::year_month_day date(std::chrono::floor<std::chrono::days>(time));
  const bool is_before_reset = static_cast<unsigned>(date.day()) < get_settings(link).reset_day;
  return std::int64_t{12} * static_cast<int>(date.year()) + static_cast<unsigned>(date.month()) -
         (is_before_reset ? 2 : 1);
}

}  // namespace haul::agent
