#include "server/service/refill_service.h"

#include "server/cluster/map/map.h"

namespace haul::server {
namespace {

constexpr std::size_t kConcurrentListingCount = 4;

}  // namespace

RefillService::RefillService(Peers peers, TruckRegistry& trucks, ListingService& listings,
                             std::function<void()> handle_end)
    : peers_(std::move(peers)),
      trucks_(trucks),
      listings_(listings),
      handle_end_(std::move(handle_end)) {}

void RefillService::start_passes() {
  passes_.clear();
  for (const std::string& server : peers_.list_names().value_or(std::vector<std::string>{})) {
    fetch_page(passes_.emplace_back(std::make_shared<Pass>(Pass{server})));
  }
}

std::size_t RefillService::count_pending_peers() const {
  return std::ranges::count_if(passes_, &Pass::is_answering);
}

void RefillService::continue_pass(const PassPtr& pass) {
  while (!pass->unlisted_trucks.empty() && pass->running_count < kConcurrentListingCount) {
    const std::string truck = std::move(pass->unlisted_trucks.front());
    pass->unlisted_trucks.pop_front();
    ++pass->running_count;
    listings_.copy_listing(pass->server, truck,
                           [this, truck, weak = std::weak_ptr(pass)](bool has_answer) {
                             const PassPtr current = weak.lock();
                             if (!current) return;
                             --current->running_count;
                             current->is_answering = has_answer;
                             if (!has_answer) current->unlisted_trucks.push_back(truck);
                             continue_pass(current);
                           });
  }
  if (pass->running_count > 0) return;
  if (pass->cursor) return fetch_page(pass);
  std::erase(passes_, pass);
  handle_end_();
}

// A query without an answer takes its timeout, which spaces the attempts.
void RefillService::fetch_page(const PassPtr& pass) {
  peers_.send_query({pass->server},
                    encode_tagged(PeerQuery(TrucksQuery{*pass->cursor, TruckRegistry::kPageSize})),
                    [this, weak = std::weak_ptr(pass)](const cluster::QueryAnswers& answers) {
                      const PassPtr current = weak.lock();
                      if (!current) return;
                      auto page = decode_answer<admin::TruckPage>(answers, current->server);
                      current->is_answering = !answers.empty();
                      if (current->is_answering)
                        merge_page(*current, std::move(page).value_or(admin::TruckPage{}));
                      continue_pass(current);
                    });
}

void RefillService::merge_page(Pass& pass, admin::TruckPage page) {
  pass.cursor = page.next;
  std::erase_if(page.trucks, [&](const admin::TruckStatus& truck) {
    return peers_.list_replicas(truck.name).size() == cluster::kReplicaCount;
  });
  for (const admin::TruckStatus& truck : page.trucks) pass.unlisted_trucks.push_back(truck.name);
  trucks_.merge_trucks(std::move(page.trucks), trucks_.read_time_ms() / 1000);
}

}  // namespace haul::server
