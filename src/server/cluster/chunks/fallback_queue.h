// Limits the uploads of one entry server whose prefixes the replicas copy at once, after a failure
// of the archive. The others continue to stage meanwhile.
#pragma once

#include <cstddef>
#include <cstdint>
#include <set>
#include <utility>

namespace haul::cluster {

class FallbackQueue {
 public:
  // Each has one read of storage::kMaxReadSize in flight to each replica, so other uploads' appends
  // wait behind at most 16 MiB.
  static constexpr std::size_t kMaxRunningCount = 4;

  // A position in the queue, and then a slot. The queue must outlive it.
  class Ticket {
   public:
    explicit Ticket(FallbackQueue& queue)
        : queue_(queue), rank_(true, ++queue.last_ticket_number_) {
      queue_.waiting_ranks_.insert(rank_);
    }
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() { queue_.running_count_ -= 1 - queue_.waiting_ranks_.erase(rank_); }

    // Uploads whose trucks can send nothing further go first. No call may follow a success.
    bool try_start(bool is_truck_waiting) {
      std::set<Rank>& ranks = queue_.waiting_ranks_;
      ranks.erase(rank_);
      rank_.first = !is_truck_waiting;
      std::size_t count = queue_.running_count_;
      for (auto rank = ranks.begin(); rank != ranks.end() && *rank < rank_; ++rank) {
        if (++count >= kMaxRunningCount) break;
      }
      const bool has_slot = count < kMaxRunningCount;
      queue_.running_count_ += has_slot ? 1 : 0;
      if (!has_slot) ranks.insert(rank_);
      return has_slot;
    }

   private:
    FallbackQueue& queue_;
    std::pair<bool, std::uint64_t> rank_;
  };

 private:
  using Rank = std::pair<bool, std::uint64_t>;

  std::set<Rank> waiting_ranks_;
  std::size_t running_count_ = 0;
  std::uint64_t last_ticket_number_ = 0;
};

}  // namespace haul::cluster
