// Limits the bytes that the blocks of downloads and the pages of listings hold at once.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/bytes.h"

namespace haul::server {

// Returns its bytes when its last copy is destroyed. May outlive the ResponseMemory.
using ResponseLease = std::shared_ptr<void>;

// Serves its groups in turn, and no group gets all of the capacity. Thread-safe.
class ResponseMemory {
 public:
  explicit ResponseMemory(std::uint64_t capacity);

  // `callback` runs inside this call, or inside the release of another lease on any thread, so it
  // should only post an event. A request gets at most half of the capacity.
  void request_lease(const std::string& group, std::uint64_t byte_count,
                     std::function<void(ResponseLease)> callback);
  [[nodiscard]] bool has_waiting_request() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// The result keeps `lease` for as long as `bytes`.
SharedBytes attach_lease(SharedBytes bytes, ResponseLease lease);

}  // namespace haul::server
