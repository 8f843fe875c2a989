#include "truck/agent/transfer/queue_status.h"

namespace haul::agent {
namespace {

std::string_view describe_policy_client(const PolicyClient& policy_client,
                                        const upload::ClientStatus& client) {
  if (policy_client.is_failing()) return "suspended";
  if (has_working_path(client)) return "sending";
  // The client tries no link until the first file has been read.
  if (client.queued_upload_count == 0 && !policy_client.lacks_unmetered_link()) return "connecting";
  const bool is_connecting =
      !policy_client.get_outage_error() && std::ranges::any_of(client.paths, [](const auto& path) {
        return path.state == mptcp::PathState::kConnecting ||
               path.state == mptcp::PathState::kActive;
      });
  return is_connecting ? "connecting" : "awaiting_link";
}

}  // namespace

AgentStatus describe_queues(const SpoolContext& context, const Backlog& backlog,
                            const std::vector<Transfer*>& transfers,
                            const PolicyClientSet& policy_clients) {
  const TruckState& truck = context.store.get_state().truck;
  AgentStatus status{.is_paused = truck.is_paused,
                     .backlog_bytes = backlog.get_unsaved_bytes(),
                     .settling_file_count = backlog.get_file_count(FileState::kSettling),
                     .failed_file_count = backlog.get_file_count(FileState::kFailed),
                     .retained_file_count = backlog.get_file_count(FileState::kRetained),
                     .dropped_file_count = truck.dropped_file_count,
                     .dropped_bytes = truck.dropped_bytes,
                     .on_request_file_count = backlog.get_file_count(FileState::kHeld),
                     .pending_bytes = backlog.get_ready_bytes()};
  status.backlog_file_count = status.settling_file_count + status.failed_file_count +
                              backlog.get_file_count(FileState::kReady);
  std::map<UploadClass, ClassStatus> classes;
  for (const UploadClass upload_class : policy_clients.get_used_classes()) classes[upload_class];
  for (const QueueKey key : backlog.list_queues()) {
    classes[key.upload_class].file_count += backlog.get_ready_count(key);
  }
  for (const Transfer* transfer : transfers) {
    if (transfer->is_saved() || transfer->get_outcome()) continue;
    const QueuedFile& file = transfer->get_file();
    if (transfer->is_held()) {
      ++status.on_request_file_count;
      continue;
    }
    ClassStatus& entry = classes[file.get_class(context.now)];
    const Generation* log = transfer->get_generation();
    const std::uint64_t size = log != nullptr ? log->get_header().stat.size : file.stat.size;
    const std::uint64_t uncommitted_bytes = size - std::min(size, transfer->get_committed_bytes());
    entry.committed_bytes += transfer->get_committed_bytes();
    // A saved log is no backlog. An empty one, or one that is updated in place, may be unsaved.
    if (log != nullptr && size > 0 && uncommitted_bytes == 0 && transfer->is_idle() &&
        !transfer->is_backing_off() && !log->get_header().is_updated)
      continue;
    ++status.backlog_file_count;
    status.backlog_bytes += log != nullptr ? uncommitted_bytes : size;
    if (transfer->is_backing_off()) {
      ++status.failed_file_count;
    } else if (transfer->is_idle()) {
      ++status.settling_file_count;
    } else {
      ++entry.file_count;
      status.pending_bytes += uncommitted_bytes;
    }
  }
  std::uint8_t sending_priority = 0;
  for (auto& [upload_class, entry] : classes) {
    entry.priority = upload_class.priority;
    entry.links = to_string(upload_class.link_policy);
    entry.state = entry.file_count == 0 ? "idle" : "waiting";
    if (const PolicyClient* policy_client = policy_clients.find_policy_client(upload_class)) {
      const upload::ClientStatus client = policy_client->get_client().get_status();
      if (entry.file_count > 0 && !truck.is_paused && entry.priority >= sending_priority) {
        entry.state = describe_policy_client(*policy_client, client);
      }
      entry.server = client.server ? client.server->to_string() : "";
      entry.connection_count = client.connection_count;
      entry.error =
          policy_client->get_outage_error().value_or(Error{.message = client.last_error}).message;
    }
    if (entry.state == "sending") sending_priority = entry.priority;
    status.classes.push_back(entry);
  }
  return status;
}

}  // namespace haul::agent
