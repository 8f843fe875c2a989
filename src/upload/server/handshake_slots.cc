#include "upload/server/handshake_slots.h"

#include <bit>
#include <iterator>

namespace haul::upload {
namespace {

SessionId find_newest_of_lowest_rtt(const absl::btree_set<std::pair<Duration, SessionId>>& rtts) {
  return std::prev(rtts.upper_bound({rtts.begin()->first, UINT64_MAX}))->second;
}

}  // namespace

bool HandshakeSlots::acquire_slot(SessionId id, Duration rtt) {
  if (has_free_slot() && waiting_sessions_.empty()) add_holder(id);
  if (holders_.contains(id)) return true;
  // Within a factor of two, the age of a session matters more.
  rtt = Duration(std::bit_floor(static_cast<std::uint64_t>(rtt.count())));
  if (waiting_sessions_.try_emplace(id, rtt).second) waiting_rtts_.emplace(rtt, id);
  return false;
}

void HandshakeSlots::add_holder(SessionId id) {
  if (holders_.try_emplace(id, kNever).second) --start_budget_;
}

void HandshakeSlots::start_timeout(TimePoint now, SessionId id) {
  const auto holder = holders_.find(id);
  if (holder == holders_.end() || holder->second != kNever) return;
  holder->second = now + kContendedTimeout;
  deadlines_.emplace(holder->second, id);
}

void HandshakeSlots::release_slot(SessionId id) {
  if (const auto session = waiting_sessions_.extract(id))
    waiting_rtts_.erase({session.mapped(), id});
  if (const auto holder = holders_.extract(id)) deadlines_.erase({holder.mapped(), id});
}

std::optional<SessionId> HandshakeSlots::admit_waiting_session() {
  if (waiting_sessions_.empty() || !has_free_slot()) return std::nullopt;
  const SessionId id =
      admits_by_rtt_ ? find_newest_of_lowest_rtt(waiting_rtts_) : waiting_sessions_.rbegin()->first;
  admits_by_rtt_ = !admits_by_rtt_;
  release_slot(id);
  add_holder(id);
  return id;
}

std::optional<SessionId> HandshakeSlots::find_expired_holder(TimePoint now) const {
  if (holders_.size() < capacity_ || get_next_deadline() > now) return std::nullopt;
  return deadlines_.begin()->second;
}

std::optional<SessionId> HandshakeSlots::find_oldest_waiting_session() const {
  if (waiting_sessions_.empty()) return std::nullopt;
  return waiting_sessions_.begin()->first;
}

TimePoint HandshakeSlots::get_next_deadline() const {
  if (waiting_sessions_.empty()) return kNever;
  if (holders_.size() < capacity_) return has_free_slot() ? TimePoint{} : kNever;
  return deadlines_.empty() ? kNever : deadlines_.begin()->first;
}

}  // namespace haul::upload
