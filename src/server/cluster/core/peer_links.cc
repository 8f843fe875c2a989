#include "server/cluster/core/peer_links.h"

#include <algorithm>

namespace haul::cluster {
namespace {

// A server is busy once it has exceeded one frame per interval by a burst.
constexpr Duration kFrameInterval = 2ms;
constexpr Duration kBurstDuration = 500ms;

}  // namespace

PeerLink& PeerLinks::use_link(ServerId peer) {
  auto position = entries_.find(peer);
  if (position == entries_.end()) {
    position = entries_.emplace(peer, Entry{PeerLink(own_incarnation_, random_)}).first;
  }
  if (!std::exchange(position->second.is_used, true)) used_peers_.push_back(peer);
  return position->second.link;
}

const PeerLink* PeerLinks::find_link(ServerId peer) const {
  const auto position = entries_.find(peer);
  return position == entries_.end() ? nullptr : &position->second.link;
}

std::vector<ServerId> PeerLinks::list_peers() const {
  std::vector<ServerId> peers;
  peers.reserve(entries_.size());
  for (const auto& entry : entries_) peers.push_back(entry.first);
  return peers;
}

void PeerLinks::send_frames(TimePoint now, const ServerCondition& condition) {
  while (!deadlines_.empty() && deadlines_.begin()->first <= now) {
    const ServerId peer = deadlines_.extract(deadlines_.begin()).value().second;
    entries_.at(peer).deadline = kNever;
    use_link(peer);
  }
  for (const ServerId peer : used_peers_) {
    Entry& entry = entries_.at(peer);
    entry.is_used = false;
    entry.link.send_frames(now, condition, [this, peer, now](PeerFrame frame) {
      budget_time_ = std::clamp(budget_time_, now, now + 2 * kBurstDuration) + kFrameInterval;
      ++sent_frame_count_;
      sink_(peer, std::move(frame));
    });
    const TimePoint deadline = entry.link.get_next_deadline();
    if (deadline >= entry.deadline) continue;
    deadlines_.erase({std::exchange(entry.deadline, deadline), peer});
    deadlines_.emplace(deadline, peer);
  }
  used_peers_.clear();
}

bool PeerLinks::is_busy(TimePoint now) const { return budget_time_ > now + kBurstDuration; }

TimePoint PeerLinks::get_next_deadline() const {
  if (!used_peers_.empty()) return TimePoint{};
  return deadlines_.empty() ? kNever : deadlines_.begin()->first;
}

}  // namespace haul::cluster
