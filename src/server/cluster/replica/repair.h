// Orders, limits and retries the repairs of this server's copies.
#pragma once

#include <map>
#include <set>

#include "server/cluster/replica/handoff_check.h"
#include "server/cluster/replica/repair_attempt.h"

namespace haul::cluster {

class RepairQueue {
 public:
  enum class Priority : std::uint8_t {
    kUrgent,     // A client waits: no delay and no rate limit.
    kAudit,      // Found by the audit, which waits for it.
    kDelayed,    // Without a size, appends that are still in flight may make it unnecessary.
    kThirdCopy,  // The other two replicas have committed these bytes, and nobody waits.
  };

  // `is_being_written` tells whether an entry server is sending this replica a version's bytes.
  RepairQueue(Context& context, LocalCopies& copies,
              std::function<bool(const VersionKey&)> is_being_written)
      : context_(context), copies_(copies), is_being_written_(std::move(is_being_written)) {}

  // Repairs what the record needs, and at least `size` bytes. `callback` is called when the repair
  // ends or an attempt fails; the queue itself retries.
  void request_repair(const VersionKey& key, Priority priority, std::uint64_t size = 0,
                      Callback<> callback = nullptr);
  // The store's observer.
  void handle_record(const storage::UploadRecord& record);

  void start_due_repairs();
  [[nodiscard]] TimePoint get_next_deadline() const;

  // Without those that are counted as unrepairable, and are only retried.
  [[nodiscard]] std::size_t get_pending_count() const;
  // Why a repair keeps failing, preferably one that blocks the handoff; empty if none does.
  [[nodiscard]] std::string describe_failure() const;
  [[nodiscard]] bool has_room_for_page() const;
  // True if a repair that the audit found in a partition of the running handoff is pending.
  [[nodiscard]] bool has_pending_handoff_repair() const;
  [[nodiscard]] bool does_handoff_lack_space() const;
  // A request was dropped because the queue was full.
  [[nodiscard]] bool has_overflowed() const { return has_overflowed_; }
  void clear_overflow() { has_overflowed_ = false; }

 private:
  struct Repair {
    std::uint64_t size = 0;
    bool is_urgent = false;
    bool is_from_audit = false;
    bool is_running = false;
    bool has_new_request = false;  // Since the running step began.
    bool is_counted = false;       // As unrepairable.
    bool has_forked = false;       // An attempt has fetched bytes of another content.
    bool lacks_space = false;      // Since its last step.
    std::uint32_t retry_count = 0;
    std::uint32_t read_error_count = 0;  // Consecutive steps that failed with kIo.
    std::string failure;                 // Of the last attempt, once several have failed.
    TimePoint due_time;
    TimePoint yield_end_time;  // Until then it may yield to uploads, since two copies exist.
    std::shared_ptr<RepairAttempt> attempt;
    std::vector<Callback<>> callbacks;
  };
  using Repairs = std::map<VersionKey, Repair>;
  using Position = Repairs::iterator;

  // The waiting repairs of one urgency, in a deterministic order.
  struct WaitQueue {
    struct IsEarlier {
      bool operator()(Position left, Position right) const {
        return std::tie(left->second.due_time, left->first) <
               std::tie(right->second.due_time, right->first);
      }
    };
    std::set<Position, IsEarlier> waiting;
    std::size_t running_count = 0;
  };

  [[nodiscard]] TimePoint get_start_time(bool is_urgent) const;
  void schedule_repair(Position repair, TimePoint due_time);
  [[nodiscard]] static RepairAttempt::SourcePolicy select_source_policy(const Repair& repair);
  void run_step(Position repair);
  void adjust_background_window(Duration read_duration, std::uint64_t fetched_bytes);
  void handle_step(Position repair, const RepairAttempt::Step& step);
  void handle_failure(Position repair, const Error& error);
  [[nodiscard]] bool blocks_handoff(const VersionKey& key, const Repair& repair) const;
  void check_handoff_need(Position repair, SourceFault fault);
  void notify_callbacks(Position repair, const Expected<>& result);
  void retry_repair(Position repair);

  Context& context_;
  LocalCopies& copies_;
  std::function<bool(const VersionKey&)> is_being_written_;
  Repairs repairs_;
  // Those whose bytes no source had. The store also reports writes that leave a record unchanged,
  // as in each pass of the archive's scrub, and these must not start the repair again.
  std::map<VersionKey, storage::UploadRecord> concluded_records_;
  std::array<WaitQueue, 2> queues_;  // Indexed by is_urgent.
  // A moving average. Small copies are repaired many at a time, so that they share their syncs.
  std::uint64_t step_bytes_ = storage::kMaxReadSize;
  std::uint64_t background_window_size_ = 0;  // Grows while the reads are fast.
  TimePoint next_background_time_;
  bool has_overflowed_ = false;
};

}  // namespace haul::cluster
