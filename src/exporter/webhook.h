// The completion event, and its delivery.
#pragma once

#include "exporter/target.h"
#include "storage/record.h"

namespace haul::exporter {

struct CompletionEvent {
  std::string id;  // The same on every server and for every retry of one completion.
  std::string json;
};

CompletionEvent make_completion_event(const storage::UploadRecord& record);

// Blocking and thread-safe. Succeeds if the receiver has accepted the event.
using EventSender = std::function<Expected<>(const CompletionEvent& event)>;

EventSender make_webhook_sender(const WebhookConfig& config, CancelFlag cancel_flag);

}  // namespace haul::exporter
