#include "truck/agent/link_budget.h"

#include <algorithm>

namespace haul::agent {
namespace {

// Earlier months are kept in case the clock has jumped ahead and returns.
constexpr std::size_t kMaxMonthCount = 4;
// An allowance follows the traffic, so that little of it is unused at a power loss. It is renewed
// when half of it is used, which leaves the other half for the duration of the write.
constexpr std::uint64_t kMinAllowance = 8 * kKibibyte;
constexpr std::uint64_t kMaxGrownAllowance = 768 * kKibibyte;
constexpr std::uint64_t kAllowanceGrowth = 4;

}  // namespace

LinkBudget::LinkBudget(const std::vector<LinkUsage>& usage, std::vector<LinkBinding> bindings)
    : bindings_(std::move(bindings)) {
  for (const LinkUsage& entry : usage)
    monthly_bytes_[entry.link][entry.month] = entry.byte_count + entry.allowance_bytes;
}

void LinkBudget::set_settings(LinkSettingsMap settings) {
  settings_ = std::move(settings);
  set_devices(devices_);
}

void LinkBudget::set_devices(std::vector<LinkDevice> devices) {
  devices_ = std::move(devices);
  links_ = bind_links(devices_, bindings_,
                      [this](const std::string& link) { return settings_.contains(link); });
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

std::string LinkBudget::get_link(const std::string& interface_name) const {
  const auto entry = links_.find(interface_name);
  return entry == links_.end() ? interface_name : entry->second;
}

LinkSettings LinkBudget::get_settings(const std::string& link) const {
  if (const auto entry = settings_.find(link); entry != settings_.end()) return entry->second;
  const auto is_billable = [&](const LinkDevice& device) {
    return device.is_modem_or_tunnel && get_link(device.interface_name) == link;
  };
  const auto is_metered = [](const auto& entry) { return entry.second.is_metered; };
  return {.is_metered = std::ranges::any_of(devices_, is_billable) &&
                        std::ranges::any_of(settings_, is_metered)};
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

bool LinkBudget::is_in_reserve(const std::string& link) const {
  const LinkSettings settings = get_settings(link);
  return settings.monthly_quota && !is_exhausted(link) &&
         *settings.monthly_quota - get_used_bytes(link) <= settings.reserve;
}

bool LinkBudget::has_link_in_reserve() const {
  return std::ranges::any_of(settings_,
                             [this](const auto& entry) { return is_in_reserve(entry.first); });
}

mptcp::InterfacePolicy LinkBudget::make_policy(LinkPolicy link_policy,
                                               const std::vector<NetworkInterface>& interfaces,
                                               bool uses_reserve) const {
  mptcp::InterfacePolicy policy{.default_use = mptcp::InterfaceUse::kDisabled};
  for (const NetworkInterface& interface : interfaces) {
    const std::string link = get_link(interface.name);
    if (is_exhausted(link) || (is_in_reserve(link) && !uses_reserve)) continue;
    const auto use = select_interface_use(link_policy, get_settings(link).is_metered);
    if (use != policy.default_use) policy.overrides[interface.id] = use;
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

bool LinkBudget::is_billed(const std::string& link) const {
  const LinkSettings settings = get_settings(link);
  return settings.is_metered || settings.monthly_quota;
}

bool LinkBudget::needs_saving() const {
  return std::ranges::any_of(unsaved_bytes_, [this](const auto& entry) {
    const auto& [link, unsaved_bytes] = entry;
    return is_billed(link) &&
           (!allowances_.contains(link) || 2 * unsaved_bytes >= allowances_.at(link));
  });
}

bool LinkBudget::has_unsaved_bytes() const {
  return !unsaved_bytes_.empty() || std::ranges::any_of(allowances_, [](const auto& entry) {
    return entry.second > kMinAllowance;
  });
}

std::uint64_t LinkBudget::compute_allowance(const std::string& link) {
  const std::uint64_t recent_bytes = unsaved_bytes_[link];
  // Writes for other reasons can follow each other closely, and then tell little about the rate.
  const std::uint64_t decayed_allowance =
      recent_bytes < kMinAllowance / 8 ? 0 : allowances_[link] / 2;
  const std::uint64_t allowance =
      std::max({kMinAllowance, decayed_allowance, recent_bytes + recent_bytes / 2,
                std::min(kAllowanceGrowth * recent_bytes, kMaxGrownAllowance)});
  const std::uint64_t quota = get_settings(link).monthly_quota.value_or(UINT64_MAX);
  return std::min(allowance, quota - std::min(quota, get_used_bytes(link)));
}

std::vector<LinkUsage> LinkBudget::take_snapshot(bool is_final) {
  std::vector<LinkUsage> usage;
  std::map<std::string, std::uint64_t> allowances;
  for (const auto& [link, months] : monthly_bytes_) {
    for (const auto& [month, byte_count] : months) {
      usage.push_back({link, month, byte_count});
      const bool is_in_use = unsaved_bytes_.contains(link) || allowances_.contains(link);
      if (is_final || month != get_month(link) || !is_billed(link) || !is_in_use) continue;
      usage.back().allowance_bytes = allowances[link] = compute_allowance(link);
    }
  }
  allowances_ = std::move(allowances);
  unsaved_bytes_.clear();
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
