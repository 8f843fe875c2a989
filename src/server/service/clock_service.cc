#include "server/service/clock_service.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

namespace haul::server {
namespace {

constexpr Duration kRetryInterval = 200ms;
constexpr Duration kQueryInterval = 2s;
constexpr std::int64_t kMinLoggedOffsetMs = 10'000;

}  // namespace

ClockService::ClockService(runtime::EventLoop& loop, Peers peers, ClusterClock& clock)
    : peers_(std::move(peers)),
      clock_(clock),
      timer_(loop.add_timer(kRetryInterval, [this](TimePoint now) { poll_peers(now); })) {}

void ClockService::update_peers(const std::vector<std::string>& names) {
  clock_.retain_peers(names);
  std::erase_if(next_query_times_,
                [&](const auto& entry) { return std::ranges::count(names, entry.first) == 0; });
  for (const std::string& name : names) next_query_times_.try_emplace(name);
  poll_peers(runtime::read_clock());
}

void ClockService::poll_peers(TimePoint now) {
  for (auto& [peer, query_time] : next_query_times_) {
    if (now < query_time) continue;
    query_time = kNever;
    query_peer(peer);
  }
}

void ClockService::query_peer(const std::string& peer) {
  peers_.send_query(
      {peer}, encode_tagged(PeerQuery(TruckUpdate{})),
      [this, peer, start_time = runtime::read_clock()](const cluster::QueryAnswers& answers) {
        const auto entry = next_query_times_.find(peer);
        if (entry == next_query_times_.end()) return;
        const TimePoint now = runtime::read_clock();
        const Duration round_trip_time = now - start_time;
        const auto reply = decode_answer<TruckUpdateReply>(answers, peer);
        const bool is_precise = reply && round_trip_time <= ClusterClock::kTolerance;
        entry->second = is_precise ? now + kQueryInterval : now;
        if (is_precise && reply->system_time_ms > 0 && reply->system_time_ms < INT64_MAX / 2)
          clock_.set_peer_time(peer, reply->system_time_ms + round_trip_time / 2ms);
        log_clock_offset();
      });
}

void ClockService::log_clock_offset() {
  const std::int64_t offset_ms = absl::ToUnixMillis(absl::Now()) - clock_.read_time_ms();
  const bool is_wrong = std::abs(offset_ms) >= kMinLoggedOffsetMs;
  if (!std::exchange(has_logged_offset_, is_wrong) && is_wrong)
    spdlog::warn("the system clock differs from the cluster's median by offset_ms={}", offset_ms);
}

}  // namespace haul::server
