#include "server/cluster/quorum/removal.h"

#include <fmt/ranges.h>

#include "server/cluster/core/wall_clocks.h"
#include "server/cluster/quorum/list_operation.h"

namespace haul::cluster {
namespace {

// True if a removal without keep_exported would have to delete an object.
bool has_deletable_object(const UploadState& state) {
  return (state.is_live() || state.purged_attempt < state.removed_attempt) &&
         std::ranges::any_of(state.exports, [&](const storage::ExportRecord& object) {
           return object.status != storage::ObjectStatus::kDeleted &&
                  object.attempt > std::max(state.kept_attempt, state.purged_attempt);
         });
}

class Removal : public std::enable_shared_from_this<Removal> {
 public:
  Removal(Context& context, catalog::RemoveQuery query, Callback<catalog::RemoveResult> callback)
      : context_(context), query_(std::move(query)), callback_(std::move(callback)) {}

  void read_versions() {
    const auto select_goal = [filter = query_.filter](const VersionKey& key,
                                                      const UploadState& state) {
      return filter.matches(catalog::make_catalog_entry(key, state, 0))
                 ? std::optional(SyncGoal::kState)
                 : std::nullopt;
    };
    list_versions(context_, query_.filter.truck, query_.filter.name, select_goal,
                  std::bind_front(&Removal::handle_versions, shared_from_this()), scope_);
  }

 private:
  void handle_versions(Expected<VersionPage> page) {
    if (!page) return callback_(make_unexpected(page.error()));
    // A replica that has not answered may have counted more uptime than the two others.
    if (!std::ranges::all_of(page->versions, std::bind_front(&Removal::meets_age_limit, this)) &&
        std::exchange(scope_, ListScope::kEveryServer) == ListScope::kQuorum) {
      return read_versions();
    }
    versions_ = std::move(page->versions);
    // A version that is already removed remains if an earlier call failed to delete its objects.
    std::erase_if(versions_, [&](const ListedVersion& version) {
      const UploadState& state = version.committed.state;
      if (!meets_conditions(version)) return true;
      return !query_.includes_hidden && !state.is_live() && !version.write_back_failure &&
             (query_.keep_exported || !has_deletable_object(state));
    });
    if (versions_.empty()) {
      if (page->history_error) return callback_(make_unexpected(*page->history_error));
      return callback_(
          make_error(ErrorCause::kNotFound, "{} does not exist", describe_filter(query_.filter)));
    }
    const auto unfenced = std::ranges::find_if(
        versions_, [this](const ListedVersion& version) { return needs_fence(version); });
    if (unfenced != versions_.end()) return fence_version(*unfenced);
    if (context_.archive == nullptr && !query_.keep_exported &&
        std::ranges::any_of(versions_, [](const ListedVersion& version) {
          return has_deletable_object(version.committed.state);
        })) {
      return callback_(make_error(ErrorCause::kFailed,
                                  "{} was exported, but server {} has no export target to delete "
                                  "it from; use --keep-exported to remove only the servers' copies",
                                  describe_filter(query_.filter), context_.config.name));
    }
    check_locks(0);
  }

  [[nodiscard]] bool meets_age_limit(const ListedVersion& version) const {
    if (!query_.age_limit) return true;
    catalog::AgeLimit limit = *query_.age_limit;
    // The caller has measured min_age as the time since then, and a fence may have taken long.
    if (limit.before_unix_seconds) {
      limit.min_age += std::chrono::floor<std::chrono::milliseconds>(context_.now - start_time_);
    }
    return limit.check_version(make_hidden_entry(version).get_save_time(),
                               estimate_save_unix_seconds(context_)) ==
           catalog::AgeVerdict::kSelected;
  }

  [[nodiscard]] bool meets_conditions(const ListedVersion& version) const {
    const catalog::CatalogEntry entry =
        catalog::make_catalog_entry(version.key, version.committed.state, 0);
    // An attempt that began after the fence shows that a truck is still saving the version.
    const auto fence = fences_.find(version.key);
    return meets_age_limit(version) &&
           query_.completion_sequence.value_or(entry.completion_sequence) ==
               entry.completion_sequence &&
           entry.append_unix_seconds <= query_.append_unix_seconds.value_or(INT64_MAX) &&
           (fence == fences_.end() || version.committed.state.latest_attempt <= fence->second);
  }

  // Otherwise the tombstone would also cover what the attempt commits after the read. See
  // models/fence.m.
  [[nodiscard]] bool needs_fence(const ListedVersion& version) const {
    const UploadState& state = version.committed.state;
    return (query_.completion_sequence || query_.append_unix_seconds || query_.age_limit) &&
           state.is_live() && state.find_completion(state.latest_attempt) == nullptr &&
           !fences_.contains(version.key);
  }

  void fence_version(const ListedVersion& version) {
    const storage::Attempt& attempt = version.committed.state.latest_attempt;
    fences_[version.key] = attempt;
    fence_attempt(context_, version.key, attempt,
                  [self = shared_from_this()](const Expected<>& result) {
                    if (!result) return self->callback_(make_unexpected(result.error()));
                    self->read_versions();
                  });
  }

