#include "truck/agent/link_budget.h"

#include <algorithm>

namespace haul::agent {
namespace {

// Earlier months are kept in case the clock has jumped ahead and returns.
constexpr std::size_t kMaxMonthCount = 4;
constexpr std::uint64_t kUnsavedShareDivisor = 200;
constexpr std::uint64_t kMaxUnsavedBytes = 512 * kKibibyte;

}  // namespace

LinkBudget::LinkBudget(const std::vector<LinkUsage>& usage, std::vector<LinkBinding> bindings)
    : bindings_(std::move(bindings)) {
  for (const LinkUsage& entry : usage) monthly_bytes_[entry.link][entry.month] = entry.byte_count;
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

bool LinkBudget::needs_saving() const {
  return std::ranges::any_of(unsaved_bytes_, [this](const auto& entry) {
    const auto& [link, unsaved_bytes] = entry;
    const LinkSettings settings = get_settings(link);
    const std::uint64_t used_bytes = get_used_bytes(link);
    if (is_exhausted(link) && used_bytes - unsaved_bytes < settings.monthly_quota) return true;
    return (settings.is_metered || settings.monthly_quota) &&
           unsaved_bytes > std::min(used_bytes / kUnsavedShareDivisor, kMaxUnsavedBytes);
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
