#include "server/exporter/io/webhook.h"

#include "server/exporter/io/http_client.h"

namespace haul::exporter {

EventSender make_webhook_sender(const WebhookConfig& config, CancelFlag cancel_flag) {
  return
      [config, cancel_flag = std::move(cancel_flag)](const CompletionEvent& event) -> Expected<> {
        HttpRequest request{
            .method = "POST",
            .url = config.url,
            .headers = {"Content-Type: application/json", "Idempotency-Key: " + event.id},
            .body = to_bytes(event.json),
            .consumer = [](Bytes) {},
            .ca_file = config.ca_file,
            .cancel_flag = cancel_flag};
        if (!config.bearer_token.empty()) {
          request.headers.push_back("Authorization: Bearer " + config.bearer_token);
        }
        // The URL may contain a secret, so errors omit it.
        const Expected<HttpResponse> response = send_http_request(request);
        if (response && response->is_success()) return {};
        return make_error(
            ErrorCause::kUnavailable, "the webhook failed for event {}: {}", event.id,
            response ? fmt::format("HTTP {}", response->status) : response.error().message);
      };
}

}  // namespace haul::exporter
