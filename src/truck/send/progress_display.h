// The text of the progress bar of `haul send`.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "upload/client/client.h"

namespace haul::send {

class ProgressDisplay {
 public:
  ProgressDisplay(std::size_t file_count, std::uint64_t total_bytes)
      : file_count_(file_count), total_bytes_(total_bytes) {}

  void record_completion(std::uint64_t size);
  // `size` is what the file contributed to `total_bytes`.
  void record_failure(std::uint64_t size);

  // A line for the total, one for each path, and one for a connection error if there is any. Rates
  // are averages over the calls of the last 2 s.
  std::vector<std::string> format_lines(TimePoint now, const upload::ClientStatus& status,
                                        const std::vector<NetworkInterface>& interfaces);

 private:
  struct Sample {
    TimePoint time;
    std::map<InterfaceId, std::uint64_t> delivered_bytes;
  };

  [[nodiscard]] double compute_rate(InterfaceId id) const;
  [[nodiscard]] std::string format_total(const upload::ClientStatus& status, double rate) const;

  std::size_t file_count_;
  std::uint64_t total_bytes_;
  std::size_t completed_count_ = 0;
  std::uint64_t completed_bytes_ = 0;
  std::deque<Sample> samples_;
};

}  // namespace haul::send
