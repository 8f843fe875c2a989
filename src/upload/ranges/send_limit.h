// Why a connection is not sending more.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace haul::upload {

enum class SendLimit : std::uint8_t {
  kIdle,        // No byte is unsent.
  kNetwork,     // The transport has enough.
  kProxy,       // A middlebox has acknowledged bytes that the receiver does not have yet.
  kServer,      // The receiver has stopped reading, or grants no credit.
  kSource,      // The next bytes are not loaded yet.
  kPriority,    // Another pool needs the link for more urgent bytes.
  kBackup,      // The policy prefers another link, which works.
  kFasterLink,  // Another connection delivers all that is left sooner.
};

constexpr std::string_view to_string(SendLimit limit) {
  constexpr std::array<std::string_view, 8> kNames{"idle",   "network",  "proxy",  "server",
                                                   "source", "priority", "backup", "faster_link"};
  return kNames.at(static_cast<std::size_t>(limit));
}

}  // namespace haul::upload
