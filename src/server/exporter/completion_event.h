// The event that reports a completed upload.
#pragma once

#include <functional>
#include <string>

#include "server/storage/record.h"

namespace haul::exporter {

struct CompletionEvent {
  std::string id;  // The same on every server and for every retry of one completion.
  std::string json;
};

CompletionEvent make_completion_event(const storage::UploadRecord& record);

// Blocking and thread-safe. Succeeds if the receiver has accepted the event.
using EventSender = std::function<Expected<>(const CompletionEvent& event)>;

}  // namespace haul::exporter
