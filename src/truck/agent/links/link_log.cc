#include "truck/agent/links/link_log.h"

#include <spdlog/spdlog.h>

namespace haul::agent {
namespace {

// A mistyped name in the settings would leave the real link unmetered.
void warn_about_absent_links(const std::string& name, const std::vector<LinkStatus>& links,
                             const LinkSettingsMap& settings) {
  for (const LinkStatus& link : links) {
    if (link.state != "absent" || !settings.contains(link.name)) continue;
    spdlog::warn("link {:?} has settings but is absent, while {:?} has none; check the name",
                 link.name, name);
  }
}

}  // namespace

void LinkLog::update(const std::vector<LinkStatus>& links, const LinkSettingsMap& settings) {
  for (const LinkStatus& link : links) {
    if (!states_.contains(link.name)) {
      if (link.state == "absent") continue;
      spdlog::info("link {:?} is {}{}", link.name, link.is_metered ? "metered" : "unmetered",
                   link.monthly_quota ? fmt::format(", with {} of monthly_quota={} used",
                                                    link.month_bytes, *link.monthly_quota)
                                      : "");
      if (!settings.contains(link.name)) warn_about_absent_links(link.name, links, settings);
    }
    std::string& logged_state = states_[link.name];
    if (link.state == "idle" || link.state == "connecting") continue;
    const std::string state = link.state == "silent" ? "down" : link.state;
    if (std::exchange(logged_state, state) != state) {
      spdlog::info("link {:?} state={}", link.name, state);
    }
  }
}

}  // namespace haul::agent
