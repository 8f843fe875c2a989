#include "tools/simulation/simulated_webhook.h"

#include <nlohmann/json.hpp>

#include "tools/simulation/random_draw.h"

namespace haul::simulation {

class SimulatedWebhook::Sender final : public exporter::EventSender {
 public:
  Sender(SimulatedWebhook& webhook, ProcessExecutor executor)
      : webhook_(webhook), executor_(std::move(executor)) {}

  void send_event(exporter::CompletionEvent event, exporter::Callback<> callback) override {
    Expected<> result;
    if (webhook_.random_.draw_bool(webhook_.failure_probability_)) {
      result = make_error(ErrorCause::kTimeout, "the webhook did not answer event {}", event.id);
    }
    if (result || webhook_.random_.draw_bool(0.5)) webhook_.receive_event(event);
    webhook_.world_.get_scheduler().call_after(
        draw_log_uniform(webhook_.random_, 1ms, 200ms),
        [=, executor = executor_] { executor([=] { callback(result); }); });
  }

 private:
  SimulatedWebhook& webhook_;
  ProcessExecutor executor_;
};

std::unique_ptr<exporter::EventSender> SimulatedWebhook::create_sender(ProcessExecutor executor) {
  return std::make_unique<Sender>(*this, std::move(executor));
}

void SimulatedWebhook::receive_event(const exporter::CompletionEvent& event) {
  const auto body = nlohmann::json::parse(event.json);
  const Completion completion{{body.at("truck"), body.at("name"), body.at("upload_id")},
                              body.at("completion_sequence")};
  if (event_ids_.try_emplace(completion, event.id).first->second != event.id) {
    world_.report_violation("one completion has two event ids: " + event.json);
  }
  if (completions_.try_emplace(event.id, completion).first->second != completion) {
    world_.report_violation("two completions have one event id: " + event.json);
  }
}

}  // namespace haul::simulation
