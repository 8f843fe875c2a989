// The client's side of the Unix socket in the agent's state directory.
#pragma once

#include <sys/un.h>

#include <filesystem>

#include "base/time.h"
#include "truck/control/local_messages.h"

namespace haul::local {

inline constexpr const char* kSocketName = "control.sock";
inline constexpr std::size_t kMaxMessageSize = 192 * kKibibyte;

// The first byte of a request. A tagged control::LocalRequest follows kLocalRequest.
enum class ControlCommand : std::uint8_t { kStatus, kPause, kResume, kLocalRequest };

// `state_directory` is a descriptor.
sockaddr_un make_socket_address(int state_directory);

// Above the time after which the agent gives up a write of its state.
inline constexpr Duration kCallTimeout = 50s;

// Both block, and fail with ErrorCause::kUnavailable if no agent answers.
Expected<Buffer> exchange_message(const std::filesystem::path& state_directory,
                                  ControlCommand command, Bytes payload = {},
                                  Duration timeout = kCallTimeout);
// The reply may have an error of its own.
Expected<control::LocalReply> send_request(const std::filesystem::path& state_directory,
                                           const control::LocalRequest& request,
                                           Duration timeout = kCallTimeout);

inline Expected<control::LocalReply> check_reply(control::LocalReply reply) {
  if (reply.error_cause) return make_error(*reply.error_cause, "{}", reply.error_message);
  return reply;
}

}  // namespace haul::local
