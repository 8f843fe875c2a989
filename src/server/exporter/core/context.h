// What the exporter's parts share.
#pragma once

#include "server/exporter/core/environment.h"
#include "server/exporter/core/keys.h"
#include "server/exporter/core/loss_reporter.h"
#include "server/exporter/core/memory_budget.h"
#include "server/exporter/core/retrying_target.h"
#include "server/storage/job_queue.h"

namespace haul::exporter {

struct Context {
  Context(const ExportConfig& export_config, const Environment& environment, TimePoint now)
      : config(export_config),
        store(environment.store),
        coordinator(environment.coordinator),
        random(environment.random),
        event_sender(environment.event_sender),
        is_single_server(environment.is_single_server),
        jobs(environment.executor, now),

        // The rest is for the extents that overlap the ends of a part, and for fragmentation.
        // Two parts fit if they can, so that one truck does not exclude all others.
        memory(std::max(
                   config.get_buffer_bytes() / 8 * 7,
                   config.get_buffer_bytes() >= 2 * config.part_bytes ? 2 * config.part_bytes : 0),
               config.part_bytes) {
    if (environment.target != nullptr) target.emplace(*environment.target, environment.random);
    if (environment.former_target != nullptr) {
      former_target.emplace(*environment.former_target, environment.random);
    }
  }

  // The one with the manifests of `read_layout`.
  Target& get_manifest_source() {
    return reads_former_target && !layout ? *former_target : *target;
  }

  // Exports, evictions, purges and the scrub wait while it is true.
  [[nodiscard]] bool is_export_paused() const {
    return !layout ||
           (!is_index_complete && (!has_optional_pass_failed || statistics.is_rebuilding));
  }

  // Also true until the target was first checked.
  [[nodiscard]] bool may_evict() const { return config.evict && external_check; }

  // A callback that runs `handler` inside the exporter's process(), where jobs.get_time() is
  // current.
  template <typename Handler>
  auto defer_callback(Handler handler) {
    return [this, handler = std::move(handler)](auto result) {
      jobs.post_result(handler, std::move(result));
    };
  }

  ExportConfig config;
  storage::Store& store;
  catalog::Coordinator& coordinator;
  RandomSource& random;
  std::optional<RetryingTarget> target;
  std::optional<RetryingTarget> former_target;
  EventSender* event_sender;
  bool is_single_server;
  std::int64_t start_unix_seconds = store.get_unix_seconds();
  storage::JobQueue jobs;
  MemoryBudget memory;
  ExportStatistics statistics;
  LossReporter losses{coordinator, statistics.lost_object_count};

  // ArchiveMonitor sets both, `layout` last. Nothing may change the archive without a layout.
  Expected<> external_check;
  Expected<KeyLayout> layout =
      make_error(ErrorCause::kUnavailable, "the export target has not answered yet");
  // The cluster exports to this location, so an object that is missing there is lost.
  bool is_location_confirmed = false;
  // This server has changed its target shortly before its start, so peers may use the former one.
  bool has_recent_move = false;
  // Even if the target is not external, no object can be on an unmounted disk. See mount_token.h.
  bool has_mount_token = false;
  // Enough to read manifests. An archive that is full or read-only may have no owner.
  std::optional<KeyLayout> read_layout;
  bool reads_former_target = false;  // `target` has another id of these servers, and not theirs.
  // False until IndexRebuild has restored the manifests that this disk may lack.
  bool is_index_complete = true;
  // The pass after a plain restart has failed repeatedly, although the target has answered.
  bool has_optional_pass_failed = false;
};

}  // namespace haul::exporter
