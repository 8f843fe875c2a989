#include "server/exporter/work/truck_pass.h"

#include <algorithm>
#include <functional>

#include "server/exporter/core/concurrent_steps.h"
#include "server/exporter/core/operation.h"
#include "server/exporter/core/version_rules.h"
#include "server/exporter/segment/root_update.h"
#include "server/exporter/segment/segment_search.h"
#include "server/exporter/work/record_verification.h"
#include "server/exporter/work/version_purge.h"
#include "upload/protocol/report_stamp.h"

namespace haul::exporter {
namespace {

using catalog::CatalogedVersion;
using storage::UploadRecord;
using storage::UploadState;

constexpr std::size_t kMaxStoreCallCount = 512;
constexpr std::size_t kMaxArchiveCallCount = 64;
// The first may only find a later root, and another server may write the next.
constexpr int kMaxUpdateCount = 3;
// These two keep an erased name for under 30 days, whatever `catalog_delay` is.
constexpr Duration kMaxTombstoneDelay = 24h;
constexpr int kForgetDelayFactor = 14;

bool is_name_reservation(const upload::VersionKey& key, const UploadState& state) {
  return storage::is_reservation_key(key) && !key.name.empty() &&
         key.name != upload::kSessionName &&
         state == UploadState{.reserved_ordinal = state.reserved_ordinal};
}

// No server has work to do for it, apart from evictions and events.
bool is_settled(const UploadState& state) {
  if (state.has_pending_intent() || needs_purge(state)) return false;
  if (state.is_removed()) return true;
  if (!state.is_complete() || state.completions.back().attempt != state.latest_attempt)
    return false;
  const storage::ExportRecord* object = state.find_object();
  if (object == nullptr || object->is_partial || state.is_retained(*object)) return false;
  // Format 1 recorded neither copies nor manifests.
  return state.latest_attempt.migrated_generation != 0 ||
         (object->is_copy && !needs_manifest(state) && find_covering_object(state, {}) != nullptr);
}

class TruckPass final : public Operation<> {
 public:
  TruckPass(const CatalogParts& parts, TruckBatch batch, ResultCallback callback)
      : Operation(std::move(callback)),
        parts_(parts),
        context_(parts.context),
        batch_(std::move(batch)) {}

  void start() {
    for (UploadRecord& record : batch_.records) {
      if (!storage::is_reservation_key(record.key) ||
          is_name_reservation(record.key, record.state)) {
        const Duration age = storage::compute_age(record, context_.store.get_uptime());
        items_.push_back({std::move(record), age});
      } else if (storage::is_policy_key(record.key)) {
        policy_records_.push_back(std::move(record));
      }
    }
    // The store knows which events are pending: those from before a webhook was configured are not.
    const bool may_await_events = batch_.is_checkpoint && context_.event_sender != nullptr;
    const auto find_events = [this](std::size_t index, const Callback<>& callback) {
      context_.store.find_unprocessed_record(
          items_[index].record.key, [this, index, callback](const auto& record) {
            items_[index].is_postponed = record && record->has_value();
            callback(get_outcome(record));
          });
    };
    run_steps(may_await_events ? items_.size() : 0, kMaxStoreCallCount, find_events,
              bind_next_step(&TruckPass::look_up_records));
  }

 private:
  struct Item {
    UploadRecord record;
    Duration local_age{};
    bool is_postponed = false;  // It stays out of the segments in this pass.
    std::optional<CatalogedVersion> cataloged;
    UploadState merged;
    Duration age{};  // Of `merged`.

    [[nodiscard]] bool is_included() const {
      if (!cataloged) return false;
      return cataloged->is_forgotten
                 ? cataloged->state.is_covered(merged.latest_attempt) && is_settled(merged)
                 : merged == cataloged->state;
    }
  };

  Callback<> bind_next_step(void (TruckPass::*step)()) {
    return context_.defer_callback(bind_success_step([this, step] { (this->*step)(); }));
  }

  [[nodiscard]] Duration get_delay(const UploadState& state) const {
    const Duration delay = context_.config.catalog_delay;
    return state.is_removed() ? std::min(delay, kMaxTombstoneDelay) : delay;
  }

  [[nodiscard]] Duration get_forget_delay() const {
    return kForgetDelayFactor * std::min(context_.config.catalog_delay, kMaxTombstoneDelay);
  }

