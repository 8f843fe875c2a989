// A client's request for an ordinal, repeated until a server answers it.
#pragma once

#include <optional>
#include <vector>

#include "upload/client/connection_pool.h"

namespace haul::upload {

class Reservation {
 public:
  Reservation(std::string name, std::uint64_t recorded_epoch, Ordinal known_ordinal)
      : name_(std::move(name)), recorded_epoch_(recorded_epoch), known_ordinal_(known_ordinal) {}

  // Sends the request on each connection that has not carried it.
  void send_request(TimePoint now, ConnectionPool& pool,
                    const std::function<Handle()>& allocate_handle);
  // Returns the result if `reply` ends the reservation.
  std::optional<Expected<Ordinal>> handle_reply(TimePoint now, ConnectionPool& pool,
                                                const UploadReply& reply);

 private:
  std::string name_;
  std::uint64_t recorded_epoch_;
  Ordinal known_ordinal_;
  Handle handle_ = 0;  // 0 while no request is unanswered.
  std::vector<ConnectionId> connection_ids_;
  TimePoint first_failure_time_ = kNever;
  TimePoint retry_time_;
};

}  // namespace haul::upload
