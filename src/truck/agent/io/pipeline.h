// Connects a spool directory to the dispatcher.
#pragma once

#include "truck/agent/dispatcher.h"
#include "truck/agent/io/settings.h"
#include "truck/agent/io/thread_spool.h"

namespace haul::agent {

// A reload replaces the whole pipeline; its uploads then resume at their committed offsets.
class Pipeline {
 public:
  // The first four arguments must outlive the pipeline.
  Pipeline(runtime::EventLoop& loop, runtime::WorkerPool& readers, upload::ClientDriver& driver,
           const LinkBudget& budget, const Settings& settings, const upload::ClientConfig& config);

  Dispatcher& get_dispatcher() { return dispatcher_; }
  [[nodiscard]] AgentStatus get_status() const;

  // The rest serves --once.
  void request_scan() { spool_.request_scan(++scan_number_); }
  // True when the last requested scan has ended and nothing more can be saved soon.
  bool poll_drained(TimePoint now);
  // Warns about skipped files, and fails if any other file is left.
  [[nodiscard]] Expected<> report_outcome() const;

 private:
  void handle_report(TimePoint now, const ScanReport& report);
  void refill_backlog();

  Backlog backlog_;
  ThreadSpool spool_;
  Dispatcher dispatcher_;
  std::uint64_t scan_number_ = 0;
  std::optional<std::uint64_t> finished_scan_number_;
  std::optional<Error> scan_error_;
  bool is_full_ = false;  // The last scan skipped a file, because of `max_file_count_`.
  std::size_t max_file_count_;
  Duration writer_timeout_;
  TimePoint writer_deadline_ = kNever;
  std::uint64_t saved_file_count_ = 0;
  runtime::EventLoop::Registration registration_;
  runtime::EventLoop& loop_;
  runtime::EventLoop::Registration refill_timer_;  // Runs while `is_full_`.
};

}  // namespace haul::agent