  void look_up_records() {
    root_ =
        context_.store.find_catalog_root(batch_.truck).value_or(storage::AgedRoot{batch_.truck});
    root_uptime_ = context_.store.get_uptime();
    if (root_.root.number == 0 || items_.empty())
      return handle_versions(catalog::CatalogedVersions(items_.size()));
    std::vector<upload::VersionKey> keys;
    keys.reserve(items_.size());
    for (const Item& item : items_) keys.push_back(item.record.key);
    find_segment_entries(parts_.segments, root_, std::move(keys),
                         bind_success_step([this](catalog::CatalogedVersions versions) {
                           handle_versions(std::move(versions));
                         }));
  }

  void handle_versions(catalog::CatalogedVersions versions) {
    for (std::size_t index = 0; index < items_.size(); ++index) {
      Item& item = items_[index];
      item.cataloged = std::move(versions[index]);
      item.merged = item.cataloged ? storage::merge_states(item.cataloged->state, item.record.state)
                                   : item.record.state;
      item.age = item.cataloged ? catalog::merge_ages(*item.cataloged, item.record.state,
                                                      item.local_age, item.merged)
                                : item.local_age;
    }
    if (!batch_.is_checkpoint) return update_index();
    if (std::exchange(has_repeated_purges_, true)) return write_root();
    run_steps(items_.size(), kMaxArchiveCallCount, std::bind_front(&TruckPass::repeat_purge, this),
              bind_next_step(&TruckPass::write_root));
  }

  [[nodiscard]] static bool belongs_in_segments(const Item& item) {
    return storage::is_reservation_key(item.record.key) ||
           (!item.is_postponed && is_settled(item.merged));
  }

  // The scrub's one repetition, since a late write may have recreated an object. A version that
  // reached the segments before its removal has no write in flight.
  void repeat_purge(std::size_t index, const Callback<>& callback) {
    Item& item = items_[index];
    if (!item.merged.is_removed() || !belongs_in_segments(item) || item.cataloged ||
        item.merged.kept_attempt >= item.merged.removed_attempt) {
      return callback({});
    }
    item.is_postponed = item.age < get_delay(item.merged);
    if (item.is_postponed) return callback({});
    purge_version(context_, parts_.manifests, item.record.key, item.merged.seal,
                  [&item, callback](const auto& result) {
                    item.is_postponed = !result;
                    callback({});
                  });
  }

  void write_root() {
    RootChange change{root_, {}, get_forget_delay()};
    for (const Item& item : items_) {
      if (item.is_included() || !belongs_in_segments(item)) continue;
      change.versions.push_back(
          {item.record.key, item.merged,
           storage::is_reservation_key(item.record.key) ? Duration() : item.age});
    }
    const std::optional<std::int64_t>& removal_age_ms = root_.root.removal_age_ms;
    const bool is_forgetting_due =
        update_count_ == 0 && removal_age_ms &&
        *removal_age_ms * 1ms + Duration(root_.age_ns) >= change.forget_delay;
    if (change.versions.empty() && !is_forgetting_due) return write_manifests();
    if (++update_count_ > kMaxUpdateCount || !may_change_catalog(context_) ||
        context_.coordinator.get_replica_rank(batch_.truck) != 0U) {
      return finish(make_error(ErrorCause::kUnavailable,
                               "another server may write the catalog of truck {:?}", batch_.truck));
    }
    update_root(context_, parts_.segments, std::move(change),
                bind_success_step([this](const UpdatedRoot& root) {
                  commit_root(context_, batch_.truck, root.summary,
                              context_.defer_callback(
                                  bind_success_step([this, root] { merge_root_age(root); })));
                }));
  }

  // A root's age starts at its commit, so every entry would lose the duration of the update.
  void merge_root_age(const UpdatedRoot& root) {
    const Duration age = context_.store.get_uptime() - root_uptime_;
    if (!root.was_written || !storage::should_adopt_age({}, age)) return look_up_records();
    context_.store.merge_age(
        storage::make_root_key(batch_.truck),
        storage::get_age_marker({.catalog_root = root.summary}), age,
        [callback = bind_next_step(&TruckPass::look_up_records)](
            const Expected<UploadRecord>& record) { callback(get_outcome(record)); });
  }

