// Decides when each version's work for one destination runs. The backlog stays in the store: this
// queue holds a bounded part of it, and asks for a scan to find the rest.
//
// A failed version is retried with its own backoff. Until a truck's next success, its work is in
// quarantine, which has its own slots and a low rate. A failing object or truck therefore takes no
// capacity from the others, and an outage of the destination causes only a few requests a second.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/task.h"
#include "server/exporter/core/fair_queue.h"
#include "server/exporter/work/timer_table.h"
#include "server/storage/callback.h"
#include "server/storage/record.h"

namespace haul::exporter {

struct Work {
  std::size_t class_index = 0;
  Duration delay{};         // From when the queue first saw this work.
  Duration postponement{};  // If set, the queue only looks at the record again after this time.
  // For get_oldest_unix_seconds(); 0 if it does not count.
  std::int64_t start_unix_seconds = 0;
};

class WorkQueue final : public Task {
 public:
  struct Handlers {
    // Empty if the record needs nothing.
    std::function<std::optional<Work>(const storage::UploadRecord&)> find_work;
    // After a success that leaves the record unchanged, the work is repeated with a backoff.
    std::function<void(const storage::UploadRecord&, storage::Callback<>)> run_work;
    // Optional. Counts the steps of a class's running work. If neither a step nor any work ends for
    // a while, and a truck has no slot, the running work gives up its slots.
    std::function<std::uint64_t(std::size_t class_index)> get_step_count;
  };

  // `name` is for the log. `slot_counts` has the concurrency of each class of work.
  WorkQueue(std::string name, const std::vector<std::size_t>& slot_counts, Handlers handlers);

  void handle_change(const storage::UploadRecord& record, TimePoint now);
  // Takes a record of a scan, which may be older than its last change.
  void handle_record(const storage::UploadRecord& record, TimePoint now);
  [[nodiscard]] bool has_room(std::size_t record_count) const;
  // A class has omitted work that was due, and has room again.
  [[nodiscard]] bool needs_refill() const { return needs_refill_; }
  void begin_refill() { needs_refill_ = false; }
  // When records that are not in memory need attention; kNever if none does.
  [[nodiscard]] TimePoint get_scan_time() const { return scan_time_; }
  void request_scan() { scan_time_ = {}; }
  void begin_scan();
  void end_scan();

  // While paused, it starts nothing.
  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

  // The earliest Work::start_unix_seconds of the backlog; 0 if there is none.
  [[nodiscard]] std::int64_t get_oldest_unix_seconds() const;
  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }
  // The last error; empty once no version waits for the retry of a failure.
  [[nodiscard]] std::string get_failure() const;

 private:
  struct WorkClass;
  struct Entry {
    storage::UploadRecord record;  // The latest one.
    Work work;
    bool has_changed = false;               // Since its work started.
    const WorkClass* slot_class = nullptr;  // Set while it has a slot.
  };
  using Entries = std::map<upload::VersionKey, Entry>;

  struct WorkClass {
    FairQueue<Entries::iterator> slots;
    bool has_overflowed = false;
    std::uint64_t finished_count = 0;
    std::size_t stalled_count = 0;  // Of the running work without a slot.
    TimePoint stall_check_time = kNever;
    std::uint64_t checked_progress = 0;  // The ends of steps and of work at the previous check.
  };

  struct Result {
    Entries::iterator entry;
    WorkClass* work_class = nullptr;
    Expected<> outcome;
  };

  TimePoint find_due_time(const upload::VersionKey& key, const Work& work, TimePoint now);
  void defer_work(const Work& work, TimePoint due_time, TimePoint now);
  void enqueue_entry(Entries::iterator entry, TimePoint now);
  [[nodiscard]] WorkClass& select_class(const Entry& entry);
  [[nodiscard]] TimePoint get_start_time(const WorkClass& work_class) const;
  void start_next(WorkClass& work_class, TimePoint now);
  void release_stalled_slots(std::size_t class_index, TimePoint now);
  void handle_result(const Result& result, TimePoint now);
  void record_failure(const upload::VersionKey& key, const Error& error, TimePoint now);
  void release_truck(const std::string& truck, TimePoint now);

  std::string name_;
  Handlers handlers_;
  bool is_paused_ = false;
  Entries entries_;  // Waiting or running.
  std::vector<WorkClass> classes_;
  std::deque<Result> results_;

  WorkClass quarantine_;
  TimePoint quarantine_start_time_;
  std::size_t earned_start_count_ = 0;  // In quarantine, before that time.
  std::set<std::string> failing_trucks_;

  TimerTable delay_starts_;
  TimerTable retries_;
  TimePoint scan_time_;
  bool needs_refill_ = false;
  std::int64_t oldest_deferred_ = 0;  // Since the start of the latest scan.
  std::int64_t previous_oldest_deferred_ = 0;

  std::uint64_t failure_count_ = 0;
  std::string failure_;
  TimePoint next_log_time_;
};

}  // namespace haul::exporter
