#include "exporter/webhook.h"

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "exporter/http_client.h"

namespace haul::exporter {

CompletionEvent make_completion_event(const storage::UploadRecord& record) {
  const storage::UploadIdentity& identity = record.identity;
  const storage::UploadState& state = record.state;
  Buffer completion = encode(identity);
  Encoder(completion).write(std::array{state.generation, state.completion_sequence});
  const std::string id = to_hex(compute_sha256(completion)).substr(0, 32);
  nlohmann::ordered_json event = {{"id", id},
                                  {"event", "completed"},
                                  {"truck", identity.truck},
                                  {"name", identity.name},
                                  {"name_hex", to_hex(to_bytes(identity.name))},
                                  {"size", identity.size},
                                  {"sha256", to_hex(identity.sha256)},
                                  {"generation", state.generation},
                                  {"completion_sequence", state.completion_sequence},
                                  {"export_key", nullptr}};
  if (state.export_record && record.is_fully_exported()) {
    event["export_key"] = state.export_record->key;
  }
  return {id, dump_json(event)};
}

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
            ErrorKind::kTemporary, "the webhook failed for event {}: {}", event.id,
            response ? fmt::format("HTTP {}", response->status) : response.error().message);
      };
}

}  // namespace haul::exporter
