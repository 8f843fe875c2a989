#include "upload/client/delivery_tracker.h"

#include "transport/tls/record.h"

namespace haul::upload {
namespace {

// With one Progress interval and 1.5 round trips of a standby on a 700 ms path, this makes 2 s.
constexpr Duration kDeliveryTimeout = 650ms;

bool is_saved(const DeliveryTracker::Message& message, UploadQueue& queue) {
  const Upload* upload = queue.find_upload(message.upload_id);
  return upload == nullptr || message.file_offset <= upload->committed_offset;
}

}  // namespace

void DeliveryTracker::record_message(TimePoint now, Duration rtt, const Message& message) {
  if (unconfirmed_messages_.empty()) wait_start_time_ = now + rtt / 2;
  unconfirmed_messages_.push_back(message);
}

void DeliveryTracker::handle_confirmation(const StallDetector::Confirmation& confirmation,
                                          UploadQueue& queue) {
  if (std::exchange(confirmation_time_, confirmation.time) == confirmation.time) return;
  // A long message has several records.
  bool has_complete_record = confirmation.offset >= delivered_offset_ + tls::kMaxRecordSize;
  while (!unconfirmed_messages_.empty() &&
         unconfirmed_messages_.front().stream_offset <= confirmation.offset) {
    unconfirmed_messages_.pop_front();
    has_complete_record = true;
  }
  if (confirmation.is_blocked) wait_start_time_ = std::max(wait_start_time_, confirmation.time);
  if (!has_complete_record ||
      (has_unconfirmed_payload() && is_saved(unconfirmed_messages_.front(), queue)))
    return;
  delivery_time_ = confirmation.time;
  delivered_offset_ = confirmation.offset;
}

bool DeliveryTracker::is_delivery_overdue(TimePoint now, Duration rtt) const {
  return !unconfirmed_messages_.empty() &&
         now - std::max(wait_start_time_, delivery_time_) >= kDeliveryTimeout + rtt / 2;
}

}  // namespace haul::upload
