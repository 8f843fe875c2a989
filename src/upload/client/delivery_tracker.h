// Detects a connection that advances without delivering file content: one that is too slow to
// complete a TLS record, or that sends bytes which another connection has already saved.
#pragma once

#include <cstdint>

#include "base/ring_queue.h"
#include "upload/client/stall_detector.h"
#include "upload/client/upload_queue.h"

namespace haul::upload {

class DeliveryTracker {
 public:
  // A Data message, by the end offsets of its bytes.
  struct Message {
    std::uint64_t stream_offset = 0;
    UploadId upload_id = 0;
    std::uint64_t file_offset = 0;
  };

  void record_message(TimePoint now, Duration rtt, const Message& message);
  // Must precede the replies that arrived with `confirmation`: a commit among them may cover bytes
  // that this connection delivered after `confirmation.offset`.
  void handle_confirmation(const StallDetector::Confirmation& confirmation, UploadQueue& queue);
  [[nodiscard]] bool is_delivery_overdue(TimePoint now, Duration rtt) const;
  [[nodiscard]] bool has_unconfirmed_payload() const { return !unconfirmed_messages_.empty(); }
  // When the server last confirmed a record with bytes that it lacked.
  [[nodiscard]] TimePoint get_delivery_time() const { return delivery_time_; }

 private:
  RingQueue<Message> unconfirmed_messages_;
  TimePoint confirmation_time_;
  TimePoint wait_start_time_;
  TimePoint delivery_time_;
  std::uint64_t delivered_offset_ = 0;  // In the stream, at `delivery_time_`.
};

}  // namespace haul::upload
