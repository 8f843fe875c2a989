#include "upload/server/admission_queue.h"

#include <algorithm>

namespace haul::upload {

std::uint32_t AdmissionQueue::Member::get_min_priority() const {
  if (state_ != State::kWaiting) return 0;
  const bool is_refused = priority_.value_or(0) > 0 && bypass_time_ == kNever;
  return is_refused ? Admission::kAboveAllPriorities : 1;
}

void AdmissionQueue::set_demand(TimePoint now, Member& member, std::optional<Priority> priority,
                                bool is_file_small) {
  if (priority == member.priority_) return;
  if (member.sequence_ == 0) member.sequence_ = ++last_sequence_;
  const bool may_bypass = member.bypass_time_ != kNever || priority > member.priority_;
  end_bypass(member);
  member.priority_ = priority;
  if (!priority && waiting_.empty()) return remove_member(member);
  set_linger_end_time(member, priority ? kNever : now + kLingerDuration);
  if (member.state_ == Member::State::kAbsent) {
    const bool has_room = waiting_.empty() && get_sending_count() < get_pool_limit();
    if (has_room) return admit_member(now, member);
    enqueue_member(now, member);
    if (member.slice_end_time_ <= now - kRoundDuration) {
      member.is_file_small_ = is_file_small;
      newcomers_.emplace(get_newcomer_rank(member), &member);
    }
  }
  if (may_bypass && member.state_ == Member::State::kWaiting) request_bypass(now, member);
}

void AdmissionQueue::remove_member(Member& member) {
  end_bypass(member);
  set_linger_end_time(member, kNever);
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

void AdmissionQueue::admit_member(TimePoint now, Member& member) {
  end_bypass(member);
  if (member.state_ == Member::State::kWaiting) {
    dequeue_member(member);
    due_admission_count_ = std::max(due_admission_count_ - 1, 0.0);
    member.handle_admission_change();
  }
  member.state_ = Member::State::kAdmitted;
  member.slice_start_time_ = now;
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
  return {member.is_file_small_, {member.queue_time_, member.sequence_}};
}

void AdmissionQueue::preempt_member(TimePoint now, Member& member) {
  ++preemption_count_;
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
  while (!waiting_.empty() && get_sending_count() < get_pool_limit()) {
    // A truck with little to send passes those with a backlog, but cannot starve them.
    const bool admits_newcomer = std::exchange(is_newcomer_next_, !is_newcomer_next_);
    admit_member(now, admits_newcomer && !newcomers_.empty() ? *newcomers_.rbegin()->second
                                                             : *waiting_.begin()->second);
  }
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
  if (!limit_.is_overloaded(now) && limit < max_pool_count_) return;

  const Duration elapsed = std::min(now - interval_start_time_, 2 * AdmissionLimit::kInterval);
  const double round_share = static_cast<double>(admitted_.size() + waiting_.size()) *
                             to_seconds(elapsed) / to_seconds(kRoundDuration);
  due_admission_count_ = std::min({due_admission_count_ + round_share, 2 * round_share + 1,
                                   static_cast<double>(waiting_count)});
  while (static_cast<double>(limit - std::min(limit, get_sending_count()) + 1) <=
         due_admission_count_) {
    Member* member = find_expired_member();
    if (member == nullptr) return;
    preempt_member(now, *member);
  }
}

}  // namespace haul::upload
