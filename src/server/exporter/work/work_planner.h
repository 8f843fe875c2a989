// Tells from one local record what the target and the webhook still need, and runs that work.
#pragma once

#include "base/recent_table.h"
#include "server/exporter/manifest/manifest_writer.h"
#include "server/exporter/work/content_checker.h"
#include "server/exporter/work/work_queue.h"

namespace haul::exporter {

class WorkPlanner {
 public:
  WorkPlanner(Context& context, ManifestWriter& manifests, ContentChecker& checker,
              Duration export_delay)
      : context_(context), manifests_(manifests), checker_(checker), export_delay_(export_delay) {}

  // The planner must outlive both.
  WorkQueue make_export_queue();
  WorkQueue make_event_queue();

 private:
  // Also takes a record that needs nothing more out of the backlog.
  std::optional<Work> find_export_work(const storage::UploadRecord& record);
  [[nodiscard]] std::optional<Work> plan_export(const storage::UploadRecord& record) const;
  [[nodiscard]] bool should_yield(const storage::UploadRecord& record, const Work& work) const;
  [[nodiscard]] std::optional<Work> find_event_work(const storage::UploadRecord& record) const;
  void run_export_work(const storage::UploadRecord& record, Callback<> callback);
  std::optional<Work> plan_delete_check(const storage::UploadRecord& record);
  void run_export(const storage::UploadRecord& record, Callback<> callback);
  // A write of this server, or of its previous process, may reach the target after a purge.
  [[nodiscard]] bool has_recent_write(const upload::VersionKey& key) const;
  [[nodiscard]] Work add_replica_delay(Work work, const std::string& truck,
                                       std::uint64_t byte_count) const;

  Context& context_;
  ManifestWriter& manifests_;
  ContentChecker& checker_;
  Duration export_delay_;
  TimePoint start_time_ = context_.jobs.get_time();
  // Includes the second of the start only if the previous process exported to this target.
  std::int64_t max_inherited_unix_seconds_ =
      context_.store.get_unix_seconds() - (context_.archive.is_location_current() ? 0 : 1);
  RecentTable<TimePoint> write_end_times_;
  RecentTable<TimePoint> refusal_times_;  // By ballot: when this process first saw the refusal.
};

}  // namespace haul::exporter
