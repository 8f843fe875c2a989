#include "server/cluster/core/peer_links.h"

#include <algorithm>
#include <bitset>

namespace haul::cluster {
namespace {

// A server is busy once it has exceeded one frame per interval by a burst.
constexpr Duration kFrameInterval = 2ms;
constexpr Duration kBurstDuration = 500ms;
// The same for the writes that start the common flush.
constexpr Duration kWriteInterval = 1ms;
constexpr Duration kWriteBurstDuration = 100ms;
constexpr std::uint64_t kMinCoalescingUploadCount = 64;
constexpr Duration kFlushIntervalPerUpload = 32us;
constexpr Duration kMaxFlushInterval = 16ms;
constexpr Duration kBacklogWriteInterval = 3ms;
// Not above PeerLink's delay of an acknowledgement, which the peers' measure of delay allows for.
constexpr Duration kBacklogFlushInterval = 30ms;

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

void PeerLinks::set_load(std::uint64_t active_upload_count, bool has_backlog) {
  write_interval_ = has_backlog ? kBacklogWriteInterval : kWriteInterval;
  if (has_backlog) {
    max_flush_interval_ = kBacklogFlushInterval;
  } else if (active_upload_count >= kMinCoalescingUploadCount) {
    max_flush_interval_ =
        std::min<Duration>(kFlushIntervalPerUpload * active_upload_count, kMaxFlushInterval);
  } else {
    max_flush_interval_ = {};
  }
}

void PeerLinks::send_frames(TimePoint now, const ServerCondition& condition) {
  if (now < flush_time_) return;
  // The next flush would be too late for those deadlines.
  while (!deadlines_.empty() && deadlines_.begin()->first <= now + flush_interval_) {
    const ServerId peer = deadlines_.extract(deadlines_.begin()).value().second;
    entries_.at(peer).deadline = kNever;
    use_link(peer);
  }
  std::size_t write_count = 0;
  for (const ServerId peer : used_peers_) {
    Entry& entry = entries_.at(peer);
    entry.is_used = false;
    std::bitset<kChannelCount> written_channels;
    const auto send_frame = [&](PeerFrame frame) {
      written_channels.set(static_cast<std::size_t>(frame.channel));
      budget_time_ = std::clamp(budget_time_, now, now + 2 * kBurstDuration) + kFrameInterval;
      ++sent_frame_count_;
      sink_(peer, std::move(frame));
    };
    entry.link.send_frames(now, condition, std::cref(send_frame), flush_interval_);
    write_count += written_channels.count();
    const TimePoint deadline = entry.link.get_next_deadline();
    if (deadline >= entry.deadline) continue;
    deadlines_.erase({std::exchange(entry.deadline, deadline), peer});
    deadlines_.emplace(deadline, peer);
  }
  used_peers_.clear();
  schedule_flush(now, write_count);
}

void PeerLinks::schedule_flush(TimePoint now, std::size_t write_count) {
  write_budget_time_ = std::min<TimePoint>(
      std::max(write_budget_time_, now - kWriteBurstDuration) + write_interval_ * write_count,
      now + max_flush_interval_);
  flush_time_ = std::max(write_budget_time_, now);
  flush_interval_ = flush_time_ - now;
}

bool PeerLinks::is_busy(TimePoint now) const { return budget_time_ > now + kBurstDuration; }

TimePoint PeerLinks::get_next_deadline() const {
  if (!used_peers_.empty()) return flush_time_;
  return deadlines_.empty() ? kNever : std::max(flush_time_, deadlines_.begin()->first);
}

}  // namespace haul::cluster
