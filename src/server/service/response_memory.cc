#include "server/service/response_memory.h"

#include <atomic>
#include <mutex>

#include "server/exporter/core/fair_queue.h"

namespace haul::server {

struct ResponseMemory::State : std::enable_shared_from_this<State> {
  explicit State(std::uint64_t capacity) : max_request_size(capacity / 2), queue(capacity) {}

  // A callback may release its lease at once, so only one call grants at a time.
  void grant_leases(std::unique_lock<std::mutex>& lock) {
    if (std::exchange(is_granting, true)) return;
    while (queue.has_ready_request()) {
      auto [group, request] = queue.pop_request();
      lock.unlock();
      std::exchange(request.item, nullptr)(make_lease(std::move(group), request.cost));
      lock.lock();
    }
    is_granting = false;
    has_waiting_request = queue.get_waiting_count() > 0;
  }

  ResponseLease make_lease(std::string group, std::uint64_t cost) {
    return {nullptr, [weak_state = weak_from_this(), group = std::move(group), cost](void*) {
              const auto state = weak_state.lock();
              if (!state) return;
              std::unique_lock lock(state->mutex);
              state->queue.release_capacity(group, cost);
              state->grant_leases(lock);
            }};
  }

  const std::uint64_t max_request_size;
  std::mutex mutex;
  exporter::FairQueue<std::function<void(ResponseLease)>> queue;
  bool is_granting = false;
  std::atomic<bool> has_waiting_request = false;
};

ResponseMemory::ResponseMemory(std::uint64_t capacity)
    : state_(std::make_shared<State>(capacity)) {}

void ResponseMemory::request_lease(const std::string& group, std::uint64_t byte_count,
                                   std::function<void(ResponseLease)> callback) {
  std::unique_lock lock(state_->mutex);
  state_->queue.push_request(group,
                             {std::move(callback), std::min(byte_count, state_->max_request_size)});
  state_->grant_leases(lock);
}

bool ResponseMemory::has_waiting_request() const { return state_->has_waiting_request; }

SharedBytes attach_lease(SharedBytes bytes, ResponseLease lease) {
  // The bytes are freed first.
  return {std::make_shared<std::pair<ResponseLease, std::shared_ptr<const void>>>(
              std::move(lease), std::move(bytes.owner)),
          bytes.view};
}

}  // namespace haul::server
