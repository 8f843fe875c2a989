// Which links an upload may use, and the range of its priority.
#pragma once

#include <array>
#include <string_view>

#include "transport/mptcp/stream.h"

namespace haul::upload {

inline constexpr std::uint8_t kMaxPriority = 9;

enum class LinkPolicy : std::uint8_t { kAny, kPreferUnmetered, kUnmeteredOnly };

constexpr std::string_view to_string(LinkPolicy policy) {
  constexpr std::array<std::string_view, 3> kNames{"any", "prefer_unmetered", "unmetered_only"};
  return kNames.at(static_cast<std::size_t>(policy));
}

constexpr mptcp::InterfaceUse select_interface_use(LinkPolicy policy, bool is_metered) {
  using enum mptcp::InterfaceUse;
  if (policy == LinkPolicy::kAny || !is_metered) return kActive;
  return policy == LinkPolicy::kPreferUnmetered ? kBackup : kDisabled;
}

}  // namespace haul::upload
