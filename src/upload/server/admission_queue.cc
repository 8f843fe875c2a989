#include "upload/server/admission_queue.h"

#include <algorithm>
#include <span>
#include <vector>

namespace haul::upload {
namespace {

// While a pool has waited for a round, newcomers with large uploads get one of this many
// admissions.
constexpr std::uint32_t kOverdueNewcomerPeriod = 8;
// A truck sends a small file with its Open, so a wait would only repeat the bytes. The links' limit
// therefore applies only to a pool that has kept sending such files for this long.
constexpr Duration kLongSliceDuration = 8s;
// A favored pool has this many times the mean backlog. Such pools get about one in the second
// number of slots.
constexpr double kFavoredBacklogRatio = 3;
constexpr std::size_t kFavoredDivisor = 3;
constexpr double kMinBacklogEstimate = kMebibyte;  // Small backlogs are not reported.
constexpr Duration kFavoredSelectionInterval = 1s;
// The links' limit preempts at most this fraction of the admitted pools in one interval.
constexpr std::ptrdiff_t kExcessDivisor = 20;

}  // namespace

std::uint32_t AdmissionQueue::Member::get_min_priority() const {
  if (state_ != State::kWaiting) return 0;
  const bool is_refused = priority_.value_or(0) > 0 && bypass_time_ == kNever;
  return is_refused ? Admission::kAboveAllPriorities : 1;
}

void AdmissionQueue::set_demand(TimePoint now, Member& member, std::optional<Priority> priority,
                                bool is_small) {
  if (!priority) is_small = member.is_small_;
  if (priority == member.priority_ && is_small == member.is_small_) return;
  if (member.sequence_ == 0) member.sequence_ = ++last_sequence_;
  const bool may_bypass = member.bypass_time_ != kNever || priority > member.priority_;
  const bool has_bulk_slot = count_free_link_slots(/*is_small=*/false) > 0 && waiting_.empty();
  const bool was_newcomer = newcomers_.erase(get_newcomer_rank(member)) > 0;
  end_bypass(member);
  update_admitted_counts(member, -1);
  member.priority_ = priority;
  member.is_small_ = is_small;
  update_admitted_counts(member, 1);
  if (was_newcomer) newcomers_.emplace(get_newcomer_rank(member), &member);
  if (!priority && waiting_.empty()) return remove_member(member);
  set_linger_end_time(member, priority ? kNever : now + kLingerDuration);
  if (member.state_ == Member::State::kAbsent) {
    if ((is_small || has_bulk_slot) && get_sending_count() < get_pool_limit())
      return admit_member(now, member);
    enqueue_member(now, member);
    if (is_small || member.slice_end_time_ <= now - kRoundDuration)
      newcomers_.emplace(get_newcomer_rank(member), &member);
  } else if (member.state_ == Member::State::kAdmitted && !is_small && !member.has_bulk_slice_) {
    member.has_bulk_slice_ = has_bulk_slot;
    if (!has_bulk_slot) preempt_member(now, member);
    return;
  }
  if (may_bypass && member.state_ == Member::State::kWaiting) request_bypass(now, member);
}

void AdmissionQueue::remove_member(Member& member) {
  end_bypass(member);
  set_linger_end_time(member, kNever);
  update_admitted_counts(member, -1);
  member.is_favored_ = false;
  member.backlog_size_ = 0;
  member.priority_.reset();
  const Member::State state = std::exchange(member.state_, Member::State::kAbsent);
  if (state == Member::State::kWaiting) dequeue_member(member);
  if (state != Member::State::kAdmitted) return;
  admitted_.erase({member.slice_start_time_, member.sequence_});
  member.queue_time_ = kNever;
  member.slice_end_time_ = interval_start_time_;
}

std::size_t AdmissionQueue::get_pool_limit() const {
  return std::min(limit_.get_pool_count(), max_pool_count_);
}

PoolCounts AdmissionQueue::get_pool_counts() const {
  return {.bulk_count = bulk_count_ + bypassing_.size(),
          .small_count = small_count_,
          .waiting_count = waiting_.size() - bypassing_.size()};
}

std::ptrdiff_t AdmissionQueue::count_free_link_slots(bool is_small) const {
  return is_small ? static_cast<std::ptrdiff_t>(
                        link_limits_.small_count -
                        (small_count_ - std::min(small_count_, exempt_small_count_)))
                  : static_cast<std::ptrdiff_t>(link_limits_.bulk_count - bulk_count_);
}

void AdmissionQueue::update_admitted_counts(const Member& member, int change) {
  if (member.state_ == Member::State::kAdmitted && member.priority_)
    member.is_small_ ? small_count_ += change : bulk_count_ += change * member.get_slot_count();
}

void AdmissionQueue::admit_member(TimePoint now, Member& member) {
  end_bypass(member);
  member.is_first_slice_ =
      member.state_ == Member::State::kAbsent || newcomers_.contains(get_newcomer_rank(member));
  if (member.state_ == Member::State::kWaiting) {
    dequeue_member(member);
    member.handle_admission_change();
  }
  member.state_ = Member::State::kAdmitted;
  member.slice_start_time_ = now;
  member.has_bulk_slice_ = !member.is_small_;
  update_admitted_counts(member, 1);
  admitted_.emplace(Position(now, member.sequence_), &member);
}

void AdmissionQueue::enqueue_member(TimePoint now, Member& member) {
  member.state_ = Member::State::kWaiting;
  member.queue_time_ = std::min(member.queue_time_, now);
  waiting_.emplace(Position(member.queue_time_, member.sequence_), &member);
  member.handle_admission_change();
}

void AdmissionQueue::dequeue_member(const Member& member) {
  waiting_.erase({member.queue_time_, member.sequence_});
  newcomers_.erase(get_newcomer_rank(member));
}

AdmissionQueue::NewcomerRank AdmissionQueue::get_newcomer_rank(const Member& member) {
  return {member.is_small_, {member.queue_time_, member.sequence_}};
}

void AdmissionQueue::preempt_member(TimePoint now, Member& member) {
  ++preemption_count_;
  update_admitted_counts(member, -1);
  member.is_favored_ = false;
  admitted_.erase({member.slice_start_time_, member.sequence_});
  if (now - member.slice_start_time_ >= kMinSliceDuration) {
    member.queue_time_ = kNever;
    member.slice_end_time_ = now;
  }
  enqueue_member(now, member);
  request_bypass(now, member);
}

// Half of the limit is for the highest priorities. Among equal ones, a request replaces the oldest.
void AdmissionQueue::request_bypass(TimePoint now, Member& member) {
  if (member.priority_.value_or(0) == 0) return;
  if (2 * bypassing_.size() >= get_pool_limit() && !bypassing_.empty()) {
    Member& lowest = *bypassing_.begin()->second;
    if (std::pair(lowest.priority_, lowest.bypass_time_) >
        std::pair(member.priority_, now - kMinSliceDuration)) {
      return;
    }
    end_bypass(lowest);
    lowest.handle_admission_change();
  }
  member.bypass_time_ = now;
  bypassing_.emplace(get_bypass_rank(member), &member);
}

void AdmissionQueue::end_bypass(Member& member) {
  if (member.bypass_time_ == kNever) return;
  bypassing_.erase(get_bypass_rank(member));
  member.bypass_time_ = kNever;
}

AdmissionQueue::BypassRank AdmissionQueue::get_bypass_rank(const Member& member) {
  return {member.priority_.value_or(0), {member.bypass_time_, member.sequence_}};
}

void AdmissionQueue::set_linger_end_time(Member& member, TimePoint time) {
  if (member.linger_end_time_ != kNever)
    lingering_.erase({member.linger_end_time_, member.sequence_});
  member.linger_end_time_ = time;
  if (time != kNever) lingering_.emplace(Position(time, member.sequence_), &member);
}

void AdmissionQueue::process(TimePoint now) {
  if (now - interval_start_time_ >= AdmissionLimit::kInterval) {
    while (!lingering_.empty() && lingering_.begin()->first.first <= now) {
      Member& member = *lingering_.begin()->second;
      remove_member(member);
      member.handle_admission_change();
    }
    limit_.finish_interval(now, get_sending_count());
    end_time_slices(now);
    interval_start_time_ = now;
  }
  while (Member* member = select_next_member(now)) {
    if (!member->is_small_ || member == waiting_.begin()->second)
      due_admission_count_ = std::max(due_admission_count_ - 1, 0.0);
    admit_member(now, *member);
  }
}

// A truck with little to send passes those with a backlog, but cannot starve them.
AdmissionQueue::Member* AdmissionQueue::select_next_member(TimePoint now) {
  if (waiting_.empty() || get_sending_count() >= get_pool_limit()) return nullptr;
  Member* oldest = waiting_.begin()->second;
  Member* newcomer = newcomers_.empty() ? nullptr : newcomers_.rbegin()->second;
  if (newcomer != nullptr && !newcomer->is_small_ && count_free_link_slots(false) <= 0)
    newcomer = nullptr;
  if (count_free_link_slots(oldest->is_small_) <= 0) return newcomer;
  const bool is_overdue = oldest->queue_time_ <= now - kRoundDuration;
  const std::uint32_t period =
      is_overdue && newcomer != nullptr && !newcomer->is_small_ ? kOverdueNewcomerPeriod : 2;
  return ++selection_count_ % period == 0 && newcomer != nullptr ? newcomer : oldest;
}

TimePoint AdmissionQueue::get_next_deadline() const {
  return waiting_.empty() && lingering_.empty() ? kNever
                                                : interval_start_time_ + AdmissionLimit::kInterval;
}

// The slices end at an even rate, so that the pools do not all open their uploads at once.
void AdmissionQueue::end_time_slices(TimePoint now) {
  const std::size_t limit = get_pool_limit();
  const auto find_expired_member = [&]() -> Member* {
    if (admitted_.empty() || now - admitted_.begin()->first.first < kMinSliceDuration)
      return nullptr;
    return admitted_.begin()->second;
  };
  while (bypassing_.size() > limit / 2 + 1) {
    Member& lowest = *bypassing_.begin()->second;
    end_bypass(lowest);
    lowest.handle_admission_change();
  }
  const std::size_t waiting_count = waiting_.size();
  while (get_sending_count() > limit && !admitted_.empty()) {
    Member* member = find_expired_member();
    preempt_member(now, member != nullptr ? *member : *admitted_.rbegin()->second);
  }
  const bool is_thread_full = limit_.is_overloaded(now) || limit >= max_pool_count_;
  const bool are_links_full =
      link_limits_.is_saturated ||
      (!waiting_.empty() && waiting_.begin()->first.first <= now - kMinSliceDuration);
  exempt_small_count_ = 0;
  if (!is_thread_full && !are_links_full) return;

  const Duration elapsed = std::min(now - interval_start_time_, 2 * AdmissionLimit::kInterval);
  const double round_share = static_cast<double>(admitted_.size() + waiting_.size()) *
                             to_seconds(elapsed) / to_seconds(kRoundDuration);
  due_admission_count_ = std::min({due_admission_count_ + round_share, 2 * round_share + 1,
                                   static_cast<double>(waiting_count)});
  if (are_links_full) {
    if (now >= selection_time_ + kFavoredSelectionInterval) select_favored_members(now);
    exempt_small_count_ = std::ranges::count_if(admitted_, [now](const auto& entry) {
      return entry.second->priority_ && entry.second->is_small_ && is_exempt(now, *entry.second);
    });
    const bool is_oldest_small = !waiting_.empty() && waiting_.begin()->second->is_small_;
    const auto due_count = static_cast<std::ptrdiff_t>(due_admission_count_);
    free_link_slots(now, is_oldest_small, due_count);
    free_link_slots(now, !is_oldest_small, 0);
  }
  while (is_thread_full && static_cast<double>(limit - std::min(limit, get_sending_count()) + 1) <=
                               due_admission_count_) {
    Member* member = find_expired_member();
    if (member == nullptr) return;
    preempt_member(now, *member);
  }
}

void AdmissionQueue::select_favored_members(TimePoint now) {
  selection_time_ = now;
  std::vector<Member*> members;
  double total_size = 0;
  for (const auto* group : {&admitted_, &waiting_}) {
    for (const auto& [position, member] : *group) {
      set_favored(*member, false);
      if (!member->priority_ || (member->is_small_ && member->backlog_size_ == 0)) continue;
      members.push_back(member);
      total_size += std::max(static_cast<double>(member->backlog_size_), kMinBacklogEstimate);
    }
  }
  const double min_size =
      total_size * kFavoredBacklogRatio / std::max(static_cast<double>(members.size()), 1.0);
  const std::size_t count =
      std::min(members.size(), (link_limits_.bulk_count / kFavoredSlotCount + 1) / kFavoredDivisor);
  std::ranges::partial_sort(
      members, members.begin() + static_cast<std::ptrdiff_t>(count), std::greater(),
      [](const Member* member) { return std::pair(member->backlog_size_, member->sequence_); });
  for (Member* member : std::span(members).first(count)) {
    if (static_cast<double>(member->backlog_size_) < min_size) return;
    if (member->state_ == Member::State::kWaiting) {
      if (get_sending_count() >= get_pool_limit()) continue;
      admit_member(now, *member);
    }
    member->has_bulk_slice_ = true;
    set_favored(*member, true);
  }
}

void AdmissionQueue::set_favored(Member& member, bool is_favored) {
  update_admitted_counts(member, -1);
  member.is_favored_ = is_favored;
  update_admitted_counts(member, 1);
}

// From the links' limit.
bool AdmissionQueue::is_exempt(TimePoint now, const Member& member) {
  const bool needs_long_slice =
      member.is_awaiting_commit_ || (member.is_small_ && member.is_first_slice_);
  return member.is_favored_ ||
         (needs_long_slice && now - member.slice_start_time_ < kLongSliceDuration);
}

// Their shares already bound the bytes of the members beyond the limit, so those leave gradually.
void AdmissionQueue::free_link_slots(TimePoint now, bool is_small, std::ptrdiff_t slot_count) {
  const std::ptrdiff_t count = std::min(slot_count - count_free_link_slots(is_small),
                                        slot_count + std::ssize(admitted_) / kExcessDivisor + 1);
  std::vector<Member*> members;
  for (auto entry = admitted_.begin(); entry != admitted_.end() && std::ssize(members) < count &&
                                       now - entry->first.first >= kMinSliceDuration;
       ++entry) {
    Member* member = entry->second;
    if (member->priority_ && member->is_small_ == is_small && !is_exempt(now, *member))
      members.push_back(member);
  }
  for (Member* member : members) preempt_member(now, *member);
}

}  // namespace haul::upload
