// Delivers completion events over HTTP.
#pragma once

#include "server/exporter/completion_event.h"
#include "server/exporter/target.h"

namespace haul::exporter {

EventSender make_webhook_sender(const WebhookConfig& config, CancelFlag cancel_flag);

}  // namespace haul::exporter
