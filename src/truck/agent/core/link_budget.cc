#include "truck/agent/core/link_budget.h"

#include <algorithm>
#include <utility>

namespace haul::agent {
namespace {

// More than two months, in case a server's clock has jumped ahead and returns.
constexpr std::size_t kMaxDayCount = 67;
constexpr std::int64_t kSecondsPerDay = 86'400;
// An allowance follows the traffic, so that little of it is unused at a power loss. It is renewed
// when half of it is used, which leaves the other half for the duration of the write.
constexpr std::uint64_t kMinAllowance = 8 * kKibibyte;
constexpr std::uint64_t kMaxGrownAllowance = 768 * kKibibyte;
constexpr std::uint64_t kAllowanceGrowth = 4;

std::int64_t get_first_day(std::int64_t month, unsigned reset_day) {
  const std::chrono::sys_days date = std::chrono::year(static_cast<int>(month / 12)) /
                                     static_cast<int>(month % 12 + 1) / static_cast<int>(reset_day);
  return date.time_since_epoch().count();
}

}  // namespace

LinkBudget::LinkBudget(const std::vector<LinkUsage>& usage, std::vector<LinkBinding> bindings)
    : bindings_(std::move(bindings)) {
  for (const LinkUsage& entry : usage) {
    Counts& counts = counts_[entry.link];
    std::uint64_t undated_bytes = entry.byte_count;
    for (const auto& [day, byte_count] : entry.days) {
      counts.daily_bytes[day] = byte_count;
      undated_bytes -= std::min(undated_bytes, byte_count);
    }
    (entry.days.empty() ? undated_bytes : counts.daily_bytes[entry.days.back().day]) +=
        entry.allowance_bytes;
    if (undated_bytes > 0) counts.undated_bytes[entry.month] = undated_bytes;
  }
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
  const std::int64_t old_day = std::exchange(day_, unix_seconds / kSecondsPerDay);
  if (old_day == 0 || old_day == day_) return;
  for (auto& [link, counts] : counts_) {
    const std::int64_t month = get_month(link, day_);
    if (month <= get_month(link, old_day)) continue;
    counts.daily_bytes.erase(counts.daily_bytes.upper_bound(day_), counts.daily_bytes.end());
    std::erase_if(counts.undated_bytes, [&](const auto& entry) {
      return entry.first != month && entry.first != month - 1;
    });
  }
}

void LinkBudget::confirm_time() {
  if (!unconfirmed_bytes_) return;
  const std::map<std::string, std::uint64_t> byte_counts = std::move(*unconfirmed_bytes_);
  unconfirmed_bytes_.reset();
  for (const auto& [link, byte_count] : byte_counts) {
    subtract_bytes(link, byte_count);
    add_to_latest_day(link, byte_count);
  }
}

void LinkBudget::subtract_bytes(const std::string& link, std::uint64_t byte_count) {
  if (unconfirmed_bytes_)
    (*unconfirmed_bytes_)[link] -= std::min((*unconfirmed_bytes_)[link], byte_count);
  auto& days = counts_[link].daily_bytes;
  for (auto day = days.rbegin(); day != days.rend(); ++day) {
    const std::uint64_t part = std::min(byte_count, day->second);
    day->second -= part;
    byte_count -= part;
  }
}

void LinkBudget::add_bytes(const std::string& link, std::uint64_t byte_count) {
  if (byte_count == 0) return;
  add_to_latest_day(link, byte_count);
  unsaved_bytes_[link] += byte_count;
  if (unconfirmed_bytes_) (*unconfirmed_bytes_)[link] += byte_count;
}

// If the time has moved backward, the bytes must still count once it returns.
void LinkBudget::add_to_latest_day(const std::string& link, std::uint64_t byte_count) {
  auto& [days, undated_bytes] = counts_[link];
  if (const auto undated = undated_bytes.extract(get_month(link, day_)))
    byte_count += undated.mapped();
  days[days.empty() ? day_ : std::max(day_, days.rbegin()->first)] += byte_count;
  if (days.size() > kMaxDayCount) days.erase(days.begin());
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
  const auto counts = counts_.find(link);
  if (counts == counts_.end()) return 0;
  const std::int64_t current_month = get_month(link, day_);
  const std::int64_t first_day = get_first_day(current_month, get_settings(link).reset_day);
  std::uint64_t total = 0;
  for (const auto& [day, byte_count] : counts->second.daily_bytes) {
    if (day >= first_day) total += byte_count;
  }
  for (const auto& [month, byte_count] : counts->second.undated_bytes) {
    if (month >= current_month) total += byte_count;
  }
  return total;
}

std::uint64_t LinkBudget::get_previous_month_bytes(const std::string& link) const {
  const auto counts = counts_.find(link);
  if (counts == counts_.end()) return 0;
  const std::int64_t month = get_month(link, day_) - 1;
  const auto undated = counts->second.undated_bytes.find(month);
  std::uint64_t total = undated == counts->second.undated_bytes.end() ? 0 : undated->second;
  for (const auto& [day, byte_count] : counts->second.daily_bytes) {
    if (get_month(link, day) == month) total += byte_count;
  }
  return total;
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

bool LinkBudget::is_reset_due(const std::string& link, std::int64_t unix_seconds) const {
  return (is_exhausted(link) || is_in_reserve(link)) &&
         get_month(link, unix_seconds / kSecondsPerDay) > get_month(link, day_);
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
  for (const auto& [link, counts] : counts_) {
    if (get_used_bytes(link) + get_previous_month_bytes(link) > 0) links.insert(link);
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

std::uint64_t LinkBudget::compute_allowance(const std::string& link, std::uint64_t expected_bytes) {
  const std::uint64_t recent_bytes = unsaved_bytes_[link];
  // Writes for other reasons can follow each other closely, and then tell little about the rate.
  const std::uint64_t decayed_allowance =
      recent_bytes < kMinAllowance / 8 ? 0 : allowances_[link] / 2;
  const std::uint64_t allowance = std::max(
      {kMinAllowance, decayed_allowance, recent_bytes + recent_bytes / 2,
       std::min(std::max(kAllowanceGrowth * recent_bytes, expected_bytes), kMaxGrownAllowance)});
  const std::uint64_t quota = get_settings(link).monthly_quota.value_or(UINT64_MAX);
  return std::min(allowance, quota - std::min(quota, get_used_bytes(link)));
}

std::vector<LinkUsage> LinkBudget::take_snapshot(
    bool is_final, const std::map<std::string, std::uint64_t>& expected_bytes) {
  for (const auto& [link, byte_count] : expected_bytes) add_to_latest_day(link, 0);
  std::vector<LinkUsage> usage;
  std::map<std::string, std::uint64_t> allowances;
  for (const auto& [link, counts] : counts_) {
    std::map<std::int64_t, LinkUsage> months;
    for (const auto& [month, byte_count] : counts.undated_bytes)
      months[month] = {link, month, byte_count};
    for (const auto& [day, byte_count] : counts.daily_bytes) {
      const std::int64_t month = get_month(link, day);
      LinkUsage& entry = months.try_emplace(month, LinkUsage{link, month}).first->second;
      entry.byte_count += byte_count;
      entry.days.push_back({day, byte_count});
    }
    for (auto& [month, entry] : months) usage.push_back(std::move(entry));
    const bool is_in_use = unsaved_bytes_.contains(link) || allowances_.contains(link) ||
                           expected_bytes.contains(link);
    if (is_final || months.empty() || usage.back().month < get_month(link, day_) ||
        !is_billed(link) || !is_in_use) {
      continue;
    }
    usage.back().allowance_bytes = allowances[link] =
        compute_allowance(link, expected_bytes.contains(link) ? expected_bytes.at(link) : 0);
  }
  allowances_ = std::move(allowances);
  unsaved_bytes_.clear();
  return usage;
}

std::int64_t LinkBudget::get_month(const std::string& link, std::int64_t day) const {
  const std::chrono::year_month_day date{std::chrono::sys_days{std::chrono::days(day)}};
  const bool is_before_reset = static_cast<unsigned>(date.day()) < get_settings(link).reset_day;
  return std::int64_t{12} * static_cast<int>(date.year()) + static_cast<unsigned>(date.month()) -
         (is_before_reset ? 2 : 1);
}

}  // namespace haul::agent
