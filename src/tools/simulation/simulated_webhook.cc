#include "tools/simulation/simulated_webhook.h"

#include <algorithm>
#include <iterator>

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

bool SimulatedWebhook::has_event(const upload::VersionKey& key, upload::Ordinal ordinal) const {
  const history::Version version = to_version(key);
  if (event_ids_.contains({version, ordinal.value})) return true;
  if (!random_versions_.contains(version)) return false;
  const std::uint64_t highest =
      std::prev(event_ids_.upper_bound({version, UINT64_MAX}))->first.second;
  return std::ranges::none_of(event_ids_, [&](const auto& entry) {
    const auto& [other, sequence] = entry.first;
    return other.truck == version.truck && other.name == version.name && highest < sequence &&
           sequence < ordinal.value;
  });
}

void SimulatedWebhook::receive_event(const exporter::CompletionEvent& event) {
  const auto body = nlohmann::json::parse(event.json);
  const Completion completion{{body.at("truck"), body.at("name"), body.at("upload_id")},
                              body.at("completion_sequence")};
  const upload::Seal seal{body.at("size"),
                          parse_sha256(body.at("sha256").get<std::string>()).value()};
  if (body.at("upload_id") != to_hex(upload::derive_upload_id(seal)))
    random_versions_.insert(completion.first);
  if (event_ids_.try_emplace(completion, event.id).first->second != event.id) {
    world_.report_violation("one completion has two event ids: " + event.json);
  }
  if (completions_.try_emplace(event.id, completion).first->second != completion) {
    world_.report_violation("two completions have one event id: " + event.json);
  }
}

}  // namespace haul::simulation
