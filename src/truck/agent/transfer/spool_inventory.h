// Looks at all unsaved files together: to match them with requests, and to summarize them.
#pragma once

#include "truck/agent/spool/append_probe.h"
#include "truck/agent/spool/writer_probe.h"
#include "truck/agent/state/file_ages.h"
#include "truck/agent/transfer/dispatcher.h"

namespace haul::agent {

// Never blocks, and reads no monotonic clock. The references must outlive it.
class SpoolInventory {
 public:
  SpoolInventory(SpoolContext& context, Backlog& backlog, Dispatcher& dispatcher,
                 const std::function<ClockReading()>& read_clocks)
      : context_(context), backlog_(backlog), dispatcher_(dispatcher), read_clocks_(read_clocks) {}

  // The caller then requests a scan, since a request ends only after one.
  Expected<> set_requests(const upload::TruckDocument& document);
  [[nodiscard]] bool is_requested(const std::string& path, const QueuedFile& file) const;
  void apply_requests(Transfer& transfer) const;
  void handle_saved_file(const Transfer& transfer);
  // `scan_start_time` is that of the last finished scan. Visits the files at a bounded rate.
  void update(TimePoint scan_start_time, bool is_settled,
              const std::vector<control::UnreadDirectory>& unread_directories);

  void visit_files(const control::FileVisitor& visitor) const;
  [[nodiscard]] const control::SpoolSummary& get_summary() const { return summary_; }

 private:
  [[nodiscard]] control::Clocks read_clocks() const;
  void apply_requests();
  void start_writer_probes(TimePoint scan_start_time);
  [[nodiscard]] control::SpoolFileView add_writer_state(control::SpoolFileView view,
                                                        const QueuedFile& file) const;
  [[nodiscard]] std::optional<std::int64_t> find_latest_write_time_ns(const std::string& path,
                                                                      const FileStat& stat) const;

  SpoolContext& context_;
  Backlog& backlog_;
  Dispatcher& dispatcher_;
  const std::function<ClockReading()>& read_clocks_;
  WriterProbe writer_probe_{context_};
  AppendProbe append_probe_{context_};
  control::SpoolSummary summary_;
  TimePoint request_time_;  // Of the last list.
  TimePoint next_update_time_;
};

}  // namespace haul::agent
