#include "server/exporter/work/checkpoint_pass.h"

#include <algorithm>
#include <memory>

#include "server/exporter/core/concurrent_steps.h"
#include "server/exporter/manifest/manifest_log.h"
#include "server/exporter/segment/root_update.h"

namespace haul::exporter {
namespace {

constexpr Duration kMinPassInterval = 1s;
constexpr Duration kMaxPassInterval = 12h;
// Also after a failure. A restart then has no further load, and frequent ones cannot prevent a
// pass.
constexpr Duration kMaxFirstPassDelay = 10min;
constexpr Duration kMergePollInterval = 250ms;
// A partition with two replicas that are down is left to a later pass.
constexpr Duration kMinMergeTimeout = 5s;
constexpr Duration kMaxMergeTimeout = 5min;
constexpr std::size_t kMaxCollectionCount = 16;

}  // namespace

std::vector<storage::AgedRoot> list_own_roots(const Context& context) {
  std::vector<storage::AgedRoot> roots;
  for (auto root = context.store.find_next_catalog_root(""); root;
       root = context.store.find_next_catalog_root(root->truck + '\0')) {
    if (context.coordinator.get_replica_rank(root->truck) == 0U) roots.push_back(*root);
  }
  return roots;
}

template <typename Step>
auto CheckpointPass::bind_step(Step step) {
  return context_.defer_callback([this, step = std::move(step)](auto result) {
    if (!result) return finish_pass(make_unexpected(result.error()));
    if constexpr (std::is_invocable_v<const Step&>) {
      step();
    } else {
      step(std::move(*result));
    }
  });
}

CheckpointPass::CheckpointPass(const CatalogParts& parts, TimePoint now)
    : parts_(parts), context_(parts.context) {
  timer_.time = now + std::min(get_interval(), kMaxFirstPassDelay);
}

Duration CheckpointPass::get_interval() const {
  return std::clamp(context_.config.catalog_delay / 2, kMinPassInterval, kMaxPassInterval);
}

TimePoint CheckpointPass::get_next_deadline() const {
  return pass_ || context_.archive.is_readable() ? timer_.time : kNever;
}

void CheckpointPass::process(TimePoint now) {
  if (now < get_next_deadline()) return;
  timer_.time = kNever;
  pass_ ? await_merges(now) : start_pass();
}

void CheckpointPass::start_pass() {
  pass_ = Pass();
  if (!may_change_catalog(context_)) {
    return context_.store.find_next_catalog_root("") ? pass_index() : finish_pass({});
  }
  pass_->map_version = context_.coordinator.get_stable_map_version();
  const std::vector<std::uint32_t> own =
      context_.coordinator.list_own_partitions(TimePoint::min()).merged_partitions;
  pass_->deletes_manifests = !own.empty() && own.front() == 0;
  read_checkpoints(context_, checkpoints_, bind_step([this](Checkpoints checkpoints) {
                     checkpoints_ = std::move(checkpoints);
                     take_cursors();
                   }));
}

void CheckpointPass::take_cursors() {
  catalog::ManifestCursors cursors = context_.coordinator.get_manifest_cursors();
  for (const auto& [key, checkpoint] : checkpoints_) {
    if (checkpoint) raise_cursors(cursors, get_cursors(*checkpoint));
  }
  const auto set_cursors = bind_step([this](catalog::ManifestCursors advanced) {
    pass_->cursors = std::move(advanced);
    pass_->cursor_time = context_.jobs.get_time();
    // Another checkpoint's cursors may cover entries that only the replicas of a later map have.
    context_.coordinator.confirm_map(bind_step([this] { await_merges(context_.jobs.get_time()); }));
  });
  if (!pass_->deletes_manifests)
    return set_cursors(Expected<catalog::ManifestCursors>(std::move(cursors)));
  commit_unread_manifests(context_, std::move(cursors), set_cursors);
}

void CheckpointPass::await_merges(TimePoint now) {
  pass_->partitions = context_.coordinator.list_own_partitions(pass_->cursor_time);
  if (!pass_->partitions.has_unmerged_partition ||
      now - pass_->cursor_time >= std::clamp(get_interval(), kMinMergeTimeout, kMaxMergeTimeout)) {
    return pass_index();
  }
  timer_.time = now + kMergePollInterval;
}

void CheckpointPass::pass_index() {
  const auto is_checkpoint = [this](const std::string& truck) {
    return pass_->map_version != 0 &&
           std::ranges::binary_search(pass_->partitions.merged_partitions,
                                      context_.coordinator.get_partition(truck));
  };
  CatalogParts parts = parts_;
  parts.later_manifests = &pass_->later_manifests;
  run_index_pass(parts, {}, is_checkpoint,
                 bind_step([this](const IndexPassResult& result) { collect_garbage(result); }));
}

void CheckpointPass::collect_garbage(const IndexPassResult& result) {
  pass_->failure = result.failure;
  if (pass_->map_version == 0) return finish_pass({});
  for (const std::string& truck : result.failed_trucks)
    std::erase(pass_->partitions.merged_partitions, context_.coordinator.get_partition(truck));
  // The previous process may have ended between the drop of an erased name and the compaction.
  if (context_.store.find_next_catalog_root("") && !std::exchange(has_compacted_, true))
    context_.store.request_compaction();
  const auto roots = std::make_shared<std::vector<storage::AgedRoot>>(list_own_roots(context_));
  const auto collect_truck = [this, roots](std::size_t index, const Callback<>& callback) {
    const storage::AgedRoot& root = (*roots)[index];
    // A first root replaces no segment.
    if (std::exchange(collected_root_numbers_[root.truck], root.root.number) == root.root.number ||
        root.root.number == 1)
      return callback({});
    collect_segments(context_, parts_.segments, root,
                     [this, truck = root.truck, callback](const Expected<>& collected) {
                       if (!collected) collected_root_numbers_.erase(truck);
                       // A locked segment is deleted by a later pass.
                       if (!collected && collected.error().cause != ErrorCause::kPermissionDenied)
                         pass_->failure = collected.error();
                       callback({});
                     });
  };
  run_steps(roots->size(), kMaxCollectionCount, collect_truck,
            bind_step([this] { write_own_checkpoint(); }));
}

void CheckpointPass::write_own_checkpoint() {
  const std::vector<std::uint32_t>& partitions = pass_->partitions.merged_partitions;
  if (!may_change_catalog(context_) ||
      context_.coordinator.get_stable_map_version() != pass_->map_version || partitions.empty()) {
    pass_->map_version = 0;
    return finish_pass({});
  }
  Checkpoint checkpoint{.partition_count = pass_->partitions.partition_count,
                        .partitions = partitions};
  checkpoint.later_manifests.assign(pass_->later_manifests.begin(), pass_->later_manifests.end());
  for (const auto& [stream, number] : pass_->cursors)
    checkpoint.cursors.push_back({stream, number});
  for (storage::AgedRoot& root : list_own_roots(context_)) {
    if (std::ranges::binary_search(partitions, context_.coordinator.get_partition(root.truck))) {
      checkpoint.roots.push_back({std::move(root.truck), std::move(root.root)});
    }
  }
  const auto read_again = bind_step([this] {
    read_checkpoints(context_, checkpoints_, bind_step([this](Checkpoints checkpoints) {
                       checkpoints_ = std::move(checkpoints);
                       delete_replaced_objects();
                     }));
  });
  // An idle cluster writes none, unless a damaged one needs successors.
  const auto is_equal = [&](const auto& entry) {
    checkpoint.number = entry.second->number;
    return *entry.second == checkpoint;
  };
  if (std::ranges::all_of(checkpoints_,
                          [](const auto& entry) { return entry.second != nullptr; }) &&
      std::ranges::any_of(checkpoints_, is_equal)) {
    return read_again(Expected<>());
  }
  write_checkpoint(context_, checkpoints_, std::move(checkpoint), read_again);
}

void CheckpointPass::delete_replaced_objects() {
  if (const Expected<> writable = context_.archive.check_writable(); !writable)
    return finish_pass(writable);
  const std::vector<std::string> keys =
      list_replaced_checkpoints(checkpoints_, pass_->partitions.partition_count);
  const auto delete_checkpoint = [this, keys](std::size_t index, const Callback<>& callback) {
    context_.target->delete_object(
        keys[index],
        classify_refusal(*context_.target, keys[index], [callback](const Expected<>& result) {
          callback(!result && result.error().cause == ErrorCause::kPermissionDenied ? Expected<>()
                                                                                    : result);
        }));
  };
  run_steps(keys.size(), kMaxCollectionCount, delete_checkpoint, bind_step([this] {
              const catalog::ManifestCursors horizon = compute_horizon(checkpoints_);
              if (!pass_->deletes_manifests || horizon == deleted_horizon_) return finish_pass({});
              delete_manifests(context_, horizon, bind_step([this, horizon] {
                                 deleted_horizon_ = horizon;
                                 finish_pass({});
                               }));
            }));
}

void CheckpointPass::finish_pass(const Expected<>& result) {
  const Pass pass = *std::exchange(pass_, std::nullopt);
  const std::optional<Error> failure = result ? pass.failure : result.error();
  const TimePoint now = context_.jobs.get_time();
  failure ? timer_.record_failure("the catalog's checkpoint", *failure, now)
          : timer_.record_success();

  const bool is_incomplete =
      failure ||
      (context_.may_evict() && (pass.map_version == 0 || pass.partitions.has_unmerged_partition));
  timer_.time =
      now + (is_incomplete ? std::min(get_interval(), kMaxFirstPassDelay) : get_interval());
}

}  // namespace haul::exporter
