#include "server/service/report_service.h"

#include <spdlog/spdlog.h>

namespace haul::server {
namespace {

constexpr Duration kChangeInterval = 200ms;
// Per kChangeInterval. The servers take turns, so the message rate is the same in any cluster.
constexpr std::size_t kMaxUpdateCount = 2;
constexpr std::size_t kMaxUpdateTruckCount = 4096;
// Unchanged trucks are sent in turn, for a replica that has missed an update.
constexpr Duration kPageInterval = 2s;
constexpr std::size_t kRepeatedTruckCount = 64;
constexpr Duration kSnapshotInterval = 10s;

}  // namespace

ReportService::ReportService(runtime::EventLoop& loop, std::filesystem::path snapshot_path,
                             Peers peers, TruckRegistry& trucks, ChangeHandler handle_changes)
    : snapshot_path_(std::move(snapshot_path)),
      peers_(std::move(peers)),
      trucks_(trucks),
      handle_changes_(std::move(handle_changes)),
      change_timer_(loop.add_timer(kChangeInterval, [this](TimePoint) { forward_changes(); })),
      page_timer_(loop.add_timer(kPageInterval, [this](TimePoint) { forward_next_page(); })),
      snapshot_timer_(loop.add_timer(kSnapshotInterval, [this](TimePoint) { start_snapshot(); })) {
  if (const auto result = trucks_.load_snapshot(snapshot_path_, tls::read_system_clock().seconds);
      !result) {
    spdlog::warn("trucks are listed only from their next contact: {}", result.error().message);
  }
}

void ReportService::save_snapshot() {
  if (const auto result = trucks_.save_snapshot(snapshot_path_); !result) {
    spdlog::warn("cannot save the list of trucks: {}", result.error().message);
  }
}

void ReportService::forward_changes() {
  const std::vector<admin::TruckStatus> trucks = trucks_.take_changed_trucks();
  handle_changes_(trucks);
  queue_trucks(trucks);
  send_next_updates();
}

void ReportService::forward_next_page() {
  const admin::TruckPage page = trucks_.list_trucks(page_cursor_, kRepeatedTruckCount);
  page_cursor_ = page.next.value_or("");
  queue_trucks(page.trucks);
}

void ReportService::queue_trucks(const std::vector<admin::TruckStatus>& trucks) {
  for (const admin::TruckStatus& truck : trucks) {
    for (const std::string& server : peers_.list_replicas(truck.name))
      unsent_trucks_[server][truck.name] = truck;
  }
}

void ReportService::send_next_updates() {
  for (std::size_t count = 0; count < kMaxUpdateCount && !unsent_trucks_.empty(); ++count) {
    auto entry = unsent_trucks_.upper_bound(last_server_);
    if (entry == unsent_trucks_.end()) entry = unsent_trucks_.begin();
    last_server_ = entry->first;
    TruckUpdate update;
    for (auto& trucks = entry->second;
         !trucks.empty() && update.trucks.size() < kMaxUpdateTruckCount;) {
      update.trucks.push_back(std::move(trucks.extract(trucks.begin()).mapped()));
    }
    if (entry->second.empty()) unsent_trucks_.erase(entry);
    peers_.send_query({last_server_}, encode_tagged(PeerQuery(std::move(update))),
                      [](const cluster::QueryAnswers&) {});
  }
}

}  // namespace haul::server
