// Which interfaces recently carried which stream bytes: the evidence that locates a rewrite.
#pragma once

#include <algorithm>
#include <vector>

#include "base/network.h"
#include "base/ring_queue.h"
#include "transport/tcp/data_offset.h"

namespace haul::mptcp {

class InterfaceHistory {
 public:
  void record_range(tcp::DataRange range, InterfaceId interface_id) {
    if (!entries_.empty() && entries_.back().interface_id == interface_id &&
        entries_.back().range.end == range.begin) {
      entries_.back().range.end = range.end;
      return;
    }
    if (entries_.size() == kMaxEntryCount) entries_.pop_front();
    entries_.push_back({range, interface_id});
  }

  // Keeps the `history_size` bytes before `offset`, and all later ones.
  void discard_old_entries(tcp::DataOffset offset, std::size_t history_size) {
    while (!entries_.empty() && entries_.front().range.end + history_size <= offset)
      entries_.pop_front();
  }

  [[nodiscard]] std::vector<InterfaceId> find_interfaces(tcp::DataRange range) const {
    std::vector<InterfaceId> result;
    for (std::size_t index = 0; index < entries_.size(); ++index) {
      const Entry& entry = entries_[index];
      if (entry.range.overlaps(range) && std::ranges::count(result, entry.interface_id) == 0) {
        result.push_back(entry.interface_id);
      }
    }
    return result;
  }

 private:
  static constexpr std::size_t kMaxEntryCount = 65536;

  struct Entry {
    tcp::DataRange range;
    InterfaceId interface_id = 0;
  };

  RingQueue<Entry> entries_;  // In the order of transmission or arrival.
};

}  // namespace haul::mptcp
