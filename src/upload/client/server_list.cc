#include "upload/client/server_list.h"

#include <algorithm>

namespace haul::upload {
namespace {

constexpr Duration kRetryDelayStep = 200ms;
constexpr Duration kMaxRetryDelay = 1s;

}  // namespace

void ServerList::set_configured_servers(const std::vector<SocketAddress>& addresses) {
  for (Entry& entry : entries_) entry.is_configured = false;
  for (const SocketAddress& address : addresses) {
    Entry* entry = find_entry(address);
    (entry == nullptr ? entries_.emplace_back(Entry{address}) : *entry).is_configured = true;
  }
  remove_unlisted_servers();
}

void ServerList::remove_unlisted_servers() {
  std::erase_if(entries_,
                [](const Entry& entry) { return !entry.is_configured && !entry.is_preferred; });
}

std::vector<SocketAddress> ServerList::list_preferred_servers() const {
  std::vector<SocketAddress> addresses;
  for (const Entry& entry : entries_) {
    if (entry.is_preferred) addresses.push_back(entry.address);
  }
  return addresses;
}

void ServerList::set_preferred_servers(const PreferredServers& servers) {
  if (servers.map_version < map_version_) return;
  map_version_ = servers.map_version;
  for (Entry& entry : entries_) entry.is_preferred = false;
  for (auto address = servers.addresses.rbegin(); address != servers.addresses.rend(); ++address) {
    if (address->ip.is_unspecified()) continue;
    Entry* entry = find_entry(*address);
    if (entry == nullptr) entry = &entries_.emplace_back(Entry{*address});
    entry->is_preferred = true;
    std::rotate(entries_.data(), entry, entry + 1);
  }
  if (servers.should_redirect && !entries_.empty()) entries_.front().unanswered_count = 0;
  remove_unlisted_servers();
}

bool ServerList::is_preferred(const SocketAddress& address) const {
  const auto entry = std::ranges::find(entries_, address, &Entry::address);
  return entries_.empty() || !entries_.front().is_preferred ||
         (entry != entries_.end() && entry->is_preferred);
}

std::optional<SocketAddress> ServerList::select_server(
    TimePoint now, const std::function<bool(const SocketAddress&)>& is_eligible) {
  Entry* best = nullptr;
  for (Entry& entry : entries_) {
    if (now < entry.retry_time || !is_eligible(entry.address)) continue;
    if (best == nullptr || entry.unanswered_count < best->unanswered_count) best = &entry;
  }
  if (best == nullptr) return std::nullopt;
  ++best->unanswered_count;
  return best->address;
}

TimePoint ServerList::find_next_retry_time(TimePoint now) const {
  TimePoint time = kNever;
  for (const Entry& entry : entries_) {
    if (entry.retry_time > now) time = std::min(time, entry.retry_time);
  }
  return time;
}

void ServerList::record_answer(const SocketAddress& address) {
  if (Entry* entry = find_entry(address)) {
    entry->unanswered_count = 0;
    entry->has_refused = false;
  }
}

void ServerList::record_stall(const SocketAddress& address) {
  if (Entry* entry = find_entry(address)) {
    entry->unanswered_count = std::max(entry->unanswered_count, 1U);
  }
}

void ServerList::record_failure(TimePoint now, const SocketAddress& address, const Error& error,
                                bool was_useful, RandomSource& random) {
  Entry* entry = find_entry(address);
  if (entry == nullptr) return;
  entry->unanswered_count = std::max(entry->unanswered_count, 1U);
  entry->has_refused = !error.is_temporary();
  entry->failure_count = was_useful && !entry->has_refused ? 0 : entry->failure_count + 1;
  // The first delays are random, and have spread a fleet's attempts by the time they reach the
  // limit.
  const double step_count = entry->failure_count * (1 + random.draw_fraction()) / 2;
  entry->retry_time =
      now + std::min(from_seconds(step_count * to_seconds(kRetryDelayStep)), kMaxRetryDelay);
}

bool ServerList::is_refused_by_all() const {
  return std::ranges::all_of(entries_, &Entry::has_refused);
}

ServerList::Entry* ServerList::find_entry(const SocketAddress& address) {
  const auto entry = std::ranges::find(entries_, address, &Entry::address);
  return entry == entries_.end() ? nullptr : &*entry;
}

}  // namespace haul::upload
