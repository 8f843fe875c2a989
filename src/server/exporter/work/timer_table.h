// What a WorkQueue remembers about versions that are not in memory, within a bounded size.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include <algorithm>

#include "base/time.h"
#include "upload/protocol/version.h"

namespace haul::exporter {

// A collision only shares a timer.
inline std::uint64_t hash_key(const upload::VersionKey& key) {
  return absl::HashOf(key.truck, key.name, key.upload_id);
}

class TimerTable {
 public:
  struct Timer {
    TimePoint time;
    std::uint32_t try_count = 0;
    bool has_failed = false;
  };

  // Null if `key` has none. The timer then survives the present scan.
  Timer* find_timer(const upload::VersionKey& key) {
    const auto entry = entries_.find(hash_key(key));
    if (entry == entries_.end()) return nullptr;
    entry->second.scan_number = scan_number_;
    return &entry->second.timer;
  }

  // Returns the existing timer if there is one, and null if the truck has used its share.
  Timer* add_timer(const upload::VersionKey& key, const Timer& timer) {
    if (Timer* existing = find_timer(key)) return existing;
    const auto count = truck_counts_.find(absl::HashOf(key.truck));
    const bool has_few = count == truck_counts_.end() || count->second < kMinCountPerTruck;
    if (entries_.size() >= kMaxCount * (has_few ? 2 : 1)) return nullptr;
    return &insert_timer(key, timer);
  }

  // The same for the one timer that the truck's versions beyond its share have in common.
  Timer& add_shared_timer(const std::string& truck, const Timer& timer) {
    Timer* existing = find_timer({truck});
    return existing != nullptr ? *existing : insert_timer({truck}, timer);
  }

  void erase_timer(const upload::VersionKey& key) {
    const auto entry = entries_.find(hash_key(key));
    if (entry == entries_.end()) return;
    release_share(entry->second);
    entries_.erase(entry);
  }

  // A timer that a whole scan has not found is dropped.
  void begin_scan() { ++scan_number_; }
  void end_scan() {
    absl::erase_if(entries_, [this](const auto& entry) {
      if (entry.second.scan_number != scan_number_) release_share(entry.second);
      return entry.second.scan_number != scan_number_;
    });
  }

  [[nodiscard]] bool has_failure() const {
    return std::ranges::any_of(entries_,
                               [](const auto& entry) { return entry.second.timer.has_failed; });
  }

 private:
  static constexpr std::size_t kMaxCount = 100'000;
  // A truck with fewer timers gets one even if others have filled the table.
  static constexpr std::size_t kMinCountPerTruck = 256;

  struct Entry {
    Timer timer;
    std::size_t truck_hash = 0;
    std::uint32_t scan_number = 0;
  };

  Timer& insert_timer(const upload::VersionKey& key, const Timer& timer) {
    const std::size_t truck_hash = absl::HashOf(key.truck);
    ++truck_counts_[truck_hash];
    return (entries_[hash_key(key)] = {timer, truck_hash, scan_number_}).timer;
  }

  void release_share(const Entry& entry) {
    if (--truck_counts_[entry.truck_hash] == 0) truck_counts_.erase(entry.truck_hash);
  }

  absl::flat_hash_map<std::uint64_t, Entry> entries_;  // By hash_key().
  absl::flat_hash_map<std::size_t, std::size_t> truck_counts_;
  std::uint32_t scan_number_ = 0;
};

}  // namespace haul::exporter
