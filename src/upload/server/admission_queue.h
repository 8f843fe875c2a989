// Decides which pools of one thread may send, and gives them time slices while not all can. See
// docs/upload-protocol.md#overload and journal/admission.md.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <utility>

#include "upload/protocol/protocol.h"
#include "upload/server/admission_limit.h"
#include "upload/server/pipeline_limit.h"

namespace haul::upload {

// Performs no I/O and reads no clock.
class AdmissionQueue {
 public:
  // Every waiting pool is admitted within about this time, unless slices would be too short.
  static constexpr Duration kRoundDuration = 15s;
  static constexpr Duration kMinSliceDuration = 3s;
  // While others wait, a pool keeps its slice or its position for this long after its last upload,
  // since the next one opens a round trip later.
  static constexpr Duration kLingerDuration = 1500ms;
  // The few pools with by far the largest backlogs would otherwise finish long after the others.
  // They keep this many slots each, beyond their slices.
  static constexpr std::size_t kFavoredSlotCount = 4;

  // Remove it before it is destroyed.
  class Member {
   public:
    // See Admission::min_priority.
    [[nodiscard]] std::uint32_t get_min_priority() const;
    // As last passed to set_demand().
    [[nodiscard]] std::optional<Priority> get_priority() const { return priority_; }
    // As many shares, and slots of the links' limit, belong to it.
    [[nodiscard]] std::size_t get_slot_count() const { return is_favored_ ? kFavoredSlotCount : 1; }
    // The bytes that its truck has yet to send; 0 if unknown.
    [[nodiscard]] std::uint64_t get_backlog_size() const { return backlog_size_; }
    void set_backlog_size(std::uint64_t size) { backlog_size_ = size; }
    // Its slice has saved nothing yet, so the links' limit lets it last longer.
    void set_awaiting_commit(bool is_awaiting) { is_awaiting_commit_ = is_awaiting; }

   protected:
    ~Member() = default;

   private:
    friend AdmissionQueue;
    enum class State : std::uint8_t { kAbsent, kAdmitted, kWaiting };

    // get_min_priority() may have changed. Must not call the queue.
    virtual void handle_admission_change() = 0;

    std::uint64_t sequence_ = 0;  // Unique, once it has had a demand.
    std::uint64_t backlog_size_ = 0;
    TimePoint slice_start_time_;     // Orders admitted_.
    TimePoint queue_time_ = kNever;  // Orders waiting_; kept until it has used a slice.
    TimePoint slice_end_time_ = TimePoint::min();  // Of its last slice.
    TimePoint linger_end_time_ = kNever;
    TimePoint bypass_time_ = kNever;    // Since when its urgent uploads have bypassed the queue.
    std::optional<Priority> priority_;  // The highest of its uploads, if it has any.
    State state_ = State::kAbsent;
    bool is_small_ = false;        // It has only small uploads.
    bool has_bulk_slice_ = false;  // In this slice it may have large ones.
    bool is_first_slice_ = false;  // It was admitted as a newcomer.
    bool is_awaiting_commit_ = false;
    bool is_favored_ = false;  // Only while it is admitted.
  };

  // The thread's CPU time never limits the admitted pools to fewer than `min_pool_count`.
  explicit AdmissionQueue(std::size_t min_pool_count) : limit_(min_pool_count) {}

  // `priority` is the highest of the member's uploads, or nullopt if it has none. A member with
  // only small uploads precedes other newcomers, and has a limit of its own on the links.
  void set_demand(TimePoint now, Member& member, std::optional<Priority> priority,
                  bool is_small = false);
  void remove_member(Member& member);
  void record_input_delay(Duration delay) { limit_.record_input_delay(delay); }
  void set_link_limits(const LinkLimits& limits) { link_limits_ = limits; }
  // As many pools as the memory allows.
  void set_max_pool_count(std::size_t count) { max_pool_count_ = count; }

  void process(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

  [[nodiscard]] bool is_overloaded() const { return limit_.is_overloaded(interval_start_time_); }
  [[nodiscard]] std::size_t get_sending_count() const {
    return admitted_.size() + bypassing_.size();
  }
  [[nodiscard]] std::size_t get_waiting_count() const { return waiting_.size(); }
  [[nodiscard]] PoolCounts get_pool_counts() const;
  [[nodiscard]] std::uint64_t get_preemption_count() const { return preemption_count_; }
  [[nodiscard]] std::size_t get_pool_limit() const;

 private:
  using Position = std::pair<TimePoint, std::uint64_t>;  // With Member::sequence_.
  using NewcomerRank = std::pair<bool, Position>;
  using BypassRank = std::pair<Priority, Position>;

  // Negative while the links' limit for such members is exceeded.
  [[nodiscard]] std::ptrdiff_t count_free_link_slots(bool is_small) const;
  [[nodiscard]] Member* select_next_member(TimePoint now);
  // Call it with -1 before a change of the member's state or demand, and with 1 after it.
  void update_admitted_counts(const Member& member, int change);
  void admit_member(TimePoint now, Member& member);
  void enqueue_member(TimePoint now, Member& member);
  void dequeue_member(const Member& member);
  void preempt_member(TimePoint now, Member& member);
  void request_bypass(TimePoint now, Member& member);
  void end_bypass(Member& member);
  void set_linger_end_time(Member& member, TimePoint time);
  void end_time_slices(TimePoint now);
  void select_favored_members(TimePoint now);
  void set_favored(Member& member, bool is_favored);
  [[nodiscard]] static bool is_exempt(TimePoint now, const Member& member);
  void free_link_slots(TimePoint now, bool is_small, std::ptrdiff_t slot_count);
  static NewcomerRank get_newcomer_rank(const Member& member);
  static BypassRank get_bypass_rank(const Member& member);

  AdmissionLimit limit_;
  std::size_t max_pool_count_ = SIZE_MAX;
  LinkLimits link_limits_;
  // Of the admitted members that have an upload.
  std::size_t bulk_count_ = 0;
  std::size_t small_count_ = 0;
  std::size_t exempt_small_count_ = 0;              // Among the latter, as of the last interval.
  TimePoint selection_time_;                        // Of the favored members.
  absl::btree_map<Position, Member*> admitted_;     // By the start of their slices.
  absl::btree_map<Position, Member*> waiting_;      // In the order of admission.
  absl::btree_map<BypassRank, Member*> bypassing_;  // A subset of waiting_.
  absl::btree_map<Position, Member*> lingering_;    // By the end of their lingering.
  // The waiting pools that are small, or had no slice in the last round. The last is the next.
  absl::btree_map<NewcomerRank, Member*> newcomers_;
  std::uint32_t selection_count_ = 0;
  std::uint64_t last_sequence_ = 0;
  std::uint64_t preemption_count_ = 0;
  double due_admission_count_ = 0;  // That the round needs, beyond those that have happened.
  TimePoint interval_start_time_;
};

}  // namespace haul::upload
