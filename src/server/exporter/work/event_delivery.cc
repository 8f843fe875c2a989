#include "server/exporter/work/event_delivery.h"

#include <algorithm>
#include <iterator>
#include <memory>
#include <vector>

#include "server/exporter/core/operation.h"
#include "server/exporter/work/version_description.h"

namespace haul::exporter {
namespace {

using storage::Completion;

// Both attempts have completed one file, with no removal between them.
bool is_same_save(const catalog::Version& version, const storage::Attempt& left,
                  const storage::Attempt& right) {
  const storage::UploadState& state = version.state;
  const auto [first, last] = std::minmax(left, right);
  const auto is_between = [first = first, last = last](const storage::Attempt& attempt) {
    return first <= attempt && attempt < last;
  };
  return catalog::has_random_id(version.key, state) && !is_between(state.removed_attempt) &&
         !is_between(state.removal_intent.prepared.attempt) &&
         !is_between(state.removal_intent.accepted.attempt) &&
         (!state.is_covered(last) || state.removal_count <= 1);
}

// See models/repeated_event.m.
class EventDelivery final : public Operation<> {
 public:
  EventDelivery(Context& context, ManifestWriter& manifests, upload::VersionKey key,
                ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        manifests_(manifests),
        version_{std::move(key)} {}

  // The order needs a read of the name that follows the commit of these completions. With an
  // archive, a ready event has one that is long committed.
  void start() {
    if (!context_.target) {
      return context_.coordinator.read_version(
          version_.key, bind_success_step([this](const catalog::Version& version) {
            version_ = version;
            read_name();
          }));
    }
    context_.coordinator.read_for_event(
        version_.key, bind_success_step([this](const catalog::CompletedVersions& versions) {
          version_ = versions.version;
          completed_versions_ = versions.related;
          may_repeat() ? read_name() : send_event(0);
        }));
  }

 private:
  [[nodiscard]] bool may_repeat() const {
    return version_.state.completions.size() > 1 &&
           catalog::has_random_id(version_.key, version_.state);
  }

  void read_name() {
    auto send_events = bind_success_step([this](const catalog::CompletedVersions& versions) {
      completed_versions_ = versions.related;
      send_event(0);
    });
    if (!may_repeat())
      return context_.coordinator.read_for_event(version_.key, std::move(send_events));
    context_.coordinator.read_completed_versions(version_.key, 1, std::move(send_events));
  }

  // Its event would tell nothing that the one of `other` does not.
  [[nodiscard]] bool is_repetition(const Completion& completion, const Completion& other) const {
    if (&completion == &other || !is_same_save(version_, completion.attempt, other.attempt))
      return false;
    return std::ranges::none_of(*completed_versions_, [&](const catalog::Version& version) {
      if (version.key == version_.key) return false;
      return std::ranges::any_of(version.state.completions, [&](const Completion& between) {
        return other.attempt < between.attempt && between.attempt < completion.attempt;
      });
    });
  }

  // A rejected event holds back only its repetitions.
  void send_event(std::size_t index) {
    std::vector<Completion>& completions = version_.state.completions;
    for (; index < completions.size(); ++index) {
      Completion& completion = completions[index];
      if (!is_event_ready(context_, version_.state, completion)) continue;
      bool is_held = false;
      for (const Completion& other : completions) {
        if (!is_repetition(completion, other)) continue;
        completion.is_notified |= other.is_notified;
        is_held |= other.attempt < completion.attempt;
      }
      has_delivered_ |= completion.is_notified;
      if (completion.is_notified || is_held) continue;
      events_ = list_superseding_events(completion.attempt);
      events_.push_back(make_completion_event(version_, completion));
      return send_next_event(index);
    }
    send_removal_event();
  }

  // Of other versions that have completed both before and after `attempt`. They may have omitted
  // the later event before `attempt` completed.
  [[nodiscard]] std::vector<CompletionEvent> list_superseding_events(
      const storage::Attempt& attempt) const {
    std::vector<CompletionEvent> events;
    for (const catalog::Version& version : *completed_versions_) {
      if (version.key == version_.key) continue;
      const std::vector<Completion>& completions = version.state.completions;
      const auto later = std::ranges::upper_bound(completions, attempt, {}, &Completion::attempt);
      if (later != completions.begin() && later != completions.end() &&
          is_same_save(version, std::prev(later)->attempt, later->attempt) &&
          (later->is_notified || is_event_ready(context_, version.state, *later))) {
        events.push_back(make_completion_event(version, *later));
      }
    }
    return events;
  }

  // The completion at `index` is notified once all of `events_` are acknowledged.
  void send_next_event(std::size_t index) {
    if (events_.empty()) {
      version_.state.completions[index].is_notified = has_delivered_ = true;
      return send_event(index + 1);
    }
    context_.event_sender->send_event(
        std::move(events_.back()), bind_step([this, index](const Expected<>& result) {
          if (!result) {
            result_ = result;
            return result.error().cause == ErrorCause::kTimeout ? commit_deliveries()
                                                                : send_event(index + 1);
          }
          ++context_.statistics.webhook_event_count;
          events_.pop_back();
          send_next_event(index);
        }));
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
  std::shared_ptr<const std::vector<catalog::Version>> completed_versions_;  // Of its name.
  std::vector<CompletionEvent> events_;  // Of one completion; the last is sent first.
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
         state.removal_intent.prepared.ballot > 0 &&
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
