// Delivers completion events over HTTP.
#pragma once

#include "os/runtime/event_loop.h"
#include "server/exporter/core/config.h"
#include "server/exporter/core/event_sender.h"

namespace haul::exporter {

std::unique_ptr<EventSender> make_webhook_sender(runtime::EventLoop& loop,
                                                 const WebhookConfig& config);

}  // namespace haul::exporter
