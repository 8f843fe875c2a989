#include "upload/client/reservation.h"

#include <algorithm>

namespace haul::upload {
namespace {

constexpr Duration kRetryDelay = 500ms;

}  // namespace

void Reservation::send_request(TimePoint now, ConnectionPool& pool,
                               const std::function<Handle()>& allocate_handle) {
  if (now < retry_time_) return;
  if (handle_ == 0) handle_ = allocate_handle();
  std::erase_if(connection_ids_,
                [&](ConnectionId id) { return pool.find_connection(id) == nullptr; });
  for (Connection* connection : pool.get_connections()) {
    if (std::ranges::count(connection_ids_, connection->get_id()) > 0) continue;
    connection_ids_.push_back(connection->get_id());
    connection->queue_message(ReserveOrdinal{handle_, recorded_epoch_, name_, 0, known_ordinal_});
  }
}

std::optional<Expected<Ordinal>> Reservation::handle_reply(TimePoint now, ConnectionPool& pool,
                                                           const UploadReply& reply) {
  if (get_handle(reply) != handle_) return std::nullopt;
  if (const auto* reserved = std::get_if<Reserved>(&reply)) return reserved->ordinal;
  const auto* failed = std::get_if<Failed>(&reply);
  if (failed == nullptr) return std::nullopt;
  const Error error{failed->cause, failed->message};
  if (!error.is_temporary()) return make_unexpected(error);
  handle_ = 0;
  connection_ids_.clear();
  retry_time_ = now + kRetryDelay;
  first_failure_time_ = std::min(first_failure_time_, now);
  pool.report_server_delay(now, now - first_failure_time_);
  return std::nullopt;
}

}  // namespace haul::upload
