// Completes this server's copies from the other replicas.
#pragma once

#include <map>
#include <set>

#include "server/cluster/local_copies.h"

namespace haul::cluster {

class RepairQueue {
 public:
  enum class Priority : std::uint8_t {
    kUrgent,   // A client waits: no delay and no rate limit.
    kAudit,    // Found by the audit, which waits for it.
    kDelayed,  // Appends that are still in flight may make it unnecessary.
  };

  RepairQueue(Context& context, LocalCopies& copies);

  // Repairs up to the record's expected size, and to `size` if `generation` is still open.
  void request_repair(const storage::UploadIdentity& identity, Priority priority,
                      std::uint64_t generation = 0, std::uint64_t size = 0);
  // The store's observer.
  void handle_record(const storage::UploadRecord& record);

  void start_due_repairs();
  [[nodiscard]] TimePoint get_next_deadline() const;

  [[nodiscard]] std::size_t get_pending_count() const { return repairs_.size(); }
  [[nodiscard]] bool has_room_for_page() const;
  // True if a repair that the audit found in a partition of the running handoff is pending.
  [[nodiscard]] bool has_pending_handoff_repair() const;
  // True, once, if a request was dropped because the queue was full.
  bool take_overflow() { return std::exchange(has_overflowed_, false); }

 private:
  struct Repair {
    std::uint64_t generation = 0;
    std::uint64_t size = 0;
    bool is_urgent = false;
    bool is_from_audit = false;
    bool is_running = false;
    storage::UploadState read_state;  // The local state when the running read began.
    std::uint32_t retry_count = 0;
    std::uint32_t unreadable_count = 0;  // Consecutive reads that only met read errors.
    TimePoint due_time;
  };
  using Repairs = std::map<storage::UploadIdentity, Repair>;
  using Position = Repairs::iterator;

  // The waiting repairs of one urgency, in a deterministic order.
  struct Lane {
    struct IsEarlier {
      bool operator()(Position left, Position right) const {
        return std::tie(left->second.due_time, left->first) <
               std::tie(right->second.due_time, right->first);
      }
    };
    std::set<Position, IsEarlier> waiting;
    std::uint64_t running_bytes = 0;
  };

  [[nodiscard]] TimePoint get_start_time(bool is_urgent) const;
  void schedule_repair(Position repair, TimePoint due_time);
  void run_step(Position repair, LocalCopy& copy);
  void store_data(Position repair, std::uint64_t generation, std::uint64_t offset,
                  const Expected<SharedBytes>& data);
  void handle_unreadable_source(Position repair, LocalCopy& copy);
  void commit_data(Position repair, bool has_advanced);
  void end_step(Position repair);
  void retry_repair(Position repair);
  void finish_repair(Position repair);

  Context& context_;
  LocalCopies& copies_;
  Repairs repairs_;
  std::array<Lane, 2> lanes_;  // Indexed by is_urgent.
  TimePoint next_background_time_;
  bool has_overflowed_ = false;
};

}  // namespace haul::cluster
