#include "server/exporter/manifest/index_rebuild.h"

#include <algorithm>
#include <memory>

#include "server/exporter/core/concurrent_steps.h"
#include "server/exporter/core/operation.h"
#include "server/exporter/manifest/manifest.h"
#include "server/exporter/segment/latest_roots.h"

namespace haul::exporter {
namespace {

using catalog::kTimeKeyedStream;
using catalog::RestoreScope;

constexpr std::size_t kMaxRootCommitCount = 256;
constexpr std::size_t kMaxManifestCheckCount = 32;

}  // namespace

IndexRebuild::IndexRebuild(Context& context) : context_(context) {
  if (!context.target) return;
  if (context.config.rebuild_index) {
    request_pass(RestoreScope::kAll);
  } else if (context.is_single_server) {
    request_pass(RestoreScope::kUnread);
    // A disk without records takes the archive's cluster id. If it has never read the archive, it
    // may be a replacement, whatever ran on it before.
    context.archive.set_rebuilding(true);
    context.archive.set_rebuilding(context.store.is_empty() &&
                                   context.coordinator.get_manifest_cursors().empty() &&
                                   !has_upgrade_cursor(context.store));
  }
}

void IndexRebuild::restore_index(RestoreScope scope, Callback<> callback) {
  callbacks_.push_back(std::move(callback));
  // That pass reads every manifest.
  if (context_.config.rebuild_index && !context_.archive.is_index_complete()) return;
  request_pass(scope);
}

// A step of another pass may be in progress, so run_step() replaces that pass.
void IndexRebuild::request_pass(RestoreScope scope) {
  if (context_.archive.is_index_complete()) timer_.time = TimePoint{};
  is_full_pass_required_ |= scope == RestoreScope::kAll;
  requested_scope_ = is_full_pass_required_ ? RestoreScope::kAll : scope;
  context_.archive.set_index_phase(IndexPhase::kIncomplete);
  if (is_full_pass_required_) context_.archive.set_rebuilding(true);
}

IndexRebuild::Pass IndexRebuild::plan_pass(RestoreScope scope) const {
  const KeyLayout& layout = context_.archive.get_layout();
  Pass pass{.scope = scope};
  if (scope != RestoreScope::kAll) pass.start_cursors = context_.coordinator.get_manifest_cursors();
  if (scope != RestoreScope::kAll && !pass.start_cursors.contains(kTimeKeyedStream)) {
    const UpgradeCursor cursor = get_upgrade_cursor(context_);
    const bool has_old_keys = !context_.is_single_server && cursor.number > 0;
    pass.reads_old_time_keys =
        has_old_keys && has_read_recent_time_keys_ && scope == RestoreScope::kUnread;
    pass.omits_time_keys = has_old_keys && !pass.reads_old_time_keys;
    pass.start_cursors[kTimeKeyedStream] =
        pass.reads_old_time_keys ? cursor.read_number : cursor.number;
    pass.progress.last_optional_number = cursor.last_number;
    // The manifests of format 1 may be another installation's, and would mark events as delivered.
    if (!has_upgrade_cursor(context_.store) && layout.is_owner && context_.is_single_server &&
        !context_.config.cluster_id) {
      pass.stage = Stage::kCompareFormat1;
    }
  }
  pass.end_cursors = pass.start_cursors;
  pass.listings = pass.stage != Stage::kCompareFormat1
                      ? ManifestListing::plan_listings(layout, pass.start_cursors)
                      : std::vector{ManifestListing::plan_format1_listing()};
  return pass;
}

TimePoint IndexRebuild::get_next_deadline() const {
  if (context_.archive.is_index_complete() || !context_.archive.is_readable()) return kNever;
  return timer_.time;
}

void IndexRebuild::process(TimePoint now) {
  if (now >= get_next_deadline()) run_step();
}

void IndexRebuild::run_step() {
  timer_.time = kNever;
  // Other replicas have read the manifests meanwhile.
  if (!is_full_pass_required_ && !context_.coordinator.needs_archive_check())
    return complete_index();
  if (const auto scope = std::exchange(requested_scope_, std::nullopt)) {
    pass_ = plan_pass(*scope);
    // The whole time-keyed stream may take hours.
    if (pass_->reads_old_time_keys) context_.archive.set_index_phase(IndexPhase::kStalled);
  }
  if (pass_->are_checkpoints_due) return restore_checkpoints();
  if (!pass_->listed_keys.empty()) return restore_keys(pass_->listed_keys);
  std::erase_if(pass_->listings, std::mem_fn(&ManifestListing::is_finished));
  pass_->listings.empty() ? start_next_stage() : list_pages();
}

void IndexRebuild::restore_checkpoints() {
  read_checkpoints(
      context_, pass_->checkpoints,
      context_.defer_callback([this](const Expected<Checkpoints>& checkpoints) {
        if (!checkpoints) return handle_failure(checkpoints.error());
        for (const auto& [key, checkpoint] : *checkpoints) {
          if (checkpoint) continue;
          return handle_failure(
              {ErrorCause::kDamaged,
               fmt::format("checkpoint {} is damaged; restore it, or delete it", key)});
        }
        check_later_manifests(*checkpoints);
      }));
}

// The horizon hides the earlier manifests of their entries. See models/checkpoint.m.
void IndexRebuild::check_later_manifests(const Checkpoints& checkpoints) {
  catalog::ManifestCursors cursors = compute_horizon(checkpoints);
  raise_cursors(cursors, pass_->end_cursors);
  std::vector<std::string> keys;
  for (const auto& [key, checkpoint] : checkpoints) {
    for (const storage::ManifestReference& manifest : checkpoint->later_manifests) {
      if (manifest.number > cursors[manifest.stream])
        keys.push_back(make_manifest_key(context_.archive.get_layout(), manifest));
    }
  }
  const auto check_manifest = [this, keys](std::size_t index, const Callback<>& callback) {
    check_existence(
        *context_.target, keys[index],
        [this, key = keys[index], callback](const Expected<bool>& exists) {
          if (exists != false) return callback(get_outcome(exists));
          callback(make_error(
              ErrorCause::kDamaged,
              "a checkpoint needs manifest {}, which is missing; restore it, or delete every "
              "checkpoint below {} to read the earlier manifests instead, and then check the holds "
              "and the retention rules",
              key, context_.archive.get_layout().get_checkpoint_prefix()));
        });
  };
  run_steps(keys.size(), kMaxManifestCheckCount, check_manifest,
            context_.defer_callback([this, checkpoints](const Expected<>& result) {
              result ? search_roots(checkpoints) : handle_failure(result.error());
            }));
}

// A root that no checkpoint names would otherwise be adopted while the servers answer, after they
// have granted its ordinals again. Its predecessor's segments may also be deleted.
void IndexRebuild::search_roots(Checkpoints checkpoints) {
  const bool has_horizon = !compute_horizon(checkpoints).empty();
  // A backup may have every root of the checkpoints, and a copy of the archive later ones.
  if (pass_->stage == Stage::kLateCheckpoints ||
      (has_horizon && pass_->scope == RestoreScope::kUnread)) {
    return restore_roots(std::move(checkpoints), {});
  }
  const auto handle_roots = [this, checkpoints, has_horizon](const Expected<LatestRoots>& found) {
    if (!found) return handle_failure(found.error());
    if (!has_horizon && !found->damaged_keys.empty()) {
      return handle_failure(
          {ErrorCause::kDamaged,
           fmt::format("catalog object {} is damaged; restore it, or delete it to "
                       "accept that the index may lack its truck's history",
                       found->damaged_keys.front())});
    }
    if (found->roots.empty() || !checkpoints.empty() || context_.store.find_next_catalog_root(""))
      return restore_roots(checkpoints, found->roots);
    // Only the disks of a truck's replicas show whether its root is in use.
    const auto is_own = [this](const TruckRoot& root) {
      return context_.coordinator.get_replica_rank(root.truck).has_value();
    };
    if (std::ranges::none_of(found->roots, is_own)) return restore_roots({}, {});
    check_abandoned_upgrade(
        context_.defer_callback([this, roots = found->roots](const Expected<>& result) {
          result ? restore_roots({}, roots) : handle_failure(result.error());
        }));
  };
  // A reboot must not wait for a request per truck.
  find_latest_roots(context_, merge_roots(has_horizon ? checkpoints : Checkpoints()),
                    context_.defer_callback(handle_roots));
}

// Release 0.2 starts only without checkpoints, and then reuses the ordinals of the roots' entries.
void IndexRebuild::check_abandoned_upgrade(Callback<> callback) {
  const KeyLayout& layout = context_.archive.get_layout();
  const bool is_converted = has_upgrade_cursor(context_.store) &&
                            !context_.coordinator.get_manifest_cursors().contains(kTimeKeyedStream);
  const auto handle_page = [layout, is_converted,
                            callback = std::move(callback)](const Expected<KeyPage>& page) {
    if (!page) return callback(make_unexpected(page.error()));
    const auto is_time_keyed = [&](const std::string& key) {
      return key < layout.get_stream_prefix() && get_manifest_position(key).number > 0;
    };
    if (!is_converted && std::ranges::none_of(page->keys, is_time_keyed)) return callback({});
    callback(make_error(
        ErrorCause::kDamaged,
        "the archive has a catalog without a checkpoint, which release 0.2 may have outdated; "
        "restore the checkpoints below {}, or, after a rollback or if there never was one, move "
        "the objects below {} away",
        layout.get_checkpoint_prefix(), layout.get_catalog_prefix()));
  };
  context_.target->list_objects(layout.get_manifest_prefix(), "", handle_page);
}

void IndexRebuild::restore_roots(Checkpoints checkpoints,
                                 const std::vector<TruckRoot>& latest_roots) {
  Checkpoints added = checkpoints;
  std::erase_if(added,
                [this](const auto& entry) { return pass_->checkpoints.contains(entry.first); });
  const auto roots = std::make_shared<std::vector<TruckRoot>>();
  std::map<std::string, storage::CatalogRoot> merged = merge_roots(added);
  for (const auto& [truck, root] : latest_roots) merged[truck] = std::max(merged[truck], root);
  for (auto& [truck, root] : merged) roots->push_back({truck, std::move(root)});
  const auto restore_root = [this, roots](std::size_t index, const Callback<>& callback) {
    const auto& [truck, root] = (*roots)[index];
    context_.coordinator.restore_state(
        storage::make_root_key(truck), {.catalog_root = root},
        [callback](const Expected<catalog::RestoreOutcome>& outcome) {
          callback(outcome.map([](auto) {}));
        });
  };
  const auto handle_result = [this,
                              checkpoints = std::move(checkpoints)](const Expected<>& result) {
    if (!result) return handle_failure(result.error());
    timer_.time = TimePoint{};
    pass_->checkpoints = checkpoints;
    pass_->are_checkpoints_due = false;
    const catalog::ManifestCursors horizon = compute_horizon(checkpoints);
    raise_cursors(pass_->start_cursors, horizon);
    raise_cursors(pass_->end_cursors, horizon);
  };
  run_steps(roots->size(), kMaxRootCommitCount, restore_root,
            context_.defer_callback(handle_result));
}

void IndexRebuild::list_pages() {
  struct Step {
    std::size_t awaited_count = 0;
    std::optional<Error> failure;
  };
  const auto step = std::make_shared<Step>(Step{pass_->listings.size()});
  for (ManifestListing& listing : pass_->listings) {
    const auto handle_page = [this, step, &listing](const Expected<KeyPage>& page) {
      if (page) {
        std::ranges::move(listing.select_keys(*page, pass_->start_cursors),
                          std::back_inserter(pass_->listed_keys));
      } else {
        step->failure = page.error();
      }
      if (--step->awaited_count > 0) return;
      if (step->failure) return handle_failure(*step->failure);
      timer_.time = TimePoint{};
    };
    listing.list_page(*context_.target, context_.defer_callback(handle_page));
  }
}

void IndexRebuild::restore_keys(std::vector<std::string> keys) {
  const auto handle_result = [this](const Expected<>& result) {
    if (!result) return handle_failure(result.error());
    timer_.time = TimePoint{};
    const std::vector<std::string> restored_keys = std::exchange(pass_->listed_keys, {});
    if (pass_->stage == Stage::kDamaged) return finish_pass();
    timer_.record_success();
    if (pass_->stage != Stage::kCompareFormat1) pass_->manifest_count += restored_keys.size();
    if (pass_->stage != Stage::kStreams) return;
    for (const std::string& key : restored_keys) {
      const auto [stream, number] = get_manifest_position(key);
      pass_->end_cursors[stream] = std::max(pass_->end_cursors[stream], number);
    }
    // Further manifests may have the last time.
    if (const std::uint64_t number = pass_->end_cursors[kTimeKeyedStream];
        pass_->reads_old_time_keys && number > 0 && pass_->progress.damaged_keys.empty()) {
      store_read_number(context_, number - 1);
    }
  };
  restore_manifests(
      context_, std::move(keys),
      pass_->stage == Stage::kCompareFormat1 ? RestoreMode::kCompare : RestoreMode::kCommit,
      pass_->progress, context_.defer_callback(handle_result));
}

void IndexRebuild::start_next_stage() {
  const KeyLayout& layout = context_.archive.get_layout();
  timer_.time = TimePoint{};
  if (pass_->stage == Stage::kCompareFormat1) {
    pass_->stage = Stage::kStreams;
    pass_->listings = ManifestListing::plan_listings(layout, pass_->start_cursors);
  } else if (pass_->stage == Stage::kStreams && pass_->scope == RestoreScope::kAll &&
             layout.is_owner) {
    pass_->stage = Stage::kFormat1;
    pass_->listings = {ManifestListing::plan_format1_listing()};
  } else if (pass_->stage < Stage::kLateCheckpoints) {
    pass_->stage = Stage::kLateCheckpoints;
    pass_->are_checkpoints_due = true;
  } else {
    pass_->stage = Stage::kDamaged;
    finish_pass();
  }
}

void IndexRebuild::finish_pass() {
  // The target was just mounted, or another pass replaces this one.
  if (!context_.archive.is_readable() || requested_scope_) return;
  // Any upload, or any removal, may be in a damaged manifest alone.
  if (const std::set damaged_keys = std::exchange(pass_->progress.damaged_keys, {});
      !damaged_keys.empty()) {
    pass_->listed_keys.assign(damaged_keys.begin(), damaged_keys.end());
    return handle_failure(
        {ErrorCause::kDamaged,
         fmt::format("{} manifests are damaged, such as {}; restore each, or delete it to accept "
                     "that the index may lack its uploads and removals",
                     damaged_keys.size(), *damaged_keys.begin())});
  }
  // An operator expects manifests.
  const Expected<>& external_check = context_.archive.get_external_check();
  const KeyLayout& layout = context_.archive.get_layout();
  if (context_.config.rebuild_index && pass_->scope == RestoreScope::kAll &&
      pass_->manifest_count == 0 && pass_->checkpoints.empty() &&
      (!external_check || !layout.is_owner)) {
    requested_scope_ = RestoreScope::kAll;
    if (!external_check) return handle_failure(external_check.error());
    return handle_failure({ErrorCause::kWrongCluster,
                           fmt::format("the archive has no manifest of cluster {}; see its {}",
                                       to_hex(layout.cluster_id), kOwnerKey)});
  }
  if (pass_->manifest_count > 0 || context_.config.rebuild_index) {
    spdlog::info("the index is rebuilt from {} manifests", pass_->manifest_count);
  }
  catalog::ManifestCursors cursors = std::move(pass_->end_cursors);
  // Even an empty stream gets this cursor, which records that a pass has ended.
  cursors[kTimeKeyedStream] = std::max<std::uint64_t>(cursors[kTimeKeyedStream], 1);
  for (const std::uint64_t stream : pass_->progress.uncommitted_streams) cursors.erase(stream);
  const bool omits_time_keys = pass_->omits_time_keys;
  if (omits_time_keys) cursors.erase(kTimeKeyedStream);
  context_.coordinator.merge_manifest_cursors(cursors);
  if (!omits_time_keys || pass_->scope == RestoreScope::kRecent) complete_index();
  if (!omits_time_keys) return;
  has_read_recent_time_keys_ = true;
  context_.coordinator.note_recent_manifests_read();
  request_pass(RestoreScope::kUnread);
}

void IndexRebuild::complete_index() {
  pass_.reset();
  requested_scope_.reset();
  timer_.record_success();
  is_full_pass_required_ = false;
  context_.archive.set_index_phase(IndexPhase::kComplete);
  context_.archive.set_rebuilding(false);
  for (const Callback<>& callback : std::exchange(callbacks_, {})) callback({});
}

void IndexRebuild::handle_failure(const Error& error) {
  timer_.record_failure("reading the manifests", error, context_.jobs.get_time());
  if (!is_full_pass_required_ && !context_.coordinator.may_lack_history() &&
      timer_.consecutive_failure_count > 1) {
    context_.archive.set_index_phase(IndexPhase::kStalled);
  }
}

}  // namespace haul::exporter
