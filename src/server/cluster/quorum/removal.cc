#include "server/cluster/quorum/removal.h"

#include "server/cluster/core/wall_clocks.h"
#include "server/cluster/quorum/deletion_forwarding.h"
#include "server/cluster/quorum/durable_state.h"
#include "server/cluster/quorum/join.h"
#include "server/cluster/quorum/policy_records.h"

namespace haul::cluster {
namespace {

class Removal : public std::enable_shared_from_this<Removal> {
 public:
  Removal(Context& context, catalog::RemoveQuery query, std::uint64_t rules_revision)
      : context_(context), query_(std::move(query)), rules_revision_(rules_revision) {}

  void start(Callback<catalog::RemoveResult> callback) {
    callback_ = std::move(callback);
    read_versions();
  }

  void read_versions() {
    const auto select_goal = [filter = query_.filter](const VersionKey& key,
                                                      const UploadState& state) {
      return filter.matches(catalog::make_catalog_entry(key, state, 0))
                 ? std::optional(SyncGoal::kState)
                 : std::nullopt;
    };
    list_versions(context_, query_.filter, select_goal,
                  std::bind_front(&Removal::handle_versions, shared_from_this()), scope_);
  }

  // True if read_versions() would find `version` and delete it without a further step.
  [[nodiscard]] bool selects_at_once(const ListedVersion& version) const {
    const UploadState& state = version.committed.state;
    return state.latest_attempt.is_set() && (state.is_live() || query_.includes_hidden) &&
           query_.filter.matches(catalog::make_catalog_entry(version.key, state, 0)) &&
           !query_.is_dry_run && !has_later_attempt(version) && meets_conditions(version) &&
           !needs_fence(version) && (context_.archive != nullptr || !has_deletable_object(state));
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
      if (!meets_conditions(version) || held_keys_.contains(version.key)) return true;
      return !query_.includes_hidden && !state.is_live() && !version.write_back_failure &&
             (query_.keep_exported || !has_deletable_object(state));
    });
    if (versions_.empty()) {
      if (hold_error_) return callback_(make_unexpected(*hold_error_));
      if (page->history_error) return callback_(make_unexpected(*page->history_error));
      return callback_(
          make_error(ErrorCause::kNotFound, "{} does not exist", describe_filter(query_.filter)));
    }
    if (query_.is_dry_run) {
      std::uint64_t sequence = 0;
      for (const ListedVersion& version : versions_)
        sequence = std::max(sequence, version.committed.state.latest_attempt.ordinal.value);
      return callback_(catalog::RemoveResult{.max_attempt_sequence = sequence});
    }
    if (std::ranges::any_of(versions_, std::bind_front(&Removal::has_later_attempt, this))) {
      return callback_(
          make_error(ErrorCause::kUnavailable,
                     "{} was opened again after the command's read; repeat the removal",
                     describe_filter(query_.filter)));
    }
    const auto unfenced = std::ranges::find_if(
        versions_, [this](const ListedVersion& version) { return needs_fence(version); });
    if (unfenced != versions_.end()) return fence_unless_held(*unfenced);
    if (context_.archive == nullptr && !query_.keep_exported &&
        std::ranges::any_of(versions_, [](const ListedVersion& version) {
          return has_deletable_object(version.committed.state);
        })) {
      return callback_(make_error(ErrorCause::kFailed,
                                  "{} was exported, but server {} has no export target to delete "
                                  "it from; use --keep-exported to remove only the servers' copies",
                                  describe_filter(query_.filter), context_.config.name));
    }
    delete_on_replica(context_, std::move(versions_),
                      {.keeps_objects = query_.keep_exported, .rules_revision = rules_revision_},
                      std::bind_front(&Removal::report_results, shared_from_this()));
  }

