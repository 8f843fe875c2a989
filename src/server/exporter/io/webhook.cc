#include "server/exporter/io/webhook.h"

#include "os/runtime/worker_pool.h"
#include "server/exporter/io/credential_sources.h"
#include "server/exporter/io/http_client.h"

namespace haul::exporter {
namespace {

constexpr Duration kTokenRefreshInterval = 1s;

Expected<> check_webhook_status(const HttpResponse& response) {
  if (response.is_success()) return {};
  return make_error(
      response.is_temporary_failure() ? ErrorCause::kUnavailable : ErrorCause::kFailed, "HTTP {}{}",
      response.status,
      response.status == 401 || response.status == 403 ? "; check `bearer_token`" : "");
}

class WebhookSender final : public EventSender {
 public:
  WebhookSender(runtime::EventLoop& loop, WebhookConfig config)
      : loop_(loop),
        config_(std::move(config)),
        client_(loop),
        token_(load_secret(config_.bearer_token).value_or("")) {}

  void send_event(CompletionEvent event, Callback<> callback) override {
    refresh_token();
    HttpRequest request{
        .method = "POST",
        .url = config_.url,
        .headers = {"Content-Type: application/json", "Idempotency-Key: " + event.id},
        .body = {SharedBytes::take({event.json.begin(), event.json.end()})},
        .ca_file = config_.ca_file,
        .timeout = config_.timeout,
        .stall_timeout = config_.timeout,
        .needs_only_status = true};
    if (!token_.empty()) request.headers.push_back("Authorization: Bearer " + token_);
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
  // For later events; a refused one is repeated. An unreadable or empty file changes nothing.
  void refresh_token() {
    if (config_.bearer_token.path.empty() || runtime::read_clock() < refresh_time_) return;
    refresh_time_ = kNever;
    worker_.submit(
        loop_, [this] { return load_secret(config_.bearer_token); },
        [this, lifetime = std::weak_ptr(lifetime_token_)](const Expected<std::string>& token) {
          if (lifetime.expired()) return;
          if (token && !token->empty()) token_ = *token;
          refresh_time_ = runtime::read_clock() + kTokenRefreshInterval;
        });
  }

  runtime::EventLoop& loop_;
  WebhookConfig config_;
  HttpClient client_;
  std::string token_;
  TimePoint refresh_time_;
  std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
  runtime::WorkerPool worker_{1, "haul-hook-token"};
};

}  // namespace

std::unique_ptr<EventSender> make_webhook_sender(runtime::EventLoop& loop,
                                                 const WebhookConfig& config) {
  return std::make_unique<WebhookSender>(loop, config);
}

}  // namespace haul::exporter
