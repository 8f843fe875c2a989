// Moves this server's settled records to catalog segments, and deletes the manifests that they
// replace. See models/checkpoint.m and journal/catalog-segments.md.
#pragma once

#include <map>
#include <optional>

#include "server/exporter/core/retry_timer.h"
#include "server/exporter/segment/checkpoint.h"
#include "server/exporter/work/index_pass.h"

namespace haul::exporter {

// It writes for the trucks of which this server is the first replica, and compares the records of
// all others. The first replica of partition 0 also reads and deletes manifests.
class CheckpointPass final : public Task {
 public:
  CheckpointPass(const CatalogParts& parts, TimePoint now);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;
  [[nodiscard]] const RetryTimer& get_timer() const { return timer_; }

 private:
  struct Pass {
    std::uint64_t map_version = 0;  // 0 if it writes nothing.
    catalog::ManifestCursors cursors;
    TimePoint cursor_time = kNever;  // The entries up to `cursors` were committed before it.
    catalog::OwnPartitions partitions;
    std::set<storage::ManifestReference> later_manifests;
    bool deletes_manifests = false;
    std::optional<Error> failure;  // Of a step that did not end it.
  };

  template <typename Step>
  auto bind_step(Step step);

  [[nodiscard]] Duration get_interval() const;
  void start_pass();
  void take_cursors();
  void await_merges(TimePoint now);
  void pass_index();
  void collect_garbage(const IndexPassResult& result);
  void write_own_checkpoint();
  void delete_replaced_objects();
  void finish_pass(const Expected<>& result);

  const CatalogParts parts_;
  Context& context_;
  RetryTimer timer_;
  std::optional<Pass> pass_;
  Checkpoints checkpoints_;
  // What this process has already cleaned up.
  std::map<std::string, std::uint64_t> collected_root_numbers_;
  catalog::ManifestCursors deleted_horizon_;
  bool has_compacted_ = false;
};

// Those of the trucks whose first replica this server is.
std::vector<storage::AgedRoot> list_own_roots(const Context& context);

}  // namespace haul::exporter