  void write_manifests() {
    const auto write_manifest = [this](std::size_t index, const Callback<>& callback) {
      const auto write_entry = [this, callback](catalog::Version version) {
        parts_.manifests.write_entry(
            std::move(version),
            [this, callback](const Expected<storage::ManifestReference>& written) {
              if (written && parts_.later_manifests != nullptr) {
                parts_.later_manifests->insert({.number = written->number,
                                                .sha256 = written->sha256,
                                                .stream = written->stream});
              }
              callback(get_outcome(written));
            });
      };
      if (index >= items_.size()) {
        UploadRecord& record = policy_records_[index - items_.size()];
        return write_entry({std::move(record.key), std::move(record.state)});
      }
      const Item& item = items_[index];
      const UploadState& state = item.merged;
      const bool may_have_entry = state.manifest || is_in_archive(state) ||
                                  state.removal_intent != storage::RemovalIntent();
      if (!may_have_entry || belongs_in_segments(item)) return callback({});
      // This disk's state may have changes that were never committed.
      context_.coordinator.read_version(
          item.record.key, context_.defer_callback(
                               [callback, write_entry](Expected<catalog::SizedVersion> committed) {
                                 committed ? write_entry(std::move(*committed))
                                           : callback(make_unexpected(committed.error()));
                               }));
    };
    run_steps(items_.size() + policy_records_.size(), kMaxStoreCallCount, write_manifest,
              context_.defer_callback(bind_step([this](const Expected<>& result) {
                result_ = result;
                update_index();
              })));
  }

  void update_index() {
    run_steps(items_.size(), kMaxStoreCallCount, std::bind_front(&TruckPass::update_record, this),
              context_.defer_callback(bind_success_step([this] { finish(result_); })));
  }

  void update_record(std::size_t index, const Callback<>& callback) {
    Item& item = items_[index];
    const bool is_reservation = storage::is_reservation_key(item.record.key);
    // With this proof, a restarted agent resumes the upload while the archive is down.
    if (!is_reservation && item.merged.is_live() && item.merged.may_lack_cataloged_seal(root_.root))
      item.merged.unsealed_root_number = root_.root.number;
    if (item.merged != item.record.state && !is_reservation) {
      context_.store.merge_state(
          item.record.key, item.merged,
          [callback](const Expected<UploadRecord>& record) { callback(get_outcome(record)); });
      return context_.store.merge_age(item.record.key, storage::get_age_marker(item.merged),
                                      item.age, [](const auto&) {});
    }
    const bool is_old =
        is_reservation || item.merged.is_removed() || item.age >= get_delay(item.merged);
    if (!is_old || !item.is_included() || item.record.copy.get_stored_size() > 0 ||
        !may_change_catalog(context_))
      return callback({});
    context_.store.drop_record(std::move(item.record), callback);
  }

  const CatalogParts parts_;
  Context& context_;
  TruckBatch batch_;
  std::vector<Item> items_;
  std::vector<UploadRecord>
      policy_records_;  // Holds and rules. They stay in the index and the manifests.
  storage::AgedRoot root_;
  Duration root_uptime_{};  // When the age of `root_` was read.
  int update_count_ = 0;
  bool has_repeated_purges_ = false;

  Expected<> result_;
};

}  // namespace

// A partition that has not merged is in a handoff, and so has no stable map.
bool may_change_catalog(const Context& context) {
  return context.may_evict() && context.archive.is_writable() &&
         context.archive.is_location_confirmed() && context.archive.is_index_complete() &&
         !context.coordinator.needs_archive_check() &&
         context.coordinator.get_stable_map_version() != 0;
}

void run_truck_pass(const CatalogParts& parts, TruckBatch batch, Callback<> callback) {
  start_operation<TruckPass>(parts, std::move(batch), std::move(callback));
}

void commit_root(Context& context, const std::string& truck, const storage::CatalogRoot& root,
                 const Callback<>& callback) {
  const upload::VersionKey key = storage::make_root_key(truck);
  context.coordinator.commit_state(
      key, {.catalog_root = root}, [=, &context](const Expected<>& result) {
        if (!result) return callback(result);
        context.store.merge_state(
            key, {.catalog_root = root},
            [callback](const Expected<UploadRecord>& record) { callback(get_outcome(record)); });
      });
}

}  // namespace haul::exporter
