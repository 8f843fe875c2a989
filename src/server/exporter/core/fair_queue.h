// Shares a capacity, such as slots or bytes, among trucks.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>

namespace haul::exporter {

// Serves the trucks in turn. One that already uses capacity gets more only while it leaves half of
// its own usage free, so a truck whose work stalls never holds all of it.
template <typename Item>
class FairQueue {
 public:
  struct Request {
    Item item;
    std::uint64_t cost = 1;  // At most the capacity.
  };

  explicit FairQueue(std::uint64_t capacity, std::uint64_t max_truck_usage = UINT64_MAX)
      : capacity_(capacity), free_capacity_(capacity), max_truck_usage_(max_truck_usage) {}

  // With `is_urgent`, it precedes the truck's other requests.
  void push_request(const std::string& truck, Request request, bool is_urgent = false) {
    std::deque<Request>& requests = waiting_[truck];
    requests.insert(is_urgent ? requests.begin() : requests.end(), std::move(request));
    ++waiting_count_;
    is_blocked_ = false;
  }

  [[nodiscard]] bool has_ready_request() const { return find_next_truck().has_value(); }

  // Its truck uses its cost until release_capacity(). Precondition: has_ready_request().
  std::pair<std::string, Request> pop_request() {
    last_truck_ = *find_next_truck();
    std::deque<Request>& requests = waiting_.at(last_truck_);
    Request request = std::move(requests.front());
    requests.pop_front();
    if (requests.empty()) waiting_.erase(last_truck_);
    --waiting_count_;
    free_capacity_ -= request.cost;
    usages_[last_truck_] += request.cost;
    return {last_truck_, std::move(request)};
  }

  void release_capacity(const std::string& truck, std::uint64_t cost = 1) {
    free_capacity_ += cost;
    const std::uint64_t usage = usages_[truck] -= cost;
    if (usage == 0) usages_.erase(truck);
    is_blocked_ = false;
  }

  std::deque<Request> extract_requests(const std::string& truck) {
    auto node = waiting_.extract(truck);
    if (!node) return {};
    waiting_count_ -= node.mapped().size();
    is_blocked_ = false;
    return std::move(node.mapped());
  }

  // A truck that uses no capacity waits for some.
  [[nodiscard]] bool has_unserved_truck() const {
    return std::ranges::any_of(
        waiting_, [this](const auto& entry) { return !usages_.contains(entry.first); });
  }

  [[nodiscard]] std::size_t get_waiting_count() const { return waiting_count_; }
  [[nodiscard]] std::size_t get_waiting_count(const std::string& truck) const {
    const auto entry = waiting_.find(truck);
    return entry == waiting_.end() ? 0 : entry->second.size();
  }

 private:
  // A truck without usage is not skipped, so smaller requests cannot starve its large one.
  [[nodiscard]] std::optional<std::string> find_next_truck() const {
    if (is_blocked_ || free_capacity_ == 0) return std::nullopt;
    auto entry = waiting_.upper_bound(last_truck_);
    for (std::size_t count = 0; count < waiting_.size(); ++count, ++entry) {
      if (entry == waiting_.end()) entry = waiting_.begin();
      const std::uint64_t cost = entry->second.front().cost;
      const auto usage = usages_.find(entry->first);
      if (usage == usages_.end() && cost > free_capacity_) {
        if (is_excluded_by_one_truck(cost)) continue;
        break;
      }
      if (usage == usages_.end() || is_within_share(usage->second + cost, cost))
        return entry->first;
    }
    is_blocked_ = true;
    return std::nullopt;
  }

  // Holding the others back would then not help the request.
  [[nodiscard]] bool is_excluded_by_one_truck(std::uint64_t cost) const {
    return std::ranges::any_of(usages_,
                               [&](const auto& usage) { return usage.second + cost > capacity_; });
  }

  [[nodiscard]] bool is_within_share(std::uint64_t usage, std::uint64_t cost) const {
    return usage <= max_truck_usage_ && cost <= free_capacity_ &&
           usage <= 2 * (free_capacity_ - cost);
  }

  std::uint64_t capacity_;
  std::uint64_t free_capacity_;
  std::uint64_t max_truck_usage_;
  std::map<std::string, std::deque<Request>> waiting_;
  std::map<std::string, std::uint64_t> usages_;
  std::size_t waiting_count_ = 0;
  std::string last_truck_;
  mutable bool is_blocked_ = false;  // Caches a search that found nothing.
};

}  // namespace haul::exporter
