// The receiver of completion events: the webhook, or a simulated one.
#pragma once

#include <string>

#include "server/exporter/core/target.h"

namespace haul::exporter {

struct CompletionEvent {
  std::string id;  // The same on every server and for every retry of one completion.
  std::string json;
};

// Asynchronous and single-threaded. Every request ends by a deadline, and none is retried.
class EventSender {
 public:
  virtual ~EventSender() = default;
  // Succeeds if the receiver has accepted the event. An error is permanent if the receiver works
  // and has rejected this event.
  virtual void send_event(CompletionEvent event, Callback<> callback) = 0;
};

}  // namespace haul::exporter
