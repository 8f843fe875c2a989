// Finds the sent bytes that the truck's own kernel has dropped, which no carrier bills.
#pragma once

#include "base/disk.h"
#include "transport/io/netlink.h"
#include "truck/source/job_scope.h"

namespace haul::agent {

// A full queueing discipline drops packets without an error, so its counters are the only evidence.
// They include other programs' packets, which can only hide drops.
class DropMeter {
 public:
  using DropHandler =
      std::function<void(const std::string& interface_name, std::uint64_t byte_count)>;

  // `executor` must outlive the meter. `read_meters` calls add_sent_bytes() for each interface.
  DropMeter(Executor& executor, std::function<void()> read_meters, DropHandler drop_handler)
      : read_meters_(std::move(read_meters)),
        drop_handler_(std::move(drop_handler)),
        jobs_(std::bind_front(&Executor::submit, &executor)) {}

  // `byte_count` was passed to the kernel since the previous call.
  void add_sent_bytes(const std::string& interface_name, std::uint64_t byte_count);
  // Call it often, just after `read_meters`.
  void update(TimePoint now);

 private:
  struct Interface {
    std::optional<runtime::QueueCounts> counts;
    std::uint64_t sent_bytes = 0;        // Since `counts`, and before the running reading began.
    std::uint64_t concurrent_bytes = 0;  // The running reading may or may not include them.
  };

  void apply_counts(const std::map<std::string, runtime::QueueCounts>& counts);

  std::function<void()> read_meters_;
  DropHandler drop_handler_;
  std::map<std::string, Interface> interfaces_;
  bool is_reading_ = false;
  bool needs_reading_ = true;
  TimePoint next_read_time_;
  upload::JobScope jobs_;
};

}  // namespace haul::agent
