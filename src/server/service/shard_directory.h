// Assigns each truck that has a session to one ingest shard, so that all of its connections reach
// the same reassemblers.
#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <mutex>
#include <string>
#include <vector>

namespace haul::server {

// Thread-safe. A truck gets the shard of its first session, whose bytes then never change threads.
class ShardDirectory {
 public:
  struct Truck {
    std::uint32_t shard_index = 0;  // Constant.
    std::size_t session_count = 0;
  };
  using Entry = std::pair<const std::string, Truck>;
  struct Assignment {
    Entry* entry = nullptr;               // Valid until remove_session().
    std::size_t other_session_count = 0;  // On the other shards.
  };

  explicit ShardDirectory(std::size_t shard_count) : session_counts_(shard_count) {}

  Assignment add_session(const std::string& truck, std::uint32_t own_shard_index) {
    const std::lock_guard lock(mutex_);
    Entry& entry = *trucks_.try_emplace(truck, Truck{own_shard_index}).first;
    ++entry.second.session_count;
    return {&entry, ++session_count_ - ++session_counts_[entry.second.shard_index]};
  }

  void remove_session(Entry& entry) {
    const std::lock_guard lock(mutex_);
    --session_count_;
    --session_counts_[entry.second.shard_index];
    if (--entry.second.session_count == 0) trucks_.erase(trucks_.find(entry.first));
  }

 private:
  std::mutex mutex_;
  absl::node_hash_map<std::string, Truck> trucks_;
  std::vector<std::size_t> session_counts_;  // By shard.
  std::size_t session_count_ = 0;
};

}  // namespace haul::server
