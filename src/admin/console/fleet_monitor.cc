#include "admin/console/fleet_monitor.h"

#include <absl/time/clock.h>

#include "admin/client/truck_pages.h"
#include "base/time.h"

namespace haul::console {
namespace {

constexpr Duration kReadInterval = 10s;
constexpr Duration kRetryInterval = 1s;

Expected<TruckTable> parse_trucks(const Expected<std::string>& response, absl::Time server_time) {
  TruckTable trucks;
  HAUL_TRY(admin::Client::read_json(response, [&](const Json& page) {
    for (const Json& truck : page.at("trucks")) trucks.add_truck(truck, server_time);
    return Expected<>();
  }));
  return trucks;
}

}  // namespace

FleetMonitor::FleetMonitor(const admin::Client& client)
    : client_(client), thread_(std::bind_front(&FleetMonitor::run_reads, this)) {}

FleetSnapshot FleetMonitor::get_snapshot() {
  const std::lock_guard lock(mutex_);
  is_requested_ = true;
  condition_.notify_one();
  return snapshot_;
}

void FleetMonitor::run_reads(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    client_.reload_credentials();
    const Expected<> result = read_fleet(stop_token);
    std::unique_lock lock(mutex_);
    if (!result) snapshot_.error = result.error();
    is_requested_ = false;
    condition_.wait_for(lock, stop_token, result ? kReadInterval : kRetryInterval,
                        [] { return false; });
    condition_.wait(lock, stop_token, [this] { return is_requested_; });
  }
}

void FleetMonitor::publish_snapshot(FleetSnapshot snapshot) {
  const std::lock_guard lock(mutex_);
  if (snapshot.is_complete || !snapshot_.is_complete) std::swap(snapshot_, snapshot);
}

Expected<> FleetMonitor::read_fleet(const std::stop_token& stop_token) {
  std::shared_ptr<const Json> status;
  admin::TrucksRequest request;
  absl::Time server_time;
  const auto read_status = [&](const Json& response) {
    status = std::make_shared<Json>(response);
    for (const Json& server : response.at("servers")) {
      if (!server.at("reachable")) request.skipped_servers.insert(server.at("name"));
    }
    return admin::parse_time(response.at("time").get<std::string>()).map([&](absl::Time time) {
      server_time = time;
    });
  };
  HAUL_TRY(
      admin::Client::read_json(client_.send_request("GET", admin::kStatusPath, {}), read_status));
  const absl::Time read_time = absl::Now();
  const absl::Duration clock_offset = server_time - read_time;
  bool has_all_trucks = true;

  TruckTable trucks;
  std::size_t page_count = 0;
  const auto append_page = [&](TruckTable page_trucks, const Json& page) -> Expected<> {
    if (stop_token.stop_requested()) return make_error(ErrorCause::kCancelled, "the console stops");
    has_all_trucks &= admin::is_page_complete(page);
    trucks.append_table(std::move(page_trucks));
    // The copies take linear time in all.
    if (std::has_single_bit(++page_count)) {
      publish_snapshot({status, std::make_shared<TruckTable>(trucks), false, read_time,
                        has_all_trucks, clock_offset});
    }
    return {};
  };
  HAUL_TRY(admin::read_truck_pages(client_, request, [&](std::string response) {
    return parse_trucks(std::move(response), server_time)
        .map([&](TruckTable table) -> admin::Client::ResponseReader {
          return [&, table = std::move(table)](const Json& page) mutable {
            return append_page(std::move(table), page);
          };
        });
  }));
  publish_snapshot({status, std::make_shared<TruckTable>(std::move(trucks)), true, read_time,
                    has_all_trucks, clock_offset});
  return {};
}

}  // namespace haul::console
