#include "upload/client/admission_state.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace haul::upload {
namespace {

constexpr Duration kHeartbeatInterval = 4s;
// For a pool that sends to a busy server.
constexpr Duration kBacklogReportInterval = 2s;
constexpr std::uint64_t kMinReportedBacklogSize = 4 * kMebibyte;

}  // namespace

// Messages overtake each other on different connections. The most permissive one counts, since the
// server enforces the wait. Stalled connections count only while no other works.
void AdmissionState::update_state(TimePoint now, const ConnectionPool& pool,
                                  const UploadQueue& queue) {
  std::optional<std::uint32_t> min_priority;
  for (const Connection* connection : pool.get_connections()) {
    const std::optional<std::uint32_t> priority = connection->get_min_priority();
    if (!priority || (connection->is_stalled(now) && pool.is_working(now))) continue;
    min_priority = std::min(*priority, min_priority.value_or(*priority));
  }
  min_priority_ = min_priority.value_or(0);
  const auto& uploads = queue.get_pending_uploads();
  const bool must_wait = !uploads.empty() && uploads.begin()->first.priority < min_priority_;
  heartbeat_time_ = must_wait ? std::min(heartbeat_time_, now + kHeartbeatInterval) : kNever;
}

void AdmissionState::send_heartbeats(TimePoint now, const ConnectionPool& pool,
                                     const UploadQueue& queue) {
  if (now < (is_waiting() ? heartbeat_time_ : backlog_report_time_)) return;
  backlog_report_time_ = now + kBacklogReportInterval;
  if (is_waiting()) heartbeat_time_ = now + kHeartbeatInterval;
  ClientStatus status;
  queue.summarize(status);
  const std::uint64_t backlog_size = status.queued_bytes - status.sent_bytes;
  for (Connection* connection : pool.get_connections()) {
    if (is_waiting() ||
        (backlog_size >= kMinReportedBacklogSize && connection->get_state(now).is_server_busy)) {
      connection->queue_message(Heartbeat{backlog_size});
    }
  }
}

void AdmissionState::describe_links(PoolStatus& status) const {
  if (!is_waiting()) return;
  for (LinkStatus& link : status.paths) {
    if (link.kind == LinkKind::kUnusable) continue;
    link.limit = SendLimit::kServer;
    link.bytes_per_second = 0;
  }
}

}  // namespace haul::upload
