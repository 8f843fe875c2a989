#include "server/exporter/io/webhook.h"

#include "server/exporter/io/http_client.h"

namespace haul::exporter {
namespace {

Expected<> check_webhook_status(const HttpResponse& response) {
  if (response.is_success()) return {};
  return make_error(
      response.is_temporary_failure() ? ErrorCause::kUnavailable : ErrorCause::kFailed, "HTTP {}",
      response.status);
}

class WebhookSender final : public EventSender {
 public:
  WebhookSender(runtime::EventLoop& loop, WebhookConfig config)
      : config_(std::move(config)), client_(loop) {}

  void send_event(CompletionEvent event, Callback<> callback) override {
    HttpRequest request{
        .method = "POST",
        .url = config_.url,
        .headers = {"Content-Type: application/json", "Idempotency-Key: " + event.id},
        .body = {SharedBytes::take({event.json.begin(), event.json.end()})},
        .ca_file = config_.ca_file,
        .timeout = config_.timeout,
        .stall_timeout = config_.timeout,
        .needs_only_status = true};
    if (!config_.bearer_token.empty()) {
      request.headers.push_back("Authorization: Bearer " + config_.bearer_token);
    }
    client_.send_request(std::move(request), [id = event.id, callback = std::move(callback)](
                                                 const Expected<HttpResponse>& response) {
      const Expected<> result = response.and_then(check_webhook_status);
      if (result) return callback({});
      // The URL may contain a secret, so errors omit it.
      callback(make_error(result.error().cause, "the webhook failed for event {}: {}", id,
                          result.error().message));
    });
  }

 private:
  WebhookConfig config_;
  HttpClient client_;
};

}  // namespace

std::unique_ptr<EventSender> make_webhook_sender(runtime::EventLoop& loop,
                                                 const WebhookConfig& config) {
  return std::make_unique<WebhookSender>(loop, config);
}

}  // namespace haul::exporter
