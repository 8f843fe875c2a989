#include "haul/agent_client.h"

#include <algorithm>

#include "truck/library/exception_bridge.h"
#include "truck/local/agent_calls.h"
#include "upload/client/link_policy.h"

namespace haul {
namespace {

std::optional<Duration> convert_timeout(std::optional<std::chrono::milliseconds> timeout) {
  if (!timeout || *timeout >= std::chrono::floor<std::chrono::milliseconds>(Duration::max()))
    return std::nullopt;
  return std::max(*timeout, 0ms);
}

}  // namespace

void AgentClient::submit_file(const std::filesystem::path& path,
                              const SubmitOptions& options) const {
  if (options.priority && (*options.priority < 0 || *options.priority > upload::kMaxPriority)) {
    throw Exception(Exception::Kind::kUsage, fmt::format("priority={} is not from 0 to {}",
                                                         *options.priority, upload::kMaxPriority));
  }
  local::SubmitRequest request{path,
                               options.name,
                               {},
                               options.priority,
                               options.should_wait,
                               convert_timeout(options.timeout)};
  for (const auto& [key, value] : options.labels) request.labels.push_back({key, value});
  library::get_value_or_throw(local::submit_file(state_directory_, request));
}

void AgentClient::drain_spool(std::optional<std::chrono::milliseconds> timeout) const {
  const control::DrainStatus status = library::get_value_or_throw(
      local::wait_for_drain(state_directory_, convert_timeout(timeout)));
  Expected<> result = local::check_drain_result(status);
  if (result) return;
  for (const auto& [path, cause] : status.files)
    result.error().message += fmt::format("\n{}: {:?}", cause, path);
  throw library::to_exception(result.error());
}

}  // namespace haul
