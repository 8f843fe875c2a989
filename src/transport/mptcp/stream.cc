#include "transport/mptcp/stream.h"

namespace haul::mptcp {

std::string_view to_string(StreamFailure failure) {
  switch (failure) {
    case StreamFailure::kNone:
      return "no failure";
    case StreamFailure::kRefused:
      return "connection refused";
    case StreamFailure::kReset:
      return "connection reset";
    case StreamFailure::kUnknownToPeer:
      return "connection unknown to the peer";
    case StreamFailure::kChecksumFailure:
      return "DSS checksum failure";
    case StreamFailure::kProtocolError:
      return "Multipath TCP protocol error";
    case StreamFailure::kIdleTimeout:
      return "idle timeout";
    case StreamFailure::kInterfaceLost:
      return "interface lost";
  }
  return "unknown failure";
}

std::string_view to_string(PathState state) {
  switch (state) {
    case PathState::kConnecting:
      return "connecting";
    case PathState::kActive:
      return "active";
    case PathState::kSilent:
      return "silent";
    case PathState::kDown:
      return "down";
    case PathState::kStripsOptions:
      return "strips_options";
    case PathState::kRewrites:
      return "rewrites";
    case PathState::kUnused:
      return "unused";
  }
  return "unknown";
}

InterfaceUse get_interface_use(const InterfacePolicy& policy, InterfaceId id) {
  const auto entry = policy.overrides.find(id);
  return entry == policy.overrides.end() ? policy.default_use : entry->second;
}

}  // namespace haul::mptcp
