// Combines what all servers know, so that `haul status` has one answer from any of them.
#pragma once

#include <functional>

#include "server/api/requests.h"
#include "server/fleet/order_index.h"
#include "server/fleet/truck_registry.h"
#include "server/service/peer_query.h"

namespace haul::server {

using StatusCallback = std::function<void(admin::ServerStatus)>;

// Runs on the ingest thread. It sends nothing until an operator asks.
class FleetView {
 public:
  // Yields this server's own status, whose members have no summary.
  using StatusCollector = std::function<void(StatusCallback)>;

  // Decodes and merges the servers' answers. Call it once, on any thread.
  using PageBuilder = std::function<admin::FleetPage()>;

  // Succeeds once `orders` has every label.
  using LabelReader = std::function<void(fleet::ResultCallback)>;

  // `trucks` and `orders` must outlive the view.
  FleetView(const TruckRegistry& trucks, const fleet::OrderIndex& orders,
            StatusCollector collect_local_status, Peers peers, LabelReader read_labels = {});

  [[nodiscard]] const TruckRegistry& get_local_trucks() const { return trucks_; }
  void collect_local_status(StatusCallback callback) const {
    collect_local_status_(std::move(callback));
  }
  // Adds the summary of each member that answers.
  void collect_status(StatusCallback callback) const;
  void list_trucks(const admin::TrucksRequest& request,
                   std::function<void(PageBuilder)> callback) const;
  // The highest version that `truck`, or any truck for the fleet if it is empty, has reported to
  // the servers that answer.
  void find_configuration_version(const std::string& truck,
                                  std::function<void(std::uint64_t)> callback) const;
  void answer_query(const PeerQuery& query, QueryResponder respond) const;

 private:
  void query_servers(const admin::TrucksRequest& request,
                     std::function<void(PageBuilder)> callback) const;
  // The following are thread-safe.
  [[nodiscard]] std::vector<std::string> list_split_cursors(const upload::Labels& selector,
                                                            std::string cursor,
                                                            std::size_t page_size) const;
  [[nodiscard]] admin::TruckPage annotate_page(admin::TruckPage page) const;

  const TruckRegistry& trucks_;
  const fleet::OrderIndex& orders_;
  StatusCollector collect_local_status_;
  Peers peers_;
  LabelReader read_labels_;
};

}  // namespace haul::server
