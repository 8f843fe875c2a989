#include "server/exporter/work/event_delivery.h"

#include <algorithm>

#include "server/exporter/core/operation.h"
#include "server/exporter/work/version_description.h"

namespace haul::exporter {
namespace {

class EventDelivery final : public Operation<> {
 public:
  EventDelivery(Context& context, ManifestWriter& manifests, upload::VersionKey key,
                ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        manifests_(manifests),
        version_{std::move(key)} {}

  void start() {
    context_.coordinator.read_versions(
        version_.key, std::nullopt,
        bind_success_step([this](const std::vector<catalog::SizedVersion>& versions) {
          for (const catalog::Version& version : versions) {
            if (version.key == version_.key) version_ = version;
          }
          send_event(0);
        }));
  }

 private:
  // A rejected event does not hold back the later ones.
  void send_event(std::size_t index) {
    const storage::UploadState& state = version_.state;
    while (index < state.completions.size() &&
           !is_event_ready(context_, state, state.completions[index])) {
      ++index;
    }
    if (index == state.completions.size()) return send_removal_event();
    context_.event_sender->send_event(
        make_completion_event(version_, state.completions[index]),
        bind_step([this, index](const Expected<>& result) { handle_response(index, result); }));
  }

  void handle_response(std::size_t index, const Expected<>& result) {
    if (result) {
      ++context_.statistics.webhook_event_count;
      version_.state.completions[index].is_notified = has_delivered_ = true;
    } else {
      result_ = result;
      if (result.error().cause == ErrorCause::kTimeout) return commit_deliveries();
    }
    send_event(index + 1);
  }

  // It follows the events of the completions that it removes.
  void send_removal_event() {
    if (!result_ || !is_removal_event_ready(context_, version_.state)) return commit_deliveries();
    context_.event_sender->send_event(make_removal_event(version_),
                                      bind_step([this](const Expected<>& result) {
                                        result_ = result;
                                        if (!result) return commit_deliveries();
                                        ++context_.statistics.webhook_event_count;
                                        storage::UploadState& state = version_.state;
                                        state.notified_removal = state.removed_attempt;
                                        has_delivered_ = true;
                                        commit_deliveries();
                                      }));
  }

  void commit_deliveries() {
    if (!has_delivered_) return merge_local_state();
    // Without this entry, a rebuild would only send the events again.
    if (context_.archive.is_writable()) manifests_.write_entry(version_, nullptr);
    context_.coordinator.commit_state(version_.key, version_.state,
                                      bind_success_step([this] { merge_local_state(); }));
  }

  void merge_local_state() {
    context_.store.merge_state(version_.key, version_.state,
                               bind_success_step([this] { finish(result_); }));
  }

  Context& context_;
  ManifestWriter& manifests_;
  catalog::Version version_;
  bool has_delivered_ = false;
  Expected<> result_;
};

}  // namespace

bool is_event_ready(const Context& context, const storage::UploadState& state,
                    const storage::Completion& completion) {
  return !completion.is_notified && state.seal &&
         (!context.target || completion.attempt <= state.archived_attempt ||
          state.is_covered(completion.attempt));
}

bool needs_removal_event(const Context& context, const storage::UploadState& state) {
  return context.config.webhook && context.config.webhook->sends_removed_events && state.seal &&
         state.removal_intent.attempt.is_set() &&
         std::ranges::any_of(state.completions, [&](const storage::Completion& completion) {
           return completion.attempt > state.notified_removal &&
                  state.is_covered(completion.attempt);
         });
}

bool is_removal_event_ready(const Context& context, const storage::UploadState& state) {
  return needs_removal_event(context, state) &&
         (!context.target || state.purged_attempt >= state.removed_attempt);
}

void deliver_events(Context& context, ManifestWriter& manifests, upload::VersionKey key,
                    Callback<> callback) {
  start_operation<EventDelivery>(context, manifests, std::move(key), std::move(callback));
}

}  // namespace haul::exporter