  [[nodiscard]] bool has_later_attempt(const ListedVersion& version) const {
    const UploadState& state = version.committed.state;
    return state.is_live() &&
           state.latest_attempt.ordinal.value > query_.max_attempt_sequence.value_or(UINT64_MAX);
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

  // A fence makes the truck send the file again. The decision reads the holds for itself.
  void fence_unless_held(const ListedVersion& version) {
    read_holds(context_, version.key.truck,
               [this, self = shared_from_this(),
                version](const Expected<std::vector<catalog::Hold>>& holds) {
                 if (!holds) return callback_(make_unexpected(holds.error()));
                 const auto error = find_hold_error(*holds, version.key, version.committed.state);
                 if (!error) return fence_version(version);
                 hold_error_ = error;
                 held_keys_.insert(version.key);
                 read_versions();
               });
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

  // A temporary failure is preferred, since repeating the removal then deletes more.
  void report_results(const DeletionResults& results) const {
    catalog::RemoveResult total;
    std::optional<Error> failure = hold_error_;
    for (const Expected<catalog::RemoveResult>& result : results) {
      if (result) {
        std::ranges::copy(result->kept_keys, std::back_inserter(total.kept_keys));
      } else if (!failure || !failure->is_temporary()) {
        failure = result.error();
      }
    }
    failure ? callback_(make_unexpected(*failure)) : callback_(std::move(total));
  }

  Context& context_;
  const catalog::RemoveQuery query_;
  const std::uint64_t rules_revision_;
  Callback<catalog::RemoveResult> callback_;
  const TimePoint start_time_ = context_.now;
  ListScope scope_ = ListScope::kQuorum;
  std::vector<ListedVersion> versions_;
  std::map<VersionKey, storage::Attempt> fences_;
  std::set<VersionKey> held_keys_;  // They would have needed a fence.
  std::optional<Error> hold_error_;
};

class RemovalBatch : public std::enable_shared_from_this<RemovalBatch> {
 public:
  RemovalBatch(Context& context, std::vector<catalog::RemoveQuery> queries,
               Callback<DeletionResults> callback)
      : context_(context),
        results_(queries.size()),
        callback_(std::move(callback)),
        keeps_objects_(queries.front().keep_exported) {
    for (catalog::RemoveQuery& query : queries) {
      const std::size_t index = removals_.size();
      const catalog::VersionFilter& filter = query.filter;
      indexes_.try_emplace({filter.truck, filter.name, filter.upload_id.value()}, index);
      removals_.push_back(
          std::make_shared<Removal>(context, std::move(query), /*rules_revision=*/0));
    }
  }

  void read_versions() {
    std::vector<VersionKey> keys;
    keys.reserve(indexes_.size());
    for (const auto& [key, index] : indexes_) keys.push_back(key);
    read_unchecked_versions(context_, keys,
                            std::bind_front(&RemovalBatch::handle_versions, shared_from_this()));
  }

 private:
  void handle_versions(Expected<std::vector<ListedVersion>> versions) {
    if (!versions) return callback_(make_unexpected(versions.error()));
    std::vector<ListedVersion> batch;
    std::vector<std::size_t> batch_indexes;
    for (ListedVersion& version : *versions) {
      const std::size_t index = indexes_.at(version.key);
      if (!removals_[index]->selects_at_once(version)) continue;
      removals_[index].reset();
      batch.push_back(std::move(version));
      batch_indexes.push_back(index);
    }
    const auto start_step = [&](std::size_t index, const std::function<void()>& finish_step) {
      if (index < removals_.size()) return start_single_removal(index, finish_step);
      delete_on_replica(context_, std::move(batch), {.keeps_objects = keeps_objects_},
                        [this, batch_indexes, finish_step](const DeletionResults& results) {
                          for (std::size_t rank = 0; rank < results.size(); ++rank)
                            results_[batch_indexes[rank]] = results[rank];
                          finish_step();
                        });
    };
    Join::run_steps(context_, removals_.size() + (batch.empty() ? 0 : 1), start_step,
                    [self = shared_from_this()] { self->callback_(std::move(self->results_)); });
  }

  void start_single_removal(std::size_t index, const std::function<void()>& finish_step) {
    if (!removals_[index]) return finish_step();
    std::exchange(removals_[index], nullptr)
        ->start([this, index, finish_step](Expected<catalog::RemoveResult> result) {
          results_[index] = std::move(result);
          finish_step();
        });
  }

  Context& context_;
  DeletionResults results_;
  Callback<DeletionResults> callback_;
  const bool keeps_objects_;
  std::map<VersionKey, std::size_t> indexes_;  // Of the first query of each version.
  std::vector<std::shared_ptr<Removal>> removals_;
};

}  // namespace

void run_removal(Context& context, catalog::RemoveQuery query,
                 Callback<catalog::RemoveResult> callback, std::uint64_t rules_revision) {
  std::make_shared<Removal>(context, std::move(query), rules_revision)->start(std::move(callback));
}

void run_removal_batch(Context& context, std::vector<catalog::RemoveQuery> queries,
                       Callback<DeletionResults> callback) {
  std::make_shared<RemovalBatch>(context, std::move(queries), std::move(callback))->read_versions();
}

}  // namespace haul::cluster
