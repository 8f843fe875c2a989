// What the exporter's parts share.
#pragma once

#include <set>

#include "server/exporter/core/archive_state.h"
#include "server/exporter/core/environment.h"
#include "server/exporter/core/location.h"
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
  }

  // Exports, evictions, purges and the scrub wait while it is true.
  [[nodiscard]] bool is_export_paused() const {
    return !archive.is_writable() || archive.get_index_phase() == IndexPhase::kIncomplete ||
           archive.is_rebuilding();
  }

  // Also true until the target was first checked.
  [[nodiscard]] bool may_evict() const { return config.evict && archive.get_external_check(); }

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
  EventSender* event_sender;
  bool is_single_server;
  storage::JobQueue jobs;
  MemoryBudget memory;
  ExportStatistics statistics;
  std::uint64_t sent_part_count = 0;              // Of multipart uploads.
  std::multiset<upload::VersionKey> purged_keys;  // Of the purges that are running.
  LossReporter losses{coordinator, statistics.lost_object_count};
  ArchiveState archive{coordinator, hash_location(config)};
};

}  // namespace haul::exporter
