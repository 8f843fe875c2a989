// Copies the reports and listings of the trucks whose replica this server is from the other
// servers. A silent truck sends neither again, so a new or replaced disk would otherwise lack them.
#pragma once

#include <deque>

#include "server/fleet/truck_registry.h"
#include "server/service/listing_service.h"

namespace haul::server {

// Use it on one loop's thread, which must not run after its destruction. The arguments must outlive
// it.
class RefillService {
 public:
  // `handle_end` runs whenever everything that one peer has is copied.
  RefillService(Peers peers, TruckRegistry& trucks, ListingService& listings,
                std::function<void()> handle_end);

  // Call it after each change of the map. Ends the earlier passes.
  void start_passes();
  // Without those that do not answer, which are asked again until they do.
  [[nodiscard]] std::size_t count_pending_peers() const;

 private:
  // One pass over the trucks of one peer. Its callbacks do nothing once it is destroyed.
  struct Pass {
    std::string server;
    std::optional<std::string> cursor = "";   // Empty after the last page.
    std::deque<std::string> unlisted_trucks;  // Their listings are still to be compared.
    std::size_t running_count = 0;
    bool is_answering = true;
  };
  using PassPtr = std::shared_ptr<Pass>;

  void continue_pass(const PassPtr& pass);
  void fetch_page(const PassPtr& pass);
  void merge_page(Pass& pass, admin::TruckPage page);

  Peers peers_;
  TruckRegistry& trucks_;
  ListingService& listings_;
  std::function<void()> handle_end_;
  std::vector<PassPtr> passes_;
};

}  // namespace haul::server