  void check_locks(std::size_t index) {
    if (index == versions_.size()) return commit_tombstone(0);
    const UploadState& state = versions_[index].committed.state;
    if (context_.archive == nullptr || query_.keep_exported || !state.is_live() ||
        !(state.is_complete() || has_deletable_object(state))) {
      return check_locks(index + 1);
    }
    context_.archive->check_locks({versions_[index].key, state},
                                  context_.defer_callback(std::bind_front(
                                      &Removal::handle_locks, shared_from_this(), index)));
  }

  void handle_locks(std::size_t index, const Expected<catalog::LockReport>& report) {
    const ListedVersion& version = versions_[index];
    // An outage of the archive must not keep the servers from freeing what they alone hold.
    if (report ? report->status == catalog::LockStatus::kUnsupported
               : !has_deletable_object(version.committed.state)) {
      return check_locks(index + 1);
    }
    if (report && report->status == catalog::LockStatus::kLocked) {
      return skip_version(index, {ErrorCause::kPermissionDenied,
                                  fmt::format("{} stays, since the archive has locked {}",
                                              storage::describe_upload(version.key),
                                              fmt::join(report->locked_keys, ", "))});
    }
    const UploadState state =
        merge_states(version.committed.state, version.committed.state.make_intent());
    commit_state(context_, version.key, state,
                 [self = shared_from_this(), index, state, report](const Expected<>& result) {
                   if (!result) return self->skip_version(index, result.error());
                   // The replicas continue once the archive answers.
                   if (!report) return self->skip_version(index, report.error());
                   self->apply_intent(index, state);
                 });
  }

  void apply_intent(std::size_t index, const UploadState& state) {
    context_.archive->apply_intent(
        {versions_[index].key, state},
        context_.defer_callback(
            [self = shared_from_this(), index](const Expected<UploadState>& tombstone) {
              if (!tombstone) return self->skip_version(index, tombstone.error());
              UploadState& own_state = self->versions_[index].committed.state;
              own_state = merge_states(own_state, *tombstone);
              self->check_locks(index + 1);
            }));
  }

  void skip_version(std::size_t index, Error error) {
    failure_ = std::move(error);
    versions_.erase(versions_.begin() + static_cast<std::ptrdiff_t>(index));
    check_locks(index);
  }

  // Every tombstone precedes the first deletion, since the versions may share a key.
  void commit_tombstone(std::size_t index) {
    if (index == versions_.size()) return delete_objects(0);
    const VersionKey& key = versions_[index].key;
    const UploadState tombstone = make_tombstone(versions_[index].committed.state);
    for (const ServerId server : context_.placement->get_replicas(key.truck).departing) {
      context_.send_message(server, 0, SyncRequest{key, tombstone});
    }
    exchange_state(context_, key, tombstone, /*needs_current=*/true,
                   [self = shared_from_this(), index](const Expected<UploadState>& state) {
                     if (!state) return self->callback_(make_unexpected(state.error()));
                     self->check_acknowledgements(self->versions_[index], *state);
                     self->commit_tombstone(index + 1);
                   });
  }

  // A later attempt that neither replica knew can no longer adopt the bytes. See models/resume.m.
  void check_acknowledgements(const ListedVersion& version, const UploadState& acknowledged) {
    if (acknowledged.latest_attempt <= version.committed.state.latest_attempt) return;
    failure_ = {ErrorCause::kUnavailable,
                fmt::format("{} was opened again during its removal, and may have kept its bytes; "
                            "repeat the removal",
                            storage::describe_upload(version.key))};
  }

  // With the rest of the state, so that each replica that has the tombstone knows its hash.
  [[nodiscard]] UploadState make_tombstone(const UploadState& state) const {
    return merge_states(state, state.make_tombstone(query_.keep_exported));
  }

  void delete_objects(std::size_t index) {
    if (index == versions_.size()) {
      if (failure_) return callback_(make_unexpected(*failure_));
      return callback_(std::move(result_));
    }
    if (context_.archive == nullptr) {
      for (const storage::ExportRecord& object : versions_[index].committed.state.exports) {
        if (object.status != storage::ObjectStatus::kDeleted)
          result_.kept_keys.push_back(object.key);
      }
      return delete_objects(index + 1);
    }
    context_.archive->delete_objects(
        versions_[index].key,
        context_.defer_callback([self = shared_from_this(),
                                 index](const Expected<std::vector<std::string>>& kept_keys) {
          if (!kept_keys) return self->callback_(make_unexpected(kept_keys.error()));
          std::ranges::copy(*kept_keys, std::back_inserter(self->result_.kept_keys));
          self->delete_objects(index + 1);
        }));
  }

  Context& context_;
  const catalog::RemoveQuery query_;
  Callback<catalog::RemoveResult> callback_;
  const TimePoint start_time_ = context_.now;
  ListScope scope_ = ListScope::kQuorum;
  std::vector<ListedVersion> versions_;
  std::map<VersionKey, storage::Attempt> fences_;
  catalog::RemoveResult result_;
  std::optional<Error> failure_;  // Of one version, which does not stop the others.
};

}  // namespace

void run_removal(Context& context, catalog::RemoveQuery query,
                 Callback<catalog::RemoveResult> callback) {
  std::make_shared<Removal>(context, std::move(query), std::move(callback))->read_versions();
}

}  // namespace haul::cluster
